package logstore

import (
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// One read covers several rows if no more than mostGapBytes lie between them, up to mostRunBytes in all.
	mostGapBytes = 64 << 10
	mostRunBytes = 256 << 10
)

// reader is a disk.Reader of an index that does not change, and whose segments stay.
// It keeps no file open, since reads are rare and a long log has many files.
type reader struct {
	folder folder
	index  index
	fail   func(error) // never returns
}

// Get implements disk.Reader.
func (r reader) Get(key []byte) (value []byte, found bool) {
	wanted, found := r.index.rows.Get(row{key: string(key)})
	if !found {
		return nil, false
	}
	one := run{reader: r, visit: func(_ row, read []byte) bool {
		value = read
		return true
	}}
	one.add(wanted)
	one.flush()
	return value, true
}

// Scan implements disk.Reader.
func (r reader) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	var key []byte
	rows := run{reader: r, visit: func(at row, value []byte) bool {
		key = append(key[:0], at.key...)
		return visit(key, value)
	}}
	start := string(span.Start)
	end := string(span.End)
	if order == disk.Ascending {
		r.index.rows.Ascend(row{key: start}, func(next row) bool { return next.key < end && rows.add(next) })
	} else {
		r.index.rows.Descend(row{key: end}, func(next row) bool {
			return next.key == end || (next.key >= start && rows.add(next))
		})
	}
	rows.flush()
}

// run gathers rows that lie near each other, reads them together, and visits them.
type run struct {
	reader
	visit func(at row, value []byte) bool

	rows                     []row
	from, before             int // their extent
	stopped                  bool
	sectors, value, expanded []byte
}

// add reports whether more rows are wanted.
func (r *run) add(next row) bool {
	from, before := next.extent()
	if len(r.rows) > 0 {
		near := from >= r.from && from <= r.before+mostGapBytes && before <= r.from+mostRunBytes
		if next.segment != r.rows[0].segment || !near {
			r.flush()
		}
	}
	if len(r.rows) == 0 {
		r.from = from
		r.before = before
	}
	r.before = max(r.before, before)
	r.rows = append(r.rows, next)
	return !r.stopped
}

func (r *run) flush() {
	if len(r.rows) == 0 || r.stopped {
		return
	}
	var err error
	r.sectors, err = r.folder.read(r.rows[0].segment.name(), r.from, r.before-r.from, r.sectors)
	if err != nil {
		r.fail(err)
	}
	for _, next := range r.rows {
		if !r.visit(next, r.valueOf(next)) {
			r.stopped = true
			break
		}
	}
	r.rows = r.rows[:0]
}

func (r *run) valueOf(wanted row) []byte {
	r.value = r.value[:0]
	from, before := wanted.extent()
	for offset := from; offset < before; offset += sectorBytes {
		sector := r.sectors[offset-r.from:]
		if !wanted.segment.wrote(sector, offset) {
			r.fail(wanted.segment.harmedAt(offset))
		}
		r.value = append(r.value, sector[:payloadBytes]...)
	}
	stored := r.value[wanted.position%payloadBytes:][:wanted.size]
	if !wanted.compressed {
		return stored
	}
	r.expanded = expand(r.expanded, stored)
	return r.expanded
}
