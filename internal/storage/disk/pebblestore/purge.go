package pebblestore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
	"github.com/quayside/tidemark/internal/storage/disk/purge"
)

// hurriedPurgeBytesPerSecond is about what one core can compact. The ceiling still makes it give way to the log.
const hurriedPurgeBytesPerSecond = 2 * bytesPerSecondPerCompaction

// Purge implements purge.Store. It writes every table again. Only one call may be under way.
func (s *Store) Purge(ctx context.Context, within time.Duration) error {
	ctx, end, err := s.beginPurge(ctx, within)
	if err != nil {
		return err
	}
	defer end()
	for _, step := range []func(context.Context) error{s.awaitEarlierViews, s.replaceLogs, s.rewriteAll, s.replaceManifests, s.awaitReplacedTables} {
		err := step(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if errors.Is(err, patient.ErrNoRoom) {
			return err
		} else if err != nil {
			go s.fail(err)
			return err
		}
	}
	s.measure()
	return s.syncRecords.syncFolder(s.files.PathJoin(s.folder, "any")) // or a loss of power could bring files back
}

// beginPurge returns a context that also ends when the store closes.
func (s *Store) beginPurge(ctx context.Context, within time.Duration) (_ context.Context, end func(), _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closing {
		return nil, nil, errors.New("the store is closing")
	}
	ctx, cancel := context.WithCancel(ctx)
	s.stopPurging = cancel
	s.readers.Add(1)
	rate := float64(hurriedPurgeBytesPerSecond)
	if within > 0 {
		const readsOfEachByte = 2 // the upper levels go through each of those below
		rate = min(rate, readsOfEachByte*float64(s.Shape().TableBytes)/within.Seconds())
	}
	s.pace.purge.Store(int64(rate))
	return ctx, func() {
		cancel()
		s.pace.purge.Store(0)
		s.readers.Done()
	}, nil
}

// awaitEarlierViews is needed since a compaction keeps whatever a view can see.
func (s *Store) awaitEarlierViews(ctx context.Context) error {
	s.mutex.Lock()
	earlier := slices.Collect(maps.Keys(s.views))
	s.mutex.Unlock()
	return purge.Poll(ctx, func() (bool, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !slices.ContainsFunc(earlier, func(view *pebble.Snapshot) bool {
			_, open := s.views[view]
			return open
		}), nil
	})
}

// replaceLogs flushes until every write-ahead log is a new file. Pebble keeps a few old ones to write over, and
// each flush takes one of those.
func (s *Store) replaceLogs(ctx context.Context) error {
	s.freshLogs.Store(true)
	defer s.freshLogs.Store(false)
	if err := s.db.Flush(); err != nil { // after which no log can be on its way to being reused
		return err
	}
	old, err := s.namesEndingIn(logSuffix)
	if err != nil {
		return err
	}
	return purge.Poll(ctx, func() (bool, error) {
		present, err := s.namesEndingIn(logSuffix)
		if err != nil || !overlap(old, present) {
			return true, err
		}
		return false, s.db.Flush()
	})
}

// rewriteAll goes in parts that leave no gap, so it misses no table that a compaction has made meanwhile.
func (s *Store) rewriteAll(ctx context.Context) error {
	for from := []byte{}; ; {
		tables, err := s.tablesFrom(from)
		if err != nil {
			return err
		}
		span, last := disk.Span{Start: from, End: afterAllKeys}, true
		if len(tables) > 0 {
			if part, own := firstPart(tables); len(part) < len(tables) {
				span.End, last = own.End, false
			}
		}
		if err := s.rewrite(ctx, span); err != nil || last {
			return err
		}
		from = span.End
	}
}

// afterAllKeys is so because no shard has so high a number.
var afterAllKeys = []byte{0xff, 0xff, 0xff, 0xff}

// manifestBytes is the size past which Pebble begins a new manifest, once that has recorded as many changes as there are tables.
const manifestBytes = 256 << 10

// replaceManifests is needed since those name the first and last row of every table that there has been, and a set's member is a name.
// Pebble has no call that begins a new one. So this fills them, by flushing the deletion of a long name that no row has.
func (s *Store) replaceManifests(ctx context.Context) error {
	old, err := s.manifests()
	filler := slices.Concat(afterAllKeys[:3], make([]byte, manifestBytes/16))
	for present := old; err == nil && overlap(old, present); present, err = s.manifests() {
		const rest = 20 * time.Millisecond // in which compactions keep the flushed tables few
		batch := new(disk.Batch)
		batch.Delete(filler)
		select {
		case <-s.enqueueOwn(write{batch: batch}):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.db.Flush(); err != nil {
			return err
		}
		time.Sleep(rest)
	}
	return err
}

func (s *Store) manifests() ([]string, error) {
	names, err := s.namesEndingIn("")
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, manifestPrefix) }), err
}

// awaitReplacedTables waits for Pebble to delete them, which it does at a pace, and only when no scan is reading them.
func (s *Store) awaitReplacedTables(ctx context.Context) error {
	replaced, err := s.namesEndingIn(".sst")
	if err != nil {
		return err
	}
	// Those are for later batches, since Open has removed any that a crash left.
	replaced = slices.DeleteFunc(replaced, isIncoming)
	return purge.Poll(ctx, func() (bool, error) {
		tables, err := s.tablesFrom(nil)
		if err != nil {
			return false, err
		}
		inUse := map[string]bool{}
		for _, table := range tables {
			inUse[table.BackingSSTNum.String()+".sst"] = true
		}
		replaced = slices.DeleteFunc(replaced, func(name string) bool { return inUse[name] })
		present, err := s.namesEndingIn(".sst")
		return !overlap(replaced, present), err
	})
}

// namesEndingIn lists some of the store's files, in order.
func (s *Store) namesEndingIn(suffix string) ([]string, error) {
	names, err := s.files.List(s.folder)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }), err
}

func overlap(some, sorted []string) bool {
	return slices.ContainsFunc(some, func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return found
	})
}
