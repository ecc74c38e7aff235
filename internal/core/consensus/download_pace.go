package consensus

import (
	"sync"
	"time"
)

const (
	// These are bytes a second, for all the downloads that share a rate. A move starts at its slowest, since nothing waits for it. Any other
	// download starts at full speed, and gives way less, since its shard lacks a copy meanwhile.
	slowestMove, slowestRefill, fastestDownload = 32 << 20, 64 << 20, 1 << 30
	// tolerableDelay is how much longer than at their best the logs' writes may take during a move, or a refill at full speed.
	// A refill that has slowed to a quarter of that tolerates four times as much, and so on.
	tolerableDelay = 2 * time.Millisecond
	// paceSlack is how far a download may run ahead of its pace, or make up for lost time. A rest ends only at a tick.
	paceSlack = 5 * time.Millisecond
	// paceMemory is the lull after which a rate starts afresh.
	paceMemory = 10 * time.Second
	// quietAfter is how long a log must stand still to show that no client is writing.
	quietAfter = 250 * time.Millisecond
)

// downloadPace lets a download take what clients leave. Their writes are the first to suffer when a disk, a link or
// a core is busy, at either end. So it slows down while most of those are delayed, and speeds up otherwise. It cannot
// be stricter: about a third of the trips are late with no client at all, because of the download itself.
type downloadPace struct {
	rate     *downloadRate
	bestTrip time.Duration
	begun    bool

	lastIndex uint64
	busyUntil time.Duration
}

// clientWrites is what a download knows of how those fare.
type clientWrites struct {
	// trip is how long one now takes at the slower end.
	trip time.Duration
	// lastIndex is where the source's log ends, or zero if that is not known.
	// Keys are spread by their hashes, so one shard's log speaks for all.
	lastIndex uint64
}

// downloadRate is shared by downloads. Any lane may use it.
type downloadRate struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	dueAt          time.Duration
}

// after notes a page, and returns when to ask for the next.
func (p *downloadPace) after(pageBytes int, urgent bool, writes clientWrites, now time.Duration) time.Duration {
	if !p.begun || writes.trip < p.bestTrip {
		p.bestTrip = writes.trip
	}
	if writes.lastIndex == 0 || (p.begun && writes.lastIndex != p.lastIndex) {
		p.busyUntil = now + quietAfter
	}
	p.begun = true
	p.lastIndex = writes.lastIndex
	var delay time.Duration
	if now < p.busyUntil {
		delay = writes.trip - p.bestTrip
	}
	return p.rate.after(pageBytes, urgent, delay, now)
}

func (r *downloadRate) after(pageBytes int, urgent bool, delay, now time.Duration) time.Duration {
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
	tolerable := tolerableDelay
	if urgent {
		tolerable = time.Duration(float64(tolerable) * fastestDownload / r.bytesPerSecond)
	}
	if delay > tolerable {
		r.bytesPerSecond = max(slowest, r.bytesPerSecond*slower)
	} else {
		r.bytesPerSecond = min(fastestDownload, r.bytesPerSecond*faster)
	}
	r.dueAt = max(r.dueAt, now-paceSlack) + time.Duration(float64(pageBytes)/r.bytesPerSecond*float64(time.Second))
	return r.dueAt - paceSlack
}
