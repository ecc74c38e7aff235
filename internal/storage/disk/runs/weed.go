package runs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A scan must pass every deletion in its range, and the rows that those hide. They can be far too few bytes to bring about
// a merge of the whole table, and yet be all that a queue's scans ever meet. So the store weeds: where a range of names is
// mostly dead, it cuts the range out of every run, and writes the live rows again. That changes only the bounds of pieces.
//
// Writes and scans name suspects, which are places to look at. One that is lost costs only time, until a scan names another.

const (
	// A row's weight is its size and this, which is what a scan could have copied in the time that it takes to pass one.
	rowWeight = 64
	// A range is weeded if its dead rows weigh this many times as much as the live ones. It trades writes against scans.
	deadPerLive = 2
	// Every so many holes in a table's files add tuning.leastWeeded to what the next must gain, since each lengthens the catalog.
	holesPerDoubt = 64
	// mostSuspectBytes bounds the memory of one table's suspects.
	mostSuspectBytes = 256 << 10
)

// suspects is a set of names in one table.
type suspects struct {
	names map[string]struct{}
	bytes int
}

func (p *planner) suspect(prefix []byte, names ...[]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := &p.noteAt(prefix).suspects
	for _, name := range names {
		if _, known := own.names[string(name)]; known || own.bytes >= mostSuspectBytes {
			continue
		}
		if own.names == nil {
			own.names = map[string]struct{}{}
		}
		own.names[string(name)] = struct{}{}
		own.bytes += rowWeight + len(name)
	}
}

// take returns them in order, and leaves none.
func (s *suspects) take() (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(s.names)) {
		names = append(names, []byte(name))
	}
	*s = suspects{}
	return names
}

// drawsSuspect is asked of each deletion that is written. A range that is worth weeding has had about sixteen drawn.
// Chance needs no memory of earlier checkpoints, and no pattern of writes can dodge it.
func (t tuning) drawsSuspect() bool { return rand.Int64N(1+t.leastWeeded/rowWeight/16) == 0 }

func (r *row) weight() int64 { return rowWeight + int64(len(r.name)+len(r.value)) }

// weightWithHidden is that of the present row, and of those that it hides.
func (m *merged) weightWithHidden() int64 {
	total := m.weight()
	for _, older := range m.open[1:] {
		if !bytes.Equal(older.name, m.name) {
			break
		}
		total += older.weight()
	}
	return total
}

// notePassed is for a scan that is at a deletion.
func (s *tableScan) notePassed() {
	planner := s.version.planner
	if planner == nil {
		return
	}
	if s.deadWeight += s.rows.weightWithHidden(); s.deadWeight >= planner.leastWeeded {
		s.deadWeight = 0
		planner.suspect(s.table.Start, s.rows.name)
	}
}

// weeding is one step's work on a table's suspects.
type weeding struct {
	store *Store
	table *table
	// leastGain is what a range must have, of dead weight beyond deadPerLive times the live.
	leastGain int64
	// budget is the weight that the step may still look at. Other merges of the table wait for it.
	budget int64
	// The names before passed have been dealt with.
	passed []byte

	cleared []names // in order, and apart
	kept    []names // those of them that had live rows
	out     *writer
	left    [][]byte // suspects for the next step
}

// weed does the work of a step that has suspects, and returns what commits it.
func (s *Store) weed(next step) (commit func(), err error) {
	w := &weeding{store: s, table: next.table, budget: mostPassedPerPiece * s.tuning.leastPieceBytes}
	w.leastGain = s.tuning.leastWeeded * int64(1+next.table.holes()/holesPerDoubt)
	w.budget = max(w.budget, 4*w.leastGain)
	for _, suspect := range next.suspects {
		switch {
		case err != nil || bytes.Compare(suspect, w.passed) < 0:
		case w.budget <= 0:
			w.left = append(w.left, suspect)
		default:
			err = w.examine(suspect)
		}
	}
	var done progress
	done.made, err = finishUnless(err, w.out)
	return func() {
		if len(w.cleared) > 0 {
			s.commitProgress(done, func(e *edit) { e.applyWeeding(w, done.made) })
		}
		s.planner.suspect(w.table.Start, w.left...)
	}, err
}

// examine weeds the range around a name, if that is worth it.
func (w *weeding) examine(suspect []byte) error {
	most := max(w.budget/2, 2*w.leastGain)
	before, err := w.reach(names{w.passed, suspect}, disk.Descending, most)
	if err != nil {
		return err
	}
	after, err := w.reach(names{from: suspect}, disk.Ascending, most)
	if err != nil {
		return err
	}
	found := names{suspect, suspect}
	if before.gain > 0 {
		found.from = before.last
	}
	if after.gain > 0 {
		found.to = only(after.last).to
	}
	// A suspect can outlive its row. Pieces may be appended beyond the table's end before the step is committed.
	found = found.within(names{to: endOf(w.table.runs)})
	if before.gain+after.gain < w.leastGain {
		w.passed = found.to
		return nil
	}
	if before.unfinished {
		w.left = append(w.left, found.from)
	}
	if after.unfinished {
		w.left = append(w.left, found.to)
	}
	w.passed = found.to
	w.cleared = append(w.cleared, found)
	if !before.hasLive && !after.hasLive {
		return nil
	}
	w.kept = append(w.kept, found)
	return w.walk(query{names: found, access: sweeping}, func(rows *merged) bool {
		if rows.deleted {
			return true
		}
		if w.out == nil {
			w.out = w.store.newWriter(forMerge)
		}
		w.out.add(*rows.row)
		return w.out.err == nil
	})
}

// extent is how far it pays to weed in one direction.
type extent struct {
	last    []byte // name
	gain    int64
	hasLive bool
	// unfinished means that it might have paid to go further.
	unfinished bool
}

// reach looks at rows of about so much weight at most. Among live rows it soon gives up.
func (w *weeding) reach(within names, order disk.Order, most int64) (best extent, err error) {
	if within.empty() {
		return best, nil
	}
	var gain, weight int64
	metLive := false
	err = w.walk(query{names: within, order: order, access: fetching}, func(rows *merged) bool {
		own := rows.weightWithHidden()
		weight += own
		if !rows.deleted {
			gain -= deadPerLive * rows.weight()
			metLive = true
		} else if gain += own; gain > best.gain {
			best.last, best.gain, best.hasLive = append(best.last[:0], rows.name...), gain, metLive
		}
		best.unfinished = weight >= most
		return !best.unfinished && best.gain-gain <= w.store.tuning.leastWeeded/8+best.gain/8
	})
	w.budget -= weight
	return best, err
}

// walk goes at the pace of merges.
func (w *weeding) walk(asked query, visit func(*merged) bool) (err error) {
	var rows merged
	rows.start(w.table.runs, asked)
	defer rows.close()
	var paid int64
	for err == nil && rows.next() && visit(&rows) {
		err = w.store.keepPace(&rows, &paid)
	}
	if rows.err != nil {
		return TableError{w.table.Start, rows.err}
	}
	return err
}

// applyWeeding leaves alone the runs that have come since the step began, and puts the live rows right below those.
// The file is nil if there were none.
func (e *edit) applyWeeding(w *weeding, made *file) {
	t := e.table(w.table.Start)
	if t.lineage != w.table.lineage {
		return
	}
	runs, seen := slices.Clone(t.runs), len(w.table.runs)
	for position := range seen {
		for _, gone := range w.cleared {
			runs[position] = runs[position].without(gone)
		}
	}
	if made != nil {
		// A merge's input must get no name that the merge has passed.
		top := seen - 1
		if _, free := w.table.unfinished(); top < free || runs[top].tier == baseTier {
			top++
			runs = slices.Insert(runs, top, run{})
		}
		pieces := slices.Clone(runs[top].pieces)
		for _, each := range w.kept {
			pieces = append(pieces, piece{wholePiece(made).within(each), made})
		}
		slices.SortFunc(pieces, func(a, b piece) int { return bytes.Compare(a.from, b.from) })
		runs[top].pieces = pieces
	}
	e.replace(t, runs, t.lineage)
}
