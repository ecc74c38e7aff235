package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// incomingTables are the files that large batches are written to, as many at once. One that a crash leaves is removed at the next start.
// A node that is being refilled gets several shards together, and one goroutine could not compress and sync them all.
var incomingTables = [...]string{
	"incoming.sst", "incoming-2.sst", "incoming-3.sst", "incoming-4.sst", "incoming-5.sst", "incoming-6.sst",
}

func isIncoming(name string) bool { return strings.HasPrefix(name, "incoming") }

// incoming is a batch whose tables are written ahead of its turn. Pebble knows nothing of them until they are ingested.
type incoming struct {
	path    string   // of the first, after which any others are named
	parts   []string // the paths of all
	written chan error
}

func (s *Store) removeIncomingTables() {
	names, _ := s.files.List(s.folder) // one that stays only takes room
	for _, name := range names {
		if isIncoming(name) {
			_ = s.files.Remove(s.files.PathJoin(s.folder, name))
		}
	}
}

// startTables gives the free files to the earliest batches that need one. The caller holds the mutex.
func (s *Store) startTables() {
	most := min(len(incomingTables), backgroundCores)
	for index := 0; index < len(s.queue) && s.tablesBegun-s.tablesEnded < most; index++ {
		queued := s.queue[index]
		if queued.table != nil || !s.ingests(queued) {
			continue
		}
		table := &incoming{path: s.files.PathJoin(s.folder, incomingTables[s.tablesBegun%most]), written: make(chan error, 1)}
		s.queue[index].table = table
		s.tablesBegun++
		go func() { table.written <- s.writeTables(table, queued) }()
	}
}

// ingest commits a large batch as tables of its own. Its rows then reach the
// disk once, and not also in Pebble's log, and never pass through a memtable.
func (s *Store) ingest(table *incoming) error {
	err := <-table.written
	if err != nil {
		return err
	}
	err = s.db.Ingest(context.Background(), table.parts)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.tablesEnded++
	s.startTables()
	s.mutex.Unlock()
	s.justIngested = true
	return s.syncRecords.saveInventoryBeside(table.path)
}

// writeTables divides a batch at the borders. Pebble ingests all of its tables or none.
func (s *Store) writeTables(into *incoming, queued write) error {
	spans, changes := queued.batch.Settle(queued.slicer.mayRest)
	w := tableWriter{store: s, into: into, deleted: spans}
	ends := s.borders.divide(s.tailsOf(queued.batch, queued.slicer.mayRest), time.Now())
	for row := range changes {
		for ; len(ends) > 0 && bytes.Compare(ends[0], row.Key) <= 0; ends = ends[1:] {
			w.endAt(ends[0])
		}
		if w.add(row); w.err != nil {
			break
		}
	}
	for _, end := range ends {
		w.endAt(end)
	}
	w.endAt(nil)
	return w.err
}

// tableWriter writes one batch's tables in order, and makes none that would be empty.
type tableWriter struct {
	store   *Store
	into    *incoming
	deleted []disk.Span
	start   []byte          // of the present table
	table   *sstable.Writer // nil until it has something
	err     error
}

// open reports whether the present table can be written.
func (w *tableWriter) open() bool {
	if w.table != nil || w.err != nil {
		return w.err == nil
	}
	path := w.into.path
	if count := len(w.into.parts); count > 0 {
		path = fmt.Sprintf("%s-part-%d.sst", strings.TrimSuffix(path, ".sst"), count+1)
	}
	var file vfs.File
	file, w.err = w.store.files.Create(path, vfs.WriteCategoryUnspecified)
	if w.err != nil {
		return false
	}
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.store.tableOptions)
	w.into.parts = append(w.into.parts, path)
	return true
}

func (w *tableWriter) add(row disk.Change) {
	switch {
	case !w.open():
	case row.Action == disk.Put:
		w.err = w.table.Set(row.Key, row.Value)
	default:
		w.err = w.table.Delete(row.Key)
	}
}

// endAt closes the present table with its share of the deleted spans. Those do not hide the table's own rows. Nil is past every key.
func (w *tableWriter) endAt(end []byte) {
	for _, span := range w.deleted {
		if bytes.Compare(span.Start, w.start) < 0 {
			span.Start = w.start
		}
		if end != nil && bytes.Compare(end, span.End) < 0 {
			span.End = end
		}
		if bytes.Compare(span.Start, span.End) < 0 && w.open() {
			w.err = w.table.DeleteRange(span.Start, span.End)
		}
	}
	if w.table != nil {
		w.err = errors.Join(w.err, w.table.Close())
	}
	w.start, w.table = end, nil
}
