package agreed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

// replayNotes makes the changes to rows that went with an offer's lost writes, and reports true, if its notes
// account for all of those. Otherwise it changes nothing. It must come before the cells are merged.
//
// Each note names the increment before its own. So an unbroken chain from the last one here lists every command
// that has written the count since, and starts from the rows that are here.
func (m *Machine) replayNotes(record *table.Record, cells cell.Delta) bool {
	if !slices.ContainsFunc(cells.Parts, func(part cell.Part) bool { return strings.HasPrefix(part.Name, table.Notes) }) {
		return false
	}
	held := record.Cell("")
	notes, rest := splitNotes(cells.Parts)
	notes = slices.DeleteFunc(notes, func(note reservation.Note) bool { return note.Stamp <= held.LastStrongIncrement() })
	slices.SortFunc(notes, func(a, b reservation.Note) int { return cmp.Compare(a.Stamp, b.Stamp) })
	last, noted := held.LastStrongIncrement(), []hlc.Timestamp(nil)
	for _, note := range notes {
		if note.Previous != last {
			return false
		}
		last, noted = note.Stamp, append(noted, note.Stamp)
	}
	if len(notes) == 0 || len(rest) != 1 || rest[0].Name != "" {
		return false
	}
	if count := rest[0].Cell; count.LastStrongIncrement() != last || !count.OnlyAddsTo(held, noted) {
		return false
	}
	m.forgoUncountedTime()
	for _, note := range notes {
		m.book.Replay(cells.Key, note)
	}
	return true
}

// expectNotes starts to fetch the rows that an offer's notes name.
func (m *Machine) expectNotes(store disk.Store, cells cell.Delta) {
	for _, part := range cells.Parts {
		note, _ := noteIn(part)
		for _, id := range note.IDs {
			m.book.Expect(store, cells.Key, id)
		}
	}
}

// splitNotes leaves a note that cannot be read among the rest.
func splitNotes(parts []cell.Part) (notes []reservation.Note, rest []cell.Part) {
	for _, part := range parts {
		if note, isNote := noteIn(part); isNote {
			notes = append(notes, note)
		} else {
			rest = append(rest, part)
		}
	}
	return notes, rest
}

func noteIn(part cell.Part) (note reservation.Note, isNote bool) {
	encoded, isNote := strings.CutPrefix(part.Name, table.Notes)
	if !isNote {
		return note, false
	}
	note, err := reservation.DecodeNote([]byte(encoded))
	return note, err == nil
}
