package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

// withLargeShards makes a shard of 300 keys count as large: it takes 150 pages, and outweighs the longest log many times.
func withLargeShards(shards int) func(*Shape) {
	return func(shape *Shape) {
		sized(3, shards)(shape)
		shape.Windows = true
		limits := &shape.Limits
		limits.DownloadsAtOnce = 2
		limits.ChunkBytes = 500
		limits.LogBytes = 8 << 10
		limits.CheckpointInterval = 100 * time.Millisecond
	}
}

const keysInLargeShard = 300

// fillShards writes the first few keys of every shard, with values of a thousand bytes that begin with a tag.
func (s scene) fillShards(at *world.Machine, keys int, tag string) {
	s.Together(s.shape.Shards, func(shard int) {
		for key := range keys {
			s.raw(at, command.Causal, "SET", s.keyIn(shard, fmt.Sprint(key)), tag+strings.Repeat("v", 1000))
		}
	})
	s.Sleep(5 * time.Second) // for the streams to be trimmed
}

func (s scene) expectFilled(machine *world.Machine, keys int, tag string) {
	s.expect(s.Until(time.Minute, func() bool { return machine.Status().Ready }), "%v is not ready", machine)
	for shard := range s.shape.Shards {
		for key := range keys {
			reply := s.raw(machine, command.Eventual, "GET", s.keyIn(shard, fmt.Sprint(key))).Reply
			s.expect(strings.Contains(string(reply), tag), "key %d of shard %d is %.20q at %v", key, shard, reply, machine)
		}
	}
}

func (s scene) expectCount(machine *world.Machine, name string, want uint64) {
	count := machine.Status().Counters[name]
	s.expect(count == want, "%v counts %d %s, not %d", machine, count, name, want)
}

// refilling fills the shards, and starts one machine again on an empty disk, behind links that make that take seconds.
func (s scene) refilling() (empty *world.Machine) {
	leader, empty, _ := s.cast(us)
	s.fillShards(leader, keysInLargeShard, "first")
	empty.ReplaceDisk(world.EmptyImage())
	s.Network.BytesPerSecond = 200_000
	empty.Start()
	return empty
}

func regionalSnapshots(machine *world.Machine) (under []status.Group) {
	for _, replica := range machine.Status().Replicas {
		if replica.Regional.SnapshotBytes > 30_000 {
			under = append(under, replica.Regional)
		}
	}
	return under
}

func TestARefillTakesAFewShardsAtATime(t *testing.T) {
	stageWith(t, 2, withLargeShards(6), func(s scene) {
		empty, most := s.refilling(), 0
		s.Until(time.Minute, func() bool {
			copying := len(regionalSnapshots(empty))
			most = max(most, copying)
			leads := slices.ContainsFunc(empty.Status().Replicas, func(r status.Replica) bool { return r.Regional.Role == "leader" })
			s.expect(copying == 0 || !leads, "it has been handed a lead while it is being refilled")
			return empty.Status().Ready
		})
		s.Network.BytesPerSecond = 0
		s.expect(most == 2, "%d shards came at once", most)
		s.expectFilled(empty, keysInLargeShard, "first")
	})
}

// With one of the other two gone, every shard needs the machine, so none may wait for another's snapshot.
func TestAShardThatNeedsAMemberDoesNotWaitForATurn(t *testing.T) {
	stageWith(t, 2, withLargeShards(6), func(s scene) {
		empty := s.refilling()
		s.Until(time.Minute, func() bool { return len(regionalSnapshots(empty)) == 2 })
		paused := s.except([]*world.Machine{empty})[0]
		paused.Pause(20 * time.Second)
		s.expect(s.Until(10*time.Second, func() bool { return len(regionalSnapshots(empty)) > 2 }), "the shards still take turns")
		s.Network.BytesPerSecond = 0
		s.Sleep(20 * time.Second)
		s.expectFilled(empty, keysInLargeShard, "first")
	})
}

func TestASnapshotGoesOnAfterItsReceiverRestarts(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world.Machine){"kill": (*world.Machine).Kill, "crash": (*world.Machine).Crash} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, withLargeShards(1), func(s scene) {
				empty := s.refilling()
				s.Until(time.Minute, func() bool { return empty.Status().Replicas[0].Regional.SnapshotBytes > 200_000 })
				stop(empty)
				s.Sleep(time.Second)
				empty.Start()
				least := uint64(math.MaxUint64)
				s.Until(time.Minute, func() bool {
					log := empty.Status().Replicas[0].Regional
					if log.Applied == 1 {
						least = min(least, log.SnapshotBytes)
					}
					return log.Applied > 1
				})
				s.Network.BytesPerSecond = 0
				s.expect(least > 150_000, "the snapshot went back to %d bytes", least)
				s.expectCount(empty, "snapshots resumed", 1)
				s.expectFilled(empty, keysInLargeShard, "first")
			})
		})
	}
}

// awayWhileWriting returns once a machine has missed ten times as much as a log keeps.
func (s scene) awayWhileWriting() (away, leader *world.Machine) {
	leader, away, _ = s.cast(us)
	s.fillShards(leader, keysInLargeShard, "first")
	away.Kill()
	s.fillShards(leader, 40, "second")
	s.Sleep(20 * time.Second) // in which it loses its vote
	s.fillShards(leader, 40, "third")
	return away, leader
}

func TestAMachineThatWasLongAwayCopiesNothing(t *testing.T) {
	stageWith(t, 3, withLargeShards(2), func(s scene) {
		away, leader := s.awayWhileWriting()
		s.expect(leader.LogBytes() < 8*s.Limits.LogBytes, "the leader's logs have grown to %d bytes", leader.LogBytes())
		archived := leader.StateBytes()
		away.Start()
		s.expectFilled(away, 40, "third")
		s.expectCount(away, "snapshots installed", 0)
		s.expectCount(away, "long replays", 2)
		s.fillShards(leader, 1, "fourth")
		s.expect(leader.StateBytes() < archived-160_000, "the archives stay: %d bytes became %d", archived, leader.StateBytes())
	})
}

func TestArchivesKeepToTheirShareOfTheDisk(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withLargeShards(2)(shape)
		shape.Limits.ArchiveBytes = 30_000
	}, func(s scene) {
		away, leader := s.awayWhileWriting()
		data := 2 * keysInLargeShard * 1100
		s.expect(leader.StateBytes() < data+40_000, "%d bytes of data take %d", data, leader.StateBytes())
		away.Start()
		s.expectFilled(away, 40, "third")
		s.expectCount(away, "snapshots installed", 2)
	})
}

// Each page takes a round trip of 40 ms or more, unless several are in flight.
func TestACopyBetweenRegionsKeepsAWindowInFlight(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withLargeShards(1)(shape)
		shape.Limits.BacklogBytes = 1000
	}, func(s scene) {
		heal := s.cutOff(ap)
		s.fillShards(s.in(eu)[0], keysInLargeShard, "first")
		s.Sleep(5 * time.Second)
		heal()
		s.expect(s.Until(time.Minute, func() bool { return s.counter(ap, "table copies") > 0 }), "there is no copy")
		ended := s.Until(3*time.Second, func() bool { return !s.in(ap)[0].Status().Replicas[0].Repairing })
		s.expect(ended, "the copy takes a round trip for each page")
		s.Sleep(3 * time.Second)
		s.expectFilled(s.in(ap)[0], keysInLargeShard, "first")
	})
}

func TestSeedsWithLargeRepairs(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{LargeRepairs: true, Moves: seed%2 == 1}))
		})
	}
}
