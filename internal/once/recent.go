package once

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/disk"
)

// recent is rows that the disk may not have yet. They are kept as a checkpoint wants them, so
// that one costs the core nothing. Searching is slow, but the filters leave only repeats to do it.
type recent []*page

type page struct {
	hashes []uint64
	keys   []uint32 // for each row, a checksum of the client's key
	rows   disk.Batch
}

func (r *recent) add(hashed uint64, checksum uint32, rowKey, reply []byte) {
	const pageRows = 256
	if len(*r) == 0 || len((*r)[len(*r)-1].hashes) == pageRows {
		*r = append(*r, new(page))
	}
	last := (*r)[len(*r)-1]
	last.hashes = append(last.hashes, hashed)
	last.keys = append(last.keys, checksum)
	last.rows.Put(rowKey, reply)
}

func (r recent) find(hashed uint64, rowKey []byte) (reply []byte, found bool) {
	for _, page := range slices.Backward(r) {
		if !slices.Contains(page.hashes, hashed) {
			continue
		}
		for row := range page.rows.Changes() {
			if bytes.Equal(row.Key, rowKey) {
				reply, found = bytes.Clone(row.Value), true // unless a later row replaces it
			}
		}
		if found {
			return reply, true
		}
	}
	return nil, false
}

// share adds the rows to batch, and keeps them too.
func (r recent) share(batch *disk.Batch) {
	for _, page := range r {
		rows := page.rows
		batch.Take(&rows)
	}
}

// each visits, oldest first, the rows that begin with prefix, until visit returns false. They must all be of the key with this checksum.
func (r recent) each(checksum uint32, prefix []byte, visit func(rowKey, value []byte) bool) {
	for _, page := range r {
		if !slices.Contains(page.keys, checksum) {
			continue
		}
		for row := range page.rows.Changes() {
			if bytes.HasPrefix(row.Key, prefix) && !visit(row.Key, row.Value) {
				return
			}
		}
	}
}
