package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

func (h *lostHistory) expectWaitForLeavers() {
	h.Sleep(10 * time.Second)
	h.visitAt(h.newcomers[1]).gets(strong, "GET n", "NOQUORUM")
	namesOne := func(g status.Group) bool { return slices.Contains(g.Outsiders, h.leavers[0].Name) }
	h.expect(h.reports(namesOne), "status does not name the machines that were removed")
}

// strikeLeaversIfAwaited does as status asks, but only for a wait that is for removed machines alone.
// Trust would end that too, and every other wait with it.
func (h *lostHistory) strikeLeaversIfAwaited() {
	isNoLeaver := func(name string) bool {
		return !slices.ContainsFunc(h.leavers, func(m *world.Machine) bool { return m.Name == name })
	}
	awaitsOnlyLeavers := func(g status.Group) bool {
		return len(g.WaitingFor) > 0 && !slices.ContainsFunc(g.WaitingFor, isNoLeaver)
	}
	if h.reports(awaitsOnlyLeavers) {
		for _, leaver := range h.leavers {
			h.strike(leaver)
		}
	}
	h.Sleep(3 * time.Second)
}

// To the successors this is just a power cut after the removal.
func TestSuccessorsWaitForRemovedMachinesThatHaveServedSinceAndAreSilent(t *testing.T) {
	stageWith(t, 2, sized(6, 1), func(s scene) {
		h := s.removeHolders()
		s.restoreAll(h.older, 0)
		s.visit(us).gets(strong, "INCRBY n 10", "11")
		s.cutPower(s.Machines...)
		for _, machine := range h.newcomers {
			machine.ReplaceDisk(h.givenUp(machine))
			machine.Start()
		}
		h.expectWaitForLeavers()

		startAll(h.leavers)
		s.Sleep(10 * time.Second)
		s.visitAt(h.newcomers[1]).gets(strong, "GET n", "11", "NOQUORUM")
		s.cutPower(h.newcomers...)
		for _, machine := range h.newcomers {
			h.emptyAgain(machine)
		}
		s.endsWith("GET n", "11")
	})
}

func TestAPowerCutAfterARemoval(t *testing.T) {
	t.Parallel()
	play := func(script func(*lostHistory)) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 1, sized(6, 1), func(s scene) {
				h := s.removeHolders()
				script(h)
				s.Sleep(5 * time.Second)
				s.visitAt(h.newcomers[1]).gets(causal, "GET n", "1")
				s.visitAt(h.newcomers[1]).gets(strong, "GET n", "1")
				h.takeLeaversBack()
			})
		}
	}
	t.Run("needs no word if the removed machines answer", play(func(h *lostHistory) {
		h.cutPower(h.newcomers...)
		startAll(h.newcomers)
	}))
	t.Run("needs none in one region", play(func(h *lostHistory) {
		h.cutPower(h.leavers...)
		inUS := slices.DeleteFunc(slices.Clone(h.newcomers), func(m *world.Machine) bool { return m.Region != us })
		h.cutPower(inUS...)
		startAll(inUS)
	}))
	t.Run("nor does a restart of every process", play(func(h *lostHistory) {
		h.cutPower(h.leavers...)
		h.kill(h.newcomers...)
		startAll(h.newcomers)
	}))
	t.Run("otherwise ends by trust", play(func(h *lostHistory) {
		h.cutPower(h.Machines...)
		startAll(h.newcomers)
		h.expectWaitForLeavers()
		h.trust(us, eu, ap)
	}))
	t.Run("or by strikes", play(func(h *lostHistory) {
		h.cutPower(h.Machines...)
		startAll(h.newcomers)
		h.expectWaitForLeavers()
		for _, leaver := range h.leavers {
			h.strike(leaver)
		}
	}))
}

// Here the strong log runs on in the other regions, and only the silent machines have the last write.
func TestARegionThatReturnsWithAMapThatWasGivenUpWaitsForItsSilentVoters(t *testing.T) {
	stageWith(t, 2, sized(6, 1), func(s scene) {
		h := s.removeAll(s.machines(s.Map.HoldersIn(0, us)), nil)
		s.restoreAll(h.older, 0)
		heal := s.Network.Cut(s.in(us), s.except(s.in(us)))
		s.visit(us).gets(causal, "INCRBY n 10", "11")
		s.cutPower(s.in(us)...)
		heal()
		successors := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(h.leavers, m) })
		for _, machine := range successors {
			machine.ReplaceDisk(h.givenUp(machine))
			machine.Start()
		}
		s.Sleep(20 * time.Second)
		s.visitAt(successors[0]).gets(causal, "GET n", "NOQUORUM")

		s.cutPower(successors...)
		for _, machine := range successors {
			h.emptyAgain(machine)
		}
		startAll(h.leavers)
		s.endsWith("GET n", "11")
	})
}
