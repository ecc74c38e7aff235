package table

import (
	"bytes"
	"slices"
	"sort"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/span"
)

// Folded returns a stored table as it will be once its layers have been folded, for one goroutine outside the core.
//
// It folds a few keys at a time, in a table of its own that is then thrown away, so the rows are those of the real fold.
// Both functions must read the same frozen store as s. Layers is called at the first read, and open for each such table.
func (s Stored) Folded(like *Cache, layers func() []*Layer, open func(*Cache) *Table) Stored {
	rows := &foldedRows{stored: s.Space, secrets: like.secrets, openLayers: layers, open: open}
	return Stored{disk.Space{Reader: rows, Prefix: s.Prefix}}
}

// Folds reports whether the table came from Folded, so that each key may take a search of the disk.
func (s Stored) Folds() bool {
	_, folds := s.Reader.(*foldedRows)
	return folds
}

type foldedRows struct {
	stored     disk.Space
	secrets    Secrets
	openLayers func() []*Layer
	open       func(*Cache) *Table

	layers []*Layer
	latest stretch
}

// stretch is some rows whose keys lie within one block of each layer, and what folding changes among them, in order.
type stretch struct {
	disk.Span
	changes []disk.Change
}

func (s stretch) changesFrom(row []byte) []disk.Change {
	first, _ := slices.BinarySearchFunc(s.changes, row, func(c disk.Change, row []byte) int { return bytes.Compare(c.Key, row) })
	return s.changes[first:]
}

// Get implements disk.Reader.
func (f *foldedRows) Get(row []byte) (value []byte, found bool) {
	if changes := f.stretchAt(row).changesFrom(row); len(changes) > 0 && bytes.Equal(changes[0].Key, row) {
		return bytes.Clone(changes[0].Value), changes[0].Action == disk.Put
	}
	return f.stored.Get(row)
}

// Scan implements disk.Reader, in the one order that Stored uses.
func (f *foldedRows) Scan(rows disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	if order != disk.Ascending {
		panic("table: a folded table is read only in ascending order")
	}
	for more := true; more && bytes.Compare(rows.Start, rows.End) < 0; {
		next := f.stretchAt(rows.Start)
		part := disk.Span{Start: rows.Start, End: earlierRow(rows.End, next.End)}
		changes := next.changesFrom(part.Start)
		more = f.scanChanged(part, changes[:len(changes)-len(next.changesFrom(part.End))], visit)
		rows.Start = part.End
	}
}

// scanChanged visits some stored rows as their changes leave them, and reports whether visit wants more.
func (f *foldedRows) scanChanged(rows disk.Span, changes []disk.Change, visit func(key, value []byte) bool) (more bool) {
	more = true
	visitNextChange := func() {
		more = changes[0].Action != disk.Put || visit(changes[0].Key, changes[0].Value)
		changes = changes[1:]
	}
	f.stored.Scan(rows, disk.Ascending, func(key, value []byte) bool {
		replaced := false
		for more && len(changes) > 0 && bytes.Compare(changes[0].Key, key) <= 0 {
			replaced = bytes.Equal(changes[0].Key, key)
			visitNextChange()
		}
		more = more && (replaced || visit(key, value))
		return more
	})
	for more && len(changes) > 0 {
		visitNextChange()
	}
	return more
}

func earlierRow(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }

func laterRow(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }

func hasRow(rows disk.Span, row []byte) bool {
	return bytes.Compare(rows.Start, row) <= 0 && bytes.Compare(row, rows.End) < 0
}

func (f *foldedRows) rowsOf(key []byte) disk.Span {
	return disk.Prefixed(appendRowKey(nil, f.stored, key, ""))
}

// stretchAt returns the stretch that has one of the table's rows.
func (f *foldedRows) stretchAt(row []byte) stretch {
	if hasRow(f.latest.Span, row) {
		return f.latest
	}
	if f.layers == nil {
		f.layers = f.openLayers()
	}
	rows := f.stored.Span()
	var blocks [][]byte
	for _, layer := range f.layers {
		endOf := func(block int) []byte { return f.rowsOf(layer.Rows.LastKey(block)).End }
		block := max(layer.Passed, sort.Search(layer.Rows.Len(), func(block int) bool { return bytes.Compare(endOf(block), row) > 0 }))
		if block > layer.Passed {
			rows.Start = laterRow(rows.Start, endOf(block-1))
		}
		if block < layer.Rows.Len() {
			rows.End = earlierRow(rows.End, endOf(block))
			blocks = append(blocks, layer.Rows.Block(block))
		}
	}
	f.latest = stretch{rows, f.fold(rows, blocks)}
	return f.latest
}

// fold returns the changes that the keys of some blocks make to some rows.
func (f *foldedRows) fold(rows disk.Span, blocks [][]byte) (changes []disk.Change) {
	const cacheBytes = 64 << 10 // a cache keeps what has changed, whatever its budget
	scratch := f.open(NewCache(cacheBytes, f.secrets, nil))
	scratch.SetLayers(f.layers)
	for _, block := range blocks {
		for fragments := wire.NewReader(block); fragments.More(); {
			if key := span.NextFragment(fragments).Key; hasRow(rows, scratch.keyOf(key, "")) {
				scratch.Record(key)
			}
		}
	}
	batch := new(disk.Batch)
	scratch.Checkpoint(batch)
	_, settled := batch.Settle(func() {}) // a table deletes its rows one by one
	for change := range settled {
		if hasRow(rows, change.Key) {
			change.Key = bytes.Clone(change.Key) // it is only lent
			changes = append(changes, change)
		}
	}
	return changes
}
