package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// In the faults of this file something returns that the cluster has gone on without: a snapshot of an abandoned
// history, or a machine that was struck, replaced or frozen. Each says why it may lose nothing, or has the world work out what.

// restoreAbandonedHistory destroys a region, and once it has recovered brings back snapshots from before that.
func (r *run) restoreAbandonedHistory() {
	region := r.anyRegion()
	if r.Chance(0.5) && !r.restartWithFastClocks(r.in(region)) {
		return
	}
	// Now and then the snapshots have writes that never left the region.
	release := r.withhold(region, r.anyOther(region))
	old := r.takeBackup()
	release()
	r.Sleep(pick(r.Random, 0, r.faultLength()))
	r.destroyWith(region, r.swapDisks)
	if !r.awaitWhole(recoveryBound) {
		return
	}
	r.rest()
	restore := func(victims []*world.Machine) {
		for _, victim := range victims {
			r.note("%v gets its disk of %v, from before the loss", victim, old.at.Round(time.Millisecond))
			victim.ReplaceDisk(old.of(victim))
			r.restored[victim.ID] = true
			r.Counters["simulator: abandoned disks restored"]++
		}
	}
	// Beside a disk of the present history, what was destroyed must stay gone. With no such disk, a region that
	// takes up a destroyed write again has found a copy of it, which the checker has been told does not exist.
	switch choice := r.Random.IntN(3); {
	case choice == 0 && !r.holdsDestroyedWrite(old, region):
		r.destroyWith(region, restore)
	case r.shape.NodesPerRegion < topology.CopiesPerRegion:
	case choice == 1:
		r.loseTwoIn(r.anyShard(), []hlc.Region{region}, restore)
	default:
		machines := r.shuffled(r.in(region))
		stopped := machines[:pick(r.Random, 1, 2, len(machines))]
		r.switchOff(stopped...)
		restore(machines[:1])
		r.switchOnLater(stopped...)
	}
}

func (r *run) holdsDestroyedWrite(taken backup, region hlc.Region) bool {
	return slices.ContainsFunc(r.in(region), func(m *world.Machine) bool { return r.HoldsDestroyedWrite(taken.of(m), region) })
}

// restartWithFastClocks has machines recover their logs while some of their clocks are fast, and then sets those
// right. It reports whether the cluster is whole again.
func (r *run) restartWithFastClocks(machines []*world.Machine) bool {
	setRight := r.hastenClocks(pick(r.Random, machines, r.some(machines)))
	defer setRight()
	r.cycle(r.switchOff, machines...)
	return r.awaitWhole(recoveryBound)
}

func (r *run) hastenClocks(fast []*world.Machine) (setRight func()) {
	skew := pick(r.Random, time.Hour, spread(r.Random, time.Second, time.Hour).Round(time.Millisecond))
	r.note("clocks of %v are fast by %v", fast, skew)
	for _, machine := range fast {
		machine.Mislead(skew)
	}
	return func() {
		r.note("clocks of %v are right", fast)
		for _, machine := range fast {
			machine.Skew = 0
		}
	}
}

// strikeAfterFastClocks strikes a machine whose log was recovered while clocks were fast. If clocks
// ranked histories, that log would outrank the one that follows it.
func (r *run) strikeAfterFastClocks() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	shard, region := r.anyShard(), r.anyRegion()
	if r.Chance(0.6) {
		r.strikeFastHistory(r.shuffled(r.roster(shard, region)))
	} else if r.restartWithFastClocks(r.in(region)) {
		pick(r.Random, r.strikeOneOf, r.strikeLastCopyIn)(r.shuffled(r.roster(shard, region)))
	}
}

// strikeFastHistory is strikeLastCopy where only the two that go on have seen the fast clocks, so that the log which
// follows the strike knows nothing of them. The struck machine returns as the others restart, and its log must lose.
func (r *run) strikeFastHistory(roster []*world.Machine) {
	region := roster[0].Region
	struck, emptied, laggard := roster[0], roster[1], roster[2]
	pair, others := roster[:2], slices.DeleteFunc(r.in(region), func(m *world.Machine) bool { return m == struck })
	r.switchOff(laggard)
	r.rest()
	release := r.withhold(region, r.anyOther(region))
	setRight := r.hastenClocks(pair)
	r.cycle(r.kill, pair...)
	r.Sleep(r.Between(time.Second, 3*time.Second))
	r.switchOff(slices.DeleteFunc(r.in(region), func(m *world.Machine) bool { return m == laggard })...)
	setRight()
	r.swapDisks([]*world.Machine{emptied})
	r.noteDestruction(region, struck)
	r.Counters["simulator: fast histories struck"]++
	release()
	r.switchOnLater(others...)
	r.rest()
	r.strikeStopped(struck)
	if !r.Until(5*time.Second, func() bool { return r.commitEverywhere([]hlc.Region{region}) }) {
		r.switchOn(struck)
		return
	}
	release = r.withhold(region, r.anyOther(region))
	r.switchOff(others...)
	release()
	r.switchOnLater(r.in(region)...)
}

// strikeRunning strikes one or two of a shard's machines that are only cut off, and that clients still use. No write
// may be lost, from before or after: one machine never holds the only copy, and nobody has said that the two are off.
func (r *run) strikeRunning() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	region := r.anyRegion()
	roster := r.shuffled(r.roster(r.anyShard(), region))
	struck, stayers := roster[:1], roster[1:]
	if r.Chance(0.4) {
		struck, stayers = roster[:2], roster[2:]
	}
	// One that has been away for long has lost its vote, and the first to be struck may then vouch alone.
	keeper := roster[2]
	r.switchOff(keeper)
	if r.Chance(0.25) {
		r.idle(20 * time.Second)
	}
	r.rest()
	r.note("cut off %v", struck)
	heal := r.Network.Separate(struck, r.except(struck))
	r.switchOn(keeper)
	if r.Chance(0.5) {
		r.cycle(r.switchOff, stayers[0])
	}
	r.rest()
	for _, machine := range struck {
		r.strike(machine)
	}
	r.Counters["simulator: running machines struck"] += uint64(len(struck))
	if r.Chance(0.7) {
		r.idle(peers.CastAwayAfter) // a strike that gives up a copy takes effect no sooner
	}
	r.Sleep(r.Between(time.Second, 4*time.Second))

	// Once every log has committed without the struck machine, the other two have all of it, and one disk may go.
	if len(struck) == 2 || r.Chance(0.4) || !r.commitEverywhere([]hlc.Region{region}) {
		r.note("%v are back in touch", struck)
		heal()
		return
	}
	release := r.withhold(region, r.anyOther(region))
	r.switchOff(stayers...)
	r.swapDisks(stayers[:1])
	r.switchOn(stayers[0])
	r.note("%v is back in touch", struck)
	heal()
	r.Sleep(r.Between(0, 4*time.Second))
	r.switchOn(keeper)
	release()
}

// idle lets a long time pass with clients that seldom send, since a busy second is dear.
func (r *run) idle(length time.Duration) {
	think := r.shape.Think
	r.shape.Think = time.Second
	r.Sleep(length)
	r.shape.Think = think
}

// replaceMachines has empty machines take the names of others, and later puts the old ones back. Those have
// kept their power, so their disks still match their mementos.
func (r *run) replaceMachines() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	region := r.anyRegion()
	if r.Chance(0.3) {
		r.replaceRegion(region)
		return
	}
	roster := r.shuffled(r.roster(r.anyShard(), region))
	replaced, keeper, absent := roster[0], roster[1], roster[2:]
	putBack, whole := r.replace(replaced)
	if !whole {
		return
	}
	// Only one disk goes, so nothing may be lost. But the latest writes may then be on the keeper alone, which returns last.
	heal := r.Network.Separate(absent, r.except(absent))
	r.endure("cut off %v", absent)
	release := r.withhold(region, r.anyOther(region))
	r.switchOff(replaced, keeper)
	putBack()
	heal()
	r.switchOn(replaced)
	r.Sleep(r.Between(0, 4*time.Second))
	r.switchOn(keeper)
	release()
}

// replaceRegion moves a region to new machines one by one, and then goes back to all of the old.
func (r *run) replaceRegion(region hlc.Region) {
	var putBacks []func()
	for _, machine := range r.shuffled(r.in(region)) {
		putBack, whole := r.replace(machine)
		if !whole {
			return
		}
		putBacks = append(putBacks, putBack)
	}
	r.destroyWith(region, func([]*world.Machine) {
		for _, putBack := range putBacks {
			putBack()
		}
		r.After(time.Second, r.keepStrikingPredecessors(r.in(region), r.Now()+time.Minute))
	})
}

// keepStrikingPredecessors stands in for an operator who does as status asks, whenever the machines have started.
func (r *run) keepStrikingPredecessors(successors []*world.Machine, until time.Duration) func() {
	return func() {
		if r.strikePredecessors(successors...); r.Now() < until {
			r.After(time.Second, r.keepStrikingPredecessors(successors, until))
		}
	}
}

// replace reports whether the cluster became whole again with a new machine in the place of one.
func (r *run) replace(machine *world.Machine) (putBack func(), whole bool) {
	r.kill(machine)
	r.note("an empty machine takes the name %v", machine)
	unshelve := machine.Shelve()
	r.restored[machine.ID] = true
	r.switchOnLater(machine)
	return func() {
		r.note("the earlier %v is put back", machine)
		unshelve()
		r.restored[machine.ID] = true
		r.Counters["simulator: machines put back"]++
	}, r.awaitWhole(recoveryBound)
}

// freezeNode stops a node for an hour, by when the others have forgotten the ONCE ids of the requests that wait in it.
//
// To simulate all of the hour would take minutes. So the clients finish their repeats and then stay away, and the
// other nodes pause too, and wake to do what has fallen due, soon enough that they need not restart.
func (r *run) freezeNode() {
	const length, leap, awake = time.Hour, peers.LongestDelay * 3 / 4, 500 * time.Millisecond
	if r.shape.patient() {
		return // its ids are forgotten within a client's own repeats
	}
	victim, end := r.victim(), r.Now()+length
	r.note("freeze %v for %v", victim, length)
	victim.Freeze(length)
	r.Counters["simulator: nodes frozen"]++
	r.Sleep(r.Between(time.Second, 3*time.Second))
	r.resumeAt = end
	for slices.ContainsFunc(r.regions[:], func(one region) bool { return one.operations > 0 }) {
		r.Sleep(100 * time.Millisecond)
	}
	for r.Now() < end-awake {
		pause := min(leap, end-awake-r.Now())
		for _, machine := range r.Machines {
			machine.Pause(pause)
		}
		r.Sleep(pause + awake)
	}
	r.Sleep(max(end-r.Now(), 0))
	r.Sleep(r.Between(time.Second, 3*time.Second))
}
