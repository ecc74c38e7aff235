package table

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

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
// record is from Known.
func (r *Record) MostScores(least, most command.Ordinal) int {
	all := r.Live(keytype.SortedSet)
	if r.sizeOnly || all == 0 {
		return all
	}
	count := 0
	r.ScanScores(least, most, disk.Ascending, func(string, float64) bool {
		count++
		return count <= mostWholeElements
	})
	if count > mostWholeElements || r.missed {
		return all
	}
	return count
}

// rescore must be called whenever a member's cell changes.
func (r *Record) rescore(name string, old, updated cell.Cell) {
	from := scoreNameOf(name, old)
	to := scoreNameOf(name, updated)
	if from == to {
		return
	}
	t := r.table
	if from != "" {
		r.handled += rowEffort + len(r.key) + len(from)
		if !r.small() && isSample(from) {
			t.vacancies.of(r.key).between.addSample(from)
		}
		mayBeStored := t.scores.note(t.keyOf(r.key, from), false)
		if mayBeStored {
			r.putElement(element{from, nil, t.begun + 1})
		} else {
			r.forgetElement(from)
		}
	}
	if to != "" {
		r.handled += rowEffort + len(r.key) + len(to)
		t.scores.note(t.keyOf(r.key, to), true)
		t.vacancies.fill(r.key, to)
		r.putElement(element{to, scoreRow, t.begun + 1})
	}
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
	// Each says, by row key, whether the row is to exist. Saving is of the checkpoint that is not yet durable.
	unsaved, saving *btree.Map[string, bool]
	// bytes counts the changes that cancelled too, since they may have left empty rows in the cache.
	bytes int
}

// note records that a row has come or gone, and reports whether the disk may say otherwise.
func (s *scoreChanges) note(rowKey []byte, present bool) (differs bool) {
	if s.unsaved == nil {
		s.unsaved = new(btree.Map[string, bool])
	}
	name := string(rowKey)
	s.bytes += len(name) + len(scoreRow)
	_, cancelled := s.unsaved.Delete(name)
	if !cancelled {
		s.unsaved.Set(name, present)
		return true
	}
	if s.saving != nil {
		_, differs = s.saving.Get(name)
	}
	return differs
}

// checkpoint adds the changes to batch. Call saved once that is durable.
func (s *scoreChanges) checkpoint(batch *disk.Batch) {
	*s = scoreChanges{saving: s.unsaved}
	if s.saving == nil {
		return
	}
	var rowKey []byte
	s.saving.Scan(func(name string, present bool) bool {
		rowKey = append(rowKey[:0], name...)
		if present {
			batch.Put(rowKey, scoreRow)
		} else {
			batch.Delete(rowKey)
		}
		return true
	})
}

func (s *scoreChanges) saved() { s.saving = nil }
