package table

import (
	"hash/crc32"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A hole is a vacancy between two score rows from which many were removed, as behind a queue's first member when that
// is stuck. A scan cannot count the deleted rows that the store passes over. So a table keeps the names of a few, as
// samples, and a scan that passes two of them with no row in between has found a hole.

const (
	removalsPerSample = 64
	mostSamples       = 16
	samplesPerHole    = 2
	mostHoles         = mostSamples / samplesPerHole
)

// holes is what a table knows of one key's. Both lists are in order, and no two holes overlap.
type holes struct {
	known   []vacancy
	samples []string
}

func checksumOf(name string) uint32 {
	return crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(name), len(name)))
}

// isSample goes by the name, since a count of removals could fall into step with a client's pattern.
func isSample(name string) bool { return checksumOf(name)%removalsPerSample == 0 }

func (h *holes) addSample(name string) {
	if len(h.samples) == mostSamples {
		dropped := int(checksumOf(name) / removalsPerSample % mostSamples)
		h.samples = slices.Delete(h.samples, dropped, dropped+1)
	}
	index, found := slices.BinarySearch(h.samples, name)
	if !found {
		h.samples = slices.Insert(h.samples, index, name)
	}
}

// hasSamples reports whether there are enough for a hole, from one name up to another.
func (h *holes) hasSamples(start, end string) bool {
	first, _ := slices.BinarySearch(h.samples, start)
	last := first + samplesPerHole - 1
	return last < len(h.samples) && h.samples[last] < end
}

// overlapping returns the bounds of the part of known that reaches in between two names.
func (h *holes) overlapping(start, end string) (first, next int) {
	first = sort.Search(len(h.known), func(index int) bool { return h.known[index].end > start })
	next = first
	for next < len(h.known) && h.known[next].start < end {
		next++
	}
	return first, next
}

// appendIfHole is given two names, in either order, that have no row between them.
func (h *holes) appendIfHole(found []vacancy, one, other string) []vacancy {
	after, end := min(one, other), max(one, other)
	first, next := h.overlapping(after, end)
	if after == end || (first == next && !h.hasSamples(after, end)) {
		return found
	}
	return append(found, vacancy{after + "\x00", strings.Clone(end)})
}

func (h *holes) add(hole vacancy) {
	first, next := h.overlapping(hole.start, hole.end)
	if first < next {
		hole = vacancy{min(hole.start, h.known[first].start), max(hole.end, h.known[next-1].end)}
	}
	h.known = slices.Replace(h.known, first, next, hole)
	if len(h.known) > mostHoles { // the samples are too few for them all
		h.known = slices.DeleteFunc(h.known, func(old vacancy) bool { return !h.hasSamples(old.start, old.end) })
	}
}

// fill forgets the part of a hole from a new row on. Its samples may find that again.
func (h *holes) fill(name string) {
	for index, hole := range h.known {
		if hole.start <= name && name < hole.end {
			h.known[index].end = name
		}
	}
}

// appendAround lists, in order, the stretches from start up to end that are in no hole.
func (h *holes) appendAround(stretches [][2]string, start, end string) [][2]string {
	first, next := h.overlapping(start, end)
	for _, hole := range h.known[first:next] {
		stretches = append(stretches, [2]string{start, hole.start})
		start = hole.end
	}
	return append(stretches, [2]string{start, end})
}

// scanAroundHoles is scan for a large key's score rows. It skips the holes that are known, and notes any more.
func (r *Record) scanAroundHoles(start, end string, order disk.Order, visit func(cell.Part) bool) {
	h := &r.table.vacancies.of(r.key).between
	stretches := h.appendAround(make([][2]string, 0, mostHoles+1), start, end)
	previous, last := start, end
	if order == disk.Descending {
		slices.Reverse(stretches)
		previous, last = end, start
	}
	var found []vacancy
	more, visited := true, 0
	noteAndVisit := func(row cell.Part) bool {
		visited++
		found = h.appendIfHole(found, previous, row.Name)
		previous = row.Name
		more = visit(row)
		return more
	}
	for _, stretch := range stretches {
		if more && stretch[0] < stretch[1] {
			visited = 0
			r.scan(stretch[0], stretch[1], order, noteAndVisit)
			switch {
			case more:
			case order == disk.Ascending:
				stretch[1] = previous
			default:
				stretch[0] = previous
			}
			r.noteRemovedScores(stretch[0], stretch[1], visited)
		}
		if r.missed {
			return
		}
	}
	if more {
		found = h.appendIfHole(found, previous, last)
	}
	for _, hole := range found {
		h.add(hole)
	}
}
