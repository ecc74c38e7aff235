package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// withLanes gives nine nodes three shards, and each of them from least to most lanes.
func withLanes(least, most int) func(*Shape) {
	return func(shape *Shape) {
		shape.Shards = 3
		shape.LeastLanes = least
		shape.MostLanes = most
	}
}

// expectServed makes one attempt at a write to a shard.
func (s scene) expectServed(machine *world.Machine, shard int, level command.Level) {
	write := s.probeWrite(shard, level)
	write.Timeout = time.Second
	refusal := machine.Call(&write).Error
	s.expect(refusal == nil, "%v answers a %v write to shard %d with %v", machine, level, shard, refusal)
}

func TestSeedsWithPausedLanes(t *testing.T) {
	t.Parallel()
	var paused atomic.Uint64
	t.Cleanup(func() {
		if paused.Load() == 0 {
			t.Error("no seed paused a lane")
		}
	})
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(seed, Options{Lanes: 3, Faults: []string{"pause", "crash"}, Moves: seed%2 == 0, Upgrades: seed%4 == 1})
			expectPass(t, result)
			paused.Add(result.Counters["simulator: lanes paused"])
		})
	}
}

func TestNodesDifferInLanesAndChangeThemAtARestart(t *testing.T) {
	stageWith(t, 2, withLanes(1, 1), func(s scene) {
		last := s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "0")
		for index, machine := range s.Machines {
			machine.Kill()
			machine.Lanes = 1 + index%4
			machine.Start()
			s.awaitHealthy("stuck: a node does not return with other lanes")
			s.expect(machine.Status().Lanes == machine.Lanes, "%v reports %d lanes", machine, machine.Status().Lanes)
			s.expectValue(s.must(machine, command.Causal, last, "GET", "k"), fmt.Sprint(index))
			last = s.must(machine, command.Causal, last, "SET", "k", fmt.Sprint(index+1))
			for shard := range s.shape.Shards {
				s.expectServed(machine, shard, command.Strong)
			}
		}
	})
}

// If the other lanes kept the node alive, the member that has stopped would keep its vote.
func TestANodeWithAStoppedLaneIsTakenForAbsent(t *testing.T) {
	const length = 25 * time.Second
	stageWith(t, 3, withLanes(3, 3), func(s scene) {
		s.Sleep(pick(s.Random, 3*time.Second, 15*time.Second)) // by then it rests
		shard := s.anyShard()
		stopped, witness := s.roster(shard, us)[0], s.roster(shard, us)[1]
		stopped.PauseLane(stopped.LaneOf(shard), length)
		s.Sleep(3 * time.Second)
		s.expect(slices.Contains(witness.Status().Silent, stopped.Name), "%v still hears %v", witness, stopped)
		for shard := range s.shape.Shards {
			s.expectServed(witness, shard, command.Causal)
			s.expectServed(witness, shard, command.Strong)
		}
		s.Sleep(length - 7*time.Second)
		vacated := s.counter(us, "slots vacated")
		s.expect(vacated >= uint64(s.shape.Shards), "only %d of its votes were taken", vacated)
		s.Until(length, stopped.Awake)
	})
}

func TestAPauseOfTheWholeProcessIsNotBlamedOnALane(t *testing.T) {
	stageWith(t, 2, withLanes(3, 3), func(s scene) {
		s.in(us)[0].Pause(5 * time.Second)
		s.Sleep(20 * time.Second)
		s.expect(s.counter(us, "silences for a stopped lane") == 0, "a node fell silent")
	})
}

func TestALaneThatWasLongAwayRestartsItsNode(t *testing.T) {
	stageWith(t, 1, withLanes(2, 2), func(s scene) {
		machine := s.in(us)[0]
		machine.PauseLane(1, peers.LongestDelay+time.Second)
		s.Sleep(peers.LongestDelay + 2*time.Second)
		s.expect(machine.History() == world.History{Starts: 2, PowerLosses: 1}, "its history is %+v", machine.History())
	})
}

// renumberMap has a map agreed that changes nothing, and returns its version.
func (s scene) renumberMap() uint64 {
	before := s.Map.Version
	s.askForChange(s.in(eu)[0], func(*topology.Map) error { return nil }, new(bool))
	s.expect(s.Until(time.Second, func() bool { return s.in(eu)[0].Status().MapVersion > before }), "the map does not change")
	return s.Map.Version
}

// A shard could otherwise leave a lane and return while its last writes were under way, or while it was being erased.
func TestANodeTakesNoMapUntilEveryLaneHasFollowedTheLast(t *testing.T) {
	stageWith(t, 2, withLanes(2, 2), func(s scene) {
		s.Sleep(3 * time.Second)
		machine := s.in(eu)[2]
		mapIn := func(lane int) (version uint64) {
			machine.VisitLanes(func(n *node.Node) {
				if n.Lane() == lane {
					version = n.Cluster.Version
				}
			})
			return version
		}
		machine.PauseLane(1, time.Second)
		first := s.renumberMap()
		s.renumberMap()
		s.Sleep(150 * time.Millisecond)
		s.expect(!machine.Awake() && mapIn(0) == first, "beside a paused lane, another has map %d", mapIn(0))
		s.Until(time.Second, machine.Awake)
		s.expect(mapIn(1) >= first, "a lane has taken a turn with the old map")
	})
}

func TestANodeRetiresInEveryLane(t *testing.T) {
	stageWith(t, 2, withLanes(3, 3), func(s scene) {
		s.Sleep(3 * time.Second)
		machine, retired := s.roster(2, us)[0], false
		retire := func() bool {
			machine.VisitLanes(func(n *node.Node) { retired = retired || (n.Lane() == 0 && n.Retire()) })
			return retired
		}
		machine.PauseLane(machine.LaneOf(2), 900*time.Millisecond)
		s.expect(!s.Until(800*time.Millisecond, retire), "it has retired without one of its lanes")
		s.expect(s.Until(2*time.Second, retire), "it does not retire")
		machine.Kill()
		machine.Start()
	})
}

// Only heartbeats that no longer share a frame cost more. Pings, which grow with the region, are the node's.
func TestLanesAddLittleToTheIdleTrafficOfALargeCluster(t *testing.T) {
	large := func(shape *Shape) {
		shape.NodesPerRegion = 16
		shape.Shards = 32
		shape.DeletesAll = false
		shape.fixLanes(1)
	}
	stageWith(t, 1, large, func(s scene) {
		idleFrames := func() uint64 {
			s.Sleep(10 * time.Second)
			before := s.Network.Frames
			s.Sleep(2 * time.Second)
			return s.Network.Frames - before
		}
		withOne := idleFrames()
		for _, machine := range s.Machines {
			machine.Kill()
			machine.Lanes = 6
			machine.Start()
		}
		s.awaitHealthy("stuck: the cluster does not return with lanes")
		withSix := idleFrames()
		t.Logf("%d frames with one lane, and %d with six", withOne, withSix)
		s.expect(withSix < 2*withOne, "%d frames with one lane, and %d with six", withOne, withSix)
	})
}
