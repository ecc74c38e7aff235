package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/sim/world"
)

// A backlog of this many chunks is ten windows.
const backlogChunks, backlogChunkBytes = 160, 4 << 10

// stageDrain plays a script from the moment at which ap's backlog starts to reach us.
func stageDrain(t *testing.T, script func(s scene, drained func() bool)) {
	stageWith(t, 3, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.ChunkBytes, shape.FlushDelay, shape.SyncTime = backlogChunkBytes, 0, time.Millisecond
	}, func(s scene) {
		writer := s.visit(ap)
		writer.gets(strong, "SET last no", "OK")
		heal := s.isolate(s.in(ap)...)
		for range backlogChunks {
			writer.gets(causal, "SET k "+strings.Repeat("x", backlogChunkBytes), "OK")
		}
		writer.gets(causal, "SET last yes", "OK")
		heal()
		leader, _, _ := s.cast(us)
		reader := s.visitAt(leader)
		script(s, func() bool { return reader.ask(eventual, "GET last") == "yes" })
	})
}

// The other two replicas are a majority, and could take the backlog three times as fast.
func TestADrainWaitsForASlowFollower(t *testing.T) {
	stageDrain(t, func(s scene, drained func() bool) {
		const chunkTime = 25 * time.Millisecond
		leader, slow, _ := s.cast(us)
		counted, busyUntil := s.Network.Bytes, s.Now()
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			frameBytes := s.Network.Bytes - counted
			if counted = s.Network.Bytes; from != leader || to != slow {
				return 0
			}
			busyUntil = max(busyUntil, s.Now()) + chunkTime*time.Duration(frameBytes)/backlogChunkBytes
			return busyUntil - s.Now()
		}
		client, slowest := s.visitAt(slow), time.Duration(0)
		s.expect(s.Until(3*backlogChunks*chunkTime, func() bool {
			began := s.Now()
			client.gets(causal, "SET cart filled", "OK")
			slowest = max(slowest, s.Now()-began)
			return drained()
		}), "the drain is slower than the follower")
		s.expect(slowest < 8*chunkTime, "a write at the follower took %v", slowest)
		s.Network.LinkLag = nil
	})
}

func TestADrainDoesNotWaitForAFollowerThatIsOutOfUse(t *testing.T) {
	for name, fault := range map[string]func(follower *world.Machine){
		"paused":  func(follower *world.Machine) { follower.Pause(10 * time.Second) },
		"lagging": func(follower *world.Machine) { follower.Lag = 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			stageDrain(t, func(s scene, drained func() bool) {
				_, follower, _ := s.cast(us)
				fault(follower)
				s.expect(s.Until(4*time.Second, drained), "the drain waits for %v", follower)
				follower.Lag = 0
			})
		})
	}
}

// These entries are too small to fill a share, but each waits for the disk.
func TestARestartedNodeAppliesUncachedKeysAFewAtATime(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes, shape.Limits.CheckpointInterval = 32<<10, time.Second
	}, func(s scene) {
		const keys = 1200
		leader, follower, _ := s.cast(us)
		writer := s.visitAt(leader)
		setAll := func(value string) {
			for key := range keys {
				writer.gets(causal, fmt.Sprint("SET k", key, " ", value), "OK")
			}
			s.Sleep(2 * time.Second)
		}
		setAll(strings.Repeat("x", 500))
		follower.Crash()
		setAll("y")
		follower.Start()
		applied := func(machine *world.Machine) uint64 { return machine.Status().Replicas[0].Regional.Applied }
		goal, most := applied(leader), uint64(0)
		for deadline := s.Now() + 5*time.Second; applied(follower) < goal && s.Now() < deadline; {
			before := applied(follower)
			s.Sleep(100 * time.Microsecond)
			most = max(most, applied(follower)-before)
		}
		s.expect(applied(follower) >= goal, "%v has not caught up", follower)
		s.expect(most < keys/2, "%d entries were applied at once", most)
	})
}
