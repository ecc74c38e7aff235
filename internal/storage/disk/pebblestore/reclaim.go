package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// reclaimInterval is the rest between two searches. A view can keep a span from being freed, and it is then found again.
const reclaimInterval = 2 * time.Second

// Bytes returns about how much of the disk the store takes.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// SpanBytes returns about how much of the disk a span takes, or zero if that cannot be told. It may read the disk.
func (s *Store) SpanBytes(span disk.Span) uint64 {
	s.mutex.Lock()
	if s.closing {
		s.mutex.Unlock()
		return 0
	}
	s.readers.Add(1)
	s.mutex.Unlock()
	defer s.readers.Done()
	size, _ := s.db.EstimateDiskUsage(span.Start, span.End)
	return size
}

// Reclaim starts to free, at full speed, the room that deleted spans and other garbage still take. It is for a full
// disk. Pebble would wait for more writes before it did, and such a node takes none.
func (s *Store) Reclaim() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.reclaiming && time.Since(s.reclaimedAt) >= reclaimInterval {
		s.startReclaiming(func(ctx context.Context) error {
			if err := s.freeDeletedSpans(ctx); err != nil {
				return err
			}
			return s.collectGarbage(ctx, true)
		})
	}
	// This also hurries a compaction that is already under way, and that has to end first.
	s.pace.freeing.Store(s.reclaiming)
}

// CollectGarbage starts to free the room that garbage takes, at the usual pace, if that is due and worth its cost.
// The owner calls it every second or more often.
func (s *Store) CollectGarbage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.reclaiming && s.collector.due(time.Now()) {
		s.startReclaiming(func(ctx context.Context) error { return s.collectGarbage(ctx, false) })
	}
}

// startReclaiming runs work in the background. The caller holds the mutex.
func (s *Store) startReclaiming(work func(context.Context) error) {
	if s.closing {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.reclaiming, s.stopReclaiming = true, cancel
	s.readers.Go(func() {
		defer cancel()
		err := work(ctx)
		if err != nil && !errors.Is(err, patient.ErrNoRoom) && !errors.Is(err, context.Canceled) {
			s.fail(err)
		}
		s.measure()
		s.mutex.Lock()
		s.reclaiming, s.reclaimedAt = false, time.Now()
		s.pace.freeing.Store(false)
		s.mutex.Unlock()
	})
}

func (s *Store) freeDeletedSpans(ctx context.Context) error {
	if s.deletedSpan.Swap(false) {
		if err := s.db.Flush(); err != nil {
			return err
		}
	}
	spans, err := s.deletedSpans()
	if err != nil {
		return err
	}
	// Each shard has a span for each stream, so many that are small can together be all that keeps a disk full.
	var total uint64
	for _, span := range spans {
		size, _ := s.db.EstimateDiskUsage(span.Start, span.End)
		total += size
	}
	if total < maxTableBytes {
		return nil
	}
	for _, span := range spans {
		if size, _ := s.db.EstimateDiskUsage(span.Start, span.End); size >= maxTableBytes/uint64(len(spans)) {
			if err := s.compact(ctx, span); err != nil {
				return err
			}
		}
	}
	return nil
}

// compact waits for a span to be compacted.
func (s *Store) compact(ctx context.Context, span disk.Span) error {
	s.compactions.awaited.Add(1)
	defer s.compactions.awaited.Add(-1)
	return s.db.Compact(ctx, span.Start, span.End, false)
}

// deletedSpans asks the tables, so that it also finds what an earlier process deleted, and nothing is kept between calls.
func (s *Store) deletedSpans() (spans []disk.Span, err error) {
	levels, err := s.db.SSTables()
	if err != nil {
		return nil, err
	}
	for _, level := range levels {
		for _, table := range level {
			if table.TableStats.NumDeletions == 0 && table.TableStats.NumEntries > 0 {
				continue // with no entries either, its figures have yet to be loaded
			}
			more, err := s.spansDeletedBy(table)
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // a compaction may just have replaced it
				return nil, err
			}
			spans = disk.Unite(append(spans, more...))
		}
	}
	return spans, nil
}

func (s *Store) openTable(table pebble.SSTableInfo) (*sstable.Reader, error) {
	file, err := s.files.Open(s.files.PathJoin(s.folder, table.BackingSSTNum.String()+".sst"))
	if err != nil {
		return nil, err
	}
	var readable objstorage.Readable
	if readable, err = sstable.NewSimpleReadable(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.readerOptions)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

func (s *Store) spansDeletedBy(table pebble.SSTableInfo) (spans []disk.Span, err error) {
	reader, err := s.openTable(table)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions == nil {
		return nil, err
	}
	defer deletions.Close()
	span, err := deletions.First()
	for ; span != nil; span, err = deletions.Next() {
		spans = append(spans, disk.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return spans, err
}
