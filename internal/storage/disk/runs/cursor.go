package runs

import (
	"bytes"
	"slices"
	"sync"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// query is what a cursor is asked for.
type query struct {
	names
	order disk.Order
	// family is nil unless all the names are of one.
	family *familyHash
	access access
	// mostBlockBytes, unless it is zero, has a reader fail with errLargeBlock rather than read more at once.
	mostBlockBytes int
	// task is nil unless the reader is one.
	task *direct.Task
}

// access is how a reader will use the blocks.
type access int

const (
	// browsing may stop anywhere, and come back.
	browsing access = iota
	// fetching is for the core's own cache, so its blocks are not worth keeping too.
	fetching
	// sweeping reads all, once.
	sweeping
)

// cursor walks the rows of one run, deletions included. A row is valid until the next is asked for.
type cursor struct {
	*row
	err error
	// age orders the cursors of a merge, from the newest.
	age int

	query  query
	pieces []piece // yet to be begun
	wanted names   // of the present piece
	window window
	rows   rowReader
	// atEdge means that the present block may have rows that are not wanted.
	atEdge, begun bool
	// A block can only be decoded forwards, so a descending cursor keeps its rows here, with their names in spelled.
	held    []row
	spelled []byte
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

func newCursor(pieces []piece, asked query) *cursor {
	c := cursors.Get().(*cursor)
	c.pieces, c.query = pieces, asked
	c.window.reset(asked.order, asked.access)
	c.window.mostBytes, c.window.task = asked.mostBlockBytes, asked.task
	return c
}

func (c *cursor) close() {
	c.window.release()
	clear(c.held[:cap(c.held)])
	c.rows.start(nil)
	c.rows.value, c.pieces, c.err = nil, nil, nil
	c.held = c.held[:0]
	cursors.Put(c)
}

// next reports false at the end, and after an error.
func (c *cursor) next() bool {
	for c.err == nil {
		if c.query.order == disk.Ascending && c.nextInBlock() {
			c.row = &c.rows.row
			return true
		}
		if last := len(c.held) - 1; last >= 0 {
			c.row = &c.held[last]
			c.held = c.held[:last]
			return true
		}
		switch {
		case c.rows.malformed:
			c.err = c.window.file.blame(errMalformedRow)
		case c.window.more():
			c.err = c.window.file.blame(c.beginBlock())
		case len(c.pieces) > 0:
			c.err = c.beginPiece()
		default:
			return false
		}
	}
	return false
}

func (c *cursor) nextInBlock() bool {
	for c.rows.next() {
		switch {
		case !c.atEdge:
			return true
		case bytes.Compare(c.rows.name, c.wanted.from) < 0:
		case bytes.Compare(c.rows.name, c.wanted.to) < 0:
			return true
		default:
			c.rows.rest = nil
		}
	}
	return false
}

// rowsLeftInBlock counts those that an ascending cursor has yet to give, but for deletions. It reads nothing, and moves nothing.
func (c *cursor) rowsLeftInBlock() (count int) {
	ahead := &c.window.walker
	ahead.start(c.rows.rest)
	ahead.name = append(ahead.name, c.rows.name...)
	for ahead.next() && bytes.Compare(ahead.name, c.wanted.to) < 0 {
		if !ahead.deleted {
			count++
		}
	}
	return count
}

func (c *cursor) beginBlock() error {
	rows, err := c.window.next()
	if err != nil {
		return err
	}
	c.atEdge = !c.begun || !c.window.more()
	c.begun = true
	c.rows.start(rows)
	if c.query.order == disk.Ascending {
		return nil
	}
	c.spelled = c.spelled[:0]
	for c.nextInBlock() {
		start := len(c.spelled)
		c.spelled = append(c.spelled, c.rows.name...) // earlier names keep the old memory if this moves
		c.held = append(c.held, row{slices.Clip(c.spelled[start:]), c.rows.value, c.rows.deleted})
	}
	if c.rows.malformed {
		return errMalformedRow
	}
	return nil
}

func (c *cursor) beginPiece() error {
	var next piece
	if last := len(c.pieces) - 1; c.query.order == disk.Descending {
		next, c.pieces = c.pieces[last], c.pieces[:last]
	} else {
		next, c.pieces = c.pieces[0], c.pieces[1:]
	}
	if next.file.index.Load() == nil {
		c.query.task.StepAside()
	}
	index, err := next.file.loaded()
	if err != nil || !next.file.mayHold(c.query.family) {
		return next.file.blame(err)
	}
	c.wanted = next.within(c.query.names)
	low, high := index.between(c.wanted, &c.window.walker)
	c.window.cover(next.file, index, low, high)
	c.begun = false
	return nil
}

// merged walks several runs as one. Of the rows with one name it gives the newest, which may be a deletion.
type merged struct {
	*row
	err error
	// passedBytes is the size of all rows so far, hidden ones included.
	passedBytes int64

	direction int
	// open is in the order of the cursors' rows. The first is usually the oldest run's, and stays first after one comparison.
	open  []*cursor
	given bool // the first one's row
	room  [4]*cursor
}

// start takes runs from the oldest to the newest.
func (m *merged) start(runs []run, asked query) {
	m.open = m.room[:0]
	m.direction = 1
	if asked.order == disk.Descending {
		m.direction = -1
	}
	for position := range runs {
		m.include(runs, position, asked)
	}
}

// include adds one of some runs to the walk. If a row has been given, the run must have none before that.
func (m *merged) include(runs []run, position int, asked query) {
	pieces := runs[position].pieces
	if len(pieces) == 1 && !pieces[0].file.mayHold(asked.family) {
		return // as for most runs, whose bounds would each be a miss of the processor's cache
	}
	pieces = runs[position].overlapping(asked.names)
	if m.err != nil || len(pieces) == 0 || (len(pieces) == 1 && !pieces[0].file.mayHold(asked.family)) {
		return
	}
	added := newCursor(pieces, asked)
	added.age = -position
	m.open = slices.Insert(m.open, 0, added)
	m.advance(0)
}

// advance moves a cursor on, and then down the list to its place.
func (m *merged) advance(at int) {
	moved := m.open[at]
	if !moved.next() {
		if moved.err != nil {
			m.err = moved.err
		}
		moved.close()
		m.open = slices.Delete(m.open, at, at+1)
		return
	}
	m.passedBytes += int64(len(moved.name) + len(moved.value))
	for ; at+1 < len(m.open); at++ {
		other := m.open[at+1]
		order := m.direction * bytes.Compare(moved.name, other.name)
		if order < 0 || (order == 0 && moved.age < other.age) {
			break
		}
		m.open[at] = other
	}
	m.open[at] = moved
}

// next reports false at the end, and after an error in any run: what the others have next might be hidden by that one.
func (m *merged) next() bool {
	if m.given && m.err == nil {
		for len(m.open) > 1 && bytes.Equal(m.open[1].name, m.open[0].name) {
			m.advance(1)
		}
		m.advance(0)
	}
	m.given = m.err == nil && len(m.open) > 0
	if m.given {
		m.row = m.open[0].row
	}
	return m.given
}

func (m *merged) close() {
	for _, each := range m.open {
		each.close()
	}
	m.open = nil
}
