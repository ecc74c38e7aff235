package pebblestore

import (
	"sync/atomic"
	"time"
)

const (
	// A flush writes this many times as fast as memtables fill.
	flushLead           = 3
	leastBytesPerSecond = 12 << 20
	// A compaction reads this much faster for each sublevel past the number that starts one.
	bytesPerSecondPerSublevel = 3 << 20
	// Past this many, background work goes at full speed, well before Pebble would stop writes for it.
	urgentSublevels = 40
)

// pace spreads background work over the time that there is for it. A sync of the
// log waits for whatever else the disk has been given, so a burst delays every write.
type pace struct {
	// Bytes a second, or zero for no limit. A compaction's input is paced, and
	// not its output: most of what the log's store reads has been deleted.
	flush, compaction atomic.Int64
	// There is no limit while compactions are far behind, while Pebble has stopped writes, or while writes wait for room to be freed.
	urgent, stalled, freeing atomic.Bool

	// These belong to the goroutine that commits.
	committed int
	since     time.Time
}

// due reports whether it is time to adjust.
func (p *pace) due() bool { return time.Since(p.since) > time.Second }

func (p *pace) adjust(sublevels, usualSublevels int) {
	filling := float64(p.committed) / time.Since(p.since).Seconds()
	p.flush.Store(max(leastBytesPerSecond, int64(flushLead*filling)))
	p.compaction.Store(int64(leastBytesPerSecond + max(0, sublevels-usualSublevels)*bytesPerSecondPerSublevel))
	p.urgent.Store(sublevels > urgentSublevels)
	p.committed, p.since = 0, time.Now()
}

// keep sleeps for what is left of the time that some bytes should take, having begun at start.
func (p *pace) keep(rate *atomic.Int64, bytes int, start time.Time) {
	if limit := rate.Load(); limit > 0 && !p.urgent.Load() && !p.stalled.Load() && !p.freeing.Load() {
		time.Sleep(time.Duration(bytes)*time.Second/time.Duration(limit) - time.Since(start))
	}
}
