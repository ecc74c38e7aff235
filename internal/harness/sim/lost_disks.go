package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A diskOperator stands in for a person who gives up lost disks when status asks, and who knows what was done to the machines.
// It ignores a request that the faults do not explain, so a needless wait leaves the run stuck.
type diskOperator struct {
	run *run
	// mended has each machine's count of lost disks as of the last time that the cluster was healthy.
	mended map[*world.Machine]int
}

func (r *run) watchLostDisks() {
	operator := diskOperator{run: r, mended: map[*world.Machine]int{}}
	operator.watch()
}

func (o diskOperator) watch() {
	r := o.run
	r.After(100*time.Millisecond, o.watch)
	o.answerForMissingWrites()
	if !slices.ContainsFunc(r.Machines, o.hasLostDisk) {
		return
	}
	if r.allHealthy() {
		for _, machine := range r.Machines {
			o.mended[machine] = o.lossesOf(machine)
		}
		return
	}
	if r.keepsLostDisks {
		return
	}
	if awaited := r.awaitedDisks(); slices.ContainsFunc(awaited, o.explainsWait) {
		r.strikeEarlierDisks(awaited...)
	} else if lost := slices.IndexFunc(awaited, o.isSnapshotBesideLaggard); lost >= 0 {
		r.strikeEarlierDisks(awaited[lost]) // the laggard's disk is right, so the shard must go on without a word for it
	}
}

// answerForMissingWrites gives up the writes that tokens have shown to be missing. It fails the run if no fault explains that.
func (o diskOperator) answerForMissingWrites() {
	r := o.run
	for _, region := range r.regionsMissingWrites() {
		machines := slices.DeleteFunc(slices.Clone(r.Machines), func(machine *world.Machine) bool { return r.Map.Regions[machine.Region] != region })
		if !r.givesUpAnyDisk && !slices.ContainsFunc(machines, func(machine *world.Machine) bool { return o.lossesOf(machine) > 0 }) {
			r.Failf("a token was refused though no disk was lost", "in %s", region)
		}
		if !r.keepsLostDisks {
			r.strikeEarlierDisks(machines...)
		}
	}
}

// regionsMissingWrites returns those of which status says that a token names a write which they lack.
func (r *run) regionsMissingWrites() (regions []string) {
	for _, machine := range r.Machines {
		machine.Visit(func(n *node.Node) {
			for shard := range topology.ShardID(len(n.Cluster.Shards)) {
				if held := n.Replica(shard); held != nil {
					regions = append(regions, held.MissingWrites()...)
				}
			}
		})
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// isSnapshotBesideLaggard reports whether a machine has lost its disk, and a regional log waits for it and for one other machine,
// which both truly lack some of the third's log. Those are the very disks that two snapshots would leave.
func (o diskOperator) isSnapshotBesideLaggard(machine *world.Machine) bool {
	if !o.hasLostDisk(machine) {
		return false
	}
	return slices.ContainsFunc(machine.Status().Replicas, func(replica status.Replica) bool {
		named := replica.Regional.WaitingFor
		if !replica.Regional.LostDisks || len(named) != 2 || !slices.Contains(named, machine.Name) {
			return false
		}
		var ofNamed, ofOthers raftlog.Point // the longest logs
		shard := topology.ShardID(replica.Shard)
		for _, holder := range o.run.roster(shard, machine.Region) {
			longest := &ofOthers
			if slices.Contains(named, holder.Name) {
				longest = &ofNamed
			}
			if last := regionalLogEnd(holder, shard); longest.Before(last) {
				*longest = last
			}
		}
		return ofNamed.Before(ofOthers)
	})
}

// regionalLogEnd is zero for a machine that is down, or has yet to open the shard.
func regionalLogEnd(machine *world.Machine, shard topology.ShardID) (last raftlog.Point) {
	machine.Visit(func(n *node.Node) {
		if held := n.Replica(shard); held != nil {
			last = held.Logs()[0].Last()
		}
	})
	return last
}

// lossesOf counts strikes too, since a struck machine that returns has missed what its region did meanwhile.
func (o diskOperator) lossesOf(machine *world.Machine) int {
	return machine.History().DiskLosses + o.run.strikes[machine.ID]
}

func (o diskOperator) hasLostDisk(machine *world.Machine) bool {
	return o.lossesOf(machine) > o.mended[machine]
}

// explainsWait reports whether a machine has lost its disk, and so have enough others in its region to be most of a shard's.
// A strong log's majority includes such a region's.
func (o diskOperator) explainsWait(machine *world.Machine) bool {
	if o.run.givesUpAnyDisk {
		return true
	}
	if !o.hasLostDisk(machine) {
		return false
	}
	lost := 0
	for _, other := range o.run.Machines {
		if other.Region == machine.Region && o.hasLostDisk(other) {
			lost++
		}
	}
	return lost > o.run.Map.Copies(machine.ID)/2
}

// awaitedDisks returns the machines for whose earlier disks some log says that it waits.
func (r *run) awaitedDisks() []*world.Machine {
	var names []string
	for _, machine := range r.Machines {
		for _, replica := range machine.Status().Replicas {
			for _, group := range []status.Group{replica.Regional, replica.Strong} {
				if group.LostDisks {
					names = append(names, group.WaitingFor...)
				}
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(r.Machines), func(machine *world.Machine) bool { return !slices.Contains(names, machine.Name) })
}

func (r *run) strikeEarlierDisks(struck ...*world.Machine) {
	r.note("strike the earlier disks of %v", struck)
	r.Counters["simulator: strikes of earlier disks"]++
	for _, machine := range r.Machines {
		machine.Visit(func(n *node.Node) {
			for _, other := range struck {
				n.StrikeEarlierDisks(other.ID)
			}
		})
	}
}
