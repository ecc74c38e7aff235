package runs

import (
	"context"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Purged names the tables that a purge has finished, each by the number of its base's first file.
// No other file ever has that number, so a table that is replaced or merged again merely drops out.
type Purged []uint64

// mark returns false for a table that has no finished base with rows.
func (t *table) mark() (number uint64, found bool) {
	if base := t.runs[0]; base.tier == baseTier && base.inputs == 0 && len(base.pieces) > 0 {
		return base.pieces[0].file.number, true
	}
	return 0, false
}

func (v *version) purged(purges uint64) (done Purged) {
	for _, each := range v.tables {
		if number, found := each.mark(); found && each.purges() >= purges {
			done = append(done, number)
		}
	}
	return done
}

// beginPurge returns the new count of purges, which the tables that are done already have.
func (s *Store) beginPurge(done Purged) (purges uint64) {
	if len(done) > 0 {
		s.commit(func(e *edit) {
			for _, each := range slices.Clone(e.tables) {
				if number, found := each.mark(); found && slices.Contains(done, number) {
					runs := slices.Clone(each.runs)
					runs[0].purges = s.purges.Load() + 1
					e.replace(each, runs, each.lineage)
				}
			}
		})
	}
	return s.purges.Add(1)
}

// Purge implements purge.Store.
func (s *Store) Purge(ctx context.Context, within time.Duration) error {
	return s.PurgeRest(ctx, within, nil, func(Purged) {})
}

// PurgeRest finishes a purge that a restart has interrupted, given the last that it reported, and so promises only what that did.
// It reports whenever it has finished more tables. Pebble comes last, since a conversion leaves dead rows there.
func (s *Store) PurgeRest(ctx context.Context, within time.Duration, done Purged, report func(Purged)) error {
	s.purgeWithin.Store(int64(within))
	if err := s.purgeRuns(ctx, done, report); err != nil {
		return err
	}
	purged := make(chan error, 1)
	go func() { purged <- s.pebble.Purge(ctx, within) }()
	// That waits for the view of Pebble which the current version has, and only a write replaces it.
	const renewalInterval = 250 * time.Millisecond
	for {
		select {
		case err := <-purged:
			return err
		case <-time.After(renewalInterval):
			if ctx.Err() == nil && s.stopping.Err() == nil {
				s.Write(new(disk.Batch), nil)
			}
		}
	}
}

// purgeRuns merges every table whole. It returns once no run has a row that was deleted or replaced before the call.
// So it also waits for any earlier view to be closed, and for a conversion.
func (s *Store) purgeRuns(ctx context.Context, done Purged, report func(Purged)) error {
	purges := s.beginPurge(done)
	s.purging.Add(1)
	defer s.purging.Add(-1)
	signal(s.changed)
	err := s.await(ctx, func() bool {
		current := s.current.Load()
		if now := current.purged(purges); !slices.Equal(now, done) {
			done = now
			report(done)
		}
		unpurged := func(t *table) bool { return t.purges() < purges }
		return !s.converting.Load() && !slices.ContainsFunc(current.tables, unpurged)
	})
	if err != nil {
		return err
	}
	// Whatever else is on the disk now is on its way out, or will be replaced by a later merge.
	old := s.folder.all()
	err = s.await(ctx, func() bool {
		used := map[*file]struct{}{}
		for _, each := range s.current.Load().tables {
			each.eachPiece(func(part piece) { used[part.file] = struct{}{} })
		}
		old = slices.DeleteFunc(old, func(f *file) bool {
			_, current := used[f]
			return current || !s.folder.has(f)
		})
		return len(old) == 0
	})
	if err != nil || !Used(s.pebble) {
		return err
	}
	return syncFolder(s.folder.files, s.folder.path)
}
