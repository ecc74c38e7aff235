// Package raftlog owns one Raft group's entries on disk.
//
// It stores no term or vote. A Raft ID never speaks again on a disk's word, so
// there is nobody for them to bind, and an election costs no fsync. It does store the term
// of the latest recovery that the machine has promised, which binds all of its IDs.
//
// A change shows at once and is durable when its callback runs.
package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// formatVersion covers the rows. The entries in them name their own versions.
const formatVersion = 8

// cachedBytes bounds the applied entries kept in memory for members a little behind.
const cachedBytes = 2 << 20

// Point is a position in a log. Two logs with a point in common are equal up to it.
type Point struct{ Term, Index uint64 }

// Genesis is where every log begins.
var Genesis = Point{Term: 1, Index: 1}

// Before orders logs as Raft's elections do.
func (p Point) Before(other Point) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Encode writes the point.
func (p Point) Encode(w *wire.Writer) {
	w.Uint(p.Term)
	w.Uint(p.Index)
}

// DecodePoint reads what Encode wrote.
func DecodePoint(r *wire.Reader) Point { return Point{r.Uint(), r.Uint()} }

// Log is the entries after a base point.
type Log struct {
	store  disk.Store
	prefix []byte

	base       Point
	generation uint64
	promised   uint64
	rivalAt    uint64
	with       []uint64
	slots      []slot
	size       int
	// The first evicted slots have only their rows.
	evicted, cachedSize int
	scratch             wire.Writer
}

type slot struct {
	term  uint64
	size  int
	entry *raftpb.Entry
}

// Open reads the log stored under prefix, which is empty if there is none.
func Open(store disk.Store, prefix []byte) (*Log, error) {
	l := &Log{store: store, prefix: prefix, base: Genesis}
	if row, found := store.Get(l.rowKey(0)); found {
		r := wire.NewReader(row)
		if version := r.Byte(); version != formatVersion {
			return nil, fmt.Errorf("the log has format %d, not %d: %w", version, formatVersion, disk.ErrFormat)
		}
		l.base, l.generation, l.promised, l.rivalAt = DecodePoint(r), r.Uint(), r.Uint(), r.Uint()
		for r.More() {
			l.with = append(l.with, r.Fixed())
		}
		if r.Err() != nil {
			return nil, fmt.Errorf("the log's base: %w", r.Err())
		}
	}
	var err error
	store.Scan(l.span(1, ^uint64(0)), disk.Ascending, func(key, row []byte) bool {
		next := l.Last().Index + 1
		r := wire.NewReader(row)
		entry := DecodeEntry(r, next)
		if r.Err() != nil || !bytes.Equal(key, l.rowKey(next)) {
			err = fmt.Errorf("log entry %d is missing or damaged", next)
			return false
		}
		l.slots = append(l.slots, slot{term: entry.GetTerm(), size: SizeOf(entry)})
		l.size += SizeOf(entry)
		return true
	})
	l.evicted = len(l.slots)
	return l, err
}

// rowKey names an entry's row. Row zero holds the base.
func (l *Log) rowKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(l.prefix)+8), l.prefix...), index)
}

func (l *Log) span(from, before uint64) disk.Span {
	return disk.Span{Start: l.rowKey(from), End: l.rowKey(before)}
}

// Base returns the point just before the first entry.
func (l *Log) Base() Point { return l.base }

// Generation says which copy of the group's state the log continues.
func (l *Log) Generation() uint64 { return l.generation }

// Last returns the log's end.
func (l *Log) Last() Point {
	if len(l.slots) == 0 {
		return l.base
	}
	return Point{l.slots[len(l.slots)-1].term, l.base.Index + uint64(len(l.slots))}
}

// Holds reports whether the log passes through point, at its base or later.
func (l *Log) Holds(point Point) bool {
	term, err := l.Term(point.Index)
	return err == nil && term == point.Term
}

// Append adds entries, replacing any from the first one's index on.
func (l *Log) Append(entries []*raftpb.Entry, durable func()) {
	batch := new(disk.Batch)
	if first := entries[0].GetIndex(); first <= l.Last().Index {
		batch.DeleteSpan(l.span(first, l.Last().Index+1))
		l.remove(int(first-l.base.Index-1), len(l.slots))
	}
	row := &l.scratch
	for _, entry := range entries {
		row.Bytes = row.Bytes[:0]
		EncodeEntry(row, entry)
		batch.Put(l.rowKey(entry.GetIndex()), row.Bytes)
		l.slots = append(l.slots, slot{entry.GetTerm(), SizeOf(entry), entry})
		l.size += SizeOf(entry)
		l.cachedSize += SizeOf(entry)
	}
	l.store.Write(batch, durable)
}

func (l *Log) remove(from, to int) {
	for _, removed := range l.slots[from:to] {
		if l.size -= removed.size; removed.entry != nil {
			l.cachedSize -= removed.size
		}
	}
	l.evicted -= min(l.evicted, to) - min(l.evicted, from)
	l.slots = slices.Delete(l.slots, from, to)
}

// Evict frees the memory of old entries, up to one that is known to be durable.
func (l *Log) Evict(durable uint64) {
	for ; l.cachedSize > cachedBytes && l.base.Index+uint64(l.evicted) < durable; l.evicted++ {
		l.cachedSize -= l.slots[l.evicted].size
		l.slots[l.evicted].entry = nil
	}
}

// Size returns that of all the entries.
func (l *Log) Size() int { return l.size }

// CachedBytes returns the size of the entries that are in memory.
func (l *Log) CachedBytes() int { return l.cachedSize }

// Truncate discards the entries up to unwanted, and more while the log is
// larger than limit, but none after saved.
func (l *Log) Truncate(unwanted, saved uint64, limit int) {
	count := 0
	for size := l.size; l.base.Index+uint64(count) < saved && (l.base.Index+uint64(count) < unwanted || size > limit); count++ {
		size -= l.slots[count].size
	}
	if count > 0 {
		l.rebase(Point{l.slots[count-1].term, l.base.Index + uint64(count)}, count, nil)
	}
}

// Reset empties the log and, in the same write, makes it continue another copy of the state.
func (l *Log) Reset(base Point, generation uint64, durable func()) {
	l.generation = generation
	l.rebase(base, len(l.slots), durable)
}

// Continue makes the log continue another copy of the state. It keeps its entries, unless base is a new one.
func (l *Log) Continue(base Point, generation uint64, durable func()) {
	if base != l.base {
		l.Reset(base, generation, durable)
		return
	}
	l.generation = generation
	l.rebase(base, 0, durable)
}

// Prepend puts back the entries that lead from an earlier base to this one. They can be read once they are durable.
func (l *Log) Prepend(base Point, entries []*raftpb.Entry, durable func()) {
	batch, earlier := new(disk.Batch), make([]slot, len(entries))
	for index, entry := range entries {
		l.scratch.Bytes = l.scratch.Bytes[:0]
		EncodeEntry(&l.scratch, entry)
		batch.Put(l.rowKey(entry.GetIndex()), l.scratch.Bytes)
		earlier[index] = slot{term: entry.GetTerm(), size: SizeOf(entry)}
		l.size += SizeOf(entry)
	}
	l.slots, l.evicted = append(earlier, l.slots...), l.evicted+len(earlier)
	l.writeBase(base, batch, durable)
}

// UpTo returns the entries that end at an index after the base, as many as reach a size, and the point before them.
func (l *Log) UpTo(last uint64, enoughBytes int) (before Point, entries []*raftpb.Entry) {
	before.Index = last
	for size := 0; before.Index > l.base.Index && size < enoughBytes; before.Index-- {
		size += l.slots[before.Index-l.base.Index-1].size
	}
	before.Term, _ = l.Term(before.Index) // the log holds both ends
	entries, _ = l.Entries(before.Index+1, last+1, math.MaxUint64)
	return before, entries
}

// Within returns the earliest index after which the entries up to last are in the log, and take no more than mostBytes.
func (l *Log) Within(last uint64, mostBytes int) uint64 {
	for ; last > l.base.Index && last <= l.Last().Index; last-- {
		if mostBytes -= l.slots[last-l.base.Index-1].size; mostBytes < 0 {
			break
		}
	}
	return last
}

// Promised returns the latest term given to Promise, or zero.
func (l *Log) Promised() uint64 { return l.promised }

// PromisedWith returns the latest list given to Promise.
func (l *Log) PromisedWith() []uint64 { return l.with }

// RivalAt returns the second term that was last given to Promise.
func (l *Log) RivalAt() uint64 { return l.rivalAt }

// Promise records the term of a recovery, and with it some of the machines that take part, and the term at which one of
// them last changed.
func (l *Log) Promise(term, rivalAt uint64, with []uint64, durable func()) {
	l.promised, l.rivalAt, l.with = term, rivalAt, with
	l.rebase(l.base, 0, durable)
}

func (l *Log) rebase(base Point, discard int, durable func()) {
	batch := new(disk.Batch)
	if discard > 0 {
		batch.DeleteSpan(l.span(l.base.Index+1, l.base.Index+1+uint64(discard)))
	}
	l.remove(0, discard)
	l.writeBase(base, batch, durable)
}

func (l *Log) writeBase(base Point, batch *disk.Batch, durable func()) {
	l.base = base
	var row wire.Writer
	row.Byte(formatVersion)
	base.Encode(&row)
	row.Uint(l.generation)
	row.Uint(l.promised)
	row.Uint(l.rivalAt)
	for _, machine := range l.with {
		row.Fixed(machine)
	}
	batch.Put(l.rowKey(0), row.Bytes)
	l.store.Write(batch, durable)
}

// Entries is as in raft.Storage.
func (l *Log) Entries(from, before, mostBytes uint64) ([]*raftpb.Entry, error) {
	if from <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if before > l.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	slots := l.page(from, before, mostBytes)
	count := len(slots)
	entries := make([]*raftpb.Entry, 0, count)
	if count > 0 && slots[0].entry == nil {
		l.store.Scan(l.span(from, from+uint64(count)), disk.Ascending, func(_, row []byte) bool {
			entries = append(entries, DecodeEntry(wire.NewReader(bytes.Clone(row)), from+uint64(len(entries))))
			return len(entries) < count && slots[len(entries)].entry == nil
		})
	}
	for _, cached := range slots[len(entries):count] {
		entries = append(entries, cached.entry)
	}
	return entries, nil
}

// page returns as many of a range's slots as fit in mostBytes, and at least the first.
func (l *Log) page(from, before, mostBytes uint64) []slot {
	slots := l.slots[from-l.base.Index-1 : before-l.base.Index-1]
	count := 0
	for size := uint64(0); count < len(slots); count++ {
		if size += uint64(slots[count].size); size > mostBytes && count > 0 {
			break
		}
	}
	return slots[:count]
}

// Evicted reports whether the log has an entry only on disk.
func (l *Log) Evicted(index uint64) bool {
	return index > l.base.Index && index <= l.base.Index+uint64(l.evicted)
}

// ReadLater reads about mostBytes of evicted entries in the background, from one of them on, and returns where they
// end. Done gets them in a later event, or only the first few if the rest have been truncated meanwhile.
// The caller must know that none of them can be replaced.
func (l *Log) ReadLater(from uint64, mostBytes int, done func([]*raftpb.Entry)) (before uint64) {
	before = from
	for size := 0; size < mostBytes && l.Evicted(before); before++ {
		size += l.slots[before-l.base.Index-1].size
	}
	var entries []*raftpb.Entry
	l.store.ReadLater(func() {
		l.store.Scan(l.span(from, before), disk.Ascending, func(key, row []byte) bool {
			index := from + uint64(len(entries))
			if binary.BigEndian.Uint64(key[len(l.prefix):]) != index {
				return false
			}
			entries = append(entries, DecodeEntry(wire.NewReader(bytes.Clone(row)), index))
			return true
		})
	}, func() { done(entries) })
	return before
}

// EntriesLater is Entries for a range that begins with an evicted entry, and reads the disk in the background.
// Done gets what the log has there now, in a later event, or nothing if some of that has left the disk meanwhile.
func (l *Log) EntriesLater(from, before uint64, mostBytes int, done func([]*raftpb.Entry)) {
	slots := slices.Clone(l.page(from, before, uint64(mostBytes)))
	l.ReadLater(from, mostBytes, func(read []*raftpb.Entry) {
		entries := make([]*raftpb.Entry, len(slots))
		for at, s := range slots {
			switch {
			case s.entry != nil:
				entries[at] = s.entry
			case at < len(read) && read[at].GetTerm() == s.term:
				entries[at] = read[at]
			default:
				done(nil)
				return
			}
		}
		done(entries)
	})
}

// Term is as in raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.base.Index-1].term, nil
}

// FirstIndex is as in raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex is as in raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last().Index, nil }

// SizeOf returns what an entry counts for against a limit in bytes.
func SizeOf(entry *raftpb.Entry) int {
	const overhead = 64
	return len(entry.Data) + overhead
}

// EncodeEntry writes all of an entry but its index.
func EncodeEntry(w *wire.Writer, entry *raftpb.Entry) {
	w.Fixed(entry.GetTerm())
	w.Byte(byte(entry.GetType()))
	w.Blob(entry.Data)
}

// DecodeEntry reads what EncodeEntry wrote. The entry's data aliases the input.
func DecodeEntry(r *wire.Reader, index uint64) *raftpb.Entry {
	// One allocation holds the entry and the fields that it points to.
	decoded := &struct {
		entry       raftpb.Entry
		term, index uint64
		kind        raftpb.EntryType
	}{term: r.Fixed(), index: index, kind: raftpb.EntryType(r.Byte())}
	entry := &decoded.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &decoded.term, &decoded.index, &decoded.kind, r.Blob()
	return entry
}
