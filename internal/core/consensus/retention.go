package consensus

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A member that lags gets entries or a snapshot, and should get whichever is less. A region that is cut off leaves three
// members of each strong log behind. A flash sale passes LogBytes in two minutes, while the state may be many gigabytes.
// So a strong log keeps entries for as long as they cost less than its state, which it weighs only as far as it must.

// maxLogMultiple bounds that, in units of LogBytes. It covers a flash sale through a cut of a quarter of an hour.
const maxLogMultiple = 8

// entryWeight is how many bytes of a snapshot a byte of entries is worth. The core must evaluate those, and beside a
// full load five logs took 16 to 28 s to replay what a snapshot of several times the size brought in 7.
const entryWeight = 2

// weighingLifetime is how long a finished weighing is believed. A log stays long for as long as a member is dead.
const weighingLifetime = 5 * time.Minute

// weighing is a scan of the state that is under way, or has ended.
type weighing struct {
	generation uint64
	bytes      int    // of the rows so far
	next       []byte // the first row that has not been counted, or nil after the last
	reading    bool
	readAt     time.Duration
}

// bytesWorthKeeping returns how much of the log to keep for a member that lags.
func (g *Group) bytesWorthKeeping() int {
	if g.weighing == nil {
		return g.LogBytes
	}
	least := g.LogBytes
	if g.weighing.next == nil {
		least = g.leastKept()
	}
	return min(max(least, g.weighing.bytes/entryWeight), maxLogMultiple*g.LogBytes)
}

// leastKept spares a member that is only seconds behind a snapshot, however small the state.
func (g *Group) leastKept() int { return min(g.LogBytes, checkpointBytes/2) }

// tickWeighing stays some way ahead of the log, which only a lagging member lets grow so far.
func (g *Group) tickWeighing() {
	lead := min(g.LogBytes, 2*checkpointBytes) * 3 / 4
	lagging := g.log.Size() >= lead || g.checkpoints.keptBytes >= g.leastKept()*3/4
	if g.regional() || !lagging {
		g.weighing = nil
		return
	}
	generation := g.log.Generation()
	w := g.weighing
	if w == nil || w.generation != generation || (w.next == nil && g.Clock.Since(w.readAt) > weighingLifetime) {
		w = &weighing{generation: generation, next: g.generation(generation).Prefix}
		g.weighing = w
	}
	if w.reading || w.next == nil || w.bytes/entryWeight >= min(g.log.Size()+lead, maxLogMultiple*g.LogBytes) {
		return
	}
	w.reading = true
	rest := disk.Span{Start: w.next, End: g.generation(generation).Span().End}
	var size int
	var next []byte
	disk.ScanLater(g.State, func() { size, next = weigh(g.State, rest, 4*g.ChunkBytes) }, func() {
		w.bytes += size
		w.next = next
		w.reading = false
		w.readAt = g.Clock.Elapsed()
	})
}

// weigh counts about enoughBytes of rows, and returns the key of the next, if there is one.
func weigh(store disk.Reader, span disk.Span, enoughBytes int) (size int, next []byte) {
	store.Scan(span, disk.Ascending, func(key, value []byte) bool {
		if size >= enoughBytes {
			next = bytes.Clone(key)
			return false
		}
		size += len(key) + len(value)
		return true
	})
	return size, next
}
