// Package table owns one copy of a shard's keys: a row for each key and one
// for each element of a collection, behind a write-back cache.
//
// A change goes to the cache and to a batch of rows, which waits for the next
// checkpoint. The cache keeps whatever the disk does not have yet, and the log
// that fed the table makes it durable in between.
//
// Only TryRead and a Load may be used outside the core's events.
package table

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/arena"
	"github.com/quayside/tidemark/internal/storage/bloom"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Table is a set of keys.
type Table struct {
	space disk.Space
	cache *Cache
	owner arena.Owner
	// These are nil unless the table is a region's.
	deadlines  *Deadlines
	logVersion *version.Number
	// rules is the version whose rules a merge follows. If it is nil, that is the newest.
	rules *version.Number
	// changeover may be nil too.
	changeover *Changeover

	folding   folding
	vacancies vacancies
	count     keyCount
	loans     loans
	turnover  turnover

	// Most keys are packed in the cache's arena, and unpacked into working to be used.
	working *Record
	large   map[string]*Record
	fetches map[string]*pendingFetch
	// lookedAhead is how many of those were begun for the log, and not for a request.
	lookedAhead int
	// The rows before coldFrom, or all if it is nil, have been read once. A key
	// among them that is neither cached nor evicted does not exist.
	coldFrom  []byte
	evicted   bloom.Filter
	heavy     bloom.Filter // those of the evicted or listed keys whose values had more than lightBytes
	list      *heavyList   // if it is nil, any key that has not been read may be heavy
	dropped   bool         // the cache has left a key, or its elements, to the disk
	searches  searchTally
	awaiting  *awaiting // inside Await
	allowance allowance // inside Allow
	tally     *Tally    // inside a transaction

	wide           map[string]bool     // see noteWidth
	excerpts       map[string]*excerpt // by key
	excerptBytes   int
	excerptFetches map[excerptID]*excerptFetch

	changes        disk.Batch
	due            dueKeys
	late           lateRows
	scores         scoreChanges
	pinned         int // about the size of the elements that are cached with keys which have changed
	begun, durable checkpoint
	posted         atomic.Pointer[posting] // nil while there is no use for a Load
	rowKey         []byte
	row            wire.Writer

	// Collected joins the vectors of keys that were dropped whole. It stands in
	// for the vector of any missing key, so that whoever finds a key gone has
	// its deletion in their past. The table's owner saves it.
	Collected hlc.Vector
}

// checkpoint numbers a table's checkpoints from one.
type checkpoint uint64

// Open returns the table stored in space.
func Open(space disk.Space, cache *Cache) *Table {
	t := &Table{space: space, cache: cache, working: new(Record), large: map[string]*Record{}, fetches: map[string]*pendingFetch{}}
	t.vacancies, t.wide = vacancies{}, map[string]bool{}
	cache.register(t)
	return t
}

// Close gives up the table's part of the cache, unsaved changes included.
func (t *Table) Close() { t.cache.forget(t) }

// Unsaved returns the size of what has changed since the last checkpoint. The cache cannot let go of any of a
// key that has changed, however little, so the rest of such keys counts too, at a quarter of its size.
func (t *Table) Unsaved() int {
	return max(t.changes.Memory()+t.late.bytes+t.scores.bytes+t.deadlines.unsaved(), t.pinned/4)
}

// FillsCache reports whether the keys that have changed take so much of the cache that they should be saved now.
// Otherwise a key that is fetched for a write would be the only thing left to evict, and be gone before its turn.
func (t *Table) FillsCache() bool {
	const worthACheckpoint = 256 << 10
	return t.Partial() && t.pinned > max(t.cache.budget/4, worthACheckpoint)
}

// Waits counts the times that the core has waited for any of the node's tables to be read.
func (t *Table) Waits() int { return t.cache.waits }

// Checkpoint adds every change to batch. Call saved once that is durable, and
// before the next checkpoint.
func (t *Table) Checkpoint(batch *disk.Batch) (saved func()) {
	t.writeLateRows()
	t.scores.checkpoint(t.write)
	t.checkpointCount()
	batch.Take(&t.changes)
	t.begun++
	t.pinned = 0
	t.turnover.age()
	deadlinesSaved := t.deadlines.checkpoint(batch)
	return func() {
		deadlinesSaved()
		t.scores.saved()
		t.dropExcerpts()
		t.durable = t.begun
		t.Post()
	}
}

// Record returns a key's state, which is empty if it has none. The record, and
// the cells that it gives, are valid until the table is next asked for a key.
func (t *Table) Record(key []byte) *Record {
	record, cached := t.cached(key, getting)
	if !cached && t.mayStore(key) {
		t.cache.waits++
		record.loadHead(t.space.Get(t.keyOf(key, "")))
		t.searches.note(&record.head)
		t.cache.loaded += record.value.Size()
		record.store()
	} else if cached && !record.hasEntries() { // a Redis stream's new entry needs none of the old
		t.cache.packed.Use(t.owner, key)
	}
	record.inherit()
	if t.unfolded(record) {
		t.fold(record)
	}
	return record
}

// Peek is Record for a reader that would rather not wait for the disk. What it
// gives is right only if the record has not Missed anything.
func (t *Table) Peek(key []byte) *Record {
	record, cached := t.cached(key, reading)
	record.inherit()
	if t.unfolded(record) && (cached || !t.mayStore(key)) {
		record.missed = !t.tryFold(record)
		record.peeking = true
		return record
	}
	if record.peeking, record.missed = true, !cached && t.mayStore(key); !cached && !record.missed {
		record.store() // so that the next TryRead finds that it is missing
	} else if record.memory != 0 && record.shedAt != t.durable && len(record.elements) > 0 {
		record.store() // it may now shed enough to be packed
	}
	return record
}

// TryRead is Peek for any goroutine, which brings a record of its own to fill.
// It misses more: all but the small keys that are in the cache, or that the record's Load has brought.
func (t *Table) TryRead(key []byte, into *Record) {
	layers := t.folding.shared.Load() // first, since the fold may end while an unfolded key is being copied
	var presence arena.Presence
	into.packed, presence = t.cache.packed.Search(t.owner, key, into.packed[:0])
	into.reset()
	into.key = append(into.key[:0], key...)
	known := presence == arena.Held
	if known {
		into.decodePacked()
	}
	folded := !layers.mayAddTo(key, into.mark)
	if into.load != nil && folded {
		known = into.load.complete(t, presence)
	}
	into.missed = !known || !folded
	into.peeking = true
}

// Touch makes a use of a key quicker, if that comes soon after the next Touched of any of the cache's tables.
func (t *Table) Touch(key []byte) { t.cache.packed.Expect(t.owner, key) }

// Touched says that no more keys will be touched for now.
func (t *Table) Touched() { t.cache.packed.Advance() }

// cached returns a key's record from the cache, or else an empty one.
func (t *Table) cached(key []byte, how access) (record *Record, found bool) {
	record = t.working
	if found = record.unpack(t, how, key); !found && len(t.large) > 0 {
		if large := t.large[string(key)]; large != nil {
			record, found, large.used = large, true, true
			large.use = use{}
		}
	}
	record.table = t
	if t.cache.ahead.record == record {
		t.cache.ahead = lookahead{}
	}
	return record, found
}

// mayStore reports whether a key that is not cached may be on disk.
func (t *Table) mayStore(key []byte) bool {
	return t.unread(key) || t.evicted.Full() || t.evicted.MayHold(t.cache.hash(key))
}

func (t *Table) unread(key []byte) bool {
	return t.coldFrom != nil && bytes.Compare(t.keyOf(key, ""), t.coldFrom) >= 0
}

// lightBytes is the largest value that costs the core next to nothing to load.
const lightBytes = 12_000

// LoadsLittle reports whether Record would read no large value from the disk. It may wrongly say no, as for a key that was once large.
func (t *Table) LoadsLittle(key []byte) bool {
	return !t.mayBeHeavy(key) || t.Knows(key)
}

// eviction is what a table remembers of a key that is not cached.
type eviction struct {
	hashed uint64
	heavy  bool
}

// evictionOf may be called outside the core.
func (c *Cache) evictionOf(key []byte, valueBytes int) eviction {
	return eviction{c.hash(key), valueBytes > lightBytes}
}

func (t *Table) noteEvicted(key []byte, held *head) {
	t.note(t.cache.evictionOf(key, held.value.Size()))
}

func (t *Table) note(e eviction) {
	t.dropped = true
	if !t.evicted.Full() && !t.evicted.MayHold(e.hashed) {
		t.evicted.Add(e.hashed)
	}
	if e.heavy && !t.heavy.MayHold(e.hashed) {
		t.heavy.Add(e.hashed)
	}
}

// keyOf names a row, until it is next called.
func (t *Table) keyOf(key []byte, name string) []byte {
	t.rowKey = appendRowKey(t.rowKey[:0], t.space, key, name)
	return t.rowKey
}

// appendRowKey puts the key's length first, so that no key's rows run into another's.
func appendRowKey(buffer []byte, space disk.Space, key []byte, name string) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, space.Prefix...), uint16(len(key)))
	return append(append(buffer, key...), name...)
}

// splitRowName takes apart a row's key, less the table's prefix.
func splitRowName(rowName []byte) (key []byte, element string) {
	keyEnd := 2 + int(binary.BigEndian.Uint16(rowName))
	return rowName[2:keyEnd], string(rowName[keyEnd:])
}

// ElementNameSize returns how much of the end of a row's name, less the table's prefix, names an element.
func ElementNameSize(rowName []byte) int {
	if len(rowName) < 2 {
		return 0
	}
	return max(0, len(rowName)-2-int(binary.BigEndian.Uint16(rowName)))
}

// longKeyBytes is the length past which a key is kept once for a run of its rows. The widest
// collection has 131,072 rows, and the longest key would otherwise make them ten times its size.
const longKeyBytes = 96

// write adds a row to the next checkpoint, or deletes it if it is empty.
func (t *Table) write(key []byte, name string, row []byte) {
	rowKey, stem := t.keyOf(key, name), 0
	if len(key) > longKeyBytes {
		stem = len(rowKey) - len(name)
	}
	if len(row) == 0 {
		t.changes.DeleteUnder(rowKey[:stem], rowKey[stem:])
	} else {
		t.changes.PutUnder(rowKey[:stem], rowKey[stem:], row)
	}
}

// Import merges a row of another table, named without that table's prefix, and
// returns its key's record and as much of its cell as take has let in.
func (t *Table) Import(rowName, row []byte, take func(key []byte, theirs cell.Part) cell.Cell) (*Record, cell.Delta) {
	key, name := splitRowName(rowName)
	if isScoreRow(name) {
		return t.Record(key), cell.Delta{Key: key}
	}
	delta := cell.Delta{Key: key, Parts: []cell.Part{{Name: name}}}
	var theirs head
	if name == "" {
		theirs.load(row)
		delta.Parts[0].Cell = theirs.value
	} else {
		delta.Parts[0].Cell = decodeElement(row)
	}
	delta.Parts[0].Cell = take(key, delta.Parts[0])
	record := t.Record(delta.Key)
	record.Merge(delta.Parts, theirs.vector)
	return record, delta
}

// VectorIn returns the key of a row that is named as for Import. The vector is the key's, if the row is its head.
func VectorIn(rowName, row []byte) (key []byte, vector hlc.Vector) {
	key, name := splitRowName(rowName)
	var theirs head
	if name == "" {
		theirs.load(row)
	}
	return key, theirs.vector
}
