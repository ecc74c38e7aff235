package table

import (
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostRuns bounds the runs of one excerpt, which are searched in turn.
const mostRuns = 64

// excerpt is what has been fetched of a collection that is too large to cache whole. It stands in for the disk, and so
// lies beneath the cached elements.
//
// A row changes on disk only through a checkpoint, and the cache keeps the change until that is durable.
// So an excerpt holds until a checkpoint next becomes durable, and is then dropped.
type excerpt struct {
	rows map[string][]byte // by name; nil if the disk has none
	runs []run             // oldest first
}

// run is all the stored rows from start up to but not including end, in order.
type run struct {
	start, end string
	rows       []element
	searched   int
}

// excerpt returns nil if there is none, as for any record from TryRead.
func (r *Record) excerpt() *excerpt {
	if r.table == nil {
		return nil
	}
	return r.table.excerpts[string(r.key)]
}

func (e *excerpt) find(name string) (row []byte, known bool) {
	if e == nil {
		return nil, false
	}
	row, known = e.rows[name]
	if known {
		return row, true
	}
	within := e.runAt(name, afterLastName, disk.Ascending)
	if within == nil {
		return nil, false
	}
	var found bool
	if within.searched, found = searchNear(within.rows, within.searched, name); found {
		row = within.rows[within.searched].row
	}
	return row, true
}

// runAt returns a run in which a scan can begin, or nil.
func (e *excerpt) runAt(start, end string, order disk.Order) *run {
	if e == nil {
		return nil
	}
	for index, next := range slices.Backward(e.runs) {
		begins := next.start <= start && start < next.end
		if order == disk.Descending {
			begins = next.start < end && end <= next.end
		}
		if begins {
			return &e.runs[index]
		}
	}
	return nil
}

// scan reports whether visit wants more.
func (n *run) scan(start, end string, order disk.Order, visit func(element) bool) bool {
	low, _ := slices.BinarySearchFunc(n.rows, start, compareToName)
	high, _ := slices.BinarySearchFunc(n.rows, end, compareToName)
	rows := cursor{rest: n.rows[low:high], order: order}
	for len(rows.rest) > 0 {
		if !visit(*rows.pop()) {
			return false
		}
	}
	return true
}

// scanDisk visits stored rows, from the excerpt as far as that has them. It reports false if it missed any.
func (r *Record) scanDisk(start, end string, order disk.Order, visit func(element) bool) bool {
	fetched := r.excerpt()
	for start < end {
		next := fetched.runAt(start, end, order)
		switch {
		case next == nil && r.mayWait():
			scanStored(r.table.space, r.key, start, end, order, visit)
			return true
		case next == nil:
			r.misses.noteScan(start, end, order)
			return false
		case !next.scan(start, end, order, visit):
			return true
		case order == disk.Ascending:
			start = next.end
		default:
			end = next.start
		}
	}
	return true
}

// excerptBudget bounds the excerpts of all the cache's tables, and separately those that are on their way.
func (c *Cache) excerptBudget() int { return min(max(c.largeBudget, 4<<20), 64<<20) }

// keepExcerpt makes room by dropping all the others, since most are used only once.
func (t *Table) keepExcerpt(key string, rows []element, scanned run, size int) {
	if t.cache.excerptBytes+size > t.cache.excerptBudget() {
		for _, each := range t.cache.tables {
			each.dropExcerpts()
		}
	}
	if t.excerpts == nil {
		t.excerpts = map[string]*excerpt{}
	}
	e := t.excerpts[key]
	if e == nil {
		e = &excerpt{rows: map[string][]byte{}}
		t.excerpts[key] = e
	}
	for _, named := range rows {
		e.rows[named.name] = named.row
	}
	if scanned.start < scanned.end {
		if len(e.runs) == mostRuns {
			e.runs = slices.Delete(e.runs, 0, 1)
		}
		e.runs = append(e.runs, scanned)
	}
	t.excerptBytes += size
	t.cache.excerptBytes += size
}

func (t *Table) dropExcerpts() {
	t.cache.excerptBytes -= t.excerptBytes
	t.excerptBytes = 0
	t.excerpts = nil
}
