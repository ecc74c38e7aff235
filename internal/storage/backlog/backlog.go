// Package backlog owns queues that may outgrow memory.
//
// A queue is part of a replicated state machine. Its records are packed in
// chunks; recent chunks are in memory and a checkpoint moves them to disk.
// Records trimmed before a checkpoint are never written, so a queue that keeps
// up costs almost no I/O.
package backlog

import (
	"slices"
	"sort"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/prefetch"
)

const (
	chunkBytes   = 64 << 10
	framingBytes = 12 // of one record, at most
)

// Queue holds records in the order of their timestamps, which only grow.
type Queue struct {
	space disk.Space

	trimmed hlc.Timestamp // the latest record that has been removed
	last    hlc.Timestamp // the latest record, or trimmed if there is none
	// appendedBytes is the size of every record that there has been, and trimmedBytes that of those which are gone.
	appendedBytes, trimmedBytes uint64

	// recent holds the newest chunks with none missing. Those from index unsaved
	// on are not yet on disk.
	recent  []*chunk
	unsaved int
	// older is the last record that is on disk and in no recent chunk.
	older hlc.Timestamp
	cache cache

	storedFrom hlc.Timestamp // no row is for a chunk that ends before this
	storedTo   hlc.Timestamp // or after this
}

// chunk is a run of records, stored in a row named for the last one. The row begins
// with after and bytesBefore, so that a queue can be trimmed without reading what it drops.
type chunk struct {
	after       hlc.Timestamp // the queue's last and appendedBytes, when the chunk was begun
	bytesBefore uint64
	last        hlc.Timestamp
	packed      []byte
	records     []record
	trimmed     int  // how many of the records Trim has passed
	searched    int  // what firstAfter last returned
	read        bool // in the cache: some reader has reached it
}

type record struct {
	stamp      hlc.Timestamp
	start, end uint32
}

// New returns an empty queue that will live in space.
func New(space disk.Space) *Queue { return &Queue{space: space} }

// Trimmed returns the timestamp after which every record is still here.
func (q *Queue) Trimmed() hlc.Timestamp { return q.trimmed }

// Last returns the timestamp of the latest record ever appended.
func (q *Queue) Last() hlc.Timestamp { return q.last }

// Size returns the bytes in the records that remain.
func (q *Queue) Size() uint64 { return q.appendedBytes - q.trimmedBytes }

// Append adds a copy of a record, which must be later than all before it.
func (q *Queue) Append(stamp hlc.Timestamp, content []byte) {
	invariant.Check(2, stamp > q.last, "a queue's record is out of order")
	if len(q.recent) == q.unsaved || len(q.recent[len(q.recent)-1].packed)+len(content)+framingBytes > chunkBytes {
		q.recent = append(q.recent, q.newChunk())
	}
	open := q.recent[len(q.recent)-1]
	w := wire.Writer{Bytes: open.packed}
	w.Stamp(stamp)
	w.Blob(content)
	open.packed = w.Bytes
	prefetch.Beyond(open.packed)
	open.records = append(open.records, record{stamp, uint32(len(w.Bytes) - len(content)), uint32(len(w.Bytes))})
	q.last, open.last = stamp, stamp
	q.appendedBytes += uint64(len(content))
}

// newChunk makes room for about as much as the last one took.
func (q *Queue) newChunk() *chunk {
	next := &chunk{after: q.last, bytesBefore: q.appendedBytes}
	var w wire.Writer
	if len(q.recent) > 0 {
		last := q.recent[len(q.recent)-1]
		w.Bytes, next.records = make([]byte, 0, min(4*len(last.packed), chunkBytes)), make([]record, 0, len(last.records)*5/4)
	}
	w.Stamp(next.after)
	w.Uint(next.bytesBefore)
	next.packed = w.Bytes
	return next
}

// Read visits the records later than after, in order, until visit returns false.
func (q *Queue) Read(after hlc.Timestamp, visit func(stamp hlc.Timestamp, content []byte) bool) {
	for after = max(after, q.trimmed); after < q.last; {
		next := q.chunkAfter(after)
		for _, r := range next.records[next.firstAfter(after):] {
			if after = r.stamp; !visit(r.stamp, next.packed[r.start:r.end:r.end]) {
				return
			}
		}
	}
}

// firstAfter returns the index of the first record that is later than a time. It looks first where the last search ended,
// and just beyond, since most readers go on from there and the rest of the list has left the processor's cache.
func (c *chunk) firstAfter(after hlc.Timestamp) int {
	low, high := 0, len(c.records)
	if c.searched == 0 || c.records[c.searched-1].stamp <= after {
		low = c.searched
	}
	for step := 1; low+step < high; step *= 2 {
		if c.records[low+step-1].stamp > after {
			high = low + step
			break
		}
		low += step
	}
	c.searched = low + sort.Search(high-low, func(index int) bool { return c.records[low+index].stamp > after })
	return c.searched
}

// chunkAfter returns the first chunk with a record later than after.
func (q *Queue) chunkAfter(after hlc.Timestamp) *chunk {
	if after >= q.older {
		return q.recent[sort.Search(len(q.recent), func(index int) bool { return q.recent[index].last > after })]
	}
	return q.storedAfter(after)
}

func (q *Queue) rowKey(last hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: q.space.Key(nil)}
	w.Stamp(last)
	return w.Bytes
}

// InMemory reports whether the records after a time are all recent ones, which need no read of the disk.
func (q *Queue) InMemory(after hlc.Timestamp) bool { return after >= q.older }

// Trim removes the records up to and including through. It reads one chunk at most.
func (q *Queue) Trim(through hlc.Timestamp) {
	if through <= q.trimmed {
		return
	}
	if through >= q.last {
		q.trimmed, q.trimmedBytes = q.last, q.appendedBytes
	} else {
		kept := q.chunkAfter(through)
		if kept.trimmed == 0 {
			q.trimmed, q.trimmedBytes = kept.after, kept.bytesBefore
		}
		for _, r := range kept.records[kept.trimmed:] {
			if r.stamp > through {
				break
			}
			kept.trimmed++
			q.trimmed, q.trimmedBytes = r.stamp, q.trimmedBytes+uint64(r.end-r.start)
		}
	}
	gone := 0
	for gone < len(q.recent) && q.recent[gone].last <= q.trimmed {
		gone++
	}
	q.release(gone)
	q.cache.forget(q.trimmed)
}

// release drops the oldest recent chunks from memory.
func (q *Queue) release(count int) {
	if count > 0 {
		q.older = q.recent[count-1].last
		q.recent = slices.Delete(q.recent, 0, count)
		q.unsaved = max(0, q.unsaved-count)
	}
}

// SkipTo empties the queue, as if records up to stamp had come and gone.
func (q *Queue) SkipTo(stamp hlc.Timestamp) {
	q.release(len(q.recent))
	q.last = max(q.last, stamp)
	q.trimmed, q.trimmedBytes = q.last, q.appendedBytes
	q.cache.forget(q.trimmed)
}

// Checkpoint adds every change to batch, and what Restore needs to header.
// The previous checkpoint must be durable.
func (q *Queue) Checkpoint(batch *disk.Batch, header *wire.Writer) {
	q.release(q.unsaved)
	if q.storedFrom <= min(q.trimmed, q.storedTo) && q.storedTo > 0 {
		batch.DeleteSpan(disk.Span{Start: q.rowKey(q.storedFrom), End: q.rowKey(q.trimmed + 1)})
		q.storedFrom = q.trimmed + 1
	}
	for _, unsaved := range q.recent {
		batch.Put(q.rowKey(unsaved.last), unsaved.packed)
		q.storedTo = unsaved.last
	}
	q.unsaved = len(q.recent)
	q.Summarize(header)
}

// Summarize writes the header alone.
func (q *Queue) Summarize(header *wire.Writer) {
	header.Stamp(q.trimmed)
	header.Stamp(q.last)
	header.Uint(q.trimmedBytes)
	header.Uint(q.Size())
}

// Restore resumes from a checkpoint's header.
func (q *Queue) Restore(header *wire.Reader) {
	q.trimmed, q.last, q.trimmedBytes = header.Stamp(), header.Stamp(), header.Uint()
	q.appendedBytes = q.trimmedBytes + header.Uint()
	q.older, q.storedTo = q.last, q.last
}
