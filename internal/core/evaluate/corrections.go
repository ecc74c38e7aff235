package evaluate

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A log goes on adding to a count past a deadline that it has not heard of. From version.Sixth the regions correct that as they
// find it out, by writes of their own: a split of another log's total (cell/split.go), and a lease for their own increments (cell/window.go).

// Splits returns those that a region should write once it has merged some parts. It must come before that merge.
func Splits(record *table.Record, parts []cell.Part, own cell.Origin) (splits []cell.Part) {
	for index := range parts {
		part := &parts[index]
		if !part.Cell.AddsElsewhere(own) {
			continue
		}
		plain, held := record.Cell(""), record.Cell(part.Name)
		if split := plain.Splitting(&held, &part.Cell); !split.IsZero() {
			splits = append(splits, cell.Part{Name: strings.Clone(part.Name), Cell: split})
		}
	}
	return splits
}

// OutlivesWindow reports whether a region should give its increments of a key a lease.
func OutlivesWindow(record *table.Record, own cell.Origin) bool {
	plain := record.Cell("")
	return record.LiveElements() == 0 && plain.OutlivesWindow(own)
}

// Correct returns the write of such a lease, and of those splits that the key still needs.
func Correct(record *table.Record, splits []cell.Part, by cell.Author) []cell.Part {
	w := Writer{record: record, by: by}
	for _, part := range splits {
		if needed := part.Cell.SplitsFor(record.Cell(part.Name)); !needed.IsZero() {
			w.put(part.Name, needed)
		}
	}
	if OutlivesWindow(record, by.Origin) {
		plain, found := record.Cell(""), w.found()
		w.putPlain(plain.Adding(by, found))
	}
	return w.parts
}
