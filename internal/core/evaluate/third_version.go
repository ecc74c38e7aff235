package evaluate

import (
	"math"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the rules that version.Fourth replaced. Each destroys more than it should, but an entry of an
// earlier version must give the same rows on every replica, whichever release applies it.

func (w *Writer) beforeFourth() bool { return w.Version != 0 && w.Version < version.Fourth }

// removal returns what a DEL or an HDEL writes over a cell.
func (w *Writer) removal(old cell.Cell) cell.Cell {
	if w.beforeFourth() {
		return old.Delete(w.by)
	}
	return old.Remove(w.by)
}

// discardHidden retracts the types that a collection hides.
func (w *Writer) discardHidden(shown keytype.Type) {
	if w.beforeFourth() {
		w.keepOnly(shown)
	}
}

// excused returns as much of a key's extent as a write may leave past the limits.
func (w *Writer) excused(held extent) extent {
	if w.beforeFourth() {
		return extent{kept: held.kept}
	}
	if w.Scripted {
		held.kept = math.MaxInt
	}
	return held
}

// beforeWriteInThird settles a deadline that a write's stamp has reached, whatever the write then does.
func beforeWriteInThird(record *table.Record, stamp hlc.Timestamp) []cell.Part {
	deadline := record.Deadline()
	if !deadline.Pending() {
		return nil
	}
	empty := heldType(record) == keytype.None
	switch {
	case !reached(deadline, stamp) && !empty:
		return nil
	case !reached(deadline, stamp) || record.Outlived():
		return advance(record, cell.Cleared)
	case empty:
		return Mark(record, stamp)
	}
	return retractAll(record, cell.Lapsed)
}
