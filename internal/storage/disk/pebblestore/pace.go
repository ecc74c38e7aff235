package pebblestore

import (
	"github.com/quayside/tidemark/internal/storage/disk/ceiling"
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A flush writes this many times as fast as memtables fill.
	flushLead           = 3
	leastBytesPerSecond = 12 << 20
	// A search tries every sublevel, so a store that is searched often compacts when it has few. While the core's cache
	// answers nearly all reads it waits for many, and rewrites less: the disk's bandwidth keeps the log's syncs short.
	fewSublevels, manySublevels = 3, 24
	manySearchesPerSecond       = 500
	// Searches count only once they have gone on for this long, by when they have cost about as much as to rewrite the
	// sublevels would. A heal's come in a burst, and just when the disk has least to spare.
	lastingSearches = 30 * time.Second
	// Nor does it wait with this many files in the sublevels, or this much room to be freed.
	manyTopTables, muchDeletedBytes = 500, 4 * maxTableBytes
	// Compactions read this many times as fast for each sublevel past the number that starts them,
	// so that they find the pace of any rate of writes within a few sublevels.
	hurryWhenSearched, hurryOtherwise = 1.5, 1.15
	// bytesPerSecondPerCompaction is about half of what a core can compact. A faster pace is shared among several.
	bytesPerSecondPerCompaction = 64 << 20
	// Past this many, background work goes at full speed, well before Pebble would stop writes for it.
	urgentSublevels = 40
)

// pace spreads background work over the time that there is for it. A sync of the
// log waits for whatever else the disk has been given, so a burst delays every write.
type pace struct {
	// Bytes a second, or zero for no limit. A compaction's input is paced, and
	// not its output: most of what the log's store reads has been deleted.
	flush, compaction atomic.Int64
	// purge is the least pace of a compaction while a purge is under way, and otherwise zero.
	purge atomic.Int64
	// sharers is how many compactions may run, each at that pace.
	sharers atomic.Int32
	// There is no limit while compactions are far behind, while Pebble has stopped writes, or while writes wait for room to be freed.
	urgent, stalled, freeing atomic.Bool
	// The ceiling holds even while they are far behind, but not once the store is closing.
	ceiling ceiling.Ceiling
	closing atomic.Bool

	// These belong to the goroutine that commits.
	committed int
	searches  uint64 // the store's count, at since
	since     time.Time
	// searchedFor grows while searches are many, and otherwise wears off.
	searchedFor time.Duration
}

// due reports whether it is time to adjust.
func (p *pace) due() bool { return time.Since(p.since) > time.Second }

// backgroundCores bounds the compactions that run at once, and also the tables that are written.
// At a process's start, GOMAXPROCS allows for affinity and for a container's quota.
var backgroundCores = min(max(2, runtime.GOMAXPROCS(0)*2/3), 8)

func (s *Store) adjustPace() {
	wanted := s.pace.adjust(s.measure(), s.Searches(), time.Now())
	s.compactions.postpone(s.options.Use == State && !wanted)
}

// adjust reports whether compactions are worth their cost now.
func (p *pace) adjust(shape Shape, searches uint64, now time.Time) (wanted bool) {
	seconds := now.Sub(p.since).Seconds()
	p.flush.Store(max(leastBytesPerSecond, int64(flushLead*float64(p.committed)/seconds)))
	if float64(searches-p.searches) > manySearchesPerSecond*seconds {
		p.searchedFor = min(p.searchedFor+now.Sub(p.since), 2*lastingSearches)
	} else {
		p.searchedFor = max(p.searchedFor-now.Sub(p.since), 0)
	}
	searched := p.searchedFor >= lastingSearches
	p.committed = 0
	p.searches = searches
	p.since = now

	sublevels := min(shape.Sublevels, urgentSublevels)
	hurry := math.Pow(hurryOtherwise, float64(sublevels-manySublevels))
	if searched {
		hurry = math.Pow(hurryWhenSearched, float64(sublevels-fewSublevels))
	}
	total := int64(leastBytesPerSecond * max(1, hurry))
	sharers := min(1+total/bytesPerSecondPerCompaction, int64(backgroundCores))
	p.sharers.Store(int32(sharers))
	p.compaction.Store(total / sharers)
	least := leastBytesPerSecond * max(1, math.Pow(hurryOtherwise, float64(shape.Sublevels-manySublevels)))
	if !searched && p.purge.Load() == 0 {
		least = min(least, ceiling.Yielded(shape.Sublevels-manySublevels))
	}
	p.ceiling.SetLeast(least)
	p.urgent.Store(shape.Sublevels > urgentSublevels)
	crowded := shape.Sublevels >= manySublevels || shape.TopTables >= manyTopTables
	return searched || crowded || shape.DeletedBytes >= muchDeletedBytes || p.stalled.Load()
}

// hurried reports whether compactions are behind, or tables are coming as fast as in a refill.
func (p *pace) hurried() bool {
	return p.compactions() > 1 || p.purge.Load() > bytesPerSecondPerCompaction || p.flush.Load() > flushLead*bytesPerSecondPerCompaction
}

// compactions returns how many may run at once.
func (p *pace) compactions() int {
	if p.urgent.Load() {
		return backgroundCores
	}
	return max(1, int(p.sharers.Load()))
}

// keep sleeps for what is left of the time that some bytes should take, having begun at start.
func (p *pace) keep(limit int64, bytes int, start time.Time) {
	if limit > 0 && !p.urgent.Load() && !p.stalled.Load() && !p.freeing.Load() {
		time.Sleep(time.Duration(bytes)*time.Second/time.Duration(limit) - time.Since(start))
	}
}

// keepCompaction is keep for what a compaction has read.
func (p *pace) keepCompaction(bytes int, start time.Time) {
	if limit := p.compaction.Load(); limit > 0 {
		p.keep(max(limit, p.purge.Load()), bytes, start)
	}
	if !p.closing.Load() && !p.stalled.Load() && !p.freeing.Load() {
		time.Sleep(p.ceiling.After(bytes, start, time.Now()))
	}
}
