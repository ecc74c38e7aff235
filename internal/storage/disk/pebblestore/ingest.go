package pebblestore

import (
	"context"
	"errors"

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

// incoming is a table that is written ahead of its turn. Pebble knows nothing of it until it is ingested.
type incoming struct {
	path    string
	written chan error
}

func (s *Store) removeIncomingTables() {
	for _, name := range incomingTables {
		_ = s.files.Remove(s.files.PathJoin(s.folder, name)) // seldom is there one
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
		table := &incoming{s.files.PathJoin(s.folder, incomingTables[s.tablesBegun%most]), make(chan error, 1)}
		s.queue[index].table = table
		s.tablesBegun++
		go func() { table.written <- s.writeTable(table.path, queued) }()
	}
}

// ingest commits a large batch as a table of its own. Its rows then reach the
// disk once, and not also in Pebble's log, and never pass through a memtable.
func (s *Store) ingest(table *incoming) error {
	err := <-table.written
	if err != nil {
		return err
	}
	err = s.db.Ingest(context.Background(), []string{table.path})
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

func (s *Store) writeTable(path string, queued write) error {
	file, err := s.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.tableOptions)
	spans, rows := queued.batch.Settle(queued.slicer.mayRest)
	// Within one table a deleted span does not hide the table's own rows.
	for _, span := range spans {
		err = errors.Join(err, table.DeleteRange(span.Start, span.End))
	}
	for row := range rows {
		if err != nil {
			break
		} else if row.Action == disk.Put {
			err = table.Set(row.Key, row.Value)
		} else {
			err = table.Delete(row.Key)
		}
	}
	return errors.Join(err, table.Close())
}
