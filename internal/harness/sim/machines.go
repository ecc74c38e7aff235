package sim

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

func (r *run) in(region hlc.Region) []*world.Machine { return r.machines(r.Map.NodesIn(region)) }

func (r *run) roster(shard topology.ShardID, region hlc.Region) []*world.Machine {
	return r.machines(r.Map.Shards[shard].Rosters[region])
}

func (r *run) machines(ids []topology.NodeID) []*world.Machine {
	machines := make([]*world.Machine, len(ids))
	for index, id := range ids {
		machines[index] = r.Machines[id]
	}
	return machines
}

func (r *run) except(these []*world.Machine) []*world.Machine {
	return slices.DeleteFunc(slices.Clone(r.Machines), func(m *world.Machine) bool { return slices.Contains(these, m) })
}

// neighboursOf returns the rest of a machine's region.
func (r *run) neighboursOf(machine *world.Machine) []*world.Machine {
	return slices.DeleteFunc(r.in(machine.Region), func(m *world.Machine) bool { return m == machine })
}

func (r *run) shuffled(machines []*world.Machine) []*world.Machine {
	machines = slices.Clone(machines)
	r.Random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

// some picks at least one of the machines, if there is one.
func (r *run) some(machines []*world.Machine) []*world.Machine {
	if len(machines) == 0 {
		return nil
	}
	return r.shuffled(machines)[:1+r.Random.IntN(len(machines))]
}

func (r *run) anyShard() topology.ShardID { return topology.ShardID(r.Random.IntN(r.shape.Shards)) }

// leaders returns a shard's leaders as witness knows them. The witness stands
// in for one that it does not know.
func (r *run) leaders(witness *world.Machine, shard topology.ShardID) (strong, regional *world.Machine) {
	var location status.Location
	witness.Visit(func(n *node.Node) { location = n.LaneOf(shard).Locate(shard) })
	named := func(name string) *world.Machine {
		if id := r.Map.Find(name); id != topology.Nobody {
			return r.Machines[id]
		}
		return witness
	}
	return named(location.StrongLeader), named(location.RegionalLeader)
}

// healthy reports whether a node has caught up and hears all its peers.
func healthy(m *world.Machine) bool {
	report := m.Status()
	repairing := slices.ContainsFunc(report.Replicas, func(replica status.Replica) bool {
		return replica.Repairing || replica.Resweeping
	})
	return report.Ready && len(report.Silent) == 0 && !repairing
}

func (r *run) allHealthy() bool { return all(r.Machines, healthy) && r.placed() }

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
