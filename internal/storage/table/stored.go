package table

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Stored is a table as a checkpoint left it on disk. Reading it touches no
// cache, so it may be done outside the core.
type Stored struct{ disk.Space }

// Stored returns the table as the latest checkpoint left it.
func (t *Table) Stored() Stored { return Stored{t.space} }

// Place returns where a cell comes in a stored table. Places sort as the rows do.
func Place(key []byte, name string) string {
	var room [128]byte // most places are then allocated only once
	return string(appendRowKey(room[:0], disk.Space{}, key, name))
}

// KeyAt returns the key that a place is in.
func KeyAt(place string) string {
	key, _ := splitRowName([]byte(place))
	return string(key)
}

// Has reports whether the table has any cell of a key.
func (s Stored) Has(key []byte) bool {
	_, found := s.Get(appendRowKey(nil, s.Space, key, ""))
	return found
}

// Cell returns one of a key's cells.
func (s Stored) Cell(key []byte, name string) cell.Cell {
	row, found := s.Get(appendRowKey(nil, s.Space, key, name))
	if !found {
		return cell.Cell{}
	}
	return cellIn(name, row)
}

func cellIn(name string, row []byte) cell.Cell {
	if name != "" {
		return decodeElement(row)
	}
	var own head
	own.load(row)
	return own.value
}

// Cells visits the cells, tombstones included, from a place on, until visit
// returns false. What visit gets is valid only during the call.
func (s Stored) Cells(from string, visit func(key []byte, part cell.Part) bool) {
	s.Scan(disk.Span{Start: s.Key([]byte(from)), End: s.Span().End}, disk.Ascending, func(rowKey, row []byte) bool {
		key, name := splitRowName(rowKey[len(s.Prefix):])
		return isScoreRow(name) || visit(key, cell.Part{Name: name, Cell: cellIn(name, row)})
	})
}

// Keys is like Cells, but visits each key once, and skips the elements of all but the smallest collections unread.
// The record knows only the key's plain value and the sizes of its collections.
func (s Stored) Keys(from string, visit func(key []byte, record *Record) bool) {
	// To pass over so much costs less than to seek in every file of the store.
	const mostPassedRows, mostPassedBytes = 64, 16 << 10
	for start := s.Key([]byte(from)); start != nil; {
		span := disk.Span{Start: start, End: s.Span().End}
		start = nil
		s.Scan(span, disk.Ascending, func(rowKey, row []byte) bool {
			key, name := splitRowName(rowKey[len(s.Prefix):])
			if name != "" {
				return true
			}
			var record Record
			record.head.load(row)
			more := visit(key, &record)
			if more && record.elementCount > 0 && (record.rowCount() > mostPassedRows || record.liveBytes+record.hiddenBytes > mostPassedBytes) {
				start = disk.Prefixed(rowKey).End
			}
			return more && start == nil
		})
	}
}
