package sim

// In these scripts a region takes in a backlog of keys that it does not have in memory.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
)

const rewrittenKeys = 12_000

func withColdKeys(shape *Shape) {
	usualLimits(shape)
	shape.Shards, shape.SyncTime = 2, 12*time.Millisecond
	shape.Limits.CacheBytes = 2 << 20
	shape.Limits.CheckpointInterval = time.Second
}

// rewriteColdKeysInACut leaves ap cut off, with a new value for every key.
func (s scene) rewriteColdKeysInACut() (heal func()) {
	const writers = 100
	setAll := func(value string) {
		s.Together(writers, func(first int) {
			for key, writer := first, s.visit(ap); key < rewrittenKeys; key += writers {
				writer.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK")
			}
		})
	}
	setAll(strings.Repeat("x", 600))
	s.Sleep(3 * time.Second)
	heal = s.isolate(s.in(ap)...)
	setAll("new")
	s.Sleep(6 * time.Second)
	s.visit(ap).gets(causal, "SET last 1", "OK")
	return heal
}

func (s scene) showsAllColdKeys() bool {
	return !s.anyReplica(s.in(us), func(m *regional.Machine) bool {
		return m.Position(ap).RevealedNumber < rewrittenKeys*9/10 // each of the two shards has half of both rounds
	})
}

// Each read gives the writer a token from one shard, which the other may have yet to reveal.
func TestAWriteWaitsBehindLittleOfAColdBacklog(t *testing.T) {
	t.Parallel()
	for name, spanWrites := range map[string]int{"in batches": 1 << 30, "in spans": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, func(shape *Shape) {
				withColdKeys(shape)
				shape.Limits.SpanWrites = spanWrites
			}, func(s scene) {
				heal, writer := s.rewriteColdKeysInACut(), s.visit(us)
				writer.gets(causal, "SET probe0 0", "OK")
				heal()
				var longest time.Duration
				folding := func() bool { return s.anyReplica(s.in(us), (*regional.Machine).Folding) }
				for round, began := 0, s.Now(); !s.showsAllColdKeys() || folding(); round++ {
					s.expect(s.Now()-began < time.Minute, "us has not caught up")
					writer.ask(causal, fmt.Sprint("GET k", round*397%rewrittenKeys))
					from := s.Now()
					writer.gets(causal, fmt.Sprintf("SET probe%d 1", round%4), "OK")
					longest = max(longest, s.Now()-from)
					s.Sleep(20 * time.Millisecond)
				}
				s.expect(longest < 500*time.Millisecond, "a write took %v", longest)
				s.settlesOn(fmt.Sprint("GET k", rewrittenKeys-1), "new")
			})
		})
	}
}

// The backlog would be too small for a span, if its keys were in memory.
func TestAnOldBacklogOfColdKeysShowsBeforeTheyAreRead(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, withColdKeys, func(s scene) {
		heal := s.rewriteColdKeysInACut()
		before := s.counter(us, "keys fetched")
		heal()
		s.expect(s.Until(time.Minute, s.showsAllColdKeys), "us has not caught up")
		fetched := s.counter(us, "keys fetched") - before
		s.expect(fetched < rewrittenKeys, "its three replicas first read %d keys", fetched)
		s.settlesOn("GET last", "1")
	})
}

// The leader would finish the fold long before its followers, whose own clients' writes would wait for all of it.
func TestAFoldWaitsForTwoSlowFollowers(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, func(shape *Shape) {
		withColdKeys(shape)
		shape.Shards, shape.SyncTime, shape.Limits.SpanWrites = 1, time.Millisecond, 1000
	}, func(s scene) {
		heal := s.rewriteColdKeysInACut()
		_, second, third := s.cast(us)
		second.DiskDelay, third.DiskDelay = 40*time.Millisecond, 40*time.Millisecond
		writer := s.visitAt(second)
		writer.gets(causal, "SET probe 0", "OK")
		heal()
		var longest time.Duration
		for began := s.Now(); s.counter(us, "span folds") == 0 || s.anyReplica(s.in(us), (*regional.Machine).Folding); s.Sleep(20 * time.Millisecond) {
			s.expect(s.Now()-began < 3*time.Minute, "us has not folded its span")
			from := s.Now()
			writer.gets(causal, "SET probe 1", "OK")
			longest = max(longest, s.Now()-from)
		}
		s.expect(longest < time.Second, "a write took %v", longest)
		second.DiskDelay, third.DiskDelay = 0, 0
		s.settlesOn("GET last", "1")
	})
}

// The followers apply nothing while a large checkpoint is on its way, and take no entries once they hold many.
func TestASpanDoesNotStopALogWhoseFollowersAreSlowToStoreIt(t *testing.T) {
	const keys, valueBytes = 1000, 100 << 10
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Shards, shape.SyncTime, shape.Limits.SpanWrites = 1, time.Millisecond, keys/2
	}, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		s.Sleep(2 * time.Second)
		s.writeKeys(ap, keys, "SET %s "+strings.Repeat("x", valueBytes), "OK")
		s.Sleep(2 * time.Second)
		leader, second, third := s.cast(us)
		second.StateDelay, third.StateDelay = 2*time.Second, 2*time.Second
		writer := s.visitAt(leader)
		heal()
		var longest time.Duration
		for began := s.Now(); !s.anyReplica(s.in(us), (*regional.Machine).Folding); s.Sleep(20 * time.Millisecond) {
			s.expect(s.Now()-began < time.Minute, "us has not leapt")
			from := s.Now()
			writer.gets(causal, "SET probe 1", "OK")
			longest = max(longest, s.Now()-from)
		}
		s.expect(longest < 200*time.Millisecond, "a write took %v", longest)
		second.StateDelay, third.StateDelay = 0, 0
	})
}
