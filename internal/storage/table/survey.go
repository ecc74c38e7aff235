package table

import (
	"strings"

	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A key of ten fields may have a hundred thousand tombstones or hidden elements, and a transaction may go through it a
// thousand times. So once a transaction has spent about one pass on such rows, it sorts the key's elements into a survey,
// from which each later scan takes only those that it wants. That changes no answer and no charge, and is not stored.

// leastWasted is less work than is worth a survey.
const leastWasted = 1024 * ElementWork

// survey has copies of a key's elements, without its tombstones.
type survey struct {
	// An element is in both if only some of its writes are hidden.
	shown, hiding roster
	// hiddenScores has the score rows that the wholly hidden members of a sorted set would have.
	hiddenScores roster
}

// roster is some rows, by name.
type roster struct{ rows btree.Map[string, []byte] }

func (s *roster) put(name string, row []byte, belongs bool) {
	if belongs {
		s.rows.Set(name, row)
	} else {
		s.rows.Delete(name)
	}
}

func (s *roster) scan(start, end string, order disk.Order, visit func(cell.Part) bool) {
	offer := func(name string, row []byte) bool { return (&element{name: name, row: row}).offer(visit) }
	if order == disk.Ascending {
		s.rows.Ascend(start, func(name string, row []byte) bool { return name < end && offer(name, row) })
	} else {
		s.rows.Descend(end, func(name string, row []byte) bool { return name == end || name >= start && offer(name, row) })
	}
}

// note must be called whenever an element changes, or what is shown of it does.
func (s *survey) note(name string, old, updated *cell.Cell, from *cell.Stamps) {
	var row wire.Writer
	updated.Encode(&row)
	hides, shows := updated.Hides(from), showing(updated, from)
	name = strings.Clone(name)
	s.shown.put(name, row.Bytes, shows)
	s.hiding.put(name, row.Bytes, hides)
	if strings.HasPrefix(name, SortedMembers) {
		s.hiddenScores.put(scoreNameOf(name, *old), nil, false)
		s.hiddenScores.put(scoreNameOf(name, *updated), scoreRow, hides && !shows)
	}
}

// surveyed returns the key's survey, or nil if it has none.
func (r *Record) surveyed() *survey {
	if tally := r.tally(); tally != nil {
		return tally.surveys[string(r.key)]
	}
	return nil
}

// surveyIfDue is surveyed, but first makes one if enough has been wasted.
func (r *Record) surveyIfDue() *survey {
	tally, made := r.tally(), r.surveyed()
	if tally == nil || made != nil || tally.wasted[string(r.key)] < max(leastWasted, r.effortToScan()/2) {
		return made
	}
	made = new(survey)
	tally.overlook(r, r.scanRows, firstName, scoreRows, func(part cell.Part) bool {
		if part.Cell.Live() {
			made.note(part.Name, new(cell.Cell), &part.Cell, &r.cover.From)
		}
		return true
	})
	if tally.surveys == nil {
		tally.surveys = map[string]*survey{}
	}
	tally.surveys[string(r.key)] = made
	return made
}

// noteRemovedScores counts the removed rows that a scan of scores has skipped in the cache, between two names.
func (r *Record) noteRemovedScores(start, end string, visited int) {
	tally := r.tally()
	if tally == nil {
		return
	}
	if removed := r.countCached(start, end) - visited; removed > 0 {
		if tally.removedScores == nil {
			tally.removedScores = map[string]int{}
		}
		tally.removedScores[string(r.key)] += removed
		tally.Passed += removed * ElementWork
	}
}

// scoresIfDue returns a copy of the key's score rows, once the transaction has skipped more removed ones than that takes to make.
func (r *Record) scoresIfDue() *roster {
	tally := r.tally()
	if tally == nil {
		return nil
	}
	made := tally.scores[string(r.key)]
	if made != nil || tally.removedScores[string(r.key)] < max(leastWasted/ElementWork, r.Live(keytype.SortedSet)) {
		return made
	}
	made = new(roster)
	r.scanRows(scoreRows, afterLastName, disk.Ascending, func(row cell.Part) bool {
		tally.Passed += workOf(&row)
		made.put(strings.Clone(row.Name), scoreRow, true)
		return true
	})
	if tally.scores == nil {
		tally.scores = map[string]*roster{}
	}
	tally.scores[string(r.key)] = made
	return made
}

// ScanShown is Scan for a caller that wants only the elements which show something. It may be given the others too.
func (r *Record) ScanShown(start, end string, visit func(cell.Part) bool) {
	r.handled += r.effortToScan()
	r.scanShown(start, end, disk.Ascending, visit)
	r.noteWholeMiss()
}

func (r *Record) scanShown(start, end string, order disk.Order, visit func(cell.Part) bool) {
	if made := r.surveyIfDue(); made != nil {
		r.tally().charge(r, made.shown.scan, start, end, order, visit)
	} else {
		r.scan(start, end, order, visit)
	}
}

// scanHiding is Scan for a caller that wants only the elements which have a hidden write. It may be given the others too.
func (r *Record) scanHiding(start, end string, visit func(cell.Part) bool) {
	tally := r.tally()
	if tally == nil {
		r.Scan(start, end, disk.Ascending, visit)
		return
	}
	r.handled += r.effortToScan()
	rows := r.scanRows
	if made := r.surveyIfDue(); made != nil {
		rows = made.hiding.scan
	}
	tally.overlook(r, rows, start, end, visit)
}

// ScanHiddenScores visits the wholly hidden members of a sorted set whose scores are from least to most, in no set order.
func (r *Record) ScanHiddenScores(least, most command.Ordinal, visit func(member string)) {
	if r.hidden == 0 {
		return
	}
	if made := r.surveyIfDue(); made != nil {
		r.handled += r.effortToScan()
		r.tally().overlook(r, made.hiddenScores.scan, scoreName(least, ""), scoreName(most+1, ""), func(row cell.Part) bool {
			visit(row.Name[scoreNameBytes:])
			return true
		})
		return
	}
	r.ScanHidden(SortedMembers, prefixEnds[CollectionOf(SortedMembers)], func(member cell.Part) bool {
		score := command.OrdinalOf(member.Cell.Score())
		if least <= score && score <= most && !member.Cell.Shows(&r.cover.From) {
			visit(member.Name[len(SortedMembers):])
		}
		return true
	})
}
