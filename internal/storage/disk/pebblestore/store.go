// Package pebblestore is disk.Store on Pebble.
//
// Write only queues. One goroutine commits all that is queued with one fsync,
// so the slower the disk, the larger the commits. A full disk is a slow disk.
// After any other failure the store tells its owner and goes still: it never
// acknowledges what may not be durable, or returns what may be wrong.
package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// maxCommitBytes ends a merged commit, so that a long queue is acknowledged in
// steps and each step fits a memtable. A single batch is never split.
const maxCommitBytes = 4 << 20

// ErrDamaged marks a failure that lies in the stored files, so that opening
// them again will not help.
var ErrDamaged = disk.ErrDamaged

// Store implements disk.Store. It is safe for concurrent use.
type Store struct {
	reader
	db            *pebble.DB
	merged        *pebble.Batch // reused from one commit to the next
	justIngested  bool          // and no record has been logged since; only for the goroutine that commits
	folder        string
	syncRecords   syncRecordFS
	patient       *patient.FS
	files         vfs.FS
	tableOptions  sstable.WriterOptions
	readerOptions sstable.ReaderOptions
	pace          pace
	borders       borders
	compactions   *scheduler
	options       Options
	failure       sync.Once
	queued        atomic.Int64  // bytes not yet durable
	bytes         atomic.Int64  // on the disk
	impatient     atomic.Uint64 // counts the batches that had no Patience
	committing    atomic.Bool
	deletedSpan   atomic.Bool // since Reclaim last flushed the memtable
	freshLogs     atomic.Bool // while a purge wants no log written over
	finished      chan struct{}
	readers       sync.WaitGroup
	reads, scans  readPool
	searches      atomic.Uint64
	searching     searching
	shape         atomic.Pointer[Shape]

	mutex   sync.Mutex
	changed sync.Cond
	queue   []write
	closing bool
	views   map[*pebble.Snapshot]struct{}

	// tablesBegun and tablesEnded count the batches that have been given one of incomingTables, and have given it back.
	tablesBegun, tablesEnded int

	reclaiming     bool
	reclaimedAt    time.Time
	stopReclaiming context.CancelFunc
	stopPurging    context.CancelFunc // of the latest purge, if there has been one
	collector      collector          // belongs to the goroutine that reclaims, while there is one
}

type write struct {
	batch  *disk.Batch
	done   func()
	slicer slicer
	table  *incoming // of a large batch, once it has been begun
	// These are only for markForRewriting, which cannot wait for the owner to run a callback.
	rewrite   *disk.Span
	committed chan struct{}
}

// Open opens or creates the store in a folder. On a full disk it waits for space.
func Open(folder string, options Options) (*Store, error) {
	s := &Store{folder: folder, options: options, finished: make(chan struct{}), views: map[*pebble.Snapshot]struct{}{}}
	s.compactions = newScheduler()
	s.pace.ceiling.LateCommits = options.LateCommits
	s.changed.L = &s.mutex
	s.searching.cacheBytes = options.cacheBytes()
	s.reads = readPool{most: s.searching.atOnce, complete: options.Complete}
	s.scans = readPool{most: func() int { return backgroundCores }, complete: options.Complete}
	s.patient = patient.New(options.FS, compactionCategory, options.Logger, s.fail)
	s.syncRecords = syncRecordFS{s.patient, folder, new(stock)}
	s.files = &directFS{s.syncRecords, &s.pace, s.patient, &s.searching, &s.freshLogs}
	if err := s.syncRecords.checkNothingIsMissing(); err != nil {
		return nil, fmt.Errorf("opening %s: %w", folder, classifyOpen(err))
	}
	settings := s.pebbleOptions()
	settings.Experimental.CompactionScheduler = s.compactions
	db, err := pebble.Open(folder, settings)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", folder, classifyOpen(err))
	}
	s.db, s.reader, s.merged = db, reader{db, s.fail, options.Family}, db.NewBatch(pebble.WithMaxRetainedSizeBytes(4*maxCommitBytes))
	s.tableOptions = settings.MakeWriterOptions(0, db.TableFormat())
	s.tableOptions.DisableValueBlocks = true // as spanPolicy does for compactions
	s.readerOptions = settings.MakeReaderOptions()
	s.removeIncomingTables()
	s.measure()
	s.compactions.allow()
	go s.commitQueued()
	return s, nil
}

// Exists reports whether a folder has a store in it, or may have.
func Exists(folder string) bool {
	manifest, err := atomicfs.ReadMarker(vfs.Default, folder, "manifest")
	return manifest != "" || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// classifyOpen blames the files unless the system gave some other reason.
// Pebble does not mark all damage as such: a garbled options file, say.
func classifyOpen(err error) error {
	// The manifest has checksums, so what it says is no accident.
	if text := err.Error(); strings.Contains(text, "manifest file") && strings.Contains(text, "comparer name") || strings.Contains(text, "format major version") {
		return fmt.Errorf("%w: %w", disk.ErrFormat, err)
	}
	if _, fromSystem := errors.AsType[syscall.Errno](err); fromSystem && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// fail reports the first failure, and never returns.
func (s *Store) fail(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	s.compactions.failed.Store(true)
	s.failure.Do(func() { s.options.Fail(err) })
	select {}
}

// Write implements disk.Store. It cannot refuse, so the queue is bounded by
// the owner, who stops taking work when QueuedBytes is high.
func (s *Store) Write(batch *disk.Batch, done func()) {
	s.queued.Add(int64(batch.Memory()))
	s.mutex.Lock()
	queued := write{batch: batch, done: done, slicer: s.newSlicer(batch)}
	s.queue = append(s.queue, queued)
	if s.ingests(queued) {
		s.startTables()
	}
	s.mutex.Unlock()
	s.changed.Signal()
}

// Copy makes a new folder that holds all that is durable now. Tables are linked, and take room only as the store rewrites its own.
func (s *Store) Copy(folder string) error {
	s.mutex.Lock()
	if s.closing {
		s.mutex.Unlock()
		return errors.New("the store is closing")
	}
	s.readers.Add(1)
	s.mutex.Unlock()
	defer s.readers.Done()
	// Every commit is synced already. To ask for a sync would write a record beside a commit's, and a crash could then tear both.
	return s.db.Checkpoint(folder)
}

// QueuedBytes returns the memory of the batches that are not yet durable.
func (s *Store) QueuedBytes() int64 { return s.queued.Load() }

// OutOfSpace reports whether the store is waiting for room on its disk.
func (s *Store) OutOfSpace() bool { return s.patient.Waiting() }

// Progress reports whether a write is waiting for the disk, and gives a count that grows
// whenever the disk answers. It grows on a slow disk and on a full one, and not on one that hangs.
func (s *Store) Progress() (waiting bool, answers uint64) {
	return s.committing.Load(), s.patient.Answers()
}

// WatchReads is that of patient.FS.
func (s *Store) WatchReads() (looks int) { return s.patient.WatchReads() }

func (s *Store) commitQueued() {
	defer close(s.finished)
	var callbacks []func()
	for {
		writes := s.takeQueued()
		if len(writes) == 0 {
			return
		}
		s.committing.Store(true)
		s.commit(writes)
		s.committing.Store(false)
		if s.pace.due() {
			s.adjustPace()
		}
		for _, write := range writes {
			s.queued.Add(-int64(write.batch.Memory()))
			s.pace.committed += write.batch.Size()
			if write.committed != nil {
				close(write.committed)
			}
			if write.done != nil {
				callbacks = append(callbacks, write.done)
			}
		}
		if len(callbacks) > 0 {
			s.options.Complete(callbacks)
		}
		clear(writes)
		clear(callbacks)
		callbacks = callbacks[:0]
	}
}

// takeQueued waits for writes. It returns none once the store is closing and all are done.
func (s *Store) takeQueued() []write {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 && !s.closing {
		s.changed.Wait()
	}
	count := 0
	for size := 0; count < len(s.queue) && size < maxCommitBytes && !s.ingests(s.queue[count]); count++ {
		size += s.queue[count].batch.Size()
	}
	if count == 0 && len(s.queue) > 0 {
		count = 1
	}
	taken := s.queue[:count:count]
	s.queue = s.queue[count:]
	return taken
}

func (s *Store) ingests(queued write) bool {
	const worthATable = 128 << 10
	return s.options.Use == State && queued.batch.Size() >= worthATable
}

func (s *Store) commit(writes []write) {
	if s.ingests(writes[0]) {
		if err := s.ingest(writes[0].table); err != nil {
			s.fail(err)
		}
		return
	}
	merged := s.merged
	defer merged.Reset()
	if s.justIngested {
		merged.LogData(inventory{manifest: s.syncRecords.stock.take(0).manifest}.appendTo(nil), nil)
	}
	deletesSpan := false
	for _, write := range writes {
		for change := range write.batch.Changes() {
			if err := add(merged, change); err != nil {
				s.fail(err)
			}
			deletesSpan = deletesSpan || change.Action == disk.DeleteSpan
		}
		if write.rewrite != nil {
			if err := merged.RangeKeyDelete(write.rewrite.Start, write.rewrite.End, nil); err != nil {
				s.fail(err)
			}
		}
	}
	if merged.Count() == 0 {
		return // Pebble would not replay a record that has only an inventory
	}
	s.justIngested = false
	if err := merged.Commit(pebble.Sync); err != nil {
		s.fail(err)
	}
	if deletesSpan {
		s.deletedSpan.Store(true)
	}
}

func add(batch *pebble.Batch, change disk.Change) error {
	switch {
	case change.Action == disk.Put:
		return batch.Set(change.Key, change.Value, nil)
	case change.Action == disk.Delete:
		return batch.Delete(change.Key, nil)
	case bytes.Compare(change.Key, change.Value) < 0:
		return batch.DeleteRange(change.Key, change.Value, nil)
	}
	return nil // an empty span
}

// Freeze implements disk.Store.
func (s *Store) Freeze() disk.View {
	snapshot := s.db.NewSnapshot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.views[snapshot] = struct{}{}
	return view{reader{snapshot, s.fail, s.family}, s, snapshot}
}

type view struct {
	reader
	store    *Store
	snapshot *pebble.Snapshot
}

func (v view) Close() {
	v.store.mutex.Lock()
	_, open := v.store.views[v.snapshot]
	delete(v.store.views, v.snapshot)
	v.store.mutex.Unlock()
	if open {
		v.snapshot.Close()
	}
}

// Close finishes the queued writes and closes the store and its views. Nothing
// may use them from then on.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.closing = true
	if s.reclaiming {
		s.stopReclaiming()
	}
	if s.stopPurging != nil {
		s.stopPurging()
	}
	s.mutex.Unlock()
	s.changed.Signal()
	<-s.finished
	s.reads.close()
	s.scans.close()
	s.readers.Wait()
	s.pace.urgent.Store(true) // closing waits for compactions
	s.pace.closing.Store(true)
	for snapshot := range s.views {
		snapshot.Close()
	}
	clear(s.views)
	return s.db.Close()
}
