package table

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// ElementWork is what a Tally counts for an element beyond its bytes.
const ElementWork = 160

// Tally counts, in bytes, the rows that one transaction's commands go through. Every scan and every lookup
// of a record passes here, so no command is exempt.
type Tally struct {
	// Scanned counts the rows that a reader would be shown, and Fetched the bytes of the elements that were asked for by name.
	// They go only by what the keys hold, so a log may act on them. That makes this counting part of its format.
	Scanned, Fetched int
	// Passed counts every row that was looked at, tombstones and hidden elements included. It depends on what is cached.
	Passed int

	// Nobody is charged for rows that they cannot see. Surveys keep those from being passed over and over.
	wasted  map[string]int
	surveys map[string]*survey
	// These do the same for the score rows that have been removed, which no scan visits.
	removedScores map[string]int
	scores        map[string]*roster
	// Nor is anybody charged for the stamps that expiry needs.
	stamps map[string]*stampIndex
}

// BeginTally has the table count in a tally, from zero, until EndTally.
func (t *Table) BeginTally(tally *Tally) {
	*tally = Tally{}
	t.tally = tally
}

// EndTally leaves the counts as they are.
func (t *Table) EndTally() {
	*t.tally = Tally{Scanned: t.tally.Scanned, Fetched: t.tally.Fetched, Passed: t.tally.Passed}
	t.tally = nil
}

// tally returns nil outside a transaction.
func (r *Record) tally() *Tally {
	if r.table == nil { // as in a record from TryRead
		return nil
	}
	return r.table.tally
}

// WorkToScan returns the most that a Tally charges for going once through the key's elements.
func (r *Record) WorkToScan() int { return ElementWork*r.LiveElements() + r.liveBytes }

func workOf(row *cell.Part) int {
	return ElementWork + ElementFraming + len(row.Name) + row.Cell.Size()
}

func (t *Tally) waste(key []byte, work int) {
	if work == 0 {
		return
	}
	if t.wasted == nil {
		t.wasted = map[string]int{}
	}
	t.wasted[string(key)] += work
}

// showing reports whether an element counts as live, if each origin's writes are shown from some stamps on.
func showing(element *cell.Cell, from *cell.Stamps) bool {
	hides, shows := element.Hiding(from)
	return shows || !hides && element.Live()
}

// rowSource is a way to go through some of a key's rows.
type rowSource func(start, end string, order disk.Order, visit func(cell.Part) bool)

// charge goes through some rows, and counts them.
func (t *Tally) charge(r *Record, rows rowSource, start, end string, order disk.Order, visit func(cell.Part) bool) {
	unseen := 0
	rows(start, end, order, func(row cell.Part) bool {
		work := workOf(&row)
		t.Passed += work
		if isScoreRow(row.Name) || showing(&row.Cell, &r.cover.From) {
			t.Scanned += work
		} else {
			unseen += work
		}
		return visit(row)
	})
	t.waste(r.key, unseen)
}

// overlook is charge for a scan that would not have been made if the key held only what it shows.
func (t *Tally) overlook(r *Record, rows rowSource, start, end string, visit func(cell.Part) bool) {
	before := t.Passed
	rows(start, end, disk.Ascending, func(row cell.Part) bool {
		t.Passed += workOf(&row)
		return visit(row)
	})
	t.waste(r.key, t.Passed-before)
}
