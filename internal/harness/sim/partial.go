package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The lasting faults in this file leave a machine or a link half working, so that no node sees a plain absence.

// part cuts the links between two sets of machines. A partial episode often cuts them only one way.
func (e *episode) part(these, those []*world.Machine) (heal func()) {
	if !e.partial || e.Chance(0.5) {
		return e.Network.Separate(these, those)
	}
	if e.Chance(0.5) {
		these, those = those, these
	}
	e.note("but only from %v to %v", these, those)
	return e.Network.Cut(these, those)
}

// cutLinks cuts links that frames can go round, so that no less is owed than before.
func (e *episode) cutLinks() {
	victim := e.target()
	if victim == nil || e.has("link cut") {
		return
	}
	alone, home := []*world.Machine{victim}, e.in(victim.Region)
	others := victim.Region.Others()
	there := pick(e.Random, others[:]...)
	var heals []func()
	cut := func(these, those []*world.Machine) {
		e.note("%v and %v stay unable to talk", these, those)
		heals = append(heals, e.part(these, those))
	}
	switch e.Random.IntN(7) {
	case 0, 1, 2:
		cut(alone, e.shuffled(e.neighboursOf(victim))[:1])
	case 3:
		cut(alone, e.except(home))
	case 4:
		cut(alone, e.some(e.except(alone)))
	case 5:
		cut(home, e.in(there))
	case 6: // the victim looks like a relay between the other two regions, and is none
		cut(e.in(others[0]), e.in(others[1]))
		cut(alone, e.in(there))
	}
	e.add("link cut", func() {
		for _, heal := range heals {
			heal()
		}
	})
}

// everyCutHasAWayRound reports whether each two machines that keep in touch are linked, or are both linked with
// a third that hears promptly, and is in their region if they share one.
// It passes over those that the model itself takes for parted. Beyond that the model could not say what is owed.
func (e *episode) everyCutHasAWayRound() bool {
	facts := e.facts()
	inTouch := func(a, b *world.Machine) bool {
		shared := func(shard topology.ShardID) bool { return slices.Contains(e.Map.Holders(shard), b.ID) }
		return a.Region == b.Region || slices.ContainsFunc(e.Map.Held(a.ID), shared)
	}
	linked := func(a, b *world.Machine) bool {
		return inTouch(a, b) && !e.Network.IsCut(a, b) && !e.Network.IsCut(b, a)
	}
	inReach := slices.DeleteFunc(slices.Clone(e.Machines), func(m *world.Machine) bool { return facts.Machines[m.ID].Isolated })
	cutOff := 0
	for _, is := range facts.CutOff {
		if is {
			cutOff++
		}
	}
	// A link cut may not add up with others to a fault that the episode did not choose.
	if cutOff > e.count("cut") || len(e.Machines)-len(inReach) > e.count("isolation") {
		return false
	}
	return all(inReach, func(a *world.Machine) bool {
		return all(inReach, func(b *world.Machine) bool {
			parted := a.Region != b.Region && (facts.CutOff[a.Region] || facts.CutOff[b.Region])
			relays := func(via *world.Machine) bool {
				onTheWay := a.Region != b.Region || via.Region == a.Region
				return onTheWay && facts.Machines[via.ID].Present() && via.Lag == 0 && linked(a, via) && linked(via, b)
			}
			return parted || !inTouch(a, b) || linked(a, b) || slices.ContainsFunc(inReach, relays)
		})
	})
}

func (e *episode) count(name string) (count int) {
	for _, fault := range e.inForce {
		if fault.name == name {
			count++
		}
	}
	return count
}

// slowDisks often slows most of a log's disks, so that every commit waits for one. Like lag, it spares clusters with tiny chunks.
func (e *episode) slowDisks() {
	victims := e.some(e.sound(e.roster(e.shard, e.region)))
	if len(victims) == 0 || e.has("lag") || e.has("slow disk") || e.Limits.ChunkBytes < node.DefaultLimits().ChunkBytes {
		e.cutLinks()
		return
	}
	delay := spread(e.Random, 100*time.Millisecond, time.Second).Round(time.Millisecond)
	for _, victim := range victims {
		victim.DiskDelay = delay
	}
	e.note("disks of %v stay slower by %v", victims, delay)
	e.add("slow disk", func() {
		for _, victim := range victims {
			victim.DiskDelay = 0
		}
	})
}

// playMove drains a machine before, among or after other faults. The model knows only the old map, so no more than one machine
// is ever absent, and none restarts: what is owed then does not depend on who has the votes. No link is cut
// unless there is a way round it on any map.
func (e *episode) playMove() {
	changes := []func(){
		e.drainOne,
		pick(e.Random, e.killForGood, e.hangDisk, e.isolate, e.cutRegion),
	}
	if e.Limits.ChunkBytes == node.DefaultLimits().ChunkBytes { // or else these would fall back on a second absence
		changes = append(changes, pick(e.Random, e.lag, e.slowDisks, e.cutPair))
	}
	e.Random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	for _, change := range changes {
		if change(); e.Chance(0.6) {
			e.Sleep(spread(e.Random, time.Millisecond, 3*time.Second))
		} else if !e.freeze(e.drawHold()) {
			return
		}
	}
	e.freeze(20 * time.Second)
}

func (e *episode) drainOne() {
	if drained := e.target(); drained != nil {
		e.note("drain %v", drained)
		e.changeMap(placement.Drain(drained.Name))
		e.Counters["simulator: lasting move"]++
		e.observe()
	}
}
