package sim

// These scripts arrange the ways in which a weaker write could take effect
// after its key's strong-only prefix was said to be in force.

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

// fence returns the progress of a machine's only replica, once a fence has passed there.
func (s scene) fence(machine *world.Machine) (progress status.Progress) {
	passed := false
	machine.Visit(func(n *node.Node) {
		n.DrainWrites(recoveryBound, func(replicas []status.Progress, err error) { progress, passed = replicas[0], err == nil })
	})
	s.expect(s.Until(recoveryBound, func() bool { return passed }), "no fence passed at %v", machine)
	return progress
}

// The client has been told UNKNOWN, and the write is still on its way to the leader.
func TestAFenceWaitsForAWriteThatEndedInDoubt(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		leader, follower, _ := s.cast(us)
		s.must(follower, causal, nil, "SET", s.probeKeys[0], "first")
		before := s.fence(follower)
		release := s.Network.Hold(follower, leader)
		stray := s.try(follower, causal, nil, "SET", s.probeKeys[0], "stray")
		s.expect(stray.InDoubt(), "the write should be in doubt: %v", stray)
		s.After(100*time.Millisecond, release)
		s.expect(s.fence(follower).Held[us] > before.Held[us], "the fence passed ahead of the write")
	})
}

// The same, but the fence overtakes the write, as it could over a new connection.
func TestAWriteThatAFenceOvertookIsLost(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		leader, follower, _ := s.cast(us)
		s.must(follower, causal, nil, "SET", s.probeKeys[0], "first")
		release := s.Network.SetAside(follower, leader, func() {
			stray := s.try(follower, causal, nil, "SET", s.probeKeys[0], "stray")
			s.expect(stray.InDoubt(), "the write should be in doubt: %v", stray)
		})
		fenced := s.fence(follower)
		release()
		s.Sleep(time.Second)
		s.expect(s.fence(follower).Held == fenced.Held, "the write took effect after the fence had passed")
	})
}

// The write was lost on its way to the leader, so a change of leader would send it again.
func TestAFenceWaitsForAWriteThatMayBeSentAgain(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		leader, follower, _ := s.cast(us)
		s.must(follower, causal, nil, "SET", s.probeKeys[0], "first")
		heal := s.Network.Cut([]*world.Machine{follower}, []*world.Machine{leader})
		var stray *history.Operation
		s.Go(func() { stray = s.try(follower, causal, nil, "SET", s.probeKeys[0], "stray") })
		s.Sleep(30 * time.Millisecond)
		heal()
		s.fence(follower)
		s.expect(stray != nil, "the fence passed while the write was still awaited")
		s.Until(recoveryBound, func() bool { return stray != nil })
	})
}

// The write was accepted under the old policy, and has been waiting for its token.
func TestAWriteThatWasWaitingIsCheckedAgain(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		here, _, _ := s.cast(us)
		heal := s.isolate(s.in(ap)...)
		abroad := s.must(s.in(ap)[0], causal, nil, "SET", s.probeKeys[0], "first")
		s.After(100*time.Millisecond, func() {
			for _, machine := range s.in(us) {
				machine.Visit(func(n *node.Node) {
					n.CheckWrite = func(*command.Request) *command.Error { return command.Errorf(command.Overloaded, "as scripted") }
				})
			}
			heal()
		})
		stray := s.try(here, causal, abroad, "SET", s.probeKeys[0], "stray")
		s.expect(strings.Contains(stray.Error, "as scripted"), "the write was not refused: %v", stray)
		for _, machine := range s.in(us) {
			machine.Visit(func(n *node.Node) { n.CheckWrite = nil })
		}
	})
}

// The write is still on its way to the leader when its submitter loses the replica, and with it anything to fence.
func TestAWriteFromAReplicaThatHasMovedAwayIsLost(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { usualLimits(shape); withASpare(shape) }, func(s scene) {
		leader, leaver, key := s.in(us)[0], s.in(us)[2], s.probeKeys[0]
		s.Until(recoveryBound, func() bool { return leader.Status().Replicas[0].Regional.Role == "leader" })
		s.must(leaver, causal, nil, "SET", key, "first")
		release := s.Network.Hold(leaver, leader)
		stray := s.try(leaver, causal, nil, "SET", key, "stray")
		s.expect(stray.InDoubt(), "the write should be in doubt: %v", stray)
		s.drain(leaver)
		s.expect(s.Until(recoveryBound, func() bool { return len(leaver.Status().Replicas) == 0 }), "the replica does not move")
		s.Sleep(time.Second)
		fenced := s.fence(leader)
		release()
		s.Sleep(time.Second)
		s.expect(s.fence(leader).Held == fenced.Held, "the write took effect after every fence had passed")
	})
}

// The write is still on its way to the leader when its submitter restarts, and forgets it.
func TestAWriteFromAnEarlierBootIsLost(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		leader, key := s.in(us)[0], s.probeKeys[0]
		s.Until(recoveryBound, func() bool { return leader.Status().Replicas[0].Regional.Role == "leader" })
		follower := s.in(us)[2]
		s.must(follower, causal, nil, "SET", key, "first")
		release := s.Network.SetAside(follower, leader, func() {
			stray := s.try(follower, causal, nil, "SET", key, "stray")
			s.expect(stray.InDoubt(), "the write should be in doubt: %v", stray)
			follower.Crash()
		})
		follower.Start()
		s.Until(recoveryBound, s.allHealthy)
		fenced := s.fence(follower)
		release()
		s.Sleep(time.Second)
		s.expect(s.fence(follower).Held == fenced.Held, "the write took effect after the fence had passed")
	})
}
