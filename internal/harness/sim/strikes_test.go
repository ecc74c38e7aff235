package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

func hasStruck(machine, dead *world.Machine) (has bool) {
	machine.Visit(func(n *node.Node) { has = n.Struck[dead.ID] })
	return has
}

func TestAStrikeReachesAMachineThatStartsAfterIt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		stayer, late, dead := s.cast(eu)
		s.visitAt(stayer).gets(causal, "INCR n", "1")
		s.cutPower(late, dead)
		s.Sleep(7 * time.Second)
		s.strike(dead)
		s.Sleep(30 * time.Second)
		for _, machine := range s.except([]*world.Machine{late, dead}) { // so that no process which was told is left
			restart(machine)
			s.Sleep(2 * time.Second)
		}
		late.Start()
		s.Sleep(15 * time.Second)
		s.visitAt(stayer).gets(causal, "INCR n", "2")
		dead.Start()
	})
}

func TestAStrikeIsNotPassedOnByANodeThatMissedTheMachinesReturn(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(s scene, absent, dead *world.Machine) (comeBack func()){
		"it was cut off":         func(s scene, absent, _ *world.Machine) func() { return s.isolate(absent) },
		"its region was cut off": func(s scene, _, _ *world.Machine) func() { return s.isolate(s.in(ap)...) },
		"it could not hear that one": func(s scene, absent, dead *world.Machine) func() {
			return s.Network.Sever([]*world.Machine{absent}, []*world.Machine{dead})
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				_, late, dead := s.cast(eu)
				absent := s.in(ap)[0]
				s.cutPower(dead)
				s.Sleep(7 * time.Second)
				s.strike(dead)
				s.Sleep(2 * time.Second)
				comeBack := miss(s, absent, dead)
				dead.Start()
				s.Sleep(6 * time.Second)
				s.cutPower(dead, late)
				s.Sleep(time.Second)
				comeBack()
				late.Start()
				s.Sleep(5 * time.Second)
				s.expect(hasStruck(absent, dead), "%v did not miss the return", absent)
				spread := func(m *world.Machine) bool { return m.Region != ap && hasStruck(m, dead) }
				s.expect(!slices.ContainsFunc(s.Machines, spread), "a strike that had ended is back")
				dead.Start()
			})
		})
	}
}

func TestStatusSaysThatStrikingTwoRegionsEndsNothing(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		lost := s.except(s.in(us))
		s.cutPower(lost...)
		s.Sleep(7 * time.Second)
		s.expectStatus(us, "says that too few run", func(r status.Replica) bool { return r.Strong.TooFew && !r.Strong.AllStruck })
		for _, machine := range lost {
			s.strikePoweredOff(machine)
		}
		s.expectStatus(us, "says that all are struck", func(r status.Replica) bool { return r.Strong.AllStruck })
		startAll(lost)
	})
}

// The remedy is the one that status gives.
func TestEmptyMachinesInAStruckRegionEndTheWaitOfOneThatWasEmptied(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		s.cutPower(s.in(ap)...)
		s.restartOn(us, emptyDisks)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(15 * time.Second)
		s.expectStatus(us, "says that it awaits the regions", func(r status.Replica) bool { return r.Regional.AwaitsRegions })
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "kept")
	})
}
