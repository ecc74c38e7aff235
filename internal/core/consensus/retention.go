package consensus

import (
	"bytes"
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A member that lags gets entries or a snapshot, and should get whichever is less. A region that is cut off leaves three
// members of each strong log behind. A flash sale passes LogBytes in two minutes, while the state may be many gigabytes.
// So a strong log keeps entries for as long as they cost less than its state, which it weighs only as far as it must.
// Past a bound, and past LogBytes in a regional log, the same goes for the entries that are moved to an archive.

// copyLogMultiple bounds any log, in units of LogBytes. It is reached only during a snapshot or a move.
const copyLogMultiple = 32

// maxLogMultiple bounds that, in units of LogBytes. It covers a flash sale through a cut of a quarter of an hour.
const maxLogMultiple = 8

// entryWeight is how many bytes of a snapshot a byte of entries is worth. The core must evaluate those, and beside a
// full load five logs took 16 to 28 s to replay what a snapshot of several times the size brought in 7.
const entryWeight = 2

// weighingLifetime is how long a finished weighing is believed, for each LogBytes of entries that it was worth.
// A log stays long for as long as a member is dead.
const weighingLifetime = 5 * time.Minute

// idleAfter is how long a log's next checkpoint must be overdue for the log to count as idle.
const idleAfter = 5 * time.Second

// weighing is a scan of the state that is under way, or has ended.
type weighing struct {
	generation uint64
	bytes      int    // of the rows so far
	next       []byte // the first row that has not been counted, or nil after the last
	reading    bool
	readAt     time.Duration
	// earlierBytes is what the weighing before this one came to, or zero.
	earlierBytes int
}

// worth returns the most entries that could be cheaper than the state, as far as is known.
func (w *weighing) worth() int {
	switch {
	case w.next == nil:
		return w.bytes / entryWeight
	case w.bytes <= w.earlierBytes && w.earlierBytes > 0:
		return w.earlierBytes / entryWeight
	}
	return math.MaxInt
}

// bytesWorthKeeping returns how much of the log to keep for a member that lags.
func (g *Group) bytesWorthKeeping() int {
	if g.weighing == nil || g.regional() {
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
	if g.regional() {
		lagging = g.checkpoints.oneIsFarBehind
	}
	if !lagging && g.archive == nil {
		g.weighing = nil
		return
	}
	generation := g.log.Generation()
	w := g.weighing
	if w == nil || w.generation != generation {
		w = &weighing{generation: generation, next: g.generation(generation).Prefix}
	} else if w.next == nil && g.Clock.Since(w.readAt)/weighingLifetime > time.Duration(w.worth()/g.LogBytes) {
		w = &weighing{generation: generation, next: g.generation(generation).Prefix, earlierBytes: w.bytes}
	}
	g.weighing = w
	kept := min(g.log.Size()+lead, maxLogMultiple*g.LogBytes)
	if g.archive != nil {
		kept = max(kept, g.archive.bytes+lead)
	}
	if w.reading || w.next == nil || w.bytes/entryWeight >= kept {
		return
	}
	w.reading = true
	rest := disk.Span{Start: w.next, End: g.generation(generation).Sub(archiveSpace).Prefix}
	var size int
	var next []byte
	disk.ScanLater(g.State, func() { size, next = weigh(g.State, rest, 4*g.ChunkBytes) }, func() {
		w.bytes += size
		w.next = next
		w.reading = false
		w.readAt = g.Clock.Elapsed()
	})
}

// longestLog returns the size past which the log drops entries that a member lacks, unless a copy is under way.
func (g *Group) longestLog() int {
	if g.regional() {
		return g.LogBytes
	}
	return maxLogMultiple * g.LogBytes
}

// reviewArchive follows each checkpoint. There is an archive from well before the log would drop what a member lacks, until none lacks much.
func (g *Group) reviewArchive() {
	c, unwanted := &g.checkpoints, g.unwanted()
	helps := g.repairsInLarge() && (g.archive != nil || g.CaughtUp()) // old entries name laggards that have long since caught up
	c.oneIsFarBehind = helps && g.log.Within(c.saved, g.longestLog()/2) > unwanted
	worth := math.MaxInt
	if g.weighing != nil {
		worth = g.weighing.worth()
	}
	keepsUp := g.log.Size() <= max(copyLogMultiple*g.LogBytes, 4*checkpointBytes)
	if !c.oneIsFarBehind || worth <= g.longestLog() || !keepsUp || g.Peers.Room(g.self) != peers.Ample {
		g.dropArchive()
		return
	}
	if g.archive != nil {
		g.archive.trim(unwanted, worth)
	} else if g.log.Size() >= g.longestLog()/2 {
		g.logger.Info("archiving the log for a member that lags")
		g.Counters["logs archived"]++
		space := g.generation(g.log.Generation()).Sub(archiveSpace)
		g.archive = newArchive(g.State, space, &g.Disk.archivedBytes, g.log.Base())
	}
}

func (g *Group) tickArchive() {
	a := g.archive
	if a == nil {
		return
	}
	// Only a checkpoint reviews an archive, and an idle log makes none. So one that adds nothing to the log would stay for ever.
	idle := g.Clock.Since(g.checkpoints.begunAt) > 2*g.CheckpointInterval+idleAfter
	needless := idle && g.log.Holds(a.base)
	if needless || g.Peers.Room(g.self) != peers.Ample || !g.log.Holds(a.end()) {
		g.dropArchive()
		return
	}
	excess := g.Disk.archivedBytes.Load() - g.ArchiveBytes
	if excess > 0 {
		a.trim(0, a.bytes-int(excess))
	}
	a.extend(g.log, g.checkpoints.saved, 4*g.ChunkBytes)
}

func (g *Group) dropArchive() {
	if g.archive != nil {
		g.archive.close()
		g.archive = nil
	}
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
