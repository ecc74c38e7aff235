package runs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// life is a store's whole course in small: writes to Pebble, a conversion beside more writes, merges of tiers, and merges of bases.
type life struct {
	// contents[n] is all rows after n writes.
	contents       []string
	begun, durable atomic.Int32
}

const lifeWrites, lifeSeed, lifeSpanOdds = 14, 5, 7

func newLife() *life {
	model, random := memory.New(), newTraffic(lifeSeed)
	l := &life{contents: []string{""}}
	for range lifeWrites {
		model.Write(batchOf(random.changes(lifeSpanOdds)), nil)
		l.contents = append(l.contents, contentOf(model))
	}
	return l
}

// live does as the store's goroutines would, one step at a time.
func (l *life) live(s *Store) {
	survive := func(err error) {
		if err != nil && !errors.Is(err, patient.ErrNoRoom) {
			s.fail(err)
		}
	}
	random := newTraffic(lifeSeed)
	for number := range lifeWrites {
		l.begun.Add(1)
		writeAndWait(s, batchOf(random.changes(lifeSpanOdds)))
		l.durable.Add(1)
		if number < 3 {
			continue
		}
		survive(s.beginConversion())
		if !s.Converted() {
			survive(s.convertSome())
		}
		_, err := s.mergeOne(time.Now())
		survive(err)
		survive(s.removeUnused())
	}
	for !s.Converted() {
		survive(s.convertSome())
	}
	s.purges.Add(1)
	for found := true; found; {
		var err error
		found, err = s.mergeOne(time.Now())
		survive(err)
		survive(s.removeUnused())
	}
}

// image is a disk after a crash, and the writes that it may have.
type image struct {
	files          vfs.FS
	durable, begun int32
}

func (l *life) crash(files *crashableFS, keptPercent int) image {
	durable := l.durable.Load()
	return image{files.crash(keptPercent), durable, l.begun.Load()}
}

// recovers demands whole writes only, among them all that were acknowledged, and that the store can finish what it had begun.
func (l *life) recovers(left image) error {
	s, err := tryOpen(left.files, testFolder, tiny, panicAt)
	if err != nil {
		return err
	}
	defer s.Close()
	found := contentOf(s)
	if !slices.Contains(l.contents[left.durable:left.begun+1], found) {
		return fmt.Errorf("it has the rows of write %d, and should have those of %d to %d", slices.Index(l.contents, found), left.durable, left.begun)
	}
	for err = s.beginConversion(); err == nil && !s.Converted(); {
		err = s.convertSome()
	}
	s.purges.Add(1)
	for more := true; more && err == nil; {
		more, err = s.mergeOne(time.Now())
	}
	err = errors.Join(err, s.removeUnused())
	if names, _ := left.files.List(s.folder.path); len(names) != len(s.folder.all()) {
		return errors.New("a file of no table's is left")
	}
	if contentOf(s) != found {
		return errors.New("the rows changed as it went on")
	}
	return err
}

const checkedAtOnce = 8

func TestLosesNothingToAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	l, files := newLife(), newCrashableFS()
	var checks errgroup.Group
	checks.SetLimit(checkedAtOnce)
	var opened atomic.Bool
	var steps atomic.Int32
	cutPower := func(op errorfs.Op) error {
		if !opened.Load() || op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		step := steps.Add(1)
		if int(step)%thinning != 0 {
			return nil
		}
		// All that was not synced is lost, or some of it, or none, as after a kill.
		for _, keptPercent := range []int{0, 50, 100} {
			left := l.crash(files, keptPercent)
			checks.Go(func() error {
				if err := l.recovers(left); err != nil {
					return fmt.Errorf("before step %d, %v of %s, with %d%% kept: %w", step, op.Kind, op.Path, keptPercent, err)
				}
				return nil
			})
		}
		return nil
	}
	s := mustOpen(t, errorfs.Wrap(files, errorfs.InjectorFunc(cutPower)))
	opened.Store(true)
	l.live(s)
	opened.Store(false)
	check(t, s.Close())
	check(t, checks.Wait())
	check(t, l.recovers(l.crash(files, 0)))
	t.Log(steps.Load(), "steps")
}

// atEveryCall lives a life for each call of some kind on the runs' files, until one ends before its call has come.
// Pebble's own calls have such tests in its package.
func atEveryCall(t *testing.T, chosen func(errorfs.Op) bool, injected error, judge func(l *life, s *Store, failure error) error) {
	t.Parallel()
	contents := newLife().contents
	var trials errgroup.Group
	trials.SetLimit(checkedAtOnce)
	var exhausted atomic.Bool
	var struck atomic.Int32
	for number := int32(1); !exhausted.Load(); number += int32(thinning) {
		trials.Go(func() error {
			l, files := &life{contents: contents}, newCrashableFS()
			var calls atomic.Int32
			calls.Store(-1 << 20) // until it is open
			inject := func(op errorfs.Op) error {
				if strings.Contains(op.Path, folderName) && chosen(op) && calls.Add(1) == number {
					return injected
				}
				return nil
			}
			ended := make(chan error, 2)
			s, err := tryOpen(errorfs.Wrap(files, errorfs.InjectorFunc(inject)), testFolder, tiny, func(err error) { ended <- err })
			if err != nil {
				return err
			}
			calls.Store(0)
			go func() {
				l.live(s)
				ended <- nil
			}()
			failure := <-ended
			if calls.Swap(-1<<20) < number {
				exhausted.Store(true)
			} else {
				struck.Add(1)
			}
			err = errors.Join(judge(l, s, failure), l.recovers(l.crash(files, 0)), l.recovers(l.crash(files, 100)))
			s.pebble.Close() // the store's own Close would wait for what has failed
			if err != nil {
				exhausted.Store(true)
				return fmt.Errorf("after call %d, which led to %v: %w", number, failure, err)
			}
			return nil
		})
	}
	check(t, trials.Wait())
	if t.Log(struck.Load(), "calls"); int(struck.Load()) < 50/thinning {
		t.Error("too few calls were tried")
	}
}

func TestLosesNothingToAFailedCallAtAnyStep(t *testing.T) {
	failed := errors.New("the call failed")
	anyCall := func(errorfs.Op) bool { return true }
	atEveryCall(t, anyCall, failed, func(l *life, s *Store, failure error) error {
		if failure == nil && contentOf(s) != l.contents[lifeWrites] {
			return errors.New("the store went on with the wrong rows")
		} else if failure != nil && !errors.Is(failure, failed) {
			return errors.New("the store gave another cause")
		}
		return nil
	})
}

func takesRoom(op errorfs.Op) bool {
	return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpMkdirAll
}

func TestOutlastsAFullDiskAtAnyStep(t *testing.T) {
	atEveryCall(t, takesRoom, syscall.ENOSPC, func(l *life, s *Store, failure error) error {
		if failure != nil {
			return failure
		}
		if names, _ := s.folder.files.List(s.folder.path); len(names) != len(s.folder.all()) {
			return errors.New("a file that was given up is left")
		}
		if contentOf(s) != l.contents[lifeWrites] {
			return errors.New("the store has the wrong rows")
		}
		return nil
	})
}

// A write waits for room that only a merge can free. The merge's commit must not wait behind it.
func TestAMergeFreesRoomForAWriteThatWaits(t *testing.T) {
	var full, merging atomic.Bool
	var refused sync.WaitGroup
	refused.Add(1)
	noteRefusal := sync.OnceFunc(refused.Done)
	var waiting atomic.Value
	s := openConverted(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, FileSuffix) && full.Load() && (!merging.Load() || waiting.Load() == op.Path) {
			waiting.Store(op.Path)
			noteRefusal()
			return syscall.ENOSPC
		}
		return nil
	})))
	for range 3 {
		writeAndWait(s, filled("t0", 100, 1000))
	}
	before := s.folder.bytes.Load()
	full.Store(true)
	written := make(chan struct{})
	s.Write(filled("t1", 1, 1), func() { close(written) })
	refused.Wait()
	merging.Store(true)
	s.noteDiskFull(true)
	_, err := s.surveyOne(time.Now())
	check(t, err)
	mergeAll(t, s, time.Now())
	if after := s.folder.bytes.Load(); after >= before || s.QueuedBytes() == 0 {
		t.Errorf("the store went from %d bytes to %d, with %d queued", before, after, s.QueuedBytes())
	}
	full.Store(false)
	<-written
	check(t, s.Close())
}
