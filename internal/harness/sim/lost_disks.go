package sim

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A diskWait is one member's report that its log waits for the earlier disks of the named machines.
type diskWait struct {
	shard topology.ShardID
	log   peers.Channel
	// holders has the log's machines by the shard map, and any others that are named. It has votes for seats of them.
	holders, named []*world.Machine
	seats          int
}

func (r *run) diskWaits() (waits []diskWait) {
	for _, machine := range r.Machines {
		for _, replica := range machine.Status().Replicas {
			shard := topology.ShardID(replica.Shard)
			if replica.Regional.LostDisks {
				waits = append(waits, r.diskWait(shard, replica.Regional, machine.Region))
			}
			if replica.Strong.LostDisks {
				waits = append(waits, r.diskWait(shard, replica.Strong, 0, 1, 2))
			}
		}
	}
	return waits
}

func (r *run) diskWait(shard topology.ShardID, report status.Group, regions ...hlc.Region) diskWait {
	w := diskWait{shard: shard, log: peers.RegionalLog}
	if len(regions) > 1 {
		w.log = peers.StrongLog
	}
	w.named = those(r.Machines, func(m *world.Machine) bool { return slices.Contains(report.WaitingFor, m.Name) })
	holders := slices.Clone(w.named)
	for _, region := range regions {
		holders = append(holders, r.machines(r.Map.HoldersIn(shard, region))...)
		w.seats += len(r.roster(shard, region))
	}
	w.holders = those(r.Machines, among(holders))
	return w
}

// isMost reports whether something holds for enough of the log's machines to be a quorum.
func (w diskWait) isMost(holds func(*world.Machine) bool) bool {
	return len(those(w.holders, holds)) > w.seats/2
}

// copyOf describes a machine's log. It is zero for one that is down, or has yet to open the shard.
func (w diskWait) copyOf(machine *world.Machine) (described recovery.Copy) {
	machine.Visit(func(n *node.Node) {
		if held := n.Replica(w.shard); held != nil {
			described = held.Logs()[w.log].Copy()
		}
	})
	return described
}

func (w diskWait) endOf(machine *world.Machine) raftlog.Point { return w.copyOf(machine).Last }

// namesLaggardBeside reports whether a regional log waits for a machine on a snapshot and for another, which both truly lack some of
// the third's log. Those are the very disks that two snapshots would leave.
func (w diskWait) namesLaggardBeside(snapshot *world.Machine) bool {
	if w.log == peers.StrongLog || w.endOf(snapshot) == raftlog.Genesis {
		return false
	}
	return slices.ContainsFunc(w.holders, func(third *world.Machine) bool {
		lagging := those(w.named, func(m *world.Machine) bool { return w.endOf(m).Before(w.endOf(third)) })
		return len(lagging) >= 2 && slices.Contains(lagging, snapshot)
	})
}

// wasLeftOut reports whether a named machine's log lacks the latest unclean recovery that another's has.
// On a sound disk, that means that it was struck or its slot was vacant.
func (w diskWait) wasLeftOut(machine *world.Machine) bool {
	return slices.Contains(w.named, machine) && slices.ContainsFunc(w.holders, func(other *world.Machine) bool {
		return w.copyOf(machine).History.UncleanTerm() < w.copyOf(other).History.UncleanTerm()
	})
}

// awaitedDisks returns the machines for whose earlier disks some log says that it waits.
func (r *run) awaitedDisks() []*world.Machine {
	var named []*world.Machine
	for _, wait := range r.diskWaits() {
		named = append(named, wait.named...)
	}
	return those(r.Machines, among(named))
}

// logsMissingWrites returns those of which some replica says that a token names a write which they lack.
func (r *run) logsMissingWrites() (logs []regionalLog) {
	for _, machine := range r.Machines {
		machine.Visit(func(n *node.Node) {
			for shard := range topology.ShardID(len(n.Cluster.Shards)) {
				held := n.Replica(shard)
				if held == nil {
					continue
				}
				for _, name := range held.MissingWrites() {
					if log := (regionalLog{shard, hlc.Region(slices.Index(r.Map.Regions[:], name))}); !slices.Contains(logs, log) {
						logs = append(logs, log)
					}
				}
			}
		})
	}
	return logs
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

func those(machines []*world.Machine, holds func(*world.Machine) bool) []*world.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *world.Machine) bool { return !holds(m) })
}

func among(machines []*world.Machine) func(*world.Machine) bool {
	return func(m *world.Machine) bool { return slices.Contains(machines, m) }
}
