package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// Options is what a store is handed. Only Family, Queue, FS, OpenFiles, CacheBytes and LateCommits may be left out.
type Options struct {
	Use Use
	// Complete is given the callbacks of writes that have become durable, to call
	// in order. It must not keep the slice. The next commit waits for it.
	Complete func(callbacks []func())
	// Fail is told, once, that the store can go no further. Whatever met the
	// failure, a read included, never returns.
	Fail   func(error)
	Logger *slog.Logger
	Family disk.Family
	Queue  disk.Queue
	FS     vfs.FS
	// OpenFiles bounds the tables that are kept open. A read of any other opens it again, at three times the cost.
	// It is at least LeastOpenFiles, or zero for 1,000.
	OpenFiles int
	// CacheBytes is the memory for blocks, or zero for DefaultCacheBytes. A search costs one read of the disk only
	// if the tables' indexes and filters fit, and those are about a hundredth of the store.
	CacheBytes int
	// LateCommits is that of the node's log, to which compactions then give way. Any goroutine may call it.
	LateCommits func() uint64
}

func (o Options) cacheBytes() int64 { return int64(cmp.Or(o.CacheBytes, DefaultCacheBytes)) }

// LeastOpenFiles is what Pebble uses however few it is given.
const LeastOpenFiles = 74

// DefaultCacheBytes suits a store of up to 10 GB.
const DefaultCacheBytes = 128 << 20

// Use is the kind of work that a store is tuned for.
type Use int

const (
	// Log is for small appends that are seldom read, and are deleted at the next
	// checkpoint. Under heavy load most outlive the memtable, and are written twice.
	Log Use = iota
	// State is for large batches and for point reads, many of absent keys.
	State
)

const (
	memtableBytes = 32 << 20
	maxTableBytes = 16 << 20 // keeps the room that a compaction needs small
	// Overlapping span deletions cost a memtable the square of their number, so
	// one that has any is flushed after this long, however empty it is.
	spanDeletionLifetime = 20 * time.Second
)

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:           s.files,
		Logger:       logger{s},
		MaxOpenFiles: s.options.OpenFiles,
		// The layout of a write-ahead log depends on this, and records.go must know it.
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MaxManifestFileSize:         manifestBytes,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		FlushDelayDeleteRange:       spanDeletionLifetime,
		L0CompactionThreshold:       2 * fewSublevels, // Pebble counts each twice
		TargetByteDeletionRate:      32 << 20,
		// Past this share of the store, replaced files are deleted faster. Pebble would let them take a fifth.
		ObsoleteBytesMaxRatio:  0.01,
		ObsoleteBytesTimeframe: 5 * time.Second,
		L0StopWritesThreshold:  96,
		CacheSize:              3 * memtableBytes, // memtables are charged to the cache
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				go s.fail(fmt.Errorf("%s: %w", info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				if errors.Is(err, patient.ErrNoRoom) {
					s.options.Logger.Warn("gave up a compaction for lack of room on the disk; it will be tried again")
					s.compactions.rest()
				} else {
					go s.fail(err)
				}
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.pace.stalled.Store(true)
				s.compactions.postpone(false)
				s.options.Logger.Warn("writes are waiting for the disk to catch up", "reason", info.Reason)
			},
			WriteStallEnd: func() { s.pace.stalled.Store(false) },
		},
	}
	// These count from the top, so only a store of over 25 GB has the larger ones. They keep its files few.
	options.TargetFileSizes = [...]int64{4 << 20, 8 << 20, maxTableBytes, maxTableBytes, 32 << 20, 64 << 20, 64 << 20}
	// Only compactions may open a table for sequential reads, since those are paced.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	if s.options.Family != nil {
		comparer := *pebble.DefaultComparer
		comparer.Name, comparer.Split = "tidemark.families", pebble.Split(s.options.Family)
		options.Comparer = &comparer
	}
	options.Experimental.SpanPolicyFunc = s.spanPolicy
	compression := pebble.DBCompressionNone
	if s.options.Use == Log {
		options.MemTableSize, options.MemTableStopWritesThreshold = 2*memtableBytes, 3
		options.CacheSize, options.L0CompactionThreshold = 5*memtableBytes, 24
	} else {
		compression = pebble.DBCompressionFastest
		options.MemTableSize = memtableBytes / 2
		options.CacheSize = s.options.cacheBytes() + memtableBytes
		options.CompactionConcurrencyRange = func() (int, int) {
			count := s.pace.compactions()
			return count, count
		}
		// Each compaction of the sublevels rewrites the level below them, so that must be small if they are to be few.
		options.LBaseMaxBytes = 256 << 20
		for level := range options.Levels {
			options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		}
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	options.EnsureDefaults()
	return options
}

// spanPolicy ends the tables of flushes and compactions at the borders.
//
// It also stops Pebble from taking a family's later rows for old versions of its first. It would move
// their values to the end of the file, and a collection would cost two or three reads of the disk.
func (s *Store) spanPolicy(first []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: s.options.Family != nil}, s.borders.after(first), nil
}

// logger passes on what Pebble has to say.
type logger struct{ store *Store }

func (l logger) Infof(format string, arguments ...any) {
	l.store.options.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf keeps any error among the arguments, which may tell damage from bad luck.
func (l logger) Fatalf(format string, arguments ...any) {
	failure := fatalError{message: fmt.Sprintf(format, arguments...)}
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			failure.cause = cause
		}
	}
	l.store.fail(failure)
}

type fatalError struct {
	message string
	cause   error
}

func (e fatalError) Error() string { return e.message }
func (e fatalError) Unwrap() error { return e.cause }
