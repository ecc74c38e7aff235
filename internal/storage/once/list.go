package once

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// MostListed bounds the ids of one key that go from one log to another.
const MostListed = 64

// mostListedBytes bounds what is remembered for each. Only a reply that holds a key's value can be larger.
const mostListedBytes = 4 << 10

// Row is an id's name, and what is remembered for it.
type Row struct{ Name, Value []byte }

// Equal reports whether two rows have the same name and value.
func (r Row) Equal(other Row) bool {
	return bytes.Equal(r.Name, other.Name) && bytes.Equal(r.Value, other.Value)
}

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
	if l.Whole && len(l.Rows) < MostListed && len(value) <= mostListedBytes {
		l.Rows = append(l.Rows, Row{bytes.Clone(name), bytes.Clone(value)})
	} else {
		*l = List{}
	}
	return l.Whole
}

// Generation numbers the ids that are being remembered now. They will all be forgotten together.
func (l *Ledger) Generation() uint64 { return l.number }

// MayList reports false only if the ledger has no id for a key.
func (l *Ledger) MayList(key []byte) bool {
	checksum := checksumOf(key)
	return l.current.mayHoldKey(checksum) || l.previous.mayHoldKey(checksum)
}

// List lists those of a key's ids whose names have a prefix, and leaves that out. It is of the ids that the ledger has now,
// but finish does the searching. If stored is a view that was frozen now, finish may be called later and outside the core.
func (l *Ledger) List(stored disk.Reader, key, namePrefix []byte) (finish func() List) {
	return l.listFrom(l.number-1, stored, key, namePrefix)
}

// ListCurrent is List for the current generation alone.
func (l *Ledger) ListCurrent(stored disk.Reader, key, namePrefix []byte) (finish func() List) {
	return l.listFrom(l.number, stored, key, namePrefix)
}

func (l *Ledger) listFrom(oldest uint64, stored disk.Reader, key, namePrefix []byte) (finish func() List) {
	checksum := checksumOf(key)
	var prefixes [][]byte
	for index, g := range [...]*generation{&l.previous, &l.current} {
		if number := l.number - 1 + uint64(index); number >= oldest && g.mayHoldKey(checksum) {
			prefixes = append(prefixes, bytes.Clone(l.keyOf(number, key, namePrefix)))
		}
	}
	inMemory := [...]recent{l.saving, l.unsaved.frozenFor(checksum)}
	return func() List {
		all := List{Whole: true}
		for _, prefix := range prefixes {
			put := func(rowKey, value []byte) bool { return all.put(rowKey[len(prefix):], value) }
			if all.Whole {
				stored.Scan(disk.Prefixed(prefix), disk.Ascending, put)
			}
			for _, rows := range inMemory {
				rows.each(checksum, prefix, put)
			}
		}
		return all
	}
}
