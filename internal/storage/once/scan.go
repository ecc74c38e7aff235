package once

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Scan visits the ids in a checkpoint of a ledger, from a name on and in the order of their names, until visit returns false.
// Each ledger numbers its generations for itself, so the name leaves that out, and is then the same in all ledgers.
// An id that is in both generations is visited once, with what Recall would give. Scan may be called outside the core.
func Scan(stored disk.Space, from []byte, visit func(name, value []byte) bool) {
	var newest uint64
	stored.Scan(stored.Span(), disk.Descending, func(rowKey, _ []byte) bool {
		newest = wire.NewReader(rowKey[len(stored.Prefix):]).Fixed()
		return false
	})
	if newest == 0 {
		return
	}
	for going := true; going; {
		older, end := readSome(stored, newest-1, from)
		scanGeneration(stored, newest, from, end, func(name, value []byte) bool {
			for ; going && len(older) > 0 && bytes.Compare(older[0].Name, name) <= 0; older = older[1:] {
				going = bytes.Equal(older[0].Name, name) || visit(older[0].Name, older[0].Value)
			}
			going = going && visit(name, value)
			return going
		})
		for _, row := range older {
			going = going && visit(row.Name, row.Value)
		}
		from, going = end, going && end != nil
	}
}

// readSome returns a generation's next few rows, and the name of the one after them, or nil.
func readSome(stored disk.Space, number uint64, from []byte) (rows []Row, next []byte) {
	const rowsAtOnce = 256
	scanGeneration(stored, number, from, nil, func(name, value []byte) bool {
		if len(rows) == rowsAtOnce {
			next = bytes.Clone(name)
			return false
		}
		rows = append(rows, Row{bytes.Clone(name), bytes.Clone(value)})
		return true
	})
	return rows, next
}

// scanGeneration visits one generation's rows from a name on, and before another unless that is nil.
func scanGeneration(stored disk.Space, number uint64, from, end []byte, visit func(name, value []byte) bool) {
	prefix := wire.Writer{Bytes: bytes.Clone(stored.Prefix)}
	prefix.Fixed(number)
	span := disk.Span{Start: slices.Concat(prefix.Bytes, from), End: slices.Concat(prefix.Bytes, end)}
	if end == nil {
		span.End = disk.Prefixed(prefix.Bytes).End
	}
	stored.Scan(span, disk.Ascending, func(rowKey, value []byte) bool { return visit(rowKey[len(prefix.Bytes):], value) })
}

// SplitName takes apart a name that Scan gave. It gives nothing if that is malformed.
func SplitName(name []byte) (key, id []byte) {
	r := wire.NewReader(name)
	return r.Blob(), r.Rest()
}
