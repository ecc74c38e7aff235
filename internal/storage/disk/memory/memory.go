// Package memory is a disk.Store for tests and the simulator, in which the
// caller decides when each write becomes durable.
package memory

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Store keeps rows in memory. It shows a write before it is durable, as Pebble may.
type Store struct {
	rows
	durable rows
	queue   []write
}

// ShowOnlyDurable has a store with no unsynced writes go to the other extreme from now on.
func (s *Store) ShowOnlyDurable() { s.rows = s.durable }

type write struct {
	batch *disk.Batch
	done  func()
}

// New returns an empty store.
func New() *Store {
	return &Store{rows: rows{new(btree.Map[string, []byte])}, durable: rows{new(btree.Map[string, []byte])}}
}

// Write implements disk.Store. The batch waits for Sync.
func (s *Store) Write(batch *disk.Batch, done func()) {
	if s.rows != s.durable {
		s.apply(batch)
	}
	s.queue = append(s.queue, write{batch, done})
}

// ReadLater implements disk.Store. It reads at once, and done waits for Sync.
func (s *Store) ReadLater(read, done func()) {
	read()
	s.Write(new(disk.Batch), done)
}

// Unsynced returns how many batches wait for Sync.
func (s *Store) Unsynced() int { return len(s.queue) }

// Sync makes the oldest count batches durable and calls their callbacks.
func (s *Store) Sync(count int) {
	for range count {
		oldest := s.queue[0]
		s.queue = s.queue[1:]
		s.durable.apply(oldest.batch)
		if oldest.done != nil {
			oldest.done()
		}
	}
}

// Image returns the store as it would be found after a power loss in which the
// oldest lucky unsynced batches had reached the disk.
func (s *Store) Image(lucky int) *Store {
	survivors := rows{s.durable.tree.Copy()}
	for _, write := range s.queue[:lucky] {
		survivors.apply(write.batch)
	}
	return &Store{rows: rows{survivors.tree.Copy()}, durable: survivors}
}

// Freeze implements disk.Store.
func (s *Store) Freeze() disk.View { return rows{s.tree.Copy()} }

type rows struct{ tree *btree.Map[string, []byte] }

func (r rows) apply(batch *disk.Batch) {
	for change := range batch.Changes() {
		switch change.Action {
		case disk.Put:
			r.tree.Set(string(change.Key), bytes.Clone(change.Value))
		case disk.Delete:
			r.tree.Delete(string(change.Key))
		case disk.DeleteSpan:
			var doomed []string
			r.Scan(disk.Span{Start: change.Key, End: change.Value}, disk.Ascending, func(key, _ []byte) bool {
				doomed = append(doomed, string(key))
				return true
			})
			for _, key := range doomed {
				r.tree.Delete(key)
			}
		}
	}
}

// Get implements disk.Reader.
func (r rows) Get(key []byte) ([]byte, bool) {
	value, found := r.tree.Get(string(key))
	return bytes.Clone(value), found
}

// Scan implements disk.Reader.
func (r rows) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	start, end := string(span.Start), string(span.End)
	// The row is wiped afterwards, so that a visitor that keeps it is found out.
	lend := func(key string, value []byte) bool {
		row := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
		defer clear(row)
		return visit(row[:len(key):len(key)], row[len(key):])
	}
	if order == disk.Ascending {
		r.tree.Ascend(start, func(key string, value []byte) bool { return key < end && lend(key, value) })
		return
	}
	r.tree.Descend(end, func(key string, value []byte) bool { return key == end || key >= start && lend(key, value) })
}

// Size returns the bytes in all rows.
func (r rows) Size() (size int) {
	r.tree.Scan(func(key string, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}

// Close implements disk.View.
func (r rows) Close() {}

// Counted is a Reader that counts its lookups, each of which would be a search of a real disk.
type Counted struct {
	disk.Reader
	Gets int
}

// Get implements disk.Reader.
func (c *Counted) Get(key []byte) ([]byte, bool) {
	c.Gets++
	return c.Reader.Get(key)
}
