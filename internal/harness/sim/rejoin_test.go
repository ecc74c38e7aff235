package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

func quickDisks(shape *Shape) {
	usualLimits(shape)
	shape.FlushDelay, shape.SyncTime = 0, 200*time.Microsecond
}

func regionalApplied(machine *world.Machine) uint64 {
	return machine.Status().Replicas[0].Regional.Applied
}

// writePastTheDead kills the leader in us, and writes what it will have to fetch.
func (s scene) writePastTheDead(writes, valueBytes int) (dead, second, third *world.Machine) {
	dead, second, third = s.cast(us)
	dead.Kill()
	s.awaitSuccessor(dead, second, false)
	for range writes {
		write := parse(command.Eventual, "SET", "k", strings.Repeat("v", valueBytes))
		write.Timeout = time.Second
		s.expect(second.Call(&write).Error == nil, "a write failed")
	}
	return dead, second, third
}

// The newcomer is busy, or its link is slow, so that each page takes longer than it first waits for one.
func TestANewcomerFetchesEachPageAboutOnceAndHoldsUpNoCore(t *testing.T) {
	t.Parallel()
	for _, slow := range []struct {
		lag            time.Duration
		bytesPerSecond int
	}{{lag: 300 * time.Millisecond}, {bytesPerSecond: 4 << 20}} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			stageWith(t, 2, quickDisks, func(s scene) {
				const writes, valueBytes = 384, 64 << 10
				defer s.isolate(s.in(us)...)()
				newcomer, second, third := s.writePastTheDead(writes, valueBytes)
				readInCore := func() int {
					bySecond, _ := second.ScannedInCore()
					byThird, _ := third.ScannedInCore()
					return bySecond + byThird
				}
				goal, sentBefore, readBefore := regionalApplied(second), s.Network.Bytes, readInCore()
				newcomer.Lag, s.Network.BytesPerSecond = slow.lag, slow.bytesPerSecond
				newcomer.Start()
				s.expect(s.Until(time.Minute, func() bool { return regionalApplied(newcomer) >= goal }), "%v has not caught up", newcomer)
				sent, read := s.Network.Bytes-sentBefore, readInCore()-readBefore
				s.expect(sent < writes*valueBytes*3/2 && read < 1<<20,
					"for %d bytes that were missed, %d were sent, and the cores read %d themselves", writes*valueBytes, sent, read)
				newcomer.Lag, s.Network.BytesPerSecond = 0, 0
			})
		})
	}
}

// The returning machine is the preferred leader. It applies one entry in each turn, and turns are slow.
func TestALogIsNotHandedToAMemberWithMuchToApply(t *testing.T) {
	const chunkBytes = 4 << 10
	stageWith(t, 2, func(shape *Shape) {
		quickDisks(shape)
		shape.Limits.ChunkBytes = chunkBytes
	}, func(s scene) {
		defer s.isolate(s.in(us)...)()
		returning, second, _ := s.writePastTheDead(1200, chunkBytes)
		goal, handovers := regionalApplied(second), s.counter(us, "handovers")
		s.FlushDelay = 10 * time.Millisecond
		returning.Start()
		s.expect(s.Until(time.Minute, func() bool { return s.counter(us, "handovers") > handovers }), "the log was never handed back")
		s.expect(regionalApplied(returning) > goal*3/4, "it was handed the log at entry %d of %d", regionalApplied(returning), goal)
		s.FlushDelay = 0
	})
}
