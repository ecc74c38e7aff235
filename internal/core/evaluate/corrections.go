package evaluate

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A merge can show that concurrent writes have left something to last too long. From version.Sixth a region corrects that by
// a write of its own: a split of another log's total (cell/split.go), or the end of a term of the strong log's (cell/strong_terms.go).

// Review is what a region notes of a key before a merge, to tell whether that calls for a correction.
type Review struct {
	Splits     []cell.Part
	strongTerm hlc.Timestamp
}

// ReviewMerge comes before some parts are merged.
func ReviewMerge(record *table.Record, parts []cell.Part, own cell.Origin) Review {
	if !record.Leased() {
		return Review{}
	}
	plain := record.Cell("")
	return Review{splitsFor(record, parts, own), plain.StrongTermInForce()}
}

// Calls comes after the merge.
func (r Review) Calls(record *table.Record) bool {
	if !record.Leased() {
		return false
	}
	plain := record.Cell("")
	term := plain.StrongTermInForce()
	return r.Splits != nil || (term != 0 && term != r.strongTerm)
}

func splitsFor(record *table.Record, parts []cell.Part, own cell.Origin) (splits []cell.Part) {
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

// Correct returns the write of whatever a key still needs, of some splits and of the end of a strong term.
func Correct(record *table.Record, splits []cell.Part, by cell.Author) []cell.Part {
	w := Writer{record: record, by: by}
	for _, part := range splits {
		if needed := part.Cell.SplitsFor(record.Cell(part.Name)); !needed.IsZero() {
			w.put(part.Name, needed)
		}
	}
	plain := record.Cell("")
	if plain.StrongTermInForce() != 0 {
		if ending := plain.EndingStrongTerms(firstStrongWrite(record)); !ending.IsZero() {
			w.putPlain(ending)
		}
	}
	return w.parts
}

func firstStrongWrite(record *table.Record) hlc.Timestamp {
	plain := record.Cell("")
	first := plain.FirstStrongWrite()
	start, end := table.AllNames()
	record.Scan(start, end, disk.Ascending, func(part cell.Part) bool {
		first = min(first, part.Cell.FirstStrongWrite())
		return true
	})
	return first
}
