package pebblestore

import (
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// These methods are for a store that is built on this one, and makes all of its writes.

// ServeBeneath must come before any write or ReadLater. From then on the writes' callbacks are only counted: landed is told how
// many have become durable, before any later write is applied. ReadLater also runs as many reads at once as suit direct ones.
// The rows from ownRows on are those that the store above adds to its callers' batches.
func (s *Store) ServeBeneath(landed func(writes int), ownRows []byte) {
	s.borders.fix(ownRows)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.options.Complete = func(callbacks []func()) { landed(len(callbacks)) }
	s.reads.most = direct.AtOnce
}

// Rests returns what to call between slices of work on a batch that is being queued above, so as to use its patience.
func (s *Store) Rests(batch *disk.Batch) (mayRest func()) {
	own := s.newSlicer(batch)
	return own.mayRest
}

// NoteSearch counts one that went through a view, so that compactions allow for it.
func (s *Store) NoteSearch() { s.searches.Add(1) }
