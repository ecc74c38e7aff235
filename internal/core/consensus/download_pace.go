package consensus

import "time"

const (
	// A download never goes slower than this, or its source's log could outgrow its limit before a large shard was copied.
	slowestDownload, fastestDownload = 16 << 20, 512 << 20 // bytes a second
	// firstMovePace is where a move starts, since nothing waits for it. Any other download starts at full speed.
	firstMovePace = 32 << 20
	// tolerableDelay is how much longer than at their best the logs' writes may take during a download.
	tolerableDelay = 2 * time.Millisecond
	// paceSlack is how far a download may run ahead of its pace, or make up for lost time. A rest ends only at a tick.
	paceSlack = 5 * time.Millisecond
)

// downloadPace lets a download take what clients leave. Their writes are the first to suffer when a disk, a link or
// a core is busy, at either end. So it slows down sharply while those are delayed, and speeds up gently otherwise.
type downloadPace struct {
	bytesPerSecond float64
	bestTrip       time.Duration
	dueAt          time.Duration
}

// after notes a page, and returns when to ask for the next. Trip is how long a write now takes at the slower end.
func (p *downloadPace) after(pageBytes int, urgent bool, trip, now time.Duration) time.Duration {
	const faster, slower = 1.03, 0.8
	if p.bytesPerSecond == 0 {
		*p = downloadPace{bytesPerSecond: firstMovePace, bestTrip: trip, dueAt: now}
		if urgent {
			p.bytesPerSecond = fastestDownload
		}
	}
	p.bestTrip = min(p.bestTrip, trip)
	if trip > p.bestTrip+tolerableDelay {
		p.bytesPerSecond = max(slowestDownload, p.bytesPerSecond*slower)
	} else {
		p.bytesPerSecond = min(fastestDownload, p.bytesPerSecond*faster)
	}
	p.dueAt = max(p.dueAt, now-paceSlack) + time.Duration(float64(pageBytes)/p.bytesPerSecond*float64(time.Second))
	return p.dueAt - paceSlack
}
