package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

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

func TestTheLastMachineOfARegionAcknowledgesNothingAlone(t *testing.T) {
	stage(t, func(s scene) {
		first, second, last := s.cast(us)
		s.must(last, command.Causal, nil, "SET", "k", "kept")
		first.Crash()
		second.Crash()
		s.Sleep(time.Second)
		s.strike(first)
		s.strike(second)
		for _, key := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			s.Sleep(3 * time.Second)
			write := s.try(last, command.Causal, nil, "SET", key, "on one disk")
			s.expect(!write.Answered(), "a write was acknowledged from one disk: %v", write)
		}
		first.Start()
		second.Start()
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
				s.visitAt(machine).gets(strong, line, "NOQUORUM")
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
		s.visitAt(follower).gets(strong, "SET k v", "OK")
		leader.Start()
	})
}
