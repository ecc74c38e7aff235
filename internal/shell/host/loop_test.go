package host

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

// tally is a core that counts. The race detector checks that its events do not overlap.
type tally struct {
	now                      node.Time
	queued, flushed, flushes int
	wentBack                 bool
}

func (c *tally) SetTime(now node.Time) {
	c.wentBack = c.wentBack || now.Monotonic < c.now.Monotonic
	c.now = now
}

func (c *tally) Date() time.Time { return c.now.Wall }

func (c *tally) LongPause() error { return nil }

func (c *tally) NeedsFlush() bool { return c.queued > c.flushed }

func (c *tally) Flush() time.Duration {
	c.flushed = c.queued
	c.flushes++
	return c.now.Monotonic + time.Hour
}

func startTally(skew time.Duration) (*loop, *tally) {
	l, core := newLoop(reactor.NewPortable(), func() time.Duration { return skew }), new(tally)
	l.start(core)
	return l, core
}

func TestQueuedWorkIsFlushedWithoutWaitingForATimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, core := startTally(0)
		defer l.stop()
		for round := 1; round <= 200; round++ {
			var events sync.WaitGroup
			for range 8 {
				events.Go(func() { l.run(func() { core.queued++ }) })
			}
			events.Wait()
			synctest.Wait()
			if core.flushed != 8*round || core.wentBack {
				t.Fatalf("round %d: %+v", round, core)
			}
		}
	})
}

func TestAnIdleCoreIsFlushedOnlyWhenDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, core := startTally(-time.Minute)
		time.Sleep(150 * time.Minute)
		l.run(func() {})
		synctest.Wait()
		if core.flushes != 3 || core.now.Monotonic != 150*time.Minute || time.Since(core.now.Wall) != time.Minute {
			t.Errorf("after two and a half hours: %+v", core)
		}
		l.stop()
		if l.run(func() {}) {
			t.Error("an event ran after the stop")
		}
	})
}

func TestClientsAreTurnedAwayFromAStalledCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := startTally(0)
		defer l.stop()
		disk, ran, refused := make(chan struct{}), 0, 0
		offer := func() { l.offer(func() { ran++ }, func() { refused++ }) }
		go l.run(func() { <-disk })
		synctest.Wait()
		offer()
		for range 4 {
			l.watch()
		}
		if offer(); refused != 2 || l.try(func() { ran++ }) {
			t.Errorf("%d of 2 events were refused during a stall", refused)
		}
		close(disk)
		synctest.Wait()
		offer()
		if synctest.Wait(); ran != 1 || refused != 2 || !l.try(func() {}) {
			t.Errorf("after the stall, %d events have run and %d were refused", ran, refused)
		}
	})
}

func TestAClientIsRefusedRatherThanKeptAtAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := startTally(0)
		defer l.stop()
		disk, ran, refused := make(chan struct{}), 0, 0
		go l.run(func() { <-disk })
		synctest.Wait()
		go func() {
			for range mostQueuedEvents + 3 {
				l.offer(func() { ran++ }, func() { refused++ })
			}
		}()
		if synctest.Wait(); refused != 3 {
			t.Errorf("%d of the 3 events past the bound were refused", refused)
		}
		close(disk)
		if synctest.Wait(); ran != mostQueuedEvents {
			t.Errorf("%d events ran", ran)
		}
	})
}

func TestFramesReadAfterAPauseDoNotComeFromTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, core := startTally(0)
		defer l.stop()
		var toldAt time.Duration
		receive := l.timed(func(topology.NodeID, [][]byte) { toldAt = core.now.Monotonic })
		l.reactor.Post(func() {
			time.Sleep(time.Minute)
			receive(0, nil)
		})
		if l.run(func() {}); l.run(func() {}) && toldAt != time.Minute {
			t.Errorf("a frame read after a minute reached a core whose clock said %v", toldAt)
		}
	})
}

// The process stands still just after a turn has read the clock. A fresh read that came meanwhile would seem that much older.
func TestAnEventIsRunWithATimeFromAfterItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, core := startTally(0)
		defer l.stop()
		told := make(chan time.Duration, 1)
		pause := sync.OnceFunc(func() {
			time.Sleep(time.Minute)
			l.post(func() { told <- core.now.Monotonic })
		})
		l.run(func() {
			l.release = func() time.Duration {
				pause()
				return reactor.Forever
			}
		})
		l.run(func() {})
		if now := <-told; now < time.Minute {
			t.Errorf("an event that came after a minute was run as of %v", now)
		}
	})
}

func TestAFloodOfCallsIsSpreadOverTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, batchSize, each = 10, 128, time.Millisecond
		l, _ := startTally(0)
		defer l.stop()
		inTurn, started := map[uint64]int{}, 0
		calls := &intake{loop: l, start: func(server.Call) {
			time.Sleep(each)
			inTurn[l.started]++
			started++
		}}
		l.run(func() {
			for range batches {
				calls.offer(make([]server.Call, batchSize))
			}
		})
		time.Sleep(time.Minute)
		l.run(func() {})
		most := slices.Max(slices.Collect(maps.Values(inTurn)))
		if started != batches*batchSize || most > int(turnTime/each)+(batches+1)*callsPerLook {
			t.Errorf("%d calls started, %d of them in one turn", started, most)
		}
	})
}

// Time that the clock missed would make a proof of freshness seem that much younger.
func TestAShortSuspensionCountsInTheCoreAndOutsideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asleep atomic.Int64
		total := func() time.Duration { return time.Duration(asleep.Load()) }
		l, core := newLoop(reactor.NewPortable(), total), new(tally)
		l.sleep.total = total
		l.start(core)
		defer l.stop()
		for _, length := range []time.Duration{time.Millisecond, 900 * time.Millisecond} {
			asleep.Add(int64(length))
			if outside := l.sleep.atLatest(l.now()); outside < total() {
				t.Errorf("after %v asleep, a reader's clock reads %v", total(), outside)
			}
			l.run(func() {})
			synctest.Wait()
			if outside := l.sleep.atLatest(l.now()); core.now.Monotonic != total() || outside != total() {
				t.Errorf("after %v asleep, the core's clock reads %v and a reader's %v", total(), core.now.Monotonic, outside)
			}
		}
	})
}

func TestTheCoreIsToldOfSleepButNotOfAWallClockThatJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var skew, asleep atomic.Int64
		l, core := newLoop(reactor.NewPortable(), func() time.Duration { return time.Duration(skew.Load()) }), new(tally)
		l.sleep.total = func() time.Duration { return time.Hour + time.Duration(asleep.Load()) }
		l.start(core)
		defer l.stop()
		for _, slept := range []time.Duration{0, time.Minute, time.Minute} {
			asleep.Store(int64(slept))
			skew.Add(int64(24 * time.Hour))
			l.run(func() {})
			if synctest.Wait(); core.now.Monotonic != slept {
				t.Errorf("after %v asleep, the core's clock reads %v", slept, core.now.Monotonic)
			}
		}
	})
}
