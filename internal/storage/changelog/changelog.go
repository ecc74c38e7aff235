// Package changelog owns the list of a shard's changed keys, which may outgrow memory.
//
// Each change has a position, and positions only grow. A change may be left out once its key has a later one, since a
// reader who has yet to pass the first will come to the second. That is done in memory between checkpoints, and on
// disk by a Compactor, within limits (see samePeriod, periodRead and spareBusiest).
// Replicas do both at different times, and so their rows differ. But after any position they all
// have the same keys, each with the same last position.
//
// Adding a change reads nothing. A checkpoint packs many in a row, which is named for its last.
package changelog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Position is the place of a change in a log. The first is above zero.
type Position uint64

// Log is a list of changes.
type Log struct {
	space   disk.Space
	hashKey keyed.Key

	// unsaved has the changes after unsavedAfter.
	unsaved      unsaved
	unsavedAfter Position
	// recent is the latest checkpoint's rows, which have those after recentAfter. All before are durable.
	recent      []row
	recentAfter Position

	durable Position
	deleted Position // no row ends at or before this

	// compactedBytes is what the latest pass left, and addedBytes what has left memory since it began.
	compactedBytes, addedBytes int
	rewrites                   []rewrite // for the next checkpoint
	rewrittenBytes             int
	savingRewrites             bool

	periodsRead []periodRead
}

// Open returns the log stored in space, as of a checkpoint at some position. It reads nothing.
func Open(space disk.Space, at Position, hashKey keyed.Key) *Log {
	return &Log{
		space: space, hashKey: hashKey, unsaved: unsaved{hashKey: hashKey},
		unsavedAfter: at, recentAfter: at, durable: at,
	}
}

// Add notes a change, which must be later than all others and than the last checkpoint. It copies the key.
func (l *Log) Add(at Position, key []byte) {
	invariant.Check(40, at > l.unsavedAfter && at > l.unsaved.last(), "a change is out of order")
	l.unsaved.add(at, key)
}

// Unsaved returns about how much memory the changes since the last checkpoint take.
func (l *Log) Unsaved() int { return l.unsaved.size() }

// Durable returns the position of the latest checkpoint that is so.
func (l *Log) Durable() Position { return l.durable }

// Checkpoint adds the changes up to the present position to batch, and deletes the rows that end by unwanted.
// Call saved once that is durable, and before the next checkpoint.
func (l *Log) Checkpoint(batch *disk.Batch, present, unwanted Position) (saved func()) {
	l.saveRewrites(batch, unwanted)
	l.addedBytes += sizeOf(l.recent)
	l.recent = nil
	l.unsaved.thin()
	for after := l.unsavedAfter; after < l.unsaved.last(); {
		next := l.unsaved.pack(after, rowBytes)
		batch.Put(rowKey(l.space, next.last), next.packed)
		l.recent = append(l.recent, next)
		after = next.last
	}
	if unwanted > l.deleted {
		batch.DeleteSpan(disk.Span{Start: rowKey(l.space, l.deleted), End: rowKey(l.space, unwanted+1)})
		l.deleted = unwanted
	}
	l.unsaved.reset()
	l.recentAfter = l.unsavedAfter
	l.unsavedAfter = present
	return func() {
		l.durable = present
		l.savingRewrites = false
	}
}

func rowKey(space disk.Space, last Position) []byte {
	return space.Key(binary.BigEndian.AppendUint64(nil, uint64(last)))
}

// InMemory reports whether the changes after a position can be had without the disk.
func (l *Log) InMemory(after Position) bool { return after >= l.recentAfter }

// Excerpt is the changes in a stretch of a log. Later ones do not alter it, so it may be read outside the core.
type Excerpt struct {
	// Through is the end of the stretch.
	Through Position

	after  Position
	packed []byte
	stored disk.Space // has no Reader if the changes are packed
}

// FromMemory returns the first changes after a position that is InMemory. Wanted says about how many will be read.
func (l *Log) FromMemory(after Position, wanted int) Excerpt {
	index, _ := slices.BinarySearchFunc(l.recent, after+1, func(r row, at Position) int {
		return cmp.Compare(r.last, at)
	})
	var found row
	if index < len(l.recent) {
		found = l.recent[index]
	} else {
		found = l.unsaved.pack(after, wanted)
	}
	return Excerpt{Through: found.last, after: after, packed: found.packed}
}

// FromDisk returns the changes after a position that are not InMemory, given a view that has just been taken.
func (l *Log) FromDisk(after Position, view disk.View) Excerpt {
	l.noteReader(after)
	return Excerpt{Through: l.recentAfter, after: after, stored: disk.Space{Reader: view, Prefix: l.space.Prefix}}
}

// PackedBytes returns the size of an excerpt from memory, which is more than that of its keys.
func (e Excerpt) PackedBytes() int { return len(e.packed) }

// Read visits the changes in order until visit returns false, and reports whether it never did.
// A key is valid only during its visit.
func (e Excerpt) Read(visit func(at Position, key []byte) bool) (finished bool) {
	if e.stored.Reader == nil {
		return readRow(e.packed, e.after, visit)
	}
	finished = true
	rows := disk.Span{Start: rowKey(e.stored, e.after+1), End: rowKey(e.stored, e.Through+1)}
	e.stored.Scan(rows, disk.Ascending, func(_, packed []byte) bool {
		finished = readRow(packed, e.after, visit)
		return finished
	})
	return finished
}
