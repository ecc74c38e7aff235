package runs

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// TableError is a failure to read one table's files.
type TableError struct {
	// Table is the prefix of its keys.
	Table []byte
	error
}

func (e TableError) Unwrap() error { return e.error }

// version is the whole store at one moment. It implements disk.Reader.
type version struct {
	layout disk.Layout
	fail   func(error) // never returns
	// planner is told of suspects. It is nil in a store that is only read.
	planner *planner
	tables  []*table // in order
	// swept is how far the conversion has come. Pebble has no table's row before this key. From it on,
	// what Pebble has of a table counts as a run below all the others.
	swept []byte
	// rest is Pebble at the same moment. It is nil until the version is durable.
	rest  *sharedView
	users atomic.Int32
}

func (v *version) release() {
	if v.users.Add(-1) > 0 {
		return
	}
	for _, each := range v.tables {
		each.release()
	}
	if v.rest != nil {
		v.rest.release()
	}
}

// tryHold adds to a count of users, unless the last has gone.
func tryHold(users *atomic.Int32) bool {
	for {
		count := users.Load()
		if count == 0 || users.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

func findTable(tables []*table, prefix []byte) (position int, found bool) {
	return slices.BinarySearchFunc(tables, prefix, func(t *table, prefix []byte) int { return bytes.Compare(t.Start, prefix) })
}

// converted reports whether Pebble has none of a table's rows.
func (v *version) converted(t *table) bool { return bytes.Compare(t.End, v.swept) <= 0 }

// Get implements disk.Reader.
func (v *version) Get(key []byte) (value []byte, found bool) {
	value, found, known := v.getFromRuns(key)
	if known {
		return value, found
	}
	return v.rest.Get(key)
}

// getFromRuns reports as known whatever Pebble need not be asked for.
func (v *version) getFromRuns(key []byte) (value []byte, found, known bool) {
	size := v.layout.Table(key)
	if size == 0 {
		return nil, false, false
	}
	if position, exists := findTable(v.tables, key[:size]); exists {
		name := key[size:]
		family := hashOf(name[:v.layout.Family(name)])
		newest, found, err := search(v.tables[position].runs, name, &family)
		if err != nil {
			v.fail(TableError{v.tables[position].Start, err})
		}
		if found && newest.deleted {
			return nil, false, true
		} else if found {
			return newest.value, true, true
		}
	}
	return nil, false, bytes.Compare(key, v.swept) < 0
}

// Scan implements disk.Reader.
func (v *version) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	span = belowCatalog(span)
	if bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	first, _ := slices.BinarySearchFunc(v.tables, span.Start, func(t *table, start []byte) int {
		if bytes.Compare(t.End, start) <= 0 {
			return -1
		}
		return 1
	})
	end, _ := findTable(v.tables, span.End)
	tables := v.tables[first:end]
	for len(tables) > 0 {
		// What lies before the next table, in the scan's order, is Pebble's.
		var next *table
		gap, left := span, span
		if last := len(tables) - 1; order == disk.Descending {
			next, tables = tables[last], tables[:last]
			gap.Start, left.End = next.End, next.Start
		} else {
			next, tables = tables[0], tables[1:]
			gap.End, left.Start = next.Start, next.End
		}
		if !v.scanRest(gap, order, visit) || !v.scanTable(next, span, order, visit) {
			return
		}
		span = left
	}
	v.scanRest(span, order, visit)
}

// scanRest and scanTable report whether visit wants more.
func (v *version) scanRest(span disk.Span, order disk.Order, visit func(key, value []byte) bool) bool {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return true
	}
	more := true
	v.rest.Scan(span, order, func(key, value []byte) bool {
		more = visit(key, value)
		return more
	})
	return more
}

func (v *version) scanTable(t *table, span disk.Span, order disk.Order, visit func(key, value []byte) bool) bool {
	wanted, overlaps := t.namesIn(span)
	if !overlaps {
		return true
	}
	s := v.newScan(t, visit)
	asked := query{names: wanted, order: order}
	if size := v.layout.Family(wanted.to); size < len(wanted.to) && bytes.HasPrefix(wanted.from, wanted.to[:size]) {
		s.family = hashOf(wanted.to[:size])
		asked.family = &s.family
	}
	s.rows.start(t.runs, asked)
	defer s.rows.close()
	s.advance()
	if !v.converted(t) && !v.scanRest(overlap(span, t.Span), order, s.visitUnconverted) {
		return false
	}
	return s.offerAll()
}

// scanFamily opens the runs from the newest, until one has the family's first row. Most keys are only that.
func (v *version) scanFamily(t *table, span disk.Span, asked query, visit func(key, value []byte) bool) (small bool) {
	s := v.newScan(t, visit)
	wanted, overlaps := t.namesIn(span)
	s.family = hashOf(wanted.from)
	asked.names, asked.family, asked.access = wanted, &s.family, fetching
	s.task = asked.task
	s.rows.start(nil, asked)
	defer s.rows.close()
	unopened, found := len(t.runs), false
	for overlaps && unopened > 0 && !found {
		unopened--
		s.rows.include(t.runs, unopened, asked)
		found = len(s.rows.open) > 0 && bytes.Equal(s.rows.open[0].name, wanted.from)
	}
	s.advance()
	if !found || s.rows.deleted || !visit(span.Start, s.rows.value) {
		return s.rows.err == nil
	}
	// Rows that no newer run mentions are current. So if one run has as many as the family, the older ones have only dead rows.
	if open := s.rows.open; len(open) == 1 && v.layout.RowsAfter != nil && open[0].rowsLeftInBlock() == v.layout.RowsAfter(s.rows.value) {
		unopened = 0
	}
	for position := range unopened {
		s.rows.include(t.runs, position, asked)
	}
	s.advance()
	s.offerAll()
	return s.rows.err == nil
}

func overlap(a, b disk.Span) disk.Span {
	both := names{a.Start, a.End}.within(names{b.Start, b.End})
	return disk.Span{Start: both.from, End: both.to}
}

// tableScan gives a table's rows to a visitor.
type tableScan struct {
	version *version
	table   *table
	visit   func(key, value []byte) bool
	task    *direct.Task
	rows    merged
	family  familyHash
	key     []byte
	keyRoom [96]byte
	// deadWeight is what it has passed since it last named a suspect.
	deadWeight int64
}

func (v *version) newScan(t *table, visit func(key, value []byte) bool) *tableScan {
	s := &tableScan{version: v, table: t, visit: visit}
	s.key = append(s.keyRoom[:0], t.Start...)
	return s
}

func (s *tableScan) offerAll() (more bool) {
	for s.rows.given {
		if !s.offer() {
			return false
		}
	}
	return true
}

func (s *tableScan) advance() {
	if !s.rows.next() && s.rows.err != nil && !errors.Is(s.rows.err, errLargeBlock) {
		s.task.StepAside()
		s.version.fail(TableError{s.table.Start, s.rows.err})
	}
}

// offer visits the runs' present row, and moves on only if more is wanted.
func (s *tableScan) offer() (more bool) {
	if s.rows.deleted {
		s.notePassed()
	} else {
		s.key = append(s.key[:len(s.table.Start)], s.rows.name...)
	}
	more = s.rows.deleted || s.visit(s.key, s.rows.value)
	if more {
		s.advance()
	}
	return more
}

// visitUnconverted takes a row from Pebble. The runs' rows that come before it go first, and one of the same name hides it.
func (s *tableScan) visitUnconverted(key, value []byte) (more bool) {
	for s.rows.given {
		order := s.rows.direction * bytes.Compare(s.rows.name, key[len(s.table.Start):])
		if order > 0 {
			break
		}
		if more = s.offer(); !more || order == 0 {
			return more
		}
	}
	return s.visit(key, value)
}
