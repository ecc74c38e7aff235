package pebblestore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// reader implements disk.Reader on a database or a snapshot of one.
type reader struct {
	rows   pebble.Reader
	fail   func(error)
	family disk.Family
}

// Get implements disk.Reader.
func (r reader) Get(key []byte) ([]byte, bool) {
	value, loan, err := r.rows.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	} else if err != nil {
		r.fail(err)
	}
	defer loan.Close()
	return bytes.Clone(value), true
}

// Scan implements disk.Reader.
func (r reader) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	switch {
	case bytes.Compare(span.Start, span.End) >= 0:
	case order == disk.Descending:
		r.walk(span, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
	case r.withinFamily(span):
		r.scanFamily(span, visit)
	default:
		r.walk(span, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
	}
}

// scanFamily skips the files whose filters rule the family out.
func (r reader) scanFamily(span disk.Span, visit func(key, value []byte) bool) {
	first := func(rows *pebble.Iterator) bool { return rows.SeekPrefixGE(span.Start) }
	if r.family == nil {
		first = (*pebble.Iterator).First
	}
	r.walk(span, first, (*pebble.Iterator).Next, visit)
}

func (r reader) walk(span disk.Span, first, next func(*pebble.Iterator) bool, visit func(key, value []byte) bool) {
	rows, err := r.rows.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		r.fail(err)
	}
	for found := first(rows); found; found = next(rows) {
		value, err := rows.ValueAndErr()
		if err != nil {
			r.fail(err)
		}
		if !visit(rows.Key(), value) {
			break
		}
	}
	if err := rows.Close(); err != nil {
		r.fail(err) // the scan ended early, and must not pass for a whole one
	}
}

// withinFamily reports whether the files' filters can speak for a span.
func (r reader) withinFamily(span disk.Span) bool {
	if r.family == nil {
		return false
	}
	size := r.family(span.Start)
	return size < len(span.Start) && bytes.HasPrefix(span.End, span.Start[:size])
}
