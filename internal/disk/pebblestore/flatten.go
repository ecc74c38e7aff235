package pebblestore

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A search looks in every new table that spans its key, and Pebble is told to let two dozen
// pile up, since compacting them takes the disk from the log. That is the wrong trade
// for data beyond memory. So a store that is searched often compacts where it is searched.
const (
	busySearches = 1000 // in a second
	deepestPile  = 3
)

type searches struct {
	count     atomic.Int64
	sampledAt atomic.Pointer[time.Time]
}

func (s *searches) busy() bool {
	sampledAt := s.sampledAt.Load()
	return sampledAt != nil && time.Since(*sampledAt) < time.Second
}

// Get implements disk.Reader.
func (s *Store) Get(key []byte) ([]byte, bool) {
	if s.searches.count.Add(1)%busySearches == 0 {
		if earlier := s.searches.sampledAt.Swap(new(time.Now())); earlier != nil && time.Since(*earlier) < time.Second {
			sample := bytes.Clone(key)
			s.readers.Go(func() { s.flatten(sample) })
		}
	}
	return s.reader.Get(key)
}

// flatten compacts the new tables that span a key, if they are many and no compaction is under way.
func (s *Store) flatten(key []byte) {
	end := append(key, 0)
	if levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(key, end)); err != nil || len(levels[0]) <= deepestPile {
		return
	}
	// Cancelled from the start, it begins the first level's compaction if it can, and does not go on to the rest.
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.db.Compact(cancelled, key, end, false) // a compaction that fails tells the store
}
