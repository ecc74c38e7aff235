package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/topology"
)

// leaveLoneVoter takes two of a shard's machines away, the second after the first has lost its vote. More trouble
// then meets the one that is left, while it recovers the log, while it leads, and while the others join it again.
func (r *run) leaveLoneVoter() {
	if r.shape.NodesPerRegion <= topology.CopiesPerRegion {
		return
	}
	roster := r.shuffled(r.roster(r.anyShard(), r.anyRegion()))
	first, second, lone := roster[0], roster[1], roster[2]
	r.switchOff(first)
	r.idle(17 * time.Second)
	r.rest()
	returns := []func(){func() { r.switchOn(first) }, r.takeAway(second)}
	r.outlast(lone, returns)
	if r.Chance(0.2) {
		r.destroyLoneDisk(lone)
	}
}

func (r *run) bringBackInTurn(returns []func()) {
	for _, bringBack := range returns {
		r.Sleep(r.faultLength())
		bringBack()
	}
}

// outlast gives a machine time to go on alone, and troubles it while the others return.
func (r *run) outlast(lone *world.Machine, returns []func()) {
	r.Sleep(r.Between(900*time.Millisecond, 3*time.Second))
	r.Random.Shuffle(len(returns), func(a, b int) { returns[a], returns[b] = returns[b], returns[a] })
	r.Together(2, func(index int) {
		if index == 0 {
			r.troubleLoneVoter(lone)
			return
		}
		r.bringBackInTurn(returns)
	})
}

// takeAway has a machine stop, or run on where nobody hears it.
func (r *run) takeAway(victim *world.Machine) (bringBack func()) {
	if r.Chance(0.3) {
		r.note("cut off %v", victim)
		return r.Network.Separate([]*world.Machine{victim}, r.except([]*world.Machine{victim}))
	}
	r.switchOff(victim)
	return func() { r.switchOn(victim) }
}

func (r *run) troubleLoneVoter(lone *world.Machine) {
	region := r.in(lone.Region)
	for range r.Random.IntN(4) {
		heal := func() {}
		if r.Chance(0.4) {
			r.note("cut off %s", r.Map.Regions[lone.Region])
			heal = r.Network.Separate(region, r.except(region))
		}
		switch r.Random.IntN(3) {
		case 0:
			r.cycle(r.kill, lone)
		case 1:
			r.cycle(r.switchOff, lone)
		default:
			bringBack := r.takeAway(lone)
			r.Sleep(r.faultLength())
			bringBack()
		}
		r.Sleep(r.faultLength())
		heal()
	}
}

// destroyLoneDisk loses one disk, which must lose nothing that a client was told or shown.
func (r *run) destroyLoneDisk(lone *world.Machine) {
	region := r.in(lone.Region)
	others := slices.DeleteFunc(slices.Clone(region), func(m *world.Machine) bool { return m == lone })
	r.cutPower(lone)
	r.kill(others...)
	r.swapDisks([]*world.Machine{lone})
	r.switchOnLater(region...)
}
