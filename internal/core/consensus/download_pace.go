package consensus

import (
	"sync"
	"time"
)

const (
	// These are bytes a second, for all the downloads that share a rate. A move starts at its slowest, since nothing waits for it. Any other
	// download starts at full speed, and gives way less, since its shard lacks a copy meanwhile.
	slowestMove, slowestRefill, fastestDownload = 32 << 20, 64 << 20, 512 << 20
	// tolerableDelay is how much longer than at their best the logs' writes may take during a download.
	tolerableDelay = 2 * time.Millisecond
	// paceSlack is how far a download may run ahead of its pace, or make up for lost time. A rest ends only at a tick.
	paceSlack = 5 * time.Millisecond
	// paceMemory is the lull after which a rate starts afresh.
	paceMemory = 10 * time.Second
)

// downloadPace lets a download take what clients leave. Their writes are the first to suffer when a disk, a link or
// a core is busy, at either end. So it slows down while most of those are delayed, and speeds up otherwise. It cannot
// be stricter: about a third of the trips are late with no client at all, because of the download itself.
type downloadPace struct {
	rate     *downloadRate
	bestTrip time.Duration
	begun    bool
}

// downloadRate is shared by downloads. Any lane may use it.
type downloadRate struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	dueAt          time.Duration
}

// after notes a page, and returns when to ask for the next. Trip is how long a write now takes at the slower end.
func (p *downloadPace) after(pageBytes int, urgent bool, trip, now time.Duration) time.Duration {
	if !p.begun || trip < p.bestTrip {
		p.bestTrip = trip
	}
	p.begun = true
	return p.rate.after(pageBytes, urgent, trip > p.bestTrip+tolerableDelay, now)
}

func (r *downloadRate) after(pageBytes int, urgent, late bool, now time.Duration) time.Duration {
	const faster, slower = 1.1, 0.9
	first, slowest := float64(slowestMove), float64(slowestMove)
	if urgent {
		first, slowest = fastestDownload, slowestRefill
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bytesPerSecond == 0 || now > r.dueAt+paceMemory {
		r.bytesPerSecond = first
		r.dueAt = now
	}
	if late {
		r.bytesPerSecond = max(slowest, r.bytesPerSecond*slower)
	} else {
		r.bytesPerSecond = min(fastestDownload, r.bytesPerSecond*faster)
	}
	r.dueAt = max(r.dueAt, now-paceSlack) + time.Duration(float64(pageBytes)/r.bytesPerSecond*float64(time.Second))
	return r.dueAt - paceSlack
}
