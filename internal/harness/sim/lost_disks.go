package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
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
	if !slices.ContainsFunc(r.Machines, o.hasLostDisk) {
		return
	}
	if r.allHealthy() {
		for _, machine := range r.Machines {
			o.mended[machine] = o.lossesOf(machine)
		}
		return
	}
	if awaited := r.awaitedDisks(); !r.keepsLostDisks && slices.ContainsFunc(awaited, o.explainsWait) {
		r.strikeEarlierDisks(awaited...)
	}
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
