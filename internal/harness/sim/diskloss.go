package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The promise is that no acknowledged write is lost while one copy survives.
// The faults in this file test that as few as one are enough. Each of them first
// makes sure that one copy of everything that a client has written or seen will be
// left, and says why it is sure. If other faults get in the way of that, it gives
// up and destroys nothing. Those in destroy.go take no such care.

// preparation bounds each wait that comes before a loss.
const preparation = 2 * time.Second

// alone runs a fault only when every copy lost so far has been made again and
// is durable, and keeps other such faults out meanwhile. Each may therefore
// assume that an acknowledged write is on a majority of its group.
func alone(fault func(*run)) func(*run) {
	return func(r *run) {
		if r.losingCopies {
			return
		}
		r.losingCopies = true
		if r.awaitWhole(preparation) {
			fault(r)
		}
		r.losingCopies = false
	}
}

// awaitWhole reports whether every copy lost so far has been made again and is durable.
func (r *run) awaitWhole(patience time.Duration) bool {
	if !r.Until(patience, r.allHealthy) || !r.awaitDurable(r.Machines...) {
		return false
	}
	clear(r.restored)
	if r.abandonedHistory {
		r.backups, r.abandonedHistory = []backup{r.takeBackup()}, false
	}
	return true
}

// awaitDurable waits until all that running machines have written so far is synced.
func (r *run) awaitDurable(machines ...*world.Machine) bool {
	var tests []func() bool
	for _, machine := range machines {
		tests = append(tests, machine.Durability())
	}
	return r.Until(preparation, func() bool { return all(tests, func(durable func() bool) bool { return durable() }) })
}

// loseMinority takes at most one disk in each region, under load. That is fewer
// than a majority of any group, so it cannot be every copy.
func (r *run) loseMinority() {
	var victims []*world.Machine
	for _, region := range r.someRegions() {
		if r.shape.NodesPerRegion > 1 {
			_, leader := r.leaders(pick(r.Random, r.in(region)...), r.anyShard())
			victims = append(victims, pick(r.Random, leader, pick(r.Random, r.in(region)...)))
		}
	}
	if len(victims) > 0 {
		r.switchOff(victims...)
		r.replaceDisks(victims)
	}
}

// loseTwoOfThree takes two of a shard's three disks in up to three regions,
// under load, which is where plain Raft loses data.
//
// The first victim of each region goes down early, and every group then commits
// a write without it. A majority of what is left holds that write and the whole
// log before it, and so does a majority for each later write. The second
// victims are fewer than any majority: one of two, or three of five.
func (r *run) loseTwoOfThree() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	r.loseTwoIn(r.anyShard(), r.someRegions(), r.swapDisks)
}

func (r *run) loseTwoIn(shard topology.ShardID, regions []hlc.Region, swap func([]*world.Machine)) {
	var first, second []*world.Machine
	for _, region := range regions {
		roster := r.shuffled(r.roster(shard, region))
		first, second = append(first, roster[0]), append(second, roster[1])
	}
	r.switchOff(first...)
	if !r.commitEverywhere(regions) {
		r.switchOnLater(first...)
		return
	}
	r.rest()
	r.switchOff(second...)
	victims := slices.Concat(first, second)
	swap(victims)
	r.switchOnLater(victims...)
}

// commitEverywhere writes to every strong log, and to every log of the regions.
func (r *run) commitEverywhere(regions []hlc.Region) bool {
	committed := true
	// The shards go at once, so one's success must not overwrite another's failure.
	commit := func(at []*world.Machine, shard int, level command.Level) {
		if committed && r.insist(at, r.probeWrite(shard, level), preparation).Error != nil {
			committed = false
		}
	}
	r.Together(r.shape.Shards, func(shard int) {
		for _, region := range regions {
			commit(r.in(region), shard, command.Causal)
		}
		commit(r.Machines, shard, command.Strong)
	})
	return committed
}

// loseRegion takes every disk of a region, once its clients have stopped and at
// least one other region has all that they wrote and saw. A region is less than
// a majority of a strong group, so strong writes elsewhere go on.
func (r *run) loseRegion() {
	region := r.anyRegion()
	heir := r.anyOther(region)
	reopen, safe := r.evacuate(heir, region)
	if !safe {
		reopen()
		return
	}
	r.cutPower(r.in(region)...)
	reopen()
	r.swapDisks(r.in(region))
	r.noteDestruction(region)
	r.switchOnLater(r.in(region)...)
}

// loseAllButOne takes every disk but one, once all clients have stopped, the
// survivor's region has all that they wrote and saw, and the survivor has
// applied and synced as much of each log as anyone.
func (r *run) loseAllButOne() {
	if len(r.Machines) > hlc.Regions*topology.CopiesPerRegion {
		return // no machine holds every shard
	}
	survivor := pick(r.Random, r.Machines...)
	others := survivor.Region.Others()
	reopen, safe := r.evacuate(survivor.Region, survivor.Region, others[0], others[1])
	if !safe || !r.awaitCaughtUp(survivor) {
		reopen()
		return
	}
	victims := r.except([]*world.Machine{survivor})
	r.cutPower(victims...)
	reopen()
	r.swapDisks(victims)
	r.ForgetCopiesIn(others[1])
	r.noteDestruction(others[0])
	r.noteDestruction(others[1])
	r.switchOnLater(victims...)
}

// evacuate closes regions to clients, and reports whether heir has come to hold
// all that their clients were told, going by a causal read there. A shard that the frontier has
// passed may still lack some, and noteDestruction then counts those.
func (r *run) evacuate(heir hlc.Region, regions ...hlc.Region) (reopen func(), safe bool) {
	setClosed := func(closed bool) {
		for _, region := range regions {
			r.regions[region].closed = closed
		}
	}
	setClosed(true)
	reopen = func() { setClosed(false) }
	idle := func(region hlc.Region) bool { return r.regions[region].operations == 0 }
	if !r.Until(preparation, func() bool { return all(regions, idle) }) {
		return reopen, false
	}
	read := r.probeRead(0, command.Causal)
	for _, region := range regions {
		read.Past.Vector = read.Past.Vector.Join(r.regions[region].told)
	}
	return reopen, r.insist(r.in(heir), read, preparation).Error == nil
}

func (r *run) awaitCaughtUp(survivor *world.Machine) bool {
	if !r.Until(preparation, r.allHealthy) {
		return false
	}
	type progress struct{ regional, strong uint64 }
	goals := make([]progress, r.shape.Shards)
	for _, machine := range r.Machines {
		for _, replica := range machine.Status().Replicas {
			goal := &goals[replica.Shard]
			goal.strong = max(goal.strong, replica.Strong.Applied)
			if machine.Region == survivor.Region {
				goal.regional = max(goal.regional, replica.Regional.Applied)
			}
		}
	}
	return r.Until(preparation, func() bool {
		report := survivor.Status()
		for _, replica := range report.Replicas {
			if goal := goals[replica.Shard]; replica.Regional.Applied < goal.regional || replica.Strong.Applied < goal.strong {
				return false
			}
		}
		return report.Ready
	}) && r.awaitDurable(survivor)
}

// replaceDisks starts machines that are off on other disks.
func (r *run) replaceDisks(victims []*world.Machine) {
	r.swapDisks(victims)
	r.switchOnLater(victims...)
}

// swapDisks gives machines that are off empty disks, disks of one earlier moment, or a mixture.
func (r *run) swapDisks(victims []*world.Machine) {
	mixed, age := r.Chance(0.3), r.Random.Int()
	oldChance := pick(r.Random, 0, 0.5, 1, 1)
	for _, victim := range victims {
		if mixed {
			age = r.Random.Int()
		}
		if len(r.backups) > 0 && r.Chance(oldChance) {
			backup := r.backups[age%len(r.backups)]
			r.note("%v gets its disk of %v", victim, backup.at.Round(time.Millisecond))
			victim.ReplaceDisk(backup.of(victim))
		} else {
			r.note("%v gets an empty disk", victim)
			victim.ReplaceDisk(world.EmptyImage())
		}
		r.restored[victim.ID] = true
		r.Counters["simulator: disks lost"]++
	}
}

// A backup is every machine's disk at one moment. Those that swapDisks draws from are thrown
// away after a whole group is lost, since they then belong to an abandoned history and may
// hold writes that count as destroyed. restoreAbandonedHistory keeps such a one, and allows for that.
type backup struct {
	at     time.Duration
	images []world.Image
}

// of returns a machine's disk, which is empty if the machine was added later.
func (b backup) of(machine *world.Machine) world.Image {
	if int(machine.ID) >= len(b.images) {
		return world.EmptyImage()
	}
	return b.images[machine.ID]
}

// keepBackups keeps the latest few while clients run.
func (r *run) keepBackups() {
	const kept = 8
	for !r.stopping {
		r.backups = append(r.backups[max(len(r.backups)-kept+1, 0):], r.takeBackup())
		r.Sleep(max(r.Between(200*time.Millisecond, 1500*time.Millisecond), r.resumeAt-r.Now()))
	}
}

func (r *run) takeBackup() backup {
	taken := backup{at: r.Now()}
	for _, machine := range r.Machines {
		taken.images = append(taken.images, machine.Backup())
	}
	return taken
}

// strikeNode blocks a group, by killing one member and restarting another, and
// strikes the dead one. Nothing may be lost: every write is on a second disk.
func (r *run) strikeNode() {
	if r.shape.NodesPerRegion >= 2 {
		r.strikeOneOf(r.shuffled(r.roster(r.anyShard(), r.anyRegion())))
	}
}

func (r *run) strikeOneOf(roster []*world.Machine) {
	dead := roster[0]
	r.switchOff(dead)
	r.powerCycle(roster[1])
	r.rest()
	r.strikeStopped(dead)
	r.Sleep(r.Between(500*time.Millisecond, 3*time.Second))
	if r.Chance(0.5) {
		r.replaceDisks([]*world.Machine{dead})
	} else {
		r.switchOn(dead)
	}
}

func (r *run) strike(dead *world.Machine) {
	r.note("strike %v", dead)
	r.strikes[dead.ID]++
	for _, machine := range r.Machines {
		machine.Visit(func(n *node.Node) { n.Strike(dead.ID) })
	}
}

// strikeStopped strikes a machine that is off, with the word that it is, or without it and with the wait that that takes.
func (r *run) strikeStopped(dead *world.Machine) {
	if r.Chance(0.5) {
		r.strikePoweredOff(dead)
		return
	}
	r.strike(dead)
	r.idle(peers.CastAwayAfter + time.Second)
}

func (r *run) strikePoweredOff(dead *world.Machine) {
	r.note("strike %v, as powered off", dead)
	r.strikes[dead.ID]++
	for _, machine := range r.Machines {
		machine.Visit(func(n *node.Node) { n.StrikePoweredOff(dead.ID) })
	}
}

// strikePredecessors says that the hosts which had these machines' names before are powered off.
func (r *run) strikePredecessors(successors ...*world.Machine) {
	r.note("strike the predecessors of %v", successors)
	for _, machine := range r.Machines {
		for _, successor := range successors {
			machine.Visit(func(n *node.Node) { n.StrikePredecessor(successor.Hosting()) })
		}
	}
}

func (r *run) someRegions() []hlc.Region {
	first := r.anyRegion()
	return []hlc.Region{first, first.Others()[0], first.Others()[1]}[:pick(r.Random, 1, 1, 2, 3)]
}
