package reservation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Image is a book as a checkpoint left it on disk, with some later changes. It may be used outside the core.
type Image struct {
	rows  disk.Space
	later map[string]Row
	names []string // of later, in order, or nil if they have yet to be sorted
	// At the checkpoint the book's time was now, and the log's clock was clock.
	now, clock hlc.Timestamp
}

// Image is for a book that has just been restored, from a checkpoint at which the log had this clock.
func (b *Book) Image(clock hlc.Timestamp) *Image {
	return &Image{rows: b.rows.space, later: map[string]Row{}, now: b.held.now, clock: clock}
}

// Amend adds a change that Book.OnChange was shown.
func (m *Image) Amend(name string, row Row) {
	m.later[name] = row
	m.names = nil
}

// Export visits the rows in the order of their names, from one on, until visit returns false.
// They are in the form that Book.Import takes: a held row is due at a real time, and no other time is given.
// Doubted gives the stamp up to which a key's rows are in doubt even without a mark.
func (m *Image) Export(from string, doubted func(key []byte) hlc.Timestamp, visit func(name string, row Row) bool) {
	var markName string
	var mark Row
	m.scan(from, func(name string, row Row) bool {
		key, id := SplitName([]byte(name))
		if len(id) == 0 || row.State == Absent {
			return true
		}
		if own := name[:len(name)-len(id)]; own != markName {
			markName = own
			mark = m.get(own)
			mark.MadeAt = max(mark.MadeAt, doubted(key))
		}
		exported := Row{State: row.State, Amount: row.Amount}
		if mark.covers(row) {
			exported.State = InDoubt
		} else if row.State == Held {
			exported.Due = m.clock.Add(row.Due.Sub(m.now))
		}
		return visit(name, exported)
	})
}

// Import adds a row from Image.Export, by a write with this stamp.
func (b *Book) Import(key, id []byte, row Row, stamp hlc.Timestamp) {
	row.MadeAt = stamp
	if row.State != Held {
		b.Keep(key, id, row, row.State)
		return
	}
	row.Due = b.held.now.Add(row.Due.Sub(cmp.Or(b.AgedTo, stamp))) // a stamp may be ahead of the time
	b.Put(key, id, row)
}

func (m *Image) get(name string) Row {
	if row, changed := m.later[name]; changed {
		return row
	}
	return storedRow(m.rows.Get(m.rows.Key([]byte(name))))
}

// scan merges the stored rows with the later ones.
func (m *Image) scan(from string, visit func(name string, row Row) bool) {
	if m.names == nil {
		m.names = slices.Sorted(maps.Keys(m.later))
	}
	first, _ := slices.BinarySearch(m.names, from)
	later := m.names[first:]
	more := true
	span := disk.Span{Start: m.rows.Key([]byte(from)), End: m.rows.Span().End}
	m.rows.Scan(span, disk.Ascending, func(rowKey, value []byte) bool {
		name := string(rowKey[len(m.rows.Prefix):])
		for ; more && len(later) > 0 && later[0] <= name; later = later[1:] {
			more = visit(later[0], m.later[later[0]])
		}
		if _, changed := m.later[name]; more && !changed {
			more = visit(name, storedRow(value, true))
		}
		return more
	})
	for ; more && len(later) > 0; later = later[1:] {
		more = visit(later[0], m.later[later[0]])
	}
}
