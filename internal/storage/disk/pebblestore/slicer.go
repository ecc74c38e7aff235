package pebblestore

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	sliceLength = 250 * time.Microsecond
	restLength  = time.Millisecond
)

// slicer has a batch sorted and written in short slices. A thread that wakes on the same
// processor then waits for one slice at most, and a commit of the log finds the disk free.
type slicer struct {
	until, sliceBegan time.Time
	// Writes are in order, so an impatient one that is queued behind the batch ends its rests.
	impatient       *atomic.Uint64
	impatientBefore uint64
}

// newSlicer must be called for each batch as it is queued.
func (s *Store) newSlicer(batch *disk.Batch) slicer {
	if batch.Patience == 0 {
		s.impatient.Add(1)
	}
	return slicer{until: time.Now().Add(batch.Patience), impatient: &s.impatient, impatientBefore: s.impatient.Load()}
}

func (s *slicer) restDue(now time.Time) bool {
	return now.Sub(s.sliceBegan) >= sliceLength && now.Before(s.until) && s.impatient.Load() == s.impatientBefore
}

func (s *slicer) mayRest() {
	if s.restDue(time.Now()) {
		time.Sleep(restLength)
		s.sliceBegan = time.Now()
	}
}
