package service

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/table"
)

// pageBytes is about how much of a table one READ goes through, unless it asks for more.
const pageBytes, mostPageBytes = 1 << 20, 4 << 20

// snapshot is a shard as of the cut: a frozen table, and the few cells that were written after it.
type snapshot struct {
	stored table.Stored
	later  []placed // in order, one for each place
	// These are as in table.Table, for the later writes.
	cancels    bool
	changeover table.Changeover

	parts Parts
	// parted is of the last key with leases that a page has had, which may go on for many pages.
	parted partedKey
	ahead  readAhead
}

type placed struct {
	place string
	key   []byte
	cell.Part
	// stored is what the table has there.
	stored cell.Cell
}

func newSnapshot(stored table.Stored, writes []cell.Delta, cancels bool) *snapshot {
	s, indexes := &snapshot{stored: stored, cancels: cancels}, map[string]int{}
	for _, write := range writes {
		for _, part := range write.Parts {
			place := table.Place(write.Key, part.Name)
			if index, seen := indexes[place]; seen {
				s.later[index].Cell = s.later[index].Cell.Merge(part.Cell)
			} else {
				indexes[place], s.later = len(s.later), append(s.later, placed{place: place, key: write.Key, Part: part})
			}
		}
	}
	slices.SortFunc(s.later, func(a, b placed) int { return strings.Compare(a.place, b.place) })
	return s
}

// page returns the live cells and deadlines from a place on, and the place of the next page if there is one.
func (s *snapshot) page(from string, mostBytes int) (page archive.Page, next string) {
	if from != "" { // a page after the first is likely to be full
		page = make(archive.Page, 0, mostBytes+mostBytes/16)
	}
	size := 0
	gone := false
	keyPlace := "" // of the last key that expires
	plain := s.plainAt(from)
	cover := plain.Cell.Cover()
	s.cells(from, func(found placed) bool {
		gone = gone && strings.HasPrefix(found.place, keyPlace)
		if size >= mostBytes && !gone { // the next page would not know that the key is gone
			next = found.place
			return false
		}
		size += len(found.place) + found.Cell.Size()
		if found.Name == "" {
			plain = found
			cover = plain.Cell.Cover()
		}
		if plain.Cell.Leased() && strings.HasPrefix(found.place, plain.place) && s.partsOf(plain).apart(s.parts) {
			page = s.parted.appendItems(page, found, s.parts)
			return true
		}
		if plain.Cell.HasHadDeadline() && strings.HasPrefix(found.place, plain.place) {
			found.Cell = found.Cell.Merge(found.Cell.Remnant(plain.Cell)).Shown(&cover.From)
		}
		deadline := found.Cell.Deadline()
		if found.Cell.Leased() {
			if end := s.partsOf(plain).last(); end != 0 && end != hlc.Never {
				page = page.Append(archive.DeadlineItem(found.key, end))
			}
		} else if deadline.Pending() && deadline.Phase != cell.Cancelled && s.expires(found, deadline.At) {
			keyPlace = found.place
			gone = deadline.Phase == cell.Lapsed
			if !gone {
				page = page.Append(archive.DeadlineItem(found.key, deadline.At))
			}
		}
		if found.Cell.Live() && !gone {
			page = page.Append(archive.Item{Key: found.key, Name: []byte(found.Name), Value: found.Cell.Value()})
		}
		return true
	})
	return page, next
}

// plainAt returns the plain cell of the key within which a page begins, if it has one.
func (s *snapshot) plainAt(from string) (plain placed) {
	s.cells(from, func(first placed) bool {
		from = table.Place(first.key, "")
		return false
	})
	s.cells(from, func(found placed) bool {
		if found.Name == "" {
			plain = found
		}
		return false
	})
	return plain
}

// expires reports whether a key, given its plain cell, has live cells and none that outlives its deadline.
func (s *snapshot) expires(plain placed, at hlc.Timestamp) bool {
	live := false
	outlived := false
	s.cells(plain.place, func(found placed) bool {
		if !strings.HasPrefix(found.place, plain.place) {
			return false
		}
		live = live || found.Cell.Live()
		// The table has judged what it holds, by the rules of the version at which that came.
		judged := plain.stored.Deadline().At == at && found.stored.LastWrite() == found.Cell.LastWrite()
		outlived = found.Cell.LiveAfter(at) || s.cancels && !judged && s.changeover.Cancels(found.Cell, at)
		return !outlived
	})
	return live && !outlived
}

// cells merges the two sources in order, until visit returns false.
func (s *snapshot) cells(from string, visit func(placed) bool) {
	first, _ := slices.BinarySearchFunc(s.later, from, func(p placed, from string) int { return strings.Compare(p.place, from) })
	later, more := s.later[first:], true
	s.stored.Cells(from, func(key []byte, part cell.Part) bool {
		stored := placed{table.Place(key, part.Name), key, part, part.Cell}
		for ; more && len(later) > 0 && later[0].place <= stored.place; later = later[1:] {
			if later[0].place == stored.place {
				stored.Cell = stored.Cell.Merge(later[0].Cell)
			} else {
				more = visit(later[0])
			}
		}
		more = more && visit(stored)
		return more
	})
	for ; more && len(later) > 0; later = later[1:] {
		more = visit(later[0])
	}
}
