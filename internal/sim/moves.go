package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/placement"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/topology"
)

// keepMoving drains machines and takes them back for as long as faults begin,
// and now and then destroys disks in the middle of a move. Machines also count
// as dead within seconds in such a run, so the other faults cause moves of their own.
func (r *run) keepMoving(end time.Duration) {
	for r.rest(); r.Now() < end; r.rest() {
		drained := r.victim()
		drain := func() {
			r.note("drain %v", drained)
			r.changeMap(placement.Drain(drained.Name))
		}
		if r.Chance(0.5) || len(r.shape.Faults) == 0 {
			drain()
		} else {
			alone(func(r *run) {
				drain()
				r.Sleep(r.Between(0, 1500*time.Millisecond))
				pick(r.Random, (*run).loseMinority, (*run).loseTwoOfThree)(r)
			})(r)
		}
		r.Sleep(r.faultLength())
		if r.Chance(0.7) {
			r.note("take back %v", drained)
			r.takeBack(drained)
		}
	}
}

func (r *run) takeBack(machine *world.Machine) {
	described := r.Map.Nodes[machine.ID]
	described.State, described.Dead = topology.Active, false
	r.changeMap(placement.Add(described))
}

// changeMap asks a holder of the first shard, a few times if need be, and reports whether the change was made.
func (r *run) changeMap(change placement.Change) (made bool) {
	for attempt := 0; attempt < 4 && !made; attempt++ {
		answered := false
		pick(r.Random, r.machines(r.Map.Holders(0))...).Visit(func(n *node.Node) {
			n.ChangeMap(change, func(err error) { answered, made = true, err == nil })
		})
		r.Until(500*time.Millisecond, func() bool { return answered })
	}
	return made
}

// placed reports whether every node has the latest map, and that has nothing left to move.
func (r *run) placed() bool {
	return !slices.ContainsFunc(r.Map.Shards, func(shard topology.Shard) bool { return len(shard.Leaving) > 0 }) &&
		!slices.ContainsFunc(r.Map.Nodes, func(node topology.Node) bool { return node.Dead }) &&
		(r.Map.Version == 0 || !placement.Improve(r.Map.Clone())) &&
		all(r.Machines, func(m *world.Machine) bool { return m.Status().MapVersion == r.Map.Version })
}
