package runs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

// Options is what a store is handed. Only FS and Loss may be left out.
type Options struct {
	Layout disk.Layout
	// Complete, Fail, Logger and FS are as for Pebble's store. A failure that lies in one table's files is a TableError.
	Complete func(callbacks []func())
	Fail     func(error)
	Logger   *slog.Logger
	FS       vfs.FS
	// OpenFiles bounds the files that are kept open. A read of any other opens it again.
	OpenFiles int
	// CacheBytes is the memory for blocks and for filters that the store could do without. It takes more if
	// it must for its indexes and other filters, which come to about a 200th of its size.
	CacheBytes int
	// Loss, unless nil, is given up before anything is read.
	Loss *Loss
	// LateCommits is as for Pebble's store.
	LateCommits func() uint64
	// Garbage may be nil.
	Garbage GarbageKeeper
}

// GarbageKeeper knows how old a store's garbage may be. A copy of files has the garbage too, and so brings that age with it.
type GarbageKeeper interface {
	// GarbageAge is the longest ago that a row which is still in some file may have been deleted.
	GarbageAge() time.Duration
	// InheritGarbage is called before another store's files become tables of this one. It may block.
	InheritGarbage(age time.Duration)
}

// mostBlockCacheBytes bounds the part of CacheBytes that is for blocks, since the collector must visit each of those.
const mostBlockCacheBytes = 1 << 30

// Store implements disk.Store. It is safe for concurrent use, and shows a write only once that is durable.
//
// Like Pebble's, it takes a full disk for a slow one. After any other failure it tells its owner, and whatever met the failure never returns.
type Store struct {
	options Options
	layout  disk.Layout
	tuning  tuning
	pebble  *pebblestore.Store
	folder  *folder
	failure sync.Once
	// current is the latest durable version.
	current atomic.Pointer[version]

	queuedBytes atomic.Int64
	// addedBytes is the files of writes, stackedBytes those of them that will need merging, and rewrittenBytes those of merges.
	addedBytes, stackedBytes, rewrittenBytes atomic.Int64
	// purges counts the calls of Purge, and purging those that have not returned.
	purges     atomic.Uint64
	purging    atomic.Int32
	converting atomic.Bool
	// purgeWithin is the time that the latest call was given.
	purgeWithin atomic.Int64

	mutex sync.Mutex
	// splitting is set once tables' rows go to runs.
	splitting  bool
	queue      []*write
	drained    sync.Cond
	preparing  int
	landings   []landing
	tip        *version // the last that was submitted
	lineages   uint64
	conversion conversion
	arrivals   []*arrival
	dropping   sync.WaitGroup // the removal of their partial files

	planner planner
	pace    pace
	// changed is signalled when there may be something new to merge.
	changed chan struct{}
	// stopping ends the background work.
	stopping   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
	searching  sync.WaitGroup // the calls of SearchLater that run as tasks
}

// Open takes over a Pebble store that is in a folder, and has not been written since it was opened.
// If that has no runs yet, it gets none until Convert is called.
func Open(path string, pebble *pebblestore.Store, options Options) (*Store, error) {
	s, err := open(path, pebble, options, usualTuning)
	if err == nil {
		s.startBackground()
	}
	return s, err
}

func open(path string, pebble *pebblestore.Store, options Options, tuned tuning) (*Store, error) {
	s := &Store{options: options, layout: options.Layout, tuning: tuned, pebble: pebble, changed: make(chan struct{}, 1)}
	s.drained.L = &s.mutex
	s.pace.ceiling.LateCommits = options.LateCommits
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.planner = planner{tuning: tuned, notes: map[string]*note{}}
	files := patient.New(options.FS, expendable, options.Logger, s.fail)
	s.folder = newFolder(files, path, options.OpenFiles, min(options.CacheBytes/2, mostBlockCacheBytes))
	s.tip = &version{layout: s.layout, fail: s.fail, planner: &s.planner}
	s.splitting = Used(pebble)
	if err := s.recover(); err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.folder.path, err)
	}
	s.tip.rest = share(pebble.Freeze())
	s.current.Store(s.tip)
	pebble.ServeBeneath(s.land, []byte(catalogStart))
	if options.Loss != nil {
		if err := s.giveUp(*options.Loss); err != nil {
			return nil, fmt.Errorf("setting damaged rows aside in %s: %w", options.Loss.Folder, err)
		}
	}
	if err := s.tip.checkSizes(); err != nil {
		return nil, err
	}
	return s, nil
}

// recover has no log to replay. It reads the catalog, and removes the files that a crash has left.
func (s *Store) recover() error {
	if err := s.tip.load(s.pebble, s.folder); err != nil {
		return err
	}
	strays, err := s.folder.strays()
	if err == nil && len(strays) > 0 && !s.splitting {
		return damaged("there are runs, but no catalog of them")
	}
	for _, path := range strays {
		err = errors.Join(err, s.folder.files.Remove(path))
	}
	if err != nil || !s.splitting {
		return err
	}
	return s.makeFolder()
}

// checkSizes blames the whole store if most tables lack files. Each would otherwise cost a restart and a folder of its own.
func (v *version) checkSizes() error {
	var failures []TableError
	for _, each := range v.tables {
		if err := each.checkSizes(); err != nil {
			failures = append(failures, TableError{each.Start, err})
		}
	}
	switch count := len(failures); {
	case count == 0:
		return nil
	case count > 1 && count > len(v.tables)/2:
		return fmt.Errorf("%d of %d tables have lost files, such as %w", count, len(v.tables), failures[0].error)
	}
	return failures[0]
}

func (t *table) checkSizes() error {
	for f := range t.files() {
		if err := f.checkSize(); err != nil {
			return f.blame(err)
		}
	}
	return nil
}

// checkSize goes by the file's name, since an open handle would read on after something had deleted that.
func (f *file) checkSize() error {
	info, err := f.folder.files.Stat(f.folder.pathOf(f.number))
	if err == nil && info.Size() != f.size {
		err = damaged(fmt.Sprint("the file has ", info.Size(), " bytes, and should have ", f.size))
	}
	return err
}

func (s *Store) makeFolder() error {
	files := s.folder.files
	if err := files.MkdirAll(s.folder.path, 0o700); err != nil {
		return err
	}
	return syncFolder(files, files.PathDir(s.folder.path))
}

// fail reports the first failure, and never returns.
func (s *Store) fail(err error) {
	s.failure.Do(func() { s.options.Fail(err) })
	select {}
}

// hold returns the current version, which the caller must release.
func (s *Store) hold() *version {
	for {
		if current := s.current.Load(); tryHold(&current.users) {
			return current
		}
	}
}

// Get implements disk.Reader.
func (s *Store) Get(key []byte) ([]byte, bool) {
	current := s.hold()
	defer current.release()
	return s.get(current, key)
}

func (s *Store) get(current *version, key []byte) ([]byte, bool) {
	value, found, known := current.getFromRuns(key)
	if known {
		return value, found
	}
	s.pebble.NoteSearch()
	return current.rest.Get(key)
}

// Scan implements disk.Reader.
func (s *Store) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	current := s.hold()
	defer current.release()
	current.Scan(span, order, visit)
}

// ScanFamily is for disk.ScanFamily. It reads no run that is older than the first row's unless visit wants more.
func (s *Store) ScanFamily(span disk.Span, mostBytes int, visit func(key, value []byte) bool) (small bool) {
	return s.scanFamily(nil, span, mostBytes, visit)
}

func (s *Store) scanFamily(task *direct.Task, span disk.Span, mostBytes int, visit func(key, value []byte) bool) (small bool) {
	current := s.hold()
	defer current.release()
	position, found := findTable(current.tables, span.Start[:s.layout.Table(span.Start)])
	if found && current.converted(current.tables[position]) {
		return current.scanFamily(current.tables[position], span, query{mostBlockBytes: mostBytes, task: task}, visit)
	}
	task.StepAside()
	first, found := s.get(current, span.Start)
	if found && visit(span.Start, first) {
		current.Scan(disk.Span{Start: only(span.Start).to, End: span.End}, disk.Ascending, visit)
	}
	return true
}

// Freeze implements disk.Store.
func (s *Store) Freeze() disk.View { return &view{version: s.hold(), garbage: s.options.Garbage} }

// ReadLater implements disk.Store.
func (s *Store) ReadLater(read, done func()) { s.pebble.ReadLater(read, done) }

// ScanLater is for disk.ScanLater.
func (s *Store) ScanLater(read, done func()) { s.pebble.ScanLater(read, done) }

// Close finishes the queued writes, and closes Pebble too. A merge goes on from its last step when the store is next opened.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.stop()
	s.mutex.Unlock()
	s.background.Wait()
	s.searching.Wait()
	s.mutex.Lock()
	for len(s.queue) > 0 {
		s.drained.Wait()
	}
	s.dropArrivals(disk.Span{End: []byte(catalogStart)})
	s.mutex.Unlock()
	s.dropping.Wait()
	err := s.pebble.Close()
	s.folder.closeAll()
	return errors.Join(err, s.removeUnused())
}
