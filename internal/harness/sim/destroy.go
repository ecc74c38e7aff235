package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The faults in this file take a region's copies under load, and make sure of nothing first, so
// they do lose writes. The world works out which, and the checker allows the loss of no other.

// destroyRegion gives every machine of a region an empty disk or an earlier one, perhaps in a cut.
func (r *run) destroyRegion() { r.destroyWith(r.anyRegion(), r.swapDisks) }

func (r *run) destroyWith(region hlc.Region, swap func([]*world.Machine)) {
	machines, deprived := r.in(region), r.anyOther(region)
	release := r.withhold(region, deprived)
	r.cutPower(machines...)
	swap(machines)
	r.noteDestruction(region)
	r.Counters["simulator: regions destroyed"]++
	release()
	if r.Chance(0.2) {
		r.maroon(region)
		return
	}
	resume := r.hinder(region.Third(deprived))
	r.switchOnLater(machines...)
	r.Sleep(r.Between(0, 2500*time.Millisecond))
	resume()
}

// hinder may keep a region from saying or passing on what it holds, until resume is called.
func (r *run) hinder(heir hlc.Region) (resume func()) {
	machines := r.shuffled(r.in(heir))
	switch r.Random.IntN(4) {
	case 0:
		return func() {}
	case 1:
		r.note("cut off %s", r.Map.Regions[heir])
		return r.Network.Separate(machines, r.except(machines))
	}
	// One machine is still heard, so the region does not seem to be away, but its logs have no majority.
	r.note("cut off %v", machines[1:])
	return r.Network.Separate(machines[1:], r.except(machines[1:]))
}

func (r *run) anyOther(region hlc.Region) hlc.Region {
	return region.Others()[r.Random.IntN(hlc.Regions-1)]
}

// strikeLastCopy has two of a shard's three machines go on without the third. One of the
// two then loses its disk, and the other is struck. It comes back later, perhaps with all that it had.
func (r *run) strikeLastCopy() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	region := r.anyRegion()
	r.strikeLastCopyIn(r.shuffled(r.roster(r.anyShard(), region)))
}

func (r *run) strikeLastCopyIn(roster []*world.Machine) {
	region := roster[0].Region
	struck, emptied, laggard := roster[0], roster[1], roster[2]
	r.switchOff(laggard)
	r.rest()
	release := r.withhold(region, r.anyOther(region))
	rest := slices.DeleteFunc(r.in(region), func(m *world.Machine) bool { return m == laggard })
	r.switchOff(rest...)
	r.swapDisks([]*world.Machine{emptied})
	r.noteDestruction(region, struck)
	r.Counters["simulator: last copies struck"]++
	release()
	r.switchOnLater(slices.DeleteFunc(r.in(region), func(m *world.Machine) bool { return m == struck })...)
	r.rest()
	r.strikeStopped(struck)
	r.Sleep(r.Between(500*time.Millisecond, 3*time.Second))
	if r.Chance(0.5) {
		r.swapDisks([]*world.Machine{struck})
	}
	r.switchOn(struck)
}

// withhold keeps a region's writes from both other regions, from the deprived one or from neither. It
// returns when there has been time for some, and they stay withheld until release is called.
func (r *run) withhold(region, deprived hlc.Region) (release func()) {
	switch r.Random.IntN(5) {
	case 0:
		return func() {}
	case 1, 2:
		release = r.Network.Separate(r.in(deprived), r.except(r.in(deprived)))
		r.endure("cut off %s, which will lack what is written,", r.Map.Regions[deprived])
	case 3:
		release = r.Network.Cut(r.in(region), r.except(r.in(region)))
		r.endure("nothing leaves %s", r.Map.Regions[region])
	default:
		release = r.Network.Separate(r.in(region), r.except(r.in(region)))
		r.endure("cut off %s", r.Map.Regions[region])
	}
	return release
}

// noteDestruction must follow the replacement of disks that may have been a write's last, before any machine starts.
func (r *run) noteDestruction(region hlc.Region, struck ...*world.Machine) {
	r.NoteDestruction(region, struck...)
	r.regions[region].destroyed = true
	r.abandonedHistory, r.everAbandoned = true, true
}
