package runs

import (
	"sync/atomic"
	"time"
)

const (
	// manyVisitsPerSecond is more visits to files than the store makes for itself, to survey and to weed.
	manyVisitsPerSecond = 2000
	// The leeway changes by one run in this time, so that the merges which it has put off do not all come due at once.
	leewayStep = 2 * time.Second
	// A store of this many times its owner's cache may still be cached whole, since it has garbage too.
	cachedMultiple = 2
)

// leeway lets checkpoints pile up in a store that is hardly read. To merge them serves only searches, and takes the disk
// from the log. Most are then rewritten only once, when their table's waste has the whole of it merged.
//
// A store that has outgrown its owner's cache gets none even while it is only being loaded, since searches are sure to follow.
type leeway struct {
	runs atomic.Int32

	// These belong to the goroutine that calls adjust.
	most        int32
	cachedBytes int64
	visits      uint64
	adjustedAt  time.Time
	searched    bool // often, in the last step
}

func (l *leeway) start(mostRuns int, ownersCacheBytes int64) {
	l.most, l.cachedBytes = int32(mostRuns), cachedMultiple*ownersCacheBytes
}

// spareRuns is how many more runs than usual the lowest tier may have. Any goroutine may call it.
func (l *leeway) spareRuns() int { return int(l.runs.Load()) }

// adjust is given the count of all visits to the store's files, and their size.
func (l *leeway) adjust(visits uint64, storedBytes int64, now time.Time) {
	passed, cached := now.Sub(l.adjustedAt), storedBytes < l.cachedBytes
	if passed < leewayStep {
		return
	}
	l.searched = float64(visits-l.visits) > manyVisitsPerSecond*passed.Seconds()
	switch {
	case cached && l.adjustedAt.IsZero(): // or a restart would make all that had piled up overdue
		l.runs.Store(l.most)
	case cached && !l.searched:
		l.runs.Store(min(l.runs.Load()+1, l.most))
	default:
		l.runs.Store(max(l.runs.Load()-1, 0))
	}
	l.visits, l.adjustedAt = visits, now
}
