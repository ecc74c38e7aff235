package table

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// manyNames is as many elements as are worth finding together, and not one by one.
const manyNames = 256

// mostPassedBytes is how much a scan may pass over between two rows that it wants, counted as Effort does.
// It takes about as long as to start again at the next, so scattered names cost little more than a lookup each.
const mostPassedBytes = 16 * rowEffort

// lookahead is what the disk has, or lacks, of the elements that one use of a record is about to ask for. A node has one,
// which ends with that use or with its event. So it holds no more than one key does, and the cache need not count it.
//
// It cannot go out of date meanwhile: a row changes on disk only after it has changed in memory, which is asked first.
type lookahead struct {
	record   *Record
	rows     []element // in order
	searched int
}

func (l *lookahead) find(r *Record, name string) (row []byte, found bool) {
	if l.record == r {
		if l.searched, found = searchNear(l.rows, l.searched, name); found {
			row = l.rows[l.searched].row
		}
	}
	return row, found
}

// LookAhead reads some cells in one pass over the disk, if they are many, so that Cell need not wait for each.
// It changes no answer, and no Effort.
func (r *Record) LookAhead(count int, nameOf func(index int) string) {
	if count < manyNames || r.peeking || r.knownFrom == "" || r.excerpt().hasUpTo(scoreRows) {
		return
	}
	var wanted []element
	fetched := r.excerpt()
	for index := range count {
		if name := nameOf(index); name != "" && r.mayStore(name) && r.inMemory(name) == nil {
			_, known := fetched.find(name)
			if _, found := r.table.cache.ahead.find(r, name); !found && !known {
				wanted = append(slices.Grow(wanted, count-index), element{name: name})
			}
		}
	}
	if len(wanted) < manyNames {
		return
	}
	wanted = inOrder(wanted)
	for rest := wanted; len(rest) > 0; {
		rest = r.readRun(rest)
	}
	r.table.cache.ahead = lookahead{record: r, rows: wanted}
}

// LookAheadTo is LookAhead for the cells that have the names of these parts.
func (r *Record) LookAheadTo(parts []cell.Part) {
	r.LookAhead(len(parts), func(index int) string { return parts[index].Name })
}

// readRun fills in the first of some rows, which are in order, and as many more as lie close together. It returns the rest.
func (r *Record) readRun(wanted []element) (rest []element) {
	t := r.table
	t.cache.waits++
	span := disk.Span{Start: appendRowKey(nil, t.space, r.key, wanted[0].name), End: appendRowKey(nil, t.space, r.key, wanted[len(wanted)-1].name+"\x00")}
	nameStart, passed := len(span.Start)-len(wanted[0].name), 0
	t.space.Scan(span, disk.Ascending, func(rowKey, row []byte) bool {
		for len(wanted) > 0 && wanted[0].name < string(rowKey[nameStart:]) {
			wanted, passed = wanted[1:], 0
		}
		if len(wanted) > 0 && wanted[0].name == string(rowKey[nameStart:]) {
			wanted[0].row, wanted, passed = bytes.Clone(row), wanted[1:], 0
		} else if passed += rowEffort + len(row); passed > mostPassedBytes {
			rest = wanted
			return false
		}
		return true
	})
	return rest
}
