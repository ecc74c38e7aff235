package pebblestore

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// incomingTable is the file that ingest writes. One that a crash leaves is replaced.
const incomingTable = "incoming.sst"

// ingest commits a large batch as a table of its own. Its rows then reach the
// disk once, and not also in Pebble's log, and never pass through a memtable.
func (s *Store) ingest(batch *disk.Batch) error {
	path := s.files.PathJoin(s.folder, incomingTable)
	file, err := s.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.tableOptions)
	spans, rows := batch.Settle()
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
	if err = errors.Join(err, table.Close()); err != nil {
		return err
	}
	if err := s.db.Ingest(context.Background(), []string{path}); err != nil {
		return err
	}
	s.justIngested = true
	return s.syncRecords.saveInventoryBeside(path)
}
