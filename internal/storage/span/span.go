// Package span owns the stored form of a span: many writes merged into one entry for each key, in a table's order.
//
// Entries are packed in blocks. A [Merger] makes the blocks, and [Rows] stores them and finds a key among them.
// Package regional has the rules for using a span.
package span

import (
	"bytes"
	"cmp"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Fragment is a key's entry, or a part of one that is too large for a block. A key's fragments are consecutive,
// and those with cells come first. So a reader of a hot count need not pass over its receipts.
type Fragment struct {
	Key []byte
	// Cells is empty, or else the join of the vectors of the key's writes, and a delta with no key.
	Cells []byte
	// Receipts is a list of blobs, in the order of their writes.
	Receipts []byte
}

// NextFragment reads the next fragment of a block.
func NextFragment(block *wire.Reader) Fragment {
	return Fragment{Key: block.Blob(), Cells: block.Blob(), Receipts: block.Blob()}
}

func (f Fragment) encode(w *wire.Writer) {
	w.Blob(f.Key)
	w.Blob(f.Cells)
	w.Blob(f.Receipts)
}

// DecodeCells reads the fragment's cells into a delta, whose list of parts it reuses.
func (f Fragment) DecodeCells(into *cell.Delta) (hlc.Vector, error) {
	into.Parts = into.Parts[:0]
	var vector hlc.Vector
	r := wire.NewReader(f.Cells)
	if r.More() {
		vector = r.Vector()
		into.Decode(r)
	}
	into.Key = f.Key
	return vector, r.Err()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends that of some blocks, which is zero for none, by the next ones.
func Checksum(sum uint32, blocks [][]byte) uint32 {
	for _, block := range blocks {
		sum = crc32.Update(sum+uint32(len(block)), castagnoli, block)
	}
	return sum
}

// Compare orders keys as a table's rows are ordered.
func Compare(a, b []byte) int {
	if len(a) != len(b) {
		return cmp.Compare(len(a), len(b))
	}
	return bytes.Compare(a, b)
}
