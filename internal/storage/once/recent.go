package once

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// recent is rows that the disk may not have yet. They are kept as a checkpoint wants them, so
// that one costs the core nothing. Searching is slow, but the filters leave only repeats to do it.
type recent []*page

type page struct {
	hashes []uint64
	keys   []uint32     // for each row, a checksum of the client's key
	places []disk.Place // for each row
	rows   disk.Batch
}

func checksumOf(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

func (r *recent) add(hashed uint64, checksum uint32, rowKey, reply []byte) {
	const pageRows, usualRowBytes = 256, 256
	if len(*r) == 0 {
		*r = append(*r, new(page))
	} else if full := (*r)[len(*r)-1]; len(full.hashes) == pageRows {
		next := &page{hashes: make([]uint64, 0, pageRows), keys: make([]uint32, 0, pageRows), places: make([]disk.Place, 0, pageRows)}
		next.rows.Reserve(min(full.rows.Memory()/16*17, pageRows*usualRowBytes))
		*r = append(*r, next)
	}
	last := (*r)[len(*r)-1]
	last.hashes = append(last.hashes, hashed)
	last.keys = append(last.keys, checksum)
	last.places = append(last.places, last.rows.PutPlaced(rowKey, reply))
}

func (r recent) find(hashed uint64, rowKey []byte) (reply []byte, found bool) {
	for _, page := range slices.Backward(r) {
		for index, held := range slices.Backward(page.hashes) { // a later row replaces an earlier
			if held != hashed {
				continue
			}
			if row := page.rows.At(page.places[index]); bytes.Equal(row.Key, rowKey) {
				return bytes.Clone(row.Value), true
			}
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

// frozenFor returns rows that will not change, and among them all those of the key with this checksum.
// Only the last page is ever added to, so this searches no other.
func (r recent) frozenFor(checksum uint32) recent {
	if len(r) == 0 {
		return nil
	}
	last := r[len(r)-1]
	var copied recent
	for index, key := range last.keys {
		if key == checksum {
			row := last.rows.At(last.places[index])
			copied.add(last.hashes[index], checksum, row.Key, row.Value)
		}
	}
	return slices.Concat(r[:len(r)-1], copied)
}

// each visits, oldest first, the rows that begin with prefix, until visit returns false. They must all be of the key with this checksum.
func (r recent) each(checksum uint32, prefix []byte, visit func(rowKey, value []byte) bool) {
	for _, page := range r {
		for index, key := range page.keys {
			if key != checksum {
				continue
			}
			if row := page.rows.At(page.places[index]); bytes.HasPrefix(row.Key, prefix) && !visit(row.Key, row.Value) {
				return
			}
		}
	}
}
