package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
)

// moveToOtherHosts has empty hosts take some machines' names, all at once. The earlier hosts stay powered on.
func (s scene) moveToOtherHosts(machines ...*world.Machine) (putBack func()) {
	var putBacks []func()
	for _, machine := range machines {
		machine.Kill()
		putBacks = append(putBacks, machine.Shelve())
	}
	startAll(machines)
	return func() {
		s.kill(machines...)
		for _, put := range putBacks {
			put()
		}
		startAll(machines)
	}
}

// The word is true of the first hosts. Nobody has said that the second are off.
func TestTheWordForEarlierHostsDoesNotCoverTheirSuccessors(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		keeper, pair := s.in(us)[0], s.in(us)[1:]
		s.moveToOtherHosts(pair...)
		s.Sleep(5 * time.Second)
		s.strikePredecessors(pair...)
		s.servesSoon(keeper, "SET k old")
		s.awaitHealthy("stuck: a node does not become ready")

		putBack := s.moveToOtherHosts(pair...)
		s.Sleep(15 * time.Second)
		want := "old"
		if s.visitAt(keeper).ask(causal, "SET k new") == "OK" {
			want = "new"
		}
		keeper.Kill()
		heal := s.isolate(s.in(us)...)
		putBack()
		s.Sleep(5 * time.Second)
		s.visitAt(pair[0]).gets(causal, "GET k", want)
		heal()
		keeper.Start()
		s.settlesOn("GET k", want)
	})
}

// A strike lasts until the machine is heard from, and a removed one is heard only by its answer.
func TestARemovedMachineThatWasStruckStillObjectsWhenItReturns(t *testing.T) {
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
		for _, leaver := range h.leavers[1:] {
			s.strike(leaver)
		}
		startAll(h.leavers[1:])
		s.Sleep(5 * time.Second)
		s.strike(h.leavers[0])
		s.Sleep(10 * time.Second)
		s.visitAt(h.newcomers[1]).gets(strong, "GET n", "11", "NOQUORUM")

		s.cutPower(h.newcomers...)
		for _, machine := range h.newcomers {
			h.emptyAgain(machine)
		}
		h.leavers[0].Start()
		s.endsWith("GET n", "11")
	})
}

// Empty nodes take an earlier map from one old disk if the machine with the present one is slow to answer.
func TestEmptyNodesWithAnEarlierMapWaitForTheSilentSuccessor(t *testing.T) { stageEarlierMap(t, true) }

// To the holders this is just a power cut, after which a machine that holds nothing stays off.
func TestSnapshotsFromBeforeAMoveWaitForTheSilentSuccessor(t *testing.T) {
	t.Parallel()
	stageEarlierMap(t, false)
}

// stageEarlierMap brings back a map by which the only machine with a write has never held the shard.
func stageEarlierMap(t *testing.T, othersAreEmpty bool) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.visit(us).gets(strong, "INCRBY n 1", "1")
		s.Sleep(4 * time.Second)
		before, leaver := s.roster(0, us), s.roster(0, us)[0]
		h := &lostHistory{scene: s, older: backUp(s.Machines)}
		h.changeEach(before[:1], placement.Drain)
		s.awaitMove()
		successor := slices.DeleteFunc(s.roster(0, us), func(m *world.Machine) bool {
			return slices.Contains(before, m)
		})[0]
		s.visit(us).gets(strong, "INCRBY n 10", "11")
		s.awaitDurable(s.Machines...)

		s.cutPower(s.Machines...)
		for _, machine := range s.except([]*world.Machine{successor}) {
			machine.ReplaceDisk(h.older(machine))
			if othersAreEmpty && machine != leaver {
				machine.ReplaceDisk(world.EmptyImage())
			}
		}
		s.RecallMap()
		startAll(s.except([]*world.Machine{successor}))
		s.Sleep(15 * time.Second)
		s.visitAt(leaver).gets(strong, "GET n", "NOQUORUM")
		namesIt := func(g status.Group) bool { return slices.Contains(g.Outsiders, successor.Name) }
		s.expect(s.reports(namesIt), "status does not name %v", successor)
		successor.Start()
		s.endsWith("GET n", "11")
	})
}

// An empty node seconds a map that was given up, since the machine which that has removed is slow to object.
func TestAnEmptyNodeThatSecondsAMapThatWasGivenUpLosesNothing(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		h := s.removeAll(s.roster(0, us)[:1], nil)
		removed, returning := h.leavers[0], h.newcomers[0]
		s.restoreAll(h.older, 0)
		s.visit(us).gets(strong, "INCRBY n 10", "11")
		s.awaitDurable(s.Machines...)
		s.cutPower(s.Machines...)
		returning.ReplaceDisk(h.givenUp(returning))
		returning.Start()
		for _, machine := range h.newcomers[1:] {
			machine.ReplaceDisk(world.EmptyImage())
			machine.StartWithMapOf(h.givenUp(returning))
		}
		h.expectWaitForLeavers()
		removed.Start()
		s.Sleep(10 * time.Second)
		s.visitAt(returning).gets(strong, "GET n", "11", "NOQUORUM")

		s.cutPower(h.newcomers...)
		for _, machine := range h.newcomers {
			machine.ReplaceDisk(world.EmptyImage())
		}
		s.RecallMap()
		startAll(h.newcomers)
		s.endsWith("GET n", "11")
	})
}
