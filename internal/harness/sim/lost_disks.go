package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

// watchLostDisks stands in for an operator who gives up lost disks whenever status asks. That operator knows what was done
// to the machines, and ignores a request that names none whose disk was ever replaced. A needless wait so leaves the run stuck.
func (r *run) watchLostDisks() {
	r.After(100*time.Millisecond, r.watchLostDisks)
	if r.keepsLostDisks || !slices.ContainsFunc(r.Machines, hasLostDisk) {
		return
	}
	if awaited := r.awaitedDisks(); slices.ContainsFunc(awaited, hasLostDisk) {
		r.strikeEarlierDisks(awaited...)
	}
}

func hasLostDisk(machine *world.Machine) bool { return machine.History().DiskLosses > 0 }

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
