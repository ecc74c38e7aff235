package changelog

import (
	"cmp"
	"slices"
)

const (
	// busyKeys is how many keys in a stretch of the log count as busy, and leastBusyChanges how often each must be in it.
	busyKeys, leastBusyChanges = 32, 3
	// mostPutOff is how many entries a busy key's change may be put off by. Each such key is spared at most
	// twice in as many, and twice more at a stretch's ends, so the log grows by a quarter at worst.
	mostPutOff = 512
)

// change is an entry in a stretch of the log, whose keys are numbered from zero.
type change struct {
	at  Position
	key int32
	// superseded means that a later change of the key could stand for this one, and spared that it is kept all the same.
	superseded, spared bool
}

// thin drops the superseded changes of a stretch, but for some of the busiest keys'.
func thin(changes []change, keys int) []change {
	if keys >= mostPutOff {
		spareBusiest(changes, keys)
	}
	return slices.DeleteFunc(changes, func(c change) bool { return c.superseded && !c.spared })
}

// spareBusiest keeps enough of the superseded changes that the busiest keys come all along a stretch. A reader
// who is behind would otherwise get them only at its end, after all the keys that change more rarely.
// It drops a change only if its neighbours are close, so thinning a stretch again widens no gap beyond mostPutOff.
func spareBusiest(changes []change, keys int) {
	counts, needed := make([]int32, keys), 0
	for index, c := range changes {
		changes[index].spared = false
		counts[c.key]++
		if !c.superseded {
			needed++
		}
	}
	if needed < mostPutOff {
		return
	}
	// A place is a count of the needed changes that come first.
	type trail struct {
		latest                 *change
		latestPlace, keptPlace int
	}
	var trails [busyKeys]trail
	ranks, place := rankBusiest(counts), 0
	for index, c := range changes {
		if rank := ranks[c.key]; rank > 0 {
			t := &trails[rank-1]
			if t.latest == nil {
				changes[index].spared = true // nothing here says how far back its neighbour is
			} else if t.latest.spared || !t.latest.superseded || place-t.keptPlace > mostPutOff {
				t.latest.spared, t.keptPlace = true, t.latestPlace
			}
			t.latest, t.latestPlace = &changes[index], place
		}
		if !c.superseded {
			place++
		}
	}
	for _, t := range trails {
		if t.latest != nil {
			t.latest.spared = true
		}
	}
}

// rankBusiest numbers the busy keys from one, and gives the others zero.
func rankBusiest(counts []int32) []uint8 {
	busiest := make([]int, 0, busyKeys+1)
	for key, count := range counts {
		if count < leastBusyChanges || len(busiest) == busyKeys && count <= counts[busiest[busyKeys-1]] {
			continue
		}
		index, _ := slices.BinarySearchFunc(busiest, count, func(other int, count int32) int { return cmp.Compare(count, counts[other]) })
		busiest = slices.Insert(busiest, index, key)
		busiest = busiest[:min(len(busiest), busyKeys)]
	}
	ranks := make([]uint8, len(counts))
	for index, key := range busiest {
		ranks[key] = uint8(index + 1)
	}
	return ranks
}
