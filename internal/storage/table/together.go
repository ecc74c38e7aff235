package table

import "github.com/quayside/tidemark/internal/model/keytype"

// A checkpoint may take all of a tiny collection, and not only what has changed. A fetch then finds it in one place, where it
// would read a block of each checkpoint that had changed it. That writes several times as much, so it pays only in a
// table whose collections are fetched about as often as they are saved.

// turnover counts tiny collections. Each checkpoint halves the counts.
type turnover struct{ fetched, saved int }

func (t *turnover) age() { t.fetched, t.saved = t.fetched/2, t.saved/2 }

// tiny is false for a collection that is not wholly in memory.
func (r *Record) tiny() bool {
	const mostBytes = 1 << 10
	return r.elementCount > 0 && r.knownFrom == "" && r.elementBytes <= mostBytes && r.live[keytype.SortedSet] == 0
}

// keepTogether follows a record's first change since the last checkpoint.
func (r *Record) keepTogether() {
	t := r.table
	if !r.tiny() {
		return
	}
	if t.turnover.saved++; t.turnover.saved > 2*t.turnover.fetched || !t.Partial() {
		return
	}
	for index := range r.elements {
		if held := &r.elements[index]; len(held.row) > 0 && held.savedBy <= t.begun && held.name < scoreRows {
			t.write(r.key, held.name, held.row)
		}
	}
}
