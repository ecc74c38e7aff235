package table

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/arena"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A load lets TryRead answer for a key that the cache lacks, with no help from the core.
//
// The cache keeps every change until a checkpoint is durable. So take a key's rows from the disk, and then what the
// cache has of it. If no checkpoint has become durable since before the first step, the second laid over the first is the
// key as it was at the second. That is the rule of a fetch too. What may go on meanwhile makes no difference:
//
//   - A change is in the arena before anybody can hear of it, and so is found by the second step. The arena knows of the
//     large records too, and a load gives up on those.
//   - Eviction takes only what a durable checkpoint has, and the table posts each of those before it evicts anything.
//   - The disk may show a checkpoint early, but all that is new in that is still cached.
//   - A table's rows are deleted only after it has been closed, which it posts too.
//   - A key that is not cached has no mark, so TryRead misses it if any layer may add to it.

// MostLoadBytes bounds the rows of a load. Larger keys are left to the core, which makes them take turns.
const MostLoadBytes = 48 << 10

// posting is what any goroutine may know of a table that has rows which the cache lacks.
type posting struct {
	durable   checkpoint
	collected hlc.Vector
}

// Post brings up to date what loads rely on. Call it before telling readers of a change to Collected.
func (t *Table) Post() {
	posted, latest := t.posted.Load(), posting{t.durable, t.Collected}
	switch wanted := t.Partial() && t.open(); {
	case !wanted && posted != nil: // it has been warmed, and the posting would grow stale
		t.posted.Store(nil)
	case wanted && (posted == nil || *posted != latest):
		t.posted.Store(new(latest))
	}
}

// Load is one key on its way from the disk to a reader outside the core. One goroutine at a time may use it.
//
// Give its Record to TryRead. If that leaves it Wanted, have it Read, and give the Record to TryRead again.
// The core may then Keep it. The zero value is ready.
type Load struct {
	record  Record
	fetched Record

	table   *Table     // nil unless it is wanted
	durable checkpoint // as of before it was read
	whole   bool       // it has been read, and was not too large
	size    int
}

// Record returns the one that is for TryRead.
func (l *Load) Record() *Record {
	l.record.load = l
	return &l.record
}

// Wanted reports whether TryRead missed for want of rows that the load could bring.
func (l *Load) Wanted() bool { return l.table != nil && l.record.missed }

// Read gets the key's rows from the table's store.
func (l *Load) Read(store disk.Reader) {
	posted := l.table.posted.Load()
	if posted == nil {
		return
	}
	l.durable = posted.durable
	l.fetched.key = append(l.fetched.key[:0], l.record.key...)
	l.size, l.whole = l.fetched.readSmall(disk.Space{Reader: store, Prefix: l.table.space.Prefix}, true, MostLoadBytes)
}

// Size returns about how much memory the rows take.
func (l *Load) Size() int { return l.size }

// complete is the end of TryRead. It reports whether the record now has the key's head.
func (l *Load) complete(t *Table, presence arena.Presence) (known bool) {
	record, cached := &l.record, presence == arena.Held
	posted := t.posted.Load()
	switch {
	case posted == nil || presence == arena.Outside || cached && !record.lacksElements():
		return cached
	case l.table == nil:
		if record.liveBytes <= MostLoadBytes {
			l.table = t
		}
		return cached
	case l.table != t || !l.whole || l.durable != posted.durable:
		return cached
	}
	if !cached {
		record.head = l.fetched.head
		record.loadHead(nil, false)
		if record.empty() {
			record.vector = record.vector.Join(posted.collected) // as in inherit
		}
	}
	if record.knownFrom > l.fetched.knownFrom {
		record.addElements(slices.Clone(l.fetched.elements)) // the core will need them all, if the cached ones go first
		record.knownFrom = l.fetched.knownFrom
	}
	return true
}

// Keep caches the load's key, unless that is out of date. It is an event of the table's core.
func (l *Load) Keep() {
	t := l.table
	t.cache.fetched++
	if l.whole && l.durable == t.durable && t.open() {
		t.searches.note(&l.fetched.head)
		if large := t.adopt(&l.fetched); large {
			l.fetched = Record{} // the cache has taken its memory
		}
	}
}

// Reset readies a load for another key.
func (l *Load) Reset() {
	l.table, l.whole, l.size = nil, false, 0
	l.fetched.reset()
}
