package consensus

import "time"

const (
	// These are bytes a second, for one log. A move starts at its slowest, since nothing waits for it. Any other
	// download starts at full speed, and gives way less, since its shard lacks a copy meanwhile.
	slowestMove, slowestRefill, fastestDownload = 32 << 20, 64 << 20, 512 << 20
	// tolerableDelay is how much longer than at their best the logs' writes may take during a download.
	tolerableDelay = 2 * time.Millisecond
	// paceSlack is how far a download may run ahead of its pace, or make up for lost time. A rest ends only at a tick.
	paceSlack = 5 * time.Millisecond
)

// downloadPace lets a download take what clients leave. Their writes are the first to suffer when a disk, a link or
// a core is busy, at either end. So it slows down while most of those are delayed, and speeds up otherwise. It cannot
// be stricter: about a third of the trips are late with no client at all, because of the download itself.
type downloadPace struct {
	bytesPerSecond float64
	bestTrip       time.Duration
	dueAt          time.Duration
}

// after notes a page, and returns when to ask for the next. Trip is how long a write now takes at the slower end.
func (p *downloadPace) after(pageBytes int, urgent bool, trip, now time.Duration) time.Duration {
	const faster, slower = 1.1, 0.9
	if p.bytesPerSecond == 0 {
		*p = downloadPace{bytesPerSecond: slowestMove, bestTrip: trip, dueAt: now}
		if urgent {
			p.bytesPerSecond = fastestDownload
		}
	}
	slowest := float64(slowestMove)
	if urgent {
		slowest = slowestRefill
	}
	p.bestTrip = min(p.bestTrip, trip)
	if trip > p.bestTrip+tolerableDelay {
		p.bytesPerSecond = max(slowest, p.bytesPerSecond*slower)
	} else {
		p.bytesPerSecond = min(fastestDownload, p.bytesPerSecond*faster)
	}
	p.dueAt = max(p.dueAt, now-paceSlack) + time.Duration(float64(pageBytes)/p.bytesPerSecond*float64(time.Second))
	return p.dueAt - paceSlack
}
