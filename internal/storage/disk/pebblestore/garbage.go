package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Garbage is the rows that a compaction would drop. Pebble's own estimates count only deletions, each at the size of an
// average row. They miss a large value that a small one has replaced, which is how a deleted key begins. So the store
// measures it: it picks bytes of its tables at random, and asks whether their rows have been replaced or deleted.

// garbageShare estimates the part of some tables' bytes that is garbage, from so many evenly spaced samples.
func (s *Store) garbageShare(ctx context.Context, tables []pebble.SSTableInfo, samples int) (float64, error) {
	// What was replaced since the oldest view was taken cannot be dropped while that is open.
	pinnedFrom := pebble.SeqNum(math.MaxUint64)
	if views := s.db.Metrics().Snapshots; views.Count > 0 {
		pinnedFrom = views.EarliestSeqNum
	}
	stride := bytesOf(tables)/uint64(samples) + 1
	next, dead := rand.Uint64N(stride), 0
	for _, table := range tables {
		var offsets []uint64
		for ; next < table.Size; next += stride {
			offsets = append(offsets, next)
		}
		next -= table.Size
		if len(offsets) == 0 {
			continue
		}
		rows, err := s.rowsAt(ctx, table, offsets)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a compaction may just have replaced it
			return 0, err
		}
		for _, row := range rows {
			diedAt, died, err := s.deathOf(ctx, row)
			if err != nil {
				return 0, err
			}
			if died && diedAt < pinnedFrom {
				dead++
			}
		}
	}
	return float64(dead) / float64(samples), ctx.Err()
}

func bytesOf(tables []pebble.SSTableInfo) (total uint64) {
	for _, table := range tables {
		total += table.Size
	}
	return total
}

// storedRow is one version of a row.
type storedRow struct {
	key       []byte
	writtenAt pebble.SeqNum
}

// deathOf reports whether a version is a deletion, or has been replaced or deleted, and when that last happened.
func (s *Store) deathOf(ctx context.Context, row storedRow) (at pebble.SeqNum, died bool, err error) {
	visitNewest := func(key *pebble.InternalKey, _ pebble.LazyValue, _ pebble.IteratorLevel) error {
		if key.SeqNum() > row.writtenAt || key.Kind() == pebble.InternalKeyKindDelete {
			at, died = max(at, key.SeqNum()), true
		}
		return nil
	}
	visitDeletedSpan := func(_, _ []byte, deletedAt pebble.SeqNum) error {
		if deletedAt > row.writtenAt {
			at, died = max(at, deletedAt), true
		}
		return nil
	}
	end := append(bytes.Clone(row.key), 0)
	err = s.db.ScanInternal(ctx, block.CategoryUnknown, row.key, end, visitNewest, visitDeletedSpan, nil, nil, nil)
	return at, died, err
}

// rowsAt returns a row for about each of some places in a table's file. A table that has no rows gives none.
func (s *Store) rowsAt(ctx context.Context, table pebble.SSTableInfo, offsets []uint64) ([]storedRow, error) {
	reader, err := s.openTable(table)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	blocks, err := blocksOf(ctx, reader)
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	rows, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	var picked []storedRow
	index := 0
	for _, offset := range offsets {
		// The index and the filter follow the rows, and are shared out among them.
		offset = uint64(float64(offset) / float64(table.Size) * float64(blocks[len(blocks)-1].end))
		for index+1 < len(blocks) && blocks[index].end <= offset {
			index++
		}
		row := pickRow(rows, blocks[index])
		row.writtenAt = max(row.writtenAt, table.SmallestSeqNum) // an ingested file's rows have no numbers of their own
		if row.key != nil {
			picked = append(picked, row)
		}
	}
	return picked, errors.Join(rows.Error(), rows.Close())
}

// dataBlock is a block of rows. Their keys are from first through last.
type dataBlock struct {
	first, last []byte
	end         uint64 // in the file
}

// blocksOf reads a table's index.
func blocksOf(ctx context.Context, reader *sstable.Reader) (blocks []dataBlock, err error) {
	layout, err := reader.Layout()
	if err != nil || len(layout.Data) == 0 || !layout.Format.BlockColumnar() {
		return nil, err
	}
	noMetadata := func(*block.Metadata, []byte) error { return nil }
	var first []byte
	for _, handle := range layout.Index {
		content, err := reader.BlockReader().Read(ctx, block.NoReadEnv, nil, handle, blockkind.SSTableIndex, noMetadata)
		if err != nil {
			return nil, err
		}
		var index colblk.IndexIter
		err = index.Init(reader.Comparer, content.BlockData(), sstable.NoTransforms)
		for more := err == nil && index.First(); more; more = index.Next() {
			place, last := layout.Data[len(blocks)], bytes.Clone(index.Separator())
			blocks = append(blocks, dataBlock{first: first, last: last, end: place.Offset + place.Length})
			first = append(bytes.Clone(last), 0)
		}
		content.Release()
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// pickRow draws one of a block's rows, each in proportion to its size.
func pickRow(rows sstable.Iterator, from dataBlock) (picked storedRow) {
	seenBytes := 0
	for row := rows.SeekGE(from.first, 0); row != nil && bytes.Compare(row.K.UserKey, from.last) <= 0; row = rows.Next() {
		size := 1 + len(row.K.UserKey) + row.V.Len()
		seenBytes += size
		if rand.IntN(seenBytes) < size {
			picked = storedRow{key: bytes.Clone(row.K.UserKey), writtenAt: row.K.SeqNum()}
		}
	}
	return picked
}
