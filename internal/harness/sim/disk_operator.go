package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// These count each time that the operator sees a wait which needs it, although the log has not lost most of its disks.
// journal/bugs/T100 explains the codes.
const (
	leftOutWaits  = "simulator: waits of known bug A82"
	laggardWaits  = "simulator: waits of known bug N25"
	tokenWaits    = "simulator: waits of known bug R2a"
	siblingsWaits = "simulator: waits for a disk that another shard exposed"
)

// A diskOperator stands in for a person who gives up lost disks when status asks, and who knows what was done to the machines.
// It strikes a disk that was really lost, once most of a log's were. It ends and counts the few other waits that it can recognize.
// Any other is needless, and leaves the run stuck.
type diskOperator struct {
	run *run
	// healthy has what had been done to each machine when the cluster was last healthy, and struck how often it had been struck.
	healthy map[*world.Machine]world.History
	struck  map[topology.NodeID]int
	// exposed has the machines that a shard has had reason to take for snapshots since then. Their other shards doubt them too.
	exposed map[*world.Machine]bool
	// loneVoters has the machine that has last been a log's only voter, until another joins it.
	loneVoters map[regionalLog]*world.Machine
	// destroyed has the logs that have ever lost a quorum of disks at once, and givenUp those that have if struck machines count.
	destroyed, givenUp map[regionalLog]bool
}

type regionalLog struct {
	shard  topology.ShardID
	region hlc.Region
}

func newDiskOperator(r *run) *diskOperator {
	return &diskOperator{
		run: r, healthy: map[*world.Machine]world.History{}, exposed: map[*world.Machine]bool{},
		loneVoters: map[regionalLog]*world.Machine{}, destroyed: map[regionalLog]bool{}, givenUp: map[regionalLog]bool{},
	}
}

func (r *run) watchLostDisks() { newDiskOperator(r).watch() }

func (o *diskOperator) watch() {
	r := o.run
	r.After(100*time.Millisecond, o.watch)
	troubled := slices.ContainsFunc(r.Machines, o.isLostOrStruck)
	if troubled {
		o.noteLosses()
	}
	o.noteLoneVoters()
	o.answerForMissingWrites()
	if !troubled {
		return
	}
	if r.allHealthy() {
		for _, machine := range r.Machines {
			o.healthy[machine] = machine.History()
		}
		o.struck = maps.Clone(r.strikes)
		clear(o.exposed)
		return
	}
	var struck []*world.Machine
	for _, wait := range r.diskWaits() {
		struck = append(struck, o.answer(wait)...)
	}
	o.strike(struck)
}

func (o *diskOperator) strike(machines []*world.Machine) {
	if len(machines) > 0 && !o.run.keepsLostDisks {
		o.run.strikeEarlierDisks(those(o.run.Machines, among(machines))...)
	}
}

func (o *diskOperator) hasLostDisk(machine *world.Machine) bool {
	return machine.History().DiskLosses > o.healthy[machine].DiskLosses
}

func (o *diskOperator) isLostOrStruck(machine *world.Machine) bool {
	return o.hasLostDisk(machine) || o.run.strikes[machine.ID] > o.struck[machine.ID]
}

// answer returns the machines to strike for a wait, which are none if nothing explains it.
func (o *diskOperator) answer(w diskWait) []*world.Machine {
	lost := those(w.named, o.hasLostDisk)
	switch {
	case o.run.givesUpAnyDisk:
		return w.named
	case w.isMost(o.hasLostDisk) && len(lost) > 0:
		o.expose(w)
		return lost
	case len(lost) > 0 && w.isMost(func(m *world.Machine) bool { return o.hasLostDisk(m) || w.wasLeftOut(m) }):
		o.run.Counters[leftOutWaits]++
		o.expose(w)
		return lost
	case len(lost) == 1 && w.namesLaggardBeside(lost[0]):
		o.run.Counters[laggardWaits]++
		o.expose(w)
		return lost // the laggard's disk is right, so the shard must go on without a word for it
	case w.log == peers.RegionalLog && slices.ContainsFunc(w.holders, func(m *world.Machine) bool { return o.exposed[m] }):
		o.run.Counters[siblingsWaits]++
		return w.named
	}
	return nil
}

// expose leaves out empty disks, which each shard sees for itself.
func (o *diskOperator) expose(w diskWait) {
	for _, machine := range w.named {
		if w.log == peers.RegionalLog && w.endOf(machine) != raftlog.Genesis {
			o.exposed[machine] = true
		}
	}
}

func (o *diskOperator) noteLoneVoters() {
	for _, machine := range o.run.Machines {
		machine.Visit(func(n *node.Node) {
			for shard := range topology.ShardID(len(n.Cluster.Shards)) {
				switch held, log := n.Replica(shard), (regionalLog{shard, machine.Region}); {
				case held == nil || !held.Logs()[0].Leads():
				case held.IsLoneVoter():
					o.loneVoters[log] = machine
				default:
					delete(o.loneVoters, log)
				}
			}
		})
	}
}

func (o *diskOperator) noteLosses() {
	r := o.run
	for shard := range topology.ShardID(len(r.Map.Shards)) {
		for region := range hlc.Region(hlc.Regions) {
			log, holders, seats := regionalLog{shard, region}, r.machines(r.Map.HoldersIn(shard, region)), len(r.roster(shard, region))
			lone := o.loneVoters[log]
			if len(those(holders, o.hasLostDisk)) > seats/2 || lone != nil && o.hasLostDisk(lone) {
				o.destroyed[log] = true
			}
			if len(those(holders, o.isLostOrStruck)) > seats/2 || lone != nil && o.isLostOrStruck(lone) {
				o.givenUp[log] = true
			}
		}
	}
}

// answerForMissingWrites gives up the writes that tokens have shown to be missing. It fails the run if no fault can have taken one.
//
// A token does not say which shard its write was in, so all of the region's may refuse it. The shards that lost their disks are struck
// first. That the others go on refusing is bug R2a.
func (o *diskOperator) answerForMissingWrites() {
	r := o.run
	refusing := r.logsMissingWrites()
	for _, log := range refusing {
		inRegion := func(other regionalLog) bool { return other.region == log.region }
		switch {
		case o.destroyed[log] || r.givesUpAnyDisk:
		case slices.ContainsFunc(refusing, func(other regionalLog) bool { return inRegion(other) && o.destroyed[other] }):
			continue
		case o.givenUp[log]: // as when struck machines wake
		case slices.ContainsFunc(slices.Collect(maps.Keys(o.givenUp)), inRegion):
			r.Counters[tokenWaits]++
		default:
			r.Failf("a token was refused though no shard has lost a quorum of disks", "by shard %d, for a write of %s", log.shard, r.Map.Regions[log.region])
		}
		o.strike(r.machines(r.Map.HoldersIn(log.shard, log.region)))
	}
}
