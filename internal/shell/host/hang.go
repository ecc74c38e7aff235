package host

import (
	"context"
	"sync/atomic"
	"time"
)

// hangTimeout is how long a disk may leave a write or a read unanswered before its node withdraws.
const hangTimeout = 20 * time.Second

// readsHungAfter is when the core is told of such a read. It times its writes itself, and gives the log's about as long.
const readsHungAfter = 3 * time.Second

// progressFunc is pebblestore.Store.Progress.
type progressFunc func() (waiting bool, answers uint64)

// diskWatchdog decides when a node withdraws. A node whose disk hangs still answers pings, so its
// peers would go on counting on acknowledgements that it cannot give.
//
// A withdrawn node drops every frame to or from its peers and refuses its clients, which to the core
// is an ordinary partition. It does not exit: that can itself hang, and nobody could then ask it why.
type diskWatchdog struct {
	longest atomic.Int64 // the longest of the stores' hangs, as a time.Duration
	reading atomic.Int64 // the same for a read
	stores  [2]struct {  // only for the caller of tick
		answers uint64
		hungFor time.Duration
	}
}

// tick counts one watchInterval however late it is called, so the time for which
// the whole process was paused is not held against the disk.
func (w *diskWatchdog) tick(log, state progressFunc) {
	var longest time.Duration
	for index, progress := range [...]progressFunc{log, state} {
		store := &w.stores[index]
		waiting, answers := progress()
		if waiting && answers == store.answers {
			store.hungFor += watchInterval
		} else {
			store.hungFor = 0
		}
		store.answers = answers
		longest = max(longest, store.hungFor)
	}
	w.longest.Store(int64(longest))
}

// tickReads takes the number of ticks for which a read has been unanswered.
func (w *diskWatchdog) tickReads(looks int) { w.reading.Store(int64(looks) * int64(watchInterval)) }

func (w *diskWatchdog) readsHung() bool { return time.Duration(w.reading.Load()) >= readsHungAfter }

func (w *diskWatchdog) hungFor() time.Duration {
	return time.Duration(max(w.longest.Load(), w.reading.Load()))
}

func (w *diskWatchdog) withdrawn() bool { return w.hungFor() >= hangTimeout }

// watchForHang does nothing that could wait for the disk.
func (h *host) watchForHang(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(watchInterval) {
		wasWithdrawn, readsWereHung := h.watchdog.withdrawn(), h.watchdog.readsHung()
		h.watchdog.tick(h.log.Progress, h.state.Progress)
		h.watchdog.tickReads(max(h.log.WatchReads(), h.state.WatchReads()))
		if h.watchdog.readsHung() != readsWereHung {
			go h.loop.run(func() { h.core.SetReadsHung(h.watchdog.readsHung()) })
		}
		switch withdrawn := h.watchdog.withdrawn(); {
		case withdrawn && !wasWithdrawn:
			h.Logger.Error("the disk has hung; withdrawing from peers and clients until it answers", "after", hangTimeout)
		case wasWithdrawn && !withdrawn:
			h.Logger.Info("the disk answers again; returning to peers and clients")
		}
	}
}
