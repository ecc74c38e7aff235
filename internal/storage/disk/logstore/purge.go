package logstore

import (
	"context"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/purge"
)

// Purge implements purge.Store. It condemns every segment that has a file now, even one that is only ready, since that may
// have been recycled. Commits pass over those, their live rows are moved, and their files are deleted and not used again.
// That is no more than one turn of the ring, so it is not spread out.
func (s *Store) Purge(ctx context.Context, _ time.Duration) error {
	s.mutex.Lock()
	end := s.nextID.number + 1 // the keeper may be giving the next an old file just now
	s.condemnedBefore.Store(end)
	s.mutex.Unlock()

	// The ring only turns for a commit, so here is one that changes nothing.
	nothing := new(disk.Batch)
	nothing.DeleteSpan(disk.Span{Start: []byte{0}, End: []byte{0}})
	s.Write(nothing, nil)
	err := purge.Poll(ctx, func() (bool, error) {
		s.wakeMover.send()
		s.wakeKeeper.send()
		names, err := s.patient.List(s.folder.path)
		return !slices.ContainsFunc(names, func(name string) bool {
			number, isSegment := segmentNumber(name)
			return isSegment && number < end
		}), err
	})
	if err != nil {
		return err
	}
	return s.folder.sync() // or a loss of power could bring them back
}

func (s *Store) condemned(used *segment) bool { return used.number < s.condemnedBefore.Load() }
