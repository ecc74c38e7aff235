package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// expectModestCatchUp lets heartbeats pile up, and then bounds what is sent in the second after wake.
func (s scene) expectModestCatchUp(missedBytes uint64, wake func()) {
	s.Sleep(5 * time.Second)
	before := s.Network.Bytes
	wake()
	s.Sleep(time.Second)
	sent := s.Network.Bytes - before
	s.expect(sent < 10*missedBytes, "%d bytes were sent to catch up on %d", sent, missedBytes)
}

// writePastASleeper pauses a leader in us for ten seconds, and writes what it will have to catch up on.
func (s scene) writePastASleeper(writes, valueBytes int) (sleeper, witness *world.Machine) {
	sleeper, witness, _ = s.cast(us)
	sleeper.Pause(10 * time.Second)
	s.awaitSuccessor(sleeper, witness, false)
	writer := s.visitAt(witness)
	for range writes {
		writer.gets(causal, "SET k "+strings.Repeat("x", valueBytes), "OK")
	}
	return sleeper, witness
}

// A follower that wakes answers every heartbeat that has piled up. Raft takes
// each answer as a reason to send the missing entries again.
func TestWakingFollowerIsNotFlooded(t *testing.T) {
	stageWith(t, 5, usualLimits, func(s scene) {
		const writes, valueBytes = 50, 4 << 10
		sleeper, _ := s.writePastASleeper(writes, valueBytes)
		s.expectModestCatchUp(writes*valueBytes, func() { s.Until(recoveryBound, sleeper.Awake) })
	})
}

// The same, but the leader learns of a gap only from the first of those answers.
func TestWakingFollowerThatMissedAnEntryIsNotFlooded(t *testing.T) {
	stageWith(t, 5, usualLimits, func(s scene) {
		const writes, valueBytes = 50, 4 << 10
		leader, sleeper, _ := s.cast(us)
		writer, line := s.visitAt(leader), "SET k "+strings.Repeat("x", valueBytes)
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
		sleeper, witness := s.writePastASleeper(writes, valueBytes)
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

func TestAFollowerThatCannotApplyStopsTakingEntries(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
	}, func(s scene) {
		const mebibyte, written = 1 << 20, 100
		leader, laggard, _ := s.cast(us)
		heal := s.isolate(s.in(us)...)
		laggard.StateDelay = 8 * time.Second
		for range 2 * written {
			write := parse(command.Eventual, "SET", "k", strings.Repeat("v", mebibyte/2))
			write.Timeout = time.Second
			s.expect(leader.Call(&write).Error == nil, "a write failed")
		}
		// Until it is applied, what is in the log is in memory too.
		s.expect(laggard.LogBytes() < written*mebibyte*3/4, "the follower took %d MiB", laggard.LogBytes()/mebibyte)
		laggard.StateDelay = 0
		heal()
	})
}
