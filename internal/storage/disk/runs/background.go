package runs

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const (
	tendInterval = time.Second
	// restWithoutRoom follows a step that ran out of room, so that writes get what it has given back.
	restWithoutRoom = 3 * time.Second
	// awaitedBytesPerSecond is the least pace of a conversion, or of a purge that an operator waits for.
	// The latter goes at up to hurriedBytesPerSecond while the log does not suffer.
	awaitedBytesPerSecond, hurriedBytesPerSecond = 48 << 20, 256 << 20
	// removedBytesPerSecond spreads the removal of a whole table, which can hold up the log's syncs.
	removedBytesPerSecond = 512 << 20
	// surveyRest bounds the reads of surveys to about 500 a second, however many tables there are.
	surveyRest = 250 * time.Millisecond
)

// mergers is how many steps are taken at once. They share one pace, and each can pass about 200 MB a second.
var mergers = min(2+runtime.GOMAXPROCS(0)/8, 6)

func (s *Store) startBackground() {
	s.tend(time.Now())
	for range mergers {
		s.keep(s.changed, func() (bool, error) { return s.mergeOne(time.Now()) })
	}
	s.keep(s.folder.hasUnused, s.removeOne)
	s.keep(nil, func() (bool, error) {
		s.tend(time.Now())
		return false, nil
	})
	s.keep(nil, func() (bool, error) {
		found, err := s.surveyOne(time.Now())
		return found, errors.Join(err, sleep(s.stopping, surveyRest))
	})
	s.background.Go(func() { s.survive(s.loadIndexes()) })
	s.background.Go(s.scrub)
	if s.splitting {
		s.Convert()
	}
}

// keep repeats some work until the store closes. When there is none, it waits for a signal or for a while.
func (s *Store) keep(wake chan struct{}, work func() (found bool, err error)) {
	s.background.Go(func() {
		idle := time.NewTicker(tendInterval)
		defer idle.Stop()
		for s.stopping.Err() == nil {
			found, err := work()
			if s.survive(err); found {
				continue
			}
			select {
			case <-wake:
			case <-idle.C:
			case <-s.stopping.Done():
			}
		}
	})
}

// survive returns after an error of background work only if that may simply be tried again.
func (s *Store) survive(err error) {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
	case errors.Is(err, patient.ErrNoRoom):
		s.options.Logger.Warn("gave up a merge for lack of room on the disk; it will be tried again in smaller steps")
		s.planner.noteRoom(false)
		_ = sleep(s.stopping, restWithoutRoom)
	default:
		s.fail(err)
	}
}

func (s *Store) mergeOne(now time.Time) (found bool, err error) {
	next, found := s.planner.choose(s.hold, s.purges.Load(), now)
	if !found {
		return false, nil
	}
	signal(s.changed) // another table may have a step too
	defer s.planner.finish(next)
	commit, err := s.writePiece(next)
	if err == nil {
		commit()
		s.planner.noteRoom(true)
	}
	return true, err
}

// Convert has the store keep its tables in runs from now on, and move there in the background what Pebble has of them.
// There is no way back. It may be called again, and goes on by itself after a restart.
func (s *Store) Convert() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopping.Err() != nil || s.Converted() || s.converting.Swap(true) {
		return
	}
	s.background.Go(func() {
		began := time.Now()
		s.survive(s.beginConversion())
		for s.stopping.Err() == nil && !s.Converted() {
			s.survive(s.convertSome())
		}
		if s.Converted() {
			s.options.Logger.Info("all tables are now in sorted runs", "took", time.Since(began).Round(time.Millisecond))
		}
		s.converting.Store(false)
	})
}

// tend sets the pace, and keeps the filters within their memory.
func (s *Store) tend(now time.Time) {
	current := s.hold()
	defer current.release()
	wanted := demand{stackedBytes: s.stackedBytes.Load(), diskFull: s.diskFull()}
	wanted.wholeBytes, wanted.overdueRuns = s.planner.debt(current, s.purges.Load(), now)
	if s.purging.Load() > 0 {
		wanted.neededRate, wanted.wantedRate = purgeRates(s.folder.bytes.Load(), time.Duration(s.purgeWithin.Load()))
	}
	if s.converting.Load() {
		wanted.neededRate = max(wanted.neededRate, awaitedBytesPerSecond)
	}
	s.pace.adjust(wanted, now)

	// A base's filter is the largest, and spares a read only for a key that does not exist.
	for _, each := range current.tables {
		for _, part := range each.runs[0].pieces {
			if each.runs[0].tier == baseTier && s.folder.memory.Load() > int64(s.options.CacheBytes/2) {
				part.file.shedFilter()
			}
		}
	}
}

// purgeRates spreads a purge over the time that it has, or hurries it if that is zero.
func purgeRates(storedBytes int64, within time.Duration) (needed, wanted float64) {
	if within == 0 {
		return awaitedBytesPerSecond, hurriedBytesPerSecond
	}
	const othersShare = 0.25 // the usual merges go on meanwhile, at the same pace
	needed = min((1+othersShare)*float64(storedBytes)/within.Seconds(), hurriedBytesPerSecond)
	return needed, needed
}

// loadIndexes spares the first search of each file a long read.
func (s *Store) loadIndexes() error {
	return s.eachFile(func(f *file) error {
		_, err := f.loaded()
		return f.blame(err)
	})
}

// eachFile visits the files that the store has now, but for those that it drops meanwhile. It keeps only one at a time from removal.
func (s *Store) eachFile(visit func(*file) error) error {
	for _, listed := range shuffled(s.current.Load().tables) {
		for f := range listed.files() {
			if s.stopping.Err() != nil {
				return s.stopping.Err()
			}
			if !tryHold(&f.users) {
				continue
			}
			err := visit(f)
			f.release()
			if err != nil {
				return TableError{listed.Start, err}
			}
		}
	}
	return nil
}

func (s *Store) removeOne() (found bool, err error) {
	size, err := s.folder.removeOne()
	if err == nil && !s.diskFull() {
		_ = sleep(s.stopping, time.Duration(size)*time.Second/removedBytesPerSecond)
	}
	return size > 0, err
}

func (s *Store) removeUnused() error {
	for {
		if size, err := s.folder.removeOne(); size == 0 {
			return err
		}
	}
}

func (s *Store) diskFull() bool {
	s.planner.mutex.Lock()
	defer s.planner.mutex.Unlock()
	return s.planner.diskFull
}

func (s *Store) noteDiskFull(full bool) {
	s.planner.mutex.Lock()
	defer s.planner.mutex.Unlock()
	s.planner.diskFull = full
}

// Reclaim has the store free all the room that it can, at full speed, until CollectGarbage is next called. It is for a full disk.
func (s *Store) Reclaim() {
	s.noteDiskFull(true)
	s.pebble.Reclaim()
}

// CollectGarbage is for a disk that has room. The owner calls this or Reclaim every second or more often.
func (s *Store) CollectGarbage() {
	s.noteDiskFull(false)
	s.pebble.CollectGarbage()
}

func (s *Store) await(ctx context.Context, done func() bool) error {
	const interval = 50 * time.Millisecond
	for !done() {
		if err := errors.Join(sleep(ctx, interval), s.stopping.Err()); err != nil {
			return err
		}
	}
	return nil
}
