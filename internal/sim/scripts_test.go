package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/status"
)

// In plain Raft the rolled-back leader and the member that missed the write
// would elect one of themselves, and overwrite the only copy.
func TestWriteSurvivesOnOneCopy(t *testing.T) {
	for name, disk := range map[string]func(*world.Machine) world.Image{
		"old":   (*world.Machine).Backup,
		"empty": func(*world.Machine) world.Image { return world.EmptyImage() },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				leader, keeper, absent := s.cast(us)
				image := disk(leader)
				healRegion, healAbsent := s.isolate(s.in(us)...), s.isolate(absent)
				write := s.must(leader, command.Causal, nil, "SET", "k", "only copy")

				healKeeper := s.isolate(keeper)
				leader.ReplaceDisk(image)
				leader.Start()
				healAbsent()
				s.Sleep(3 * time.Second)
				s.try(absent, command.Causal, nil, "SET", "other", "a rival history")
				s.try(absent, command.Causal, write, "GET", "k")

				healKeeper()
				for _, machine := range s.in(us) {
					s.expectValue(s.must(machine, command.Causal, write, "GET", "k"), "only copy")
				}
				healRegion()
			})
		})
	}
}

func TestDeposedRegionalLeaderIsNotStale(t *testing.T) {
	stage(t, func(s scene) {
		leader, follower, _ := s.cast(us)
		old := s.must(leader, command.Causal, nil, "SET", "k", "old")
		heal := s.isolate(leader)
		leader.Pause(5 * time.Second)
		leader.Skew = -5 * time.Second // so that the pause seems not to have happened
		s.awaitSuccessor(leader, follower, false)
		write := s.must(follower, command.Causal, old, "SET", "k", "new")

		s.Until(recoveryBound, func() bool { // the request must be waiting when the leader wakes
			read := s.try(leader, command.Causal, write, "GET", "k")
			s.expect(!read.Answered(), "an isolated node answered for a write that it lacks: %v", read)
			return leader.Awake()
		})
		heal()
		leader.Skew = 0
		s.expectValue(s.must(leader, command.Causal, write, "GET", "k"), "new")
	})
}

func TestDeposedStrongLeaderIsNotStale(t *testing.T) {
	stage(t, func(s scene) {
		witness := s.in(ap)[0]
		s.must(witness, command.Strong, nil, "SET", "k", "old")
		leader, _ := s.leaders(witness, 0)
		s.must(leader, command.Strong, nil, "GET", "k")
		witness = s.in(leader.Region.Others()[0])[0]
		heal := s.isolate(s.in(leader.Region)...)
		leader.Pause(5 * time.Second)
		s.awaitSuccessor(leader, witness, true)
		s.must(witness, command.Strong, nil, "SET", "k", "new")

		read := s.try(leader, command.Strong, nil, "GET", "k")
		s.expect(!read.Answered(), "the minority answered: %v", read)
		heal()
		s.expectValue(s.must(leader, command.Strong, nil, "GET", "k"), "new")
	})
}

func TestThirdRegionRelays(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.Network.Separate(s.in(us), s.in(ap))
		near, far := s.in(us)[0], s.in(ap)[0]
		write := s.must(near, command.Causal, nil, "SET", "k", "from us")
		s.expectValue(s.must(far, command.Causal, write, "GET", "k"), "from us")
		write = s.must(far, command.Strong, write, "SET", "k", "from ap")
		s.expectValue(s.must(near, command.Causal, write, "GET", "k"), "from ap")
		s.expectValue(s.must(near, command.Strong, nil, "GET", "k"), "from ap")
		heal()
	})
}

// The region that asked hears nothing back and then dies, so only the sweep can publish.
func TestOutcomeOfDeadCoordinatorIsPublished(t *testing.T) {
	stage(t, func(s scene) {
		coordinator, reader := s.in(ap)[0], s.in(us)[0]
		s.must(coordinator, command.Strong, nil, "SET", "warm", "up")
		s.Sleep(time.Second)
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.After(50*time.Millisecond, func() { s.cutPower(s.in(ap)...) })
		write := s.try(coordinator, command.Strong, nil, "SET", "k", "orphan")
		s.expect(write.InDoubt(), "the write should be in doubt: %v", write)

		s.Sleep(sweepBound)
		s.expectValue(s.must(reader, command.Eventual, nil, "GET", "k"), "orphan")
		heal()
		s.switchOnLater(s.in(ap)...)
	})
}

func TestStrikeUnblocksGroup(t *testing.T) {
	stage(t, func(s scene) {
		dead, restarted, bystander := s.cast(us)
		write := s.must(dead, command.Causal, nil, "SET", "k", "kept")
		dead.Crash()
		restarted.Crash()
		restarted.Start()
		namesDead := func(replica status.Replica) bool { return slices.Contains(replica.Regional.WaitingFor, dead.Name) }
		s.expect(s.Until(recoveryBound, func() bool { return slices.ContainsFunc(restarted.Status().Replicas, namesDead) }),
			"status does not say that the group waits for %v", dead)
		blocked := s.try(bystander, command.Causal, nil, "SET", "other", "too soon")
		s.expect(!blocked.Answered(), "a blocked group took a write: %v", blocked)

		s.strike(dead)
		s.expect(s.Until(recoveryBound, func() bool { return restarted.Status().Ready }), "the strike did not help")
		s.expectValue(s.must(bystander, command.Causal, write, "GET", "k"), "kept")
		write = s.must(restarted, command.Causal, write, "SET", "k", "later")
		dead.Start()
		s.expectValue(s.must(dead, command.Causal, write, "GET", "k"), "later")
	})
}

func TestCutOffRegionRestartsAlone(t *testing.T) {
	stage(t, func(s scene) {
		machine := s.in(ap)[0]
		write := s.must(machine, command.Strong, nil, "SET", "k", "agreed")
		heal := s.isolate(s.in(ap)...)
		write = s.must(machine, command.Causal, write, "SET", "cart", "local")
		s.powerCycle(s.in(ap)...)
		s.expectValue(s.must(machine, command.Causal, write, "GET", "k"), "agreed")
		s.expectValue(s.must(machine, command.Causal, write, "GET", "cart"), "local")
		s.Sleep(time.Second)
		s.must(machine, command.Causal, write, "SET", "cart", "after the restart")
		heal()
	})
}

// expectModestCatchUp lets heartbeats pile up, and then bounds what is sent in the second after wake.
func (s scene) expectModestCatchUp(missedBytes uint64, wake func()) {
	s.Sleep(5 * time.Second)
	before := s.Network.Bytes
	wake()
	s.Sleep(time.Second)
	sent := s.Network.Bytes - before
	s.expect(sent < 10*missedBytes, "%d bytes were sent to catch up on %d", sent, missedBytes)
}

// A follower that wakes answers every heartbeat that has piled up. Raft takes
// each answer as a reason to send the missing entries again.
func TestWakingFollowerIsNotFlooded(t *testing.T) {
	stageWith(t, 5, usualLimits, func(s scene) {
		const writes, valueBytes = 50, 4 << 10
		sleeper, witness, _ := s.cast(us)
		sleeper.Pause(10 * time.Second)
		s.awaitSuccessor(sleeper, witness, false)
		writer := &visitor{scene: s, machine: witness}
		for range writes {
			writer.gets(causal, "SET k "+strings.Repeat("x", valueBytes), "OK")
		}
		s.expectModestCatchUp(writes*valueBytes, func() { s.Until(recoveryBound, sleeper.Awake) })
	})
}

// The strong leader's region has no working regional log, so its frontier stands
// still. The other two regions must still be able to pass the barrier.
func TestBlockedRegionDoesNotHoldUpTheBarrier(t *testing.T) {
	stage(t, func(s scene) {
		leader, restarted, absent := s.cast(eu)
		absent.Crash()
		restarted.Crash()
		restarted.Start()
		s.Sleep(5 * time.Second)
		strongLeader, _ := s.leaders(s.in(us)[0], 0)
		s.expect(strongLeader == leader, "the script needs %v to lead, not %v", leader, strongLeader)
		for _, client := range []*visitor{s.visit(us), s.visit(ap)} {
			client.gets(causal, "SET cart filled", "OK")
			client.gets(strong, "SET hold placed", "OK")
		}
		absent.Start()
	})
}

// With a region away, a strong log has one member to spare, and none until a
// restarted machine's old ID has left the voters for good.
func TestReadyMeansThatTheNextMachineMayRestart(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.cutOff(eu)
		for _, machine := range s.shuffled(s.except(s.in(eu))) {
			machine.Crash()
			s.Sleep(s.Between(0, 2*time.Second))
			machine.Start()
			for deadline := s.Now() + recoveryBound; !machine.Status().Ready; s.Sleep(time.Millisecond) {
				if s.Now() > deadline {
					s.expect(false, "%v does not rejoin: %+v", machine, machine.Status().Replicas)
					break
				}
			}
		}
		s.visit(us).gets(strong, "SET k v", "OK")
		heal()
	})
}

// A strong write is acknowledged only once its region's log has it.
func TestBlockedRegionRefusesStrongWritesBeforeTheyAreAgreed(t *testing.T) {
	stage(t, func(s scene) {
		s.visit(us).gets(strong, "SET stock 100", "OK")
		machines := s.shuffled(s.in(us))
		absent, restarted, bystander := machines[0], machines[1], machines[2]
		absent.Crash()
		restarted.Crash()
		restarted.Start()
		s.Sleep(600 * time.Millisecond) // by when a leader has seen that it is alone
		for _, machine := range []*world.Machine{bystander, restarted} {
			for _, line := range []string{"INCRBY stock -1", "ONCE id INCRBY stock -1"} {
				(&visitor{scene: s, machine: machine}).gets(strong, line, "NOQUORUM")
			}
		}
		s.visit(eu).gets(strong, "GET stock", "100")
		absent.Start()
	})
}

func TestStrongWriteWaitsOutARegionalElection(t *testing.T) {
	stage(t, func(s scene) {
		leader, follower, _ := s.cast(us)
		leader.Crash()
		for follower.Status().Replicas[0].Regional.Leader == leader.Name {
			s.Sleep(time.Millisecond)
		}
		s.expect(follower.Status().Replicas[0].Regional.Leader == "", "the script missed the election")
		(&visitor{scene: s, machine: follower}).gets(strong, "SET k v", "OK")
		leader.Start()
	})
}

// The same, but the leader learns of a gap only from the first of those answers.
func TestWakingFollowerThatMissedAnEntryIsNotFlooded(t *testing.T) {
	stageWith(t, 5, usualLimits, func(s scene) {
		const writes, valueBytes = 50, 4 << 10
		leader, sleeper, _ := s.cast(us)
		writer, line := &visitor{scene: s, machine: leader}, "SET k "+strings.Repeat("x", valueBytes)
		release := s.Network.Hold(sleeper, leader) // in the order in which one that wakes sends them
		heal := s.isolate(sleeper)
		writer.gets(causal, line, "OK")
		heal()
		for range writes {
			writer.gets(causal, line, "OK")
		}
		s.expectModestCatchUp(writes*valueBytes, release)
	})
}

// Once it has found a follower's place, Raft asks for all that the follower lacks in one event.
func TestALaggardIsCaughtUpALittleAtATime(t *testing.T) {
	stageWith(t, 5, usualLimits, func(s scene) {
		const writes, valueBytes = 256, 16 << 10
		sleeper, witness, _ := s.cast(us)
		sleeper.Pause(10 * time.Second)
		s.awaitSuccessor(sleeper, witness, false)
		writer := &visitor{scene: s, machine: witness}
		for range writes {
			writer.gets(causal, "SET k "+strings.Repeat("x", valueBytes), "OK")
		}
		applied := func(machine *world.Machine) uint64 { return machine.Status().Replicas[0].Regional.Applied }
		goal, most := applied(witness), uint64(0)
		s.Sleep(time.Second)
		s.expect(!sleeper.Awake(), "the script needs a longer pause")
		for !sleeper.Awake() {
			s.Sleep(time.Millisecond)
		}
		for deadline := s.Now() + time.Second; applied(sleeper) < goal && s.Now() < deadline; {
			before := s.Network.Bytes
			s.Sleep(time.Millisecond)
			most = max(most, s.Network.Bytes-before)
		}
		s.expect(applied(sleeper) >= goal, "%v has not caught up in a second", sleeper)
		s.expect(most < 512<<10, "%d bytes were sent in one millisecond", most)
	})
}
