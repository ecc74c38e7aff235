package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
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
	t.Parallel()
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

// What a drain has taken in must be revealed, so a node cannot wait to see its clients suffer before it slows down.
func TestADrainBeginsGentlyOnlyWhereClientsWrite(t *testing.T) {
	t.Parallel()
	for _, writing := range []bool{true, false} {
		t.Run(fmt.Sprint("writing ", writing), func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) {
				usualLimits(shape)
				shape.Limits.ChunkBytes, shape.FlushDelay, shape.SyncTime = backlogChunkBytes, 0, time.Millisecond
			}, func(s scene) {
				const chunks = 60
				writer := s.visit(ap)
				heal := s.cutOff(ap)
				for chunk := range chunks {
					writer.gets(causal, fmt.Sprint("HSET chunks ", chunk, " ", strings.Repeat("x", backlogChunkBytes)), "1")
					s.Sleep(500 * time.Millisecond)
				}
				leader, _, _ := s.cast(us)
				client := s.visitAt(leader)
				shown := func() int {
					if writing {
						client.gets(causal, "SET cart filled", "OK")
					}
					count, _ := strconv.Atoi(client.ask(eventual, "HLEN chunks"))
					return count
				}
				s.Go(heal)
				s.expect(s.Until(recoveryBound, func() bool { return shown() > 0 }), "the drain does not begin")
				s.Until(400*time.Millisecond, func() bool { return shown() == chunks })
				early := shown()
				s.expect(early < 10 == writing, "%d chunks went in at the start", early)
				s.expect(s.Until(4*time.Second, func() bool { return shown() == chunks }), "the drain stays slow though writes are quick")
			})
		})
	}
}

// The flushes are as far apart as a busy node's, so that more than a budget gathers for each.
func TestStrongLogsThatAreFarBehindShareOneBudget(t *testing.T) {
	const shards, writes, chunkBytes, valueBytes = 4, 250, 8 << 10, 2 << 10
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Shards, shape.Limits.ChunkBytes = shards, chunkBytes
	}, func(s scene) {
		heal := s.cutOff(ap)
		s.Together(shards, func(shard int) {
			writer := s.visit(eu)
			for range writes {
				writer.gets(strong, "SET "+s.keyIn(shard, "k")+" "+strings.Repeat("x", valueBytes), "OK")
			}
		})
		usual := s.FlushDelay
		s.FlushDelay = 50 * time.Millisecond
		s.Go(heal)
		returning := s.in(ap)[0]
		look := func() (applied uint64, behind int) {
			for _, replica := range returning.Status().Replicas {
				if applied += replica.Strong.Applied; replica.Strong.Role == "catching up" {
					behind++
				}
			}
			return applied, behind
		}
		var flushes, entries uint64
		for end := s.Now() + 3*time.Second; s.Now() < end; {
			before, behind := look()
			s.Sleep(200 * time.Microsecond)
			if after, _ := look(); behind == shards && after > before {
				flushes, entries = flushes+1, entries+after-before
			}
		}
		s.FlushDelay = usual
		s.expect(flushes >= 10, "the logs were far behind together for only %d flushes", flushes)
		s.expect(entries < flushes*2*chunkBytes/valueBytes, "%d entries were applied in %d flushes", entries, flushes)
		s.awaitHealthy("stuck: a node does not become ready")
	})
}

// The region that returns lacks both a stream and a strong log, and the others have them only on disk.
func TestADrainDoesNotReadTheDiskInsideTheCore(t *testing.T) {
	const writes, valueBytes = 400, 32 << 10
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CheckpointInterval, shape.SyncTime = time.Second, 20*time.Millisecond
	}, func(s scene) {
		heal := s.cutOff(ap)
		writer := s.visit(eu)
		for range writes {
			writer.gets(strong, "SET k "+strings.Repeat("x", valueBytes), "OK")
		}
		writer.gets(causal, "SET k last", "OK")
		s.Sleep(3 * time.Second)
		scanned := func() (log, state int) {
			for _, machine := range s.in(eu) {
				ofLog, ofState := machine.ScannedInCore()
				log, state = log+ofLog, state+ofState
			}
			return log, state
		}
		logBefore, stateBefore := scanned()
		heal()
		s.settlesOn("GET k", "last")
		s.awaitHealthy("stuck: a node does not become ready")
		s.expect(s.Until(recoveryBound, func() bool { return s.in(eu)[0].Status().Replicas[0].BacklogBytes == 0 }), "the backlog is kept")
		log, state := scanned()
		s.expect(log-logBefore < writes*valueBytes/10, "the core read %d KiB of the log", (log-logBefore)>>10)
		s.expect(state-stateBefore < writes*valueBytes/10, "the core read %d KiB of the stream", (state-stateBefore)>>10)
	})
}

// One page has all of these rows.
func TestACopyIsAppliedAFewRowsAtATime(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.BacklogBytes, shape.FlushDelay = 200, 0
	}, func(s scene) {
		const carts, fields = 100, 100
		heal := s.cutOff(ap)
		writer := s.visit(us)
		for cart := range carts {
			line := fmt.Sprint("HSET cart", cart)
			for field := range fields {
				line += fmt.Sprint(" f", field, " 1")
			}
			writer.gets(causal, line, fmt.Sprint(fields))
		}
		s.Sleep(5 * time.Second)
		watched, _, _ := s.cast(ap)
		changes, most := map[time.Duration]int{}, 0
		s.OnChange = func(machine *world.Machine, _ string) {
			if machine == watched {
				changes[s.Now()]++
				most = max(most, changes[s.Now()])
			}
		}
		heal()
		for _, cart := range []int{0, carts / 2, carts - 1} {
			s.settlesOn(fmt.Sprint("HLEN cart", cart), fmt.Sprint(fields))
		}
		s.expect(most > carts && most < carts*fields/4, "%d rows were applied at once", most)
	})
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
