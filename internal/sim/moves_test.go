package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/placement"
	"github.com/quayside/tidemark/internal/sim/world"
)

// withASpare leaves the fourth machine of each region with nothing to hold.
func withASpare(shape *Shape) { shape.NodesPerRegion = 4 }

func (s scene) drain(machine *world.Machine) {
	s.expect(s.changeMap(placement.Drain(machine.Name)), "%v cannot be drained", machine)
	s.expect(s.Until(recoveryBound, func() bool { return len(s.Map.Shards[0].Leaving) > 0 }), "nothing moves")
}

func (s scene) awaitMove() {
	s.expect(s.Until(recoveryBound, s.allHealthy), "the move does not finish")
}

func TestALeaverMayHoldTheOnlyCopy(t *testing.T) {
	stageWith(t, 5, withASpare, func(s scene) {
		region := s.in(us)
		keeper, absent, leaver, newcomer := region[0], region[1], region[2], region[3]
		healNewcomer := s.isolate(newcomer)
		s.drain(leaver)
		s.Sleep(time.Second)
		healRegion, healAbsent := s.isolate(region...), s.isolate(absent)
		write := s.must(keeper, command.Causal, nil, "SET", "k", "only copy")

		healLeaver := s.isolate(leaver)
		keeper.ReplaceDisk(world.EmptyImage())
		keeper.Start()
		healAbsent()
		healNewcomer()
		healRegion()
		s.Sleep(5 * time.Second)
		s.try(absent, command.Causal, nil, "SET", "other", "a rival history")

		healLeaver()
		s.awaitMove()
		s.expectValue(s.must(newcomer, command.Causal, write, "GET", "k"), "only copy")
		s.expect(s.Until(recoveryBound, func() bool { return leaver.StateBytes() == 0 }), "the leaver keeps its data")
	})
}

func TestDisksFromBeforeAMoveFoundNothing(t *testing.T) {
	stageWith(t, 5, withASpare, func(s scene) {
		region := s.in(us)
		old, newcomer := region[:3], region[3]
		s.must(old[0], command.Causal, nil, "SET", "k", "before")
		s.awaitDurable(old...)
		images := []world.Image{old[0].Backup(), old[1].Backup(), old[2].Backup()}
		s.drain(old[2])
		s.awaitMove()

		healRegion, healAbsent := s.isolate(region...), s.isolate(old[1])
		write := s.must(old[0], command.Causal, nil, "SET", "k", "only copy")
		healNewcomer := s.isolate(newcomer)
		for index, machine := range old {
			machine.ReplaceDisk(images[index])
			machine.Restored = true
		}
		for _, machine := range old {
			machine.Start()
		}
		healAbsent()
		s.Sleep(5 * time.Second)
		healRegion()
		s.Sleep(5 * time.Second)
		healNewcomer()
		s.awaitMove()
		s.expectValue(s.must(old[0], command.Causal, write, "GET", "k"), "only copy")
	})
}

func TestAMoveGoesElsewhereWhenItsNewcomerDies(t *testing.T) {
	stageWith(t, 5, func(shape *Shape) { shape.NodesPerRegion, shape.Limits.DeadAfter = 5, 3*time.Second }, func(s scene) {
		region := s.in(us)
		write := s.must(region[0], command.Strong, nil, "SET", "k", "kept")
		s.drain(region[0])
		newcomer := s.roster(0, us)[2]
		newcomer.Crash()
		s.expect(s.Until(recoveryBound, func() bool {
			return len(s.Map.Shards[0].Leaving) == 0 && !slices.Contains(s.roster(0, us), newcomer)
		}), "the shard is on %v", s.Map.Shards[0])
		for _, machine := range s.roster(0, us) {
			s.expectValue(s.must(machine, command.Strong, write, "GET", "k"), "kept")
		}
		newcomer.Start()
	})
}
