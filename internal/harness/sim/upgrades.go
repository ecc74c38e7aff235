package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// mixReleases comes before the machines start. Most have the later release, so that a short run can reach the gate.
func (r *run) mixReleases() {
	r.Newest = r.LaterVersion()
	for _, machine := range r.Machines {
		if r.Chance(0.25) {
			machine.Newest = r.shape.Version
		}
	}
}

// keepUpgrading is an operator who takes no notice of the other faults, and often changes their mind: machines are put
// back on the earlier release at any time, even between a survey and the step that it allows.
func (r *run) keepUpgrading(end time.Duration) {
	for r.Now() < end {
		r.Sleep(spread(r.Random, 10*time.Millisecond, 400*time.Millisecond))
		earlier := r.onEarlierRelease()
		if len(earlier) > 0 && r.Chance(0.8) {
			r.install(r.LaterVersion(), r.some(earlier)...)
			continue
		}
		said := r.askSupport()
		if r.Chance(0.2) {
			r.install(r.shape.Version, r.victim())
		}
		r.raiseGate(said)
	}
	// A machine that the floor has shut out stays so until it is given the release.
	if r.GateEver().Floor == r.LaterVersion() || r.gateInDoubt {
		r.install(r.LaterVersion(), r.onEarlierRelease()...)
	}
}

func (r *run) onEarlierRelease() []*world.Machine {
	onLater := func(m *world.Machine) bool { return m.Newest != r.shape.Version }
	return slices.DeleteFunc(slices.Clone(r.Machines), onLater)
}

// install restarts machines on another release.
func (r *run) install(newest version.Number, machines ...*world.Machine) {
	r.note("give %v the release of version %d", machines, newest)
	for _, machine := range machines {
		machine.Newest = newest
	}
	r.switchOff(machines...)
	r.Sleep(r.Between(0, 300*time.Millisecond))
	for _, machine := range machines {
		r.switchOn(machine)
	}
}

func (r *run) askSupport() map[string]topology.Support {
	said := map[string]topology.Support{}
	for _, machine := range r.Machines {
		said[machine.Name] = machine.Support()
	}
	return said
}

// raiseGate asks for whichever phase of the upgrade is next, and reports whether that was agreed.
func (r *run) raiseGate(said map[string]topology.Support) bool {
	if r.Map.Gate.Active == r.LaterVersion() {
		return false
	}
	phase := (*topology.Map).RaiseFloor
	if r.Map.Gate.Floor == r.LaterVersion() {
		phase = (*topology.Map).Activate
	}
	r.note("ask to raise the gate from %+v", r.Map.Gate)
	return r.changeMap(func(layout *topology.Map) error {
		err := phase(layout, r.LaterVersion(), said)
		r.gateInDoubt = r.gateInDoubt || err == nil
		return err
	})
}

// awaitOneVersion requires every node and every log to reach the latest version that any of them has.
func (r *run) awaitOneVersion() {
	var versions []version.Number
	same := r.Until(recoveryBound, func() bool {
		versions = nil
		for _, machine := range r.Machines {
			versions = append(versions, versionsIn(machine.Status())...)
		}
		return slices.Min(versions) == slices.Max(versions)
	})
	if !same {
		r.Failf("stuck: the logs do not reach one version", "%v", versions)
	} else if versions[0] == r.LaterVersion() {
		r.Counters["simulator: upgrades finished"]++
	}
}

func versionsIn(report status.Node) []version.Number {
	versions := []version.Number{report.ActiveVersion}
	for _, replica := range report.Replicas {
		versions = append(versions, replica.Regional.Version, replica.Strong.Version)
	}
	return versions
}
