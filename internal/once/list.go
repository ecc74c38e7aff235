package once

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/quayside/tidemark/internal/disk"
	"github.com/quayside/tidemark/internal/wire"
)

// MostListed bounds the ids of one key that go from one log to another.
const MostListed = 64

// Row is an id's name, and what is remembered for it.
type Row struct{ Name, Value []byte }

// List has all of a key's ids if it is whole, and otherwise tells nothing of them.
type List struct {
	Whole bool
	Rows  []Row
}

// Encode writes the list.
func (l List) Encode(w *wire.Writer) {
	if w.Bool(l.Whole); l.Whole {
		w.Count(len(l.Rows))
		for _, row := range l.Rows {
			w.Blob(row.Name)
			w.Blob(row.Value)
		}
	}
}

// DecodeList reads what Encode wrote.
func DecodeList(r *wire.Reader) (l List) {
	if l.Whole = r.Bool(); l.Whole {
		for range r.Count() {
			l.Rows = append(l.Rows, Row{r.Blob(), r.Blob()})
		}
	}
	return l
}

// put replaces any row of the same name, and reports whether the list is still whole.
func (l *List) put(name, value []byte) bool {
	l.Rows = slices.DeleteFunc(l.Rows, func(row Row) bool { return bytes.Equal(row.Name, name) })
	if l.Whole && len(l.Rows) < MostListed {
		l.Rows = append(l.Rows, Row{bytes.Clone(name), bytes.Clone(value)})
	} else {
		*l = List{}
	}
	return l.Whole
}

// List lists those of a key's ids whose names have a prefix, and leaves that out. It takes the ones in memory now, and finish
// adds the ones that the store has now, from stored. If that is a frozen view, finish may be called later and outside the core.
func (l *Ledger) List(stored disk.Reader, key, namePrefix []byte) (finish func() List) {
	inMemory, checksum := List{Whole: true}, crc32.ChecksumIEEE(key)
	var prefixes [][]byte
	for age, g := range [...]*generation{&l.previous, &l.current} {
		if g.count > 0 {
			prefix := bytes.Clone(l.keyOf(l.number-1+uint64(age), key, namePrefix))
			prefixes = append(prefixes, prefix)
			for _, rows := range [...]recent{l.saving, l.unsaved} {
				rows.each(checksum, prefix, func(rowKey, value []byte) bool { return inMemory.put(rowKey[len(prefix):], value) })
			}
		}
	}
	return func() List {
		all := List{Whole: inMemory.Whole}
		for _, prefix := range prefixes {
			if all.Whole {
				stored.Scan(disk.Prefixed(prefix), disk.Ascending, func(rowKey, value []byte) bool { return all.put(rowKey[len(prefix):], value) })
			}
		}
		for _, row := range inMemory.Rows {
			all.put(row.Name, row.Value)
		}
		return all
	}
}
