package pebblestore

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// scheduler lets as many compactions run as Pebble asks for, but none until the
// store is open. Opening would wait for them, and they grow with the data.
type scheduler struct {
	db               pebble.DBForCompaction
	allowing         atomic.Bool
	running          atomic.Int32
	resting          atomic.Bool
	failed           atomic.Bool // Pebble would try a failed compaction again and again
	postponed        atomic.Bool
	awaited          atomic.Int32 // while somebody waits for a compaction, none is postponed
	changed, closing chan struct{}
	granting         sync.WaitGroup
}

func newScheduler() *scheduler {
	return &scheduler{changed: make(chan struct{}, 1), closing: make(chan struct{})}
}

// allow starts the compactions that were refused, from now on, as places come free.
func (s *scheduler) allow() {
	s.allowing.Store(true)
	s.granting.Go(func() {
		// One can be refused while this goroutine holds a place that it then does not use.
		missed := time.NewTicker(time.Second)
		defer missed.Stop()
		for {
			for s.takePlace() {
				if !s.db.Schedule(s) {
					s.running.Add(-1)
					break
				}
			}
			select {
			case <-s.changed:
			case <-missed.C:
			case <-s.closing:
				return
			}
		}
	})
}

// rest follows a compaction that ran out of room, so that the store's other writes get what it has given back.
func (s *scheduler) rest() {
	const length = 3 * time.Second
	if !s.resting.Swap(true) {
		time.AfterFunc(length, func() { s.resting.Store(false) })
	}
}

// postpone holds back, or lets go, the compactions that nobody is waiting for.
func (s *scheduler) postpone(postponed bool) {
	was := s.postponed.Swap(postponed)
	if was && !postponed {
		s.UpdateGetAllowedWithoutPermission()
	}
}

func (s *scheduler) takePlace() bool {
	if s.failed.Load() || (s.postponed.Load() && s.awaited.Load() == 0) {
		return false
	}
	running := s.running.Load()
	return s.allowing.Load() && !s.resting.Load() && int(running) < s.db.GetAllowedWithoutPermission() && s.running.CompareAndSwap(running, running+1)
}

// The rest implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.

func (s *scheduler) Register(_ int, db pebble.DBForCompaction)         { s.db = db }
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) { return s.takePlace(), s }
func (s *scheduler) Started()                                          {}
func (s *scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (s *scheduler) UpdateGetAllowedWithoutPermission() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *scheduler) Done() {
	s.running.Add(-1)
	s.UpdateGetAllowedWithoutPermission()
}

func (s *scheduler) Unregister() {
	if s.allowing.Swap(false) {
		close(s.closing)
		s.granting.Wait()
	}
}
