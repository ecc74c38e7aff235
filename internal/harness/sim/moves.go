package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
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

// addMachine brings a new machine into a region, and may drain an old one to make use of it.
func (r *run) addMachine() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion || r.shape.Lasting {
		return // shards cannot move in the one case, and must not in the other
	}
	region := r.anyRegion()
	old := r.in(region)
	name := fmt.Sprintf("%s-%d", r.Map.Regions[region], len(old)+1)
	r.note("add %s", name)
	// A change in doubt may be made at any time, and the machine would then stay off, so it is repeated until it has been.
	added := placement.Add(topology.Node{Name: name, Region: region, ClientAddress: name, PeerAddress: name})
	if !r.Until(time.Minute, func() bool { return r.changeMap(added) && r.Map.Find(name) != topology.Nobody }) {
		r.Failf("stuck: a machine cannot be added", "%s, for a minute", name)
		return
	}
	machine := r.Machines[r.Map.Find(name)]
	r.Counters["simulator: machines added"]++
	r.kill(machine)
	r.switchOnLater(machine)
	if r.Chance(0.6) {
		drained := pick(r.Random, old...)
		r.note("drain %v", drained)
		r.changeMap(placement.Drain(drained.Name))
		r.rest()
	}
}

// changeMap asks a holder of the first shard, a few times if need be, and reports whether the change was made.
func (r *run) changeMap(change placement.Change) (made bool) {
	for attempt := 0; attempt < 4 && !made; attempt++ {
		r.askForChange(pick(r.Random, r.machines(r.Map.Holders(0))...), change, &made)
	}
	return made
}

// askForChange waits a while for one machine's answer. One that comes later still sets made.
func (r *run) askForChange(holder *world.Machine, change placement.Change, made *bool) {
	answered := false
	holder.Visit(func(n *node.Node) {
		n.LaneOf(directory.Shard).ChangeMap(change, func(err error) { answered, *made = true, err == nil })
	})
	r.Until(500*time.Millisecond, func() bool { return answered })
}

// placed reports whether every node has the latest map, and that has nothing left to move.
// A map of which every copy has been destroyed does not count, whatever its number.
func (r *run) placed() bool {
	r.RecallMap()
	return !slices.ContainsFunc(r.Map.Shards, func(shard topology.Shard) bool { return len(shard.Leaving) > 0 }) &&
		!slices.ContainsFunc(r.Map.Nodes, func(node topology.Node) bool { return node.Dead }) &&
		(r.Map.AsFounded() || !placement.Improve(r.Map.Clone())) &&
		all(r.Machines, func(m *world.Machine) bool { return m.Status().MapVersion == r.Map.Version })
}
