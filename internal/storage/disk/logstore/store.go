package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// mostReads is how many reads go on in the background at once. Each has one file open.
const mostReads = 16

// Options is what a store is handed. Only FS may be left out.
type Options struct {
	// Complete is given the callbacks of writes that have become durable, to call
	// in order. It must not keep the slice. The next commit waits for it.
	Complete func(callbacks []func())
	// Fail is told, once, that the store can go no further. Whatever met the failure, a read included, never returns.
	Fail   func(error)
	Logger *slog.Logger
	FS     vfs.FS
}

// limits are constant but for tests, which go round the ring sooner with small ones.
type limits struct {
	// A new segment is an eighth of the store, within these. One is larger only for a batch that would not fit.
	leastSegmentBytes, mostSegmentBytes int
	// slackBytes is the garbage that is never worth moving rows for.
	slackBytes int
}

var usualLimits = limits{leastSegmentBytes: 1 << 20, mostSegmentBytes: 16 << 20, slackBytes: 64 << 20}

// Store implements disk.Store. It is safe for concurrent use.
type Store struct {
	folder  folder
	patient *patient.FS
	options Options
	limits  limits
	queue   queue

	// mutex guards what follows it, and the segments' counts. It is never held while the disk is used.
	mutex sync.Mutex
	contents
	madeReady   sync.Cond
	neededBytes int       // the size of the commit that last found no room in its segment
	frugalUntil time.Time // see Reclaim

	bytes       atomic.Int64 // of all the segments' files
	late        atomic.Uint64
	commits     atomic.Uint64
	commitTime  atomic.Int64
	committing  atomic.Bool
	compressing atomic.Bool
	starved     atomic.Bool // there was no room for the next segment
	failure     sync.Once
	// condemnedBefore is the number of the first segment that no Purge wants gone.
	condemnedBefore atomic.Uint32

	wakeKeeper, wakeMover signal
	wakeMarker, closing   signal
	stopKeeper, stopMover atomic.Bool
	committer, keeper     sync.WaitGroup
	users                 sync.WaitGroup // the mover, and background reads
	reading               chan struct{}  // has a place for each read in progress
}

// signal wakes a goroutine, now or when it next waits.
type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open opens or creates the store in a folder. On a full disk it waits for space to create one.
func Open(path string, options Options) (*Store, error) { return open(path, options, usualLimits) }

func open(path string, options Options, limits limits) (*Store, error) {
	s := &Store{
		options: options, limits: limits,
		wakeKeeper: make(signal, 1), wakeMover: make(signal, 1), reading: make(chan struct{}, mostReads),
		wakeMarker: make(signal, 1), closing: make(signal, 1),
	}
	s.madeReady.L = &s.mutex
	s.queue.changed.L = &s.queue.mutex
	s.patient = patient.New(options.FS, expendable, options.Logger, s.fail)
	s.folder = folder{s.patient, path}
	saved, err := s.load()
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	s.committer.Go((&committer{Store: s}).run)
	s.keeper.Go((&keeper{Store: s, saved: saved}).run)
	s.keeper.Go((&marker{Store: s}).run)
	s.users.Go(s.moveRows)
	return s, nil
}

func (s *Store) load() (manifest, error) {
	err := s.createIfAbsent()
	if err != nil {
		return manifest{}, err
	}
	// The last process may have been killed before the name of its manifest, or of the folder, was durable.
	err = errors.Join(s.folder.sync(), s.folder.parent().sync())
	if err != nil {
		return manifest{}, err
	}
	m, unlisted, err := s.folder.loadManifest()
	if err != nil {
		return m, err
	}
	for index, size := range m.sizes {
		err = s.folder.settle(m.id(index).name())
		if err != nil {
			return m, err
		}
		s.bytes.Add(int64(size))
	}
	s.contents, err = s.folder.replay(m)
	if err != nil {
		return m, err
	}
	for _, name := range unlisted {
		err = errors.Join(err, s.patient.Remove(s.folder.pathOf(name)))
	}
	return m, err
}

func (s *Store) createIfAbsent() error {
	names, err := s.patient.List(s.folder.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.Contains(names, manifestFile) {
		return nil
	}
	for _, name := range names {
		if _, isSegment := segmentNumber(name); isSegment {
			return damaged("%s is missing", manifestFile)
		}
	}
	for {
		err = s.folder.create(reader{index: newIndex()})
		if !errors.Is(err, patient.ErrNoRoom) {
			return err
		}
		time.Sleep(patient.RetryInterval)
	}
}

// fail reports the first failure, and never returns.
func (s *Store) fail(err error) {
	s.failure.Do(func() { s.options.Fail(err) })
	select {}
}

// Write implements disk.Store. It cannot refuse, so the queue is bounded by
// the owner, who stops taking work when QueuedBytes is high.
func (s *Store) Write(batch *disk.Batch, done func()) { s.queue.add(write{batch: batch, done: done}) }

// Get implements disk.Reader.
func (s *Store) Get(key []byte) (value []byte, found bool) {
	now := s.Freeze()
	defer now.Close()
	return now.Get(key)
}

// Scan implements disk.Reader.
func (s *Store) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	now := s.Freeze()
	defer now.Close()
	now.Scan(span, order, visit)
}

// ReadLater implements disk.Store. Its callers bound how many wait.
func (s *Store) ReadLater(read, done func()) {
	s.users.Go(func() {
		s.reading <- struct{}{}
		read()
		<-s.reading
		s.options.Complete([]func(){done})
	})
}

// view keeps the oldest segment that it may read from being recycled, and with it all later ones.
type view struct {
	reader
	store  *Store
	oldest *segment // nil if there are no rows, or the view is closed
}

// Freeze implements disk.Store.
func (s *Store) Freeze() disk.View { return s.freeze() }

func (s *Store) freeze() *view {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v := &view{reader: reader{s.folder, index{s.index.rows.Copy()}, s.fail}, store: s}
	for _, next := range s.ring {
		if next.liveBytes > 0 {
			v.oldest = next
			next.views++
			break
		}
	}
	return v
}

func (v *view) Close() {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	if v.oldest != nil {
		v.oldest.views--
		v.oldest = nil
	}
}

// Copy makes a new folder that holds all that is durable now. It takes as much room as the live rows.
func (s *Store) Copy(path string) error {
	now := s.Freeze()
	defer now.Close()
	return folder{s.patient, path}.create(now)
}

// QueuedBytes returns the size of the batches that are not yet durable.
func (s *Store) QueuedBytes() int64 { return s.queue.bytes.Load() }

// Bytes returns the room that the store takes on the disk.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// OutOfSpace reports whether the store is waiting for room on its disk.
func (s *Store) OutOfSpace() bool { return s.starved.Load() || s.patient.Waiting() }

// Progress reports whether a write is waiting for the disk, and gives a count that grows
// whenever the disk answers. It grows on a slow disk and on a full one, and not on one that hangs.
func (s *Store) Progress() (waiting bool, answers uint64) {
	return s.committing.Load(), s.patient.Answers()
}

// WatchReads is that of patient.FS.
func (s *Store) WatchReads() (looks int) { return s.patient.WatchReads() }

// Commits returns how many commits there have been, and how long they took in all.
func (s *Store) Commits() (count uint64, took time.Duration) {
	return s.commits.Load(), time.Duration(s.commitTime.Load())
}

// LateCommits counts the commits that the disk has kept waiting.
func (s *Store) LateCommits() uint64 { return s.late.Load() }

// Reclaim is for a disk that is short of room. For some seconds, the store keeps no spare files and little garbage.
func (s *Store) Reclaim() {
	const lasts = 5 * time.Second
	s.mutex.Lock()
	s.frugalUntil = time.Now().Add(lasts)
	s.mutex.Unlock()
	s.wakeKeeper.send()
	s.wakeMover.send()
}

// frugal needs the mutex.
func (s *Store) frugal() bool { return time.Now().Before(s.frugalUntil) }

// Close finishes the queued writes. Nothing may use the store or its views from then on.
func (s *Store) Close() error {
	// Each of these needs the ones after it in order to finish.
	s.stopMover.Store(true)
	s.wakeMover.send()
	s.users.Wait()
	s.queue.close()
	s.committer.Wait()
	s.stopKeeper.Store(true)
	s.wakeKeeper.send()
	s.wakeMarker.send()
	s.closing.send()
	s.keeper.Wait()
	return nil
}
