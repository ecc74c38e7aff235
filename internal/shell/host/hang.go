package host

import (
	"context"
	"sync/atomic"
	"time"
)

// hangTimeout is how long a disk may leave a write unanswered before its node withdraws.
const hangTimeout = 20 * time.Second

// progressFunc is pebblestore.Store.Progress.
type progressFunc func() (waiting bool, answers uint64)

// diskWatchdog decides when a node withdraws. A node whose disk hangs still answers pings, so its
// peers would go on counting on acknowledgements that it cannot give.
//
// A withdrawn node drops every frame to or from its peers and refuses its clients, which to the core
// is an ordinary partition. It does not exit: that can itself hang, and nobody could then ask it why.
type diskWatchdog struct {
	longest atomic.Int64 // the longest of the stores' hangs, as a time.Duration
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

func (w *diskWatchdog) hungFor() time.Duration { return time.Duration(w.longest.Load()) }

func (w *diskWatchdog) withdrawn() bool { return w.hungFor() >= hangTimeout }

// watchForHang does nothing that could wait for the disk.
func (h *host) watchForHang(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(watchInterval) {
		wasWithdrawn := h.watchdog.withdrawn()
		h.watchdog.tick(h.log.Progress, h.state.Progress)
		switch withdrawn := h.watchdog.withdrawn(); {
		case withdrawn && !wasWithdrawn:
			h.Logger.Error("the disk has hung; withdrawing from peers and clients until it answers", "after", hangTimeout)
		case wasWithdrawn && !withdrawn:
			h.Logger.Info("the disk answers again; returning to peers and clients")
		}
	}
}
