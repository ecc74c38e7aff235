package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Each live member of a sorted set has a second row, named by its score and then by itself, so that a range of scores
// is a range of rows. These score rows are cached and stored as elements are. But they are not cells: each table
// derives its own, and they are in no delta, digest, count or backup.
//
// They come last among a key's rows, so the tail that is cached of a large key has its highest scores.
const scoreRows = "z"

const scoreNameBytes = len(scoreRows) + 8 // before the member

// scoreRow is the content of them all. It is the zero cell, since an empty row would stand for none.
var scoreRow = func() []byte {
	var w wire.Writer
	cell.Cell{}.Encode(&w)
	return w.Bytes
}()

func isScoreRow(name string) bool { return name >= scoreRows }

// signBit is flipped in a name, so that negative ordinals sort first.
const signBit = 1 << 63

func scoreName(ordinal command.Ordinal, member string) string {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], uint64(ordinal)^signBit)
	return scoreRows + string(number[:]) + member
}

// scoreNameOf returns the name of the score row of a member's cell, or nothing if that is not live.
func scoreNameOf(name string, member cell.Cell) string {
	if !member.Live() {
		return ""
	}
	return scoreName(command.OrdinalOf(member.Score()), name[len(SortedMembers):])
}

// ScanScores visits the live members of a sorted set whose scores are from least to most, until visit returns false.
// Those with one score are in the order of their bytes. It lends names as Scan does.
func (r *Record) ScanScores(least, most command.Ordinal, order disk.Order,
	visit func(member string, score float64) bool) {
	if least > most {
		return
	}
	r.scanOccupied(scoreName(least, ""), scoreName(most+1, ""), order, func(row cell.Part) bool {
		r.scanned++
		r.handled += rowEffort + len(row.Name)
		ordinal := binary.BigEndian.Uint64([]byte(row.Name[len(scoreRows):scoreNameBytes])) ^ signBit
		return visit(row.Name[scoreNameBytes:], command.Ordinal(ordinal).Score())
	})
}

// scanOccupied is scan for score rows. It uses and adds to what the table knows of a large key's vacancies.
func (r *Record) scanOccupied(start, end string, order disk.Order, visit func(cell.Part) bool) {
	if r.table == nil || r.small() { // a record from TryRead has no table
		r.scan(start, end, order, visit)
		return
	}
	if scores := r.scoresIfDue(); scores != nil {
		r.tally().charge(r, scores.scan, start, end, order, visit)
		return
	}
	passed := vacancy{start, end}
	first := ""
	start, end = r.table.vacancies.narrow(r.key, start, end)
	if start < end {
		r.scanAroundHoles(start, end, order, func(row cell.Part) bool {
			first = cmp.Or(first, row.Name)
			return visit(row)
		})
	}
	if first != "" && order == disk.Ascending {
		passed.end = first
	} else if first != "" {
		passed.start = first + "\x00"
	}
	if !r.missed {
		r.table.vacancies.note(r.key, order, passed)
	}
}

// MostScores returns a bound on how many members ScanScores would visit. It is exact if they are few, unless the
// record is from Known, or has many removed scores.
func (r *Record) MostScores(least, most command.Ordinal) int {
	all := r.Live(keytype.SortedSet)
	if r.sizeOnly || all == 0 {
		return all
	}
	// Each step of a transaction is priced beforehand, so a price must cover the removed scores that finding it passes.
	// A running transaction bounds those itself. It must always count, since that is part of its entry's Effort.
	cached := 0
	if r.tally() == nil {
		cached = r.cachedScores(scoreName(least, ""), scoreName(most+1, ""))
		if cached > mostWholeElements || r.elementCount-all > max(all, mostWholeElements) {
			return all
		}
	}
	count := 0
	r.ScanScores(least, most, disk.Ascending, func(string, float64) bool {
		count++
		return count <= mostWholeElements
	})
	switch {
	case count > mostWholeElements || r.missed:
		return all
	case cached-count > fewRemovedScores:
		return min(cached, all)
	}
	return count
}

// fewRemovedScores take less to pass than a step of a transaction does.
const fewRemovedScores = 64

// cachedScores returns how many cached rows scanOccupied would pass in a large key, removed ones included. It passes none itself.
func (r *Record) cachedScores(start, end string) (rows int) {
	if r.small() {
		return 0
	}
	stretches := [][2]string{{start, end}}
	if r.table != nil {
		start, end = r.table.vacancies.narrow(r.key, start, end)
		stretches = r.table.vacancies.of(r.key).between.appendAround(nil, start, end)
	}
	for _, stretch := range stretches {
		rows += r.countCached(stretch[0], stretch[1])
	}
	return rows
}

func (r *Record) countCached(start, end string) int {
	cached := r.cachedBetween(start, end, disk.Ascending)
	return len(cached.rest) + len(cached.others)
}

// rescore must be called whenever a member's cell changes.
func (r *Record) rescore(name string, old, updated cell.Cell) {
	from := scoreNameOf(name, old)
	to := scoreNameOf(name, updated)
	if from == to {
		return
	}
	t := r.table
	if t.tally != nil && t.tally.scores[string(r.key)] != nil {
		t.tally.scores[string(r.key)].put(from, nil, false)
		t.tally.scores[string(r.key)].put(to, scoreRow, to != "")
	}
	if from != "" {
		r.handled += rowEffort + len(r.key) + len(from)
		if !r.small() && isSample(from) {
			t.vacancies.of(r.key).between.addSample(from)
		}
		mayBeStored := t.scores.note(r.key, from, false, cap(r.rescored))
		r.cacheScoreRow(element{from, nil, t.begun + 1}, !mayBeStored)
	}
	if to != "" {
		r.handled += rowEffort + len(r.key) + len(to)
		t.scores.note(r.key, to, true, cap(r.rescored))
		t.vacancies.fill(r.key, to)
		r.cacheScoreRow(element{to, scoreRow, t.begun + 1}, false)
	}
}

// rescoredRow is a change to a score row that has yet to be cached.
type rescoredRow struct {
	element
	forgotten bool
	// These sort it with few looks at its name.
	score uint64
	turn  int
}

func (r *Record) cacheScoreRow(row element, forgotten bool) {
	switch {
	case r.rescored != nil:
		score := binary.BigEndian.Uint64([]byte(row.name[len(scoreRows):scoreNameBytes]))
		r.rescored = append(r.rescored, rescoredRow{row, forgotten, score, len(r.rescored)})
	case forgotten:
		r.forgetElement(row.name)
	default:
		r.putElement(row)
	}
}

// cacheRescored ends a wide change. Its members come in the order of their names, so to cache
// each score row at once would take a search of the whole key, and move a thousand others.
func (r *Record) cacheRescored() {
	changes := r.rescored
	if r.rescored = nil; len(changes) == 0 {
		return
	}
	slices.SortFunc(changes, func(a, b rescoredRow) int {
		if a.score != b.score {
			return cmp.Compare(a.score, b.score)
		}
		return cmp.Or(strings.Compare(a.name, b.name), b.turn-a.turn)
	})
	changes = slices.CompactFunc(changes, func(a, b rescoredRow) bool { return a.score == b.score && a.name == b.name })
	r.settle()
	// This takes out the cached rows that have changed, and then weaves in what takes their places.
	added := make([]element, 0, len(changes))
	kept, passed := 0, 0
	for _, change := range changes {
		index, found := searchNear(r.elements[passed:], 0, change.name)
		if kept != passed {
			copy(r.elements[kept:], r.elements[passed:passed+index])
		}
		if kept, passed = kept+index, passed+index; found {
			r.elementBytes -= r.elements[passed].size()
			passed++
		}
		if !change.forgotten {
			added = append(added, change.element)
			r.elementBytes += change.size()
		}
	}
	r.elements = slices.Delete(r.elements, kept, passed)
	r.weaveIn(added)
}

// forgetElement takes out a cached row that the disk has never had, so that no scan has to pass over it.
// Like putElement, it moves no more than mostWholeElements. Otherwise it leaves the row empty.
func (r *Record) forgetElement(name string) {
	if index, found := slices.BinarySearchFunc(r.newcomers, name, compareToName); found {
		r.elementBytes -= r.newcomers[index].size()
		r.newcomers = slices.Delete(r.newcomers, index, index+1)
		return
	}
	index, found := r.search(name)
	if found && len(r.elements)-index <= mostWholeElements {
		r.elementBytes -= r.elements[index].size()
		r.elements = slices.Delete(r.elements, index, index+1)
		return
	}
	r.putElement(element{name, nil, r.table.begun + 1})
}

// scoreChanges is the score rows that a table has added and removed. Only the net change reaches the disk. A busy
// member would otherwise leave a deleted row for each increment, which the store's scans would have to pass over.
type scoreChanges struct {
	// Saving is of the checkpoint that is not yet durable.
	unsaved, saving map[string]*rescored
	order           []*rescored // of unsaved
	// bytes counts the changes that cancelled too, since they may have left empty rows in the cache.
	bytes int
}

// rescored says of one key's changed score rows, by name, whether each is to exist.
type rescored struct {
	key     []byte
	present map[string]bool
}

// note records that a row has come or gone, and reports whether the disk may say otherwise.
// Expected is about how many of the key's rows are changing together.
func (s *scoreChanges) note(key []byte, name string, present bool, expected int) (differs bool) {
	changed := s.unsaved[string(key)]
	if changed == nil {
		if s.unsaved == nil {
			s.unsaved = map[string]*rescored{}
		}
		changed = &rescored{bytes.Clone(key), make(map[string]bool, expected)}
		s.unsaved[text(changed.key)], s.order = changed, append(s.order, changed)
		s.bytes += recordOverhead + len(key)
	}
	s.bytes += ElementFraming + min(len(key), longKeyBytes) + len(name)
	if _, cancelled := changed.present[name]; !cancelled {
		changed.present[name] = present
		return true
	}
	delete(changed.present, name)
	if earlier := s.saving[string(key)]; earlier != nil {
		_, differs = earlier.present[name]
	}
	return differs
}

// checkpoint writes the changes. Each row has one, so their order does not matter. Call saved once they are durable.
func (s *scoreChanges) checkpoint(write func(key []byte, name string, row []byte)) {
	for _, changed := range s.order {
		for name, present := range changed.present {
			if present {
				write(changed.key, name, scoreRow)
			} else {
				write(changed.key, name, nil)
			}
		}
	}
	*s = scoreChanges{saving: s.unsaved}
}

func (s *scoreChanges) saved() { s.saving = nil }
