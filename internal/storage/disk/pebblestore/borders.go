package pebblestore

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// leastQueuedBytes is what a batch must add to a queue for those rows to get a table of their own. Such tables are
	// never merged, so the least grows with the number of tables that the store has, which keeps that number bounded.
	leastQueuedBytes, queuedBytesPerTable = 1 << 20, 1 << 10
	// A queue's border is forgotten once it has had no such table for this long, since each border can cost a flush one more file.
	borderLifetime = time.Minute
)

// borders are the keys that tables do not reach across. They affect only how often rows are written, and are not saved.
//
// Pebble rewrites all that lies between a table's first and last key when it compacts that table. But a new table that
// overlaps no other goes straight to the last level, and is written only once. That holds for the rows at the end of a queue,
// if they have a table of their own and no older table spans the place where the queue grows. See journal/heal.md.
type borders struct {
	mutex sync.Mutex
	// fixed is where the rows begin that the store above adds to every batch, or nil. Without it all batches' tables would overlap.
	fixed []byte
	// queueEnds has when each queue last grew by a table.
	queueEnds map[string]time.Time
}

func (b *borders) fix(key []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.fixed = key
}

// divide returns, in order, the keys at which a batch's tables end. It is given what the batch adds to each queue.
func (b *borders) divide(tails []disk.Span, now time.Time) (ends [][]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.queueEnds, func(_ string, grewAt time.Time) bool { return now.Sub(grewAt) > borderLifetime })
	if b.queueEnds == nil {
		b.queueEnds = map[string]time.Time{}
	}
	for _, tail := range tails {
		b.queueEnds[string(tail.End)] = now
		ends = append(ends, tail.Start, tail.End)
	}
	if b.fixed != nil {
		ends = append(ends, b.fixed)
	}
	slices.SortFunc(ends, bytes.Compare)
	return ends
}

// after returns the first border past a key, or nil.
func (b *borders) after(key []byte) (next []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if bytes.Compare(key, b.fixed) < 0 {
		next = b.fixed
	}
	for end := range b.queueEnds {
		if string(key) < end && (next == nil || end < string(next)) {
			next = []byte(end)
		}
	}
	return next
}

// tailsOf returns a span for each queue to which a batch adds much, from the first row that it adds to the end of the queue's space.
func (s *Store) tailsOf(batch *disk.Batch, mayRest func()) (tails []disk.Span) {
	if s.options.Queue == nil {
		return nil
	}
	type growth struct {
		first []byte
		bytes int
	}
	queues, seen := map[string]*growth{}, 0
	for change := range batch.Changes() {
		const rowsBetweenRests = 1024
		if seen++; seen%rowsBetweenRests == 0 {
			mayRest()
		}
		size := s.options.Queue(change.Key)
		if size == 0 || change.Action != disk.Put {
			continue
		}
		queue := queues[string(change.Key[:size])]
		if queue == nil {
			queue = &growth{first: bytes.Clone(change.Key)}
			queues[string(change.Key[:size])] = queue
		}
		queue.bytes += len(change.Value)
	}
	least := max(leastQueuedBytes, int(s.Shape().Tables)*queuedBytesPerTable)
	for prefix, queue := range queues {
		if queue.bytes >= least {
			tails = append(tails, disk.Span{Start: queue.first, End: disk.Prefixed([]byte(prefix)).End})
		}
	}
	return tails
}
