// Package schedule owns sets of (time, name) rows that may outgrow memory, and gives the earliest ones.
//
// An index is part of a replicated state machine. The log's commands add and remove rows, and never read any, so they
// never wait for the disk. Only a leader reads: it names the rows that are due in a command, which removes them.
// What a reader gets depends on what has been read ahead, so it must never decide what a command does.
package schedule

import (
	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// pageRows is how many rows are read from the disk at once.
	pageRows = 1024
	// windowRows bounds the earliest rows that are kept in memory.
	windowRows = 4 * pageRows
	// changeBytes is about what a change takes in memory, beyond its name.
	changeBytes = 48
)

// Row says that something is due at a time. The zero Row comes before all others.
type Row struct {
	At   hlc.Timestamp
	Name string
}

// afterAll comes after every row.
var afterAll = Row{At: hlc.Never}

// Before orders rows by time, and then by name.
func (r Row) Before(other Row) bool {
	if r.At != other.At {
		return r.At < other.At
	}
	return r.Name < other.Name
}

// Next returns the least row that comes after this one.
func (r Row) Next() Row { return Row{r.At, r.Name + "\x00"} }

// change is a row that has been added or removed.
type change struct {
	Row
	present bool
}

type changes = btree.BTreeG[change]

func newChanges() *changes {
	return btree.NewBTreeGOptions(func(a, b change) bool { return a.Before(b.Row) }, btree.Options{NoLocks: true})
}

// Index is a set of rows.
type Index struct {
	space disk.Space

	// These override the disk, and unsaved overrides saving.
	unsaved, saving *changes
	unsavedBytes    int
	durable         uint64 // counts the checkpoints that have become so

	// window has exactly the rows that come before unread, but for those that were passed over.
	window  *changes
	unread  Row
	reading bool
}

// Open returns the index stored in space. It reads nothing, and needs nothing from a checkpoint's header.
func Open(space disk.Space) *Index {
	return &Index{space: space, unsaved: newChanges(), saving: newChanges(), window: newChanges()}
}

// Add adds a row, unless it is there already.
func (x *Index) Add(row Row) { x.note(change{row, true}) }

// Remove removes a row, if it is there.
func (x *Index) Remove(row Row) { x.note(change{row, false}) }

func (x *Index) note(c change) {
	_, replaced := x.unsaved.Set(c)
	if !replaced {
		x.unsavedBytes += changeBytes + len(c.Name)
	}
	x.show(c)
}

// show applies a change to the window. A window that is full gives up its last row.
func (x *Index) show(c change) {
	if !c.Before(x.unread) {
		return
	}
	if !c.present {
		x.window.Delete(c)
		return
	}
	x.window.Set(c)
	if x.window.Len() > windowRows {
		last, _ := x.window.PopMax()
		x.unread = last.Row
	}
}

// Due visits in order the rows from one on whose time is no later than through, until visit returns false.
// Visit must not change the index. Due skips no row, but stops early where ReadAhead has not yet been.
func (x *Index) Due(from Row, through hlc.Timestamp, visit func(Row) bool) {
	x.window.Ascend(change{Row: from}, func(c change) bool { return c.At <= through && visit(c.Row) })
}

// PassOver hides a row from readers until Rewind, so that any number which cannot be dealt with leave room for later ones.
func (x *Index) PassOver(row Row) { x.window.Delete(change{Row: row}) }

// Rewind has every row read again.
func (x *Index) Rewind() { x.shorten(Row{}) }

// HasRead reports whether ReadAhead has passed a time.
func (x *Index) HasRead(through hlc.Timestamp) bool { return x.unread.At > through }

// Earliest returns a time that no row comes before. It is hlc.Never once the index is known to be empty.
func (x *Index) Earliest() hlc.Timestamp {
	if first, found := x.window.Min(); found {
		return first.At
	}
	return x.unread.At
}

// ReadAhead starts to fetch more of the earliest rows, if there is room for them. Whoever calls Due calls this too.
func (x *Index) ReadAhead(store disk.Store) {
	if x.reading || x.unread == afterAll || x.window.Len() > windowRows-pageRows {
		return
	}
	x.reading = true
	from := x.unread
	durable := x.durable
	var page []Row
	store.ReadLater(func() { page = x.readPage(from) }, func() {
		x.reading = false
		// The page may lack what a checkpoint wrote meanwhile, and which is now in neither set of changes.
		if x.durable == durable && x.unread == from {
			x.extend(page)
		}
	})
}

// readPage returns the stored rows from one on. The last is only a bound: the first that was left out, or afterAll.
// It reads only the store, so it may run in the background.
func (x *Index) readPage(from Row) (page []Row) {
	span := disk.Span{Start: x.appendKey(nil, from), End: x.space.Span().End}
	x.space.Scan(span, disk.Ascending, func(key, _ []byte) bool {
		r := wire.NewReader(key[len(x.space.Prefix):])
		page = append(page, Row{hlc.Timestamp(r.Fixed()), string(r.Rest())})
		r.Must()
		return len(page) <= pageRows
	})
	if len(page) <= pageRows {
		page = append(page, afterAll)
	}
	return page
}

// extend moves the end of the window over a page, but over no more than a page's worth of each set of changes.
func (x *Index) extend(page []Row) {
	from := change{Row: x.unread}
	x.unread = page[len(page)-1]
	for _, row := range page {
		x.show(change{row, true})
	}
	for _, overrides := range [...]*changes{x.saving, x.unsaved} {
		count := 0
		overrides.Ascend(from, func(c change) bool {
			if count == pageRows {
				x.shorten(c.Row)
			}
			count++
			x.show(c)
			return c.Before(x.unread)
		})
	}
}

// shorten makes the window end before a row, unless it does already.
func (x *Index) shorten(end Row) {
	if !end.Before(x.unread) {
		return
	}
	x.unread = end
	for last, found := x.window.Max(); found && !last.Before(end); last, found = x.window.Max() {
		x.window.PopMax()
	}
}

// Unsaved returns the size of what has changed since the last checkpoint.
func (x *Index) Unsaved() int { return x.unsavedBytes }

// Checkpoint adds every change to batch. Call saved once that is durable, and before the next checkpoint.
func (x *Index) Checkpoint(batch *disk.Batch) (saved func()) {
	if x.unsaved.Len() == 0 {
		return func() {}
	}
	var key []byte
	x.unsaved.Scan(func(c change) bool {
		key = x.appendKey(key[:0], c.Row)
		if c.present {
			batch.Put(key, nil)
		} else {
			batch.Delete(key)
		}
		return true
	})
	x.saving = x.unsaved
	x.unsaved = newChanges()
	x.unsavedBytes = 0
	return func() {
		x.saving = newChanges()
		x.durable++
	}
}

func (x *Index) appendKey(buffer []byte, row Row) []byte {
	w := wire.Writer{Bytes: append(buffer, x.space.Prefix...)}
	w.Stamp(row.At)
	return append(w.Bytes, row.Name...)
}
