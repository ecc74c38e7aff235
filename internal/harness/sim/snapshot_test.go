package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// withALaggard plays a script from the moment that a follower starts to need a snapshot of some 200 pages.
// The script is given a way to wait for it.
func withALaggard(t *testing.T, script func(s scene, laggard *world.Machine, installs func(within time.Duration) bool)) {
	stageWith(t, 2, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.ChunkBytes, shape.Limits.LogBytes, shape.Limits.CheckpointInterval = 250, 1000, 100*time.Millisecond
		shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
	}, func(s scene) {
		leader, laggard, _ := s.cast(us)
		heal := s.isolate(laggard)
		for count := range 200 {
			s.must(leader, command.Causal, nil, "SET", fmt.Sprint(count), strings.Repeat("v", 1000))
		}
		s.Sleep(2 * time.Second)
		heal()
		script(s, laggard, func(within time.Duration) bool {
			return s.Until(within, func() bool { return laggard.Status().Counters["snapshots installed"] > 0 })
		})
		laggard.DiskDelay, laggard.Lag = 0, 0
	})
}

func TestASnapshotDoesNotWaitForTheDiskAtEachPage(t *testing.T) {
	withALaggard(t, func(s scene, laggard *world.Machine, installs func(time.Duration) bool) {
		laggard.DiskDelay = 50 * time.Millisecond
		s.expect(installs(3*time.Second), "no snapshot has been installed")
	})
}

func TestASnapshotOutlastsAShortSilence(t *testing.T) {
	withALaggard(t, func(s scene, laggard *world.Machine, installs func(time.Duration) bool) {
		laggard.Lag = 20 * time.Millisecond
		s.expect(!installs(3*time.Second), "the snapshot came before the silence")
		heal := s.isolate(laggard)
		s.Sleep(500 * time.Millisecond)
		heal()
		s.expect(installs(3*time.Second), "the snapshot began again")
	})
}

// A deletion is one record of its stream, and so one row, which a cut keeps in every snapshot. The
// links take as long over this one as those of a gigabit would over the deletion of a cart that four logs filled.
func TestASnapshotWithALargeRecordGetsThrough(t *testing.T) { snapshotOfALargeRecord(t, 125_000_000) }

// Even one piece of the record must not silence such a link for as long as the follower waits for its source.
func TestASnapshotWithALargeRecordGetsThroughLinksOfAHundredMegabits(t *testing.T) {
	snapshotOfALargeRecord(t, 12_500_000)
}

func snapshotOfALargeRecord(t *testing.T, bytesPerSecond int) {
	const fields, fieldBytes = 2000, 1000
	stageWith(t, 1, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.ChunkBytes, shape.Limits.LogBytes, shape.Limits.CheckpointInterval = 8<<10, 1000, 100*time.Millisecond
	}, func(s scene) {
		leader, laggard, _ := s.cast(us)
		words := []string{"HSET", "cart"}
		for field := range fields {
			words = append(words, fmt.Sprintf("%0*d", fieldBytes, field), "")
		}
		s.raw(leader, command.Causal, words...)
		s.Sleep(5 * time.Second)
		defer s.isolate(s.in(us)...)()
		heal := s.isolate(laggard)
		s.raw(leader, command.Causal, "DEL", "cart")
		for range 30 {
			s.raw(leader, command.Causal, "SET", "other", strings.Repeat("v", 1000))
			s.Sleep(100 * time.Millisecond)
		}
		s.Network.BytesPerSecond = fields * fieldBytes * bytesPerSecond / command.MaxDeltaBytes
		heal()
		installed := s.Until(time.Minute, func() bool { return laggard.Status().Counters["snapshots installed"] > 0 })
		s.expect(installed, "no snapshot has been installed")
		s.Network.BytesPerSecond = 0
	})
}
