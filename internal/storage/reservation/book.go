package reservation

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/schedule"
)

// KeptFor is how long an id is remembered once it is confirmed or in doubt.
const KeptFor = 24 * time.Hour

// The parts of a book's space.
const (
	heldSpace  = 'h'
	keptSpace  = 'k'
	rowSpace   = 'r'
	totalSpace = 't'
)

// Book is one shard's reservations. It is part of a replicated state machine.
type Book struct {
	// AgedTo is the cluster's time up to which the book has aged, or zero if that is unknown. Its owner sets and saves it.
	AgedTo hlc.Timestamp

	rows rowCache
	// totals has one row for each key with held rows, unless the log's version is from before those.
	totals        rowCache
	withoutTotals bool
	// Every row is on one timeline: held, or else kept until it is forgotten.
	held, kept timeline
	// anyMarked spares looking for a mark of doubt.
	anyMarked bool

	// OnChange, unless nil, is shown each row as it is written. The name is valid only during the call.
	OnChange func(name []byte, row Row)
}

// timeline is rows that come due by one measure of time, which starts at zero.
type timeline struct {
	now   hlc.Timestamp
	count uint64
	index *schedule.Index
}

// Open returns an empty book that will live in space, or be restored from it.
func Open(space disk.Space) *Book {
	return &Book{
		rows:   rowCache{space: space.Sub(rowSpace), current: map[string]*slot{}},
		totals: rowCache{space: space.Sub(totalSpace), current: map[string]*slot{}},
		held:   timeline{index: schedule.Open(space.Sub(heldSpace))},
		kept:   timeline{index: schedule.Open(space.Sub(keptSpace))},
	}
}

// Age lets time pass: some that was measured on a monotonic clock, and some that is known only from wall clocks.
func (b *Book) Age(measured, estimated time.Duration) {
	// Rounding down would lose half a microsecond with each entry, and so make a long deadline seconds late.
	b.held.now = b.held.now.Add(measured.Round(time.Microsecond)).Add(estimated)
	b.kept.now = b.kept.now.Add(measured)
}

// Now returns the time by which held rows lapse.
func (b *Book) Now() hlc.Timestamp { return b.held.now }

// Counts returns how many rows are held, and how many more are kept.
func (b *Book) Counts() (held, kept uint64) { return b.held.count, b.kept.count }

func (b *Book) timelineOf(state State) *timeline {
	if state == Held {
		return &b.held
	}
	return &b.kept
}

// Get returns an id's row, which may be due or in doubt without saying so.
func (b *Book) Get(key, id []byte) Row { return b.rows.load(key, id).row }

// IsDue reports whether a row's time has come.
func (b *Book) IsDue(row Row) bool {
	return row.State != Absent && row.Due <= b.timelineOf(row.State).now
}

// Put replaces an id's row. The zero Row removes it.
func (b *Book) Put(key, id []byte, row Row) {
	found := b.rows.load(key, id)
	if found.row.State != Absent {
		line := b.timelineOf(found.row.State)
		line.index.Remove(schedule.Row{At: found.row.Due, Name: found.name})
		line.count--
	}
	if row.State != Absent {
		line := b.timelineOf(row.State)
		line.index.Add(schedule.Row{At: row.Due, Name: found.name})
		line.count++
	}
	b.addToTotal(key, row.heldAmount()-found.row.heldAmount())
	b.write(found, row)
}

// Keep gives a row its last state, in which it stays for KeptFor.
func (b *Book) Keep(key, id []byte, row Row, state State) {
	row.State = state
	row.Due = b.kept.now.Add(KeptFor)
	b.Put(key, id, row)
}

func (b *Book) write(into *slot, row Row) {
	b.rows.set(into, row)
	if b.OnChange != nil {
		b.OnChange([]byte(into.name), row)
	}
}

// MarkDoubt puts in doubt those of a key's held rows that were made up to a stamp.
// The mark is one small row, which stays: nothing short of reading all the key's rows could show that it is not needed.
func (b *Book) MarkDoubt(key []byte, through hlc.Timestamp) {
	b.anyMarked = true
	b.write(b.rows.load(key, nil), Row{State: InDoubt, MadeAt: through})
}

// WidenDoubt is MarkDoubt, unless the key's mark already goes as far.
func (b *Book) WidenDoubt(key []byte, through hlc.Timestamp) {
	if b.Get(key, nil).MadeAt < through {
		b.MarkDoubt(key, through)
	}
}

// IsMarkRow reports whether a row of a book's space is from MarkDoubt.
func IsMarkRow(name []byte) bool {
	if name[0] != rowSpace {
		return false
	}
	_, id := SplitName(name[1:])
	return len(id) == 0
}

// Doubts reports whether a mark has put one of a key's rows in doubt.
func (b *Book) Doubts(key []byte, row Row) bool {
	return b.anyMarked && b.Get(key, nil).covers(row)
}

// covers is for a key's mark.
func (r Row) covers(row Row) bool { return row.State == Held && row.MadeAt <= r.MadeAt }

// VisitDue visits the ids that will be due once some more time has passed, held ones first, until visit returns false.
// It may pass over some until a later call, and so must not decide what a command does.
// The rows of a key that is stuck are left out, and stay so until Rewind.
func (b *Book) VisitDue(after time.Duration, stuck func(key []byte) bool, visit func(key, id []byte) bool) (visitedAll bool) {
	more, visitedAll := true, true
	for _, line := range [...]*timeline{&b.held, &b.kept} {
		if line.count == 0 || !more {
			continue
		}
		var passed []schedule.Row
		line.index.Due(schedule.Row{}, line.now.Add(after), func(row schedule.Row) bool {
			if key, id := SplitName([]byte(row.Name)); stuck(key) {
				passed = append(passed, row)
			} else {
				more = visit(key, id)
			}
			return more
		})
		for _, row := range passed {
			line.index.PassOver(row)
		}
		visitedAll = visitedAll && more && line.index.HasRead(line.now.Add(after))
	}
	return visitedAll
}

// Rewind brings back the rows that VisitDue has left out.
func (b *Book) Rewind() {
	b.held.index.Rewind()
	b.kept.index.Rewind()
}

// ReadAhead fetches more of what VisitDue will need.
func (b *Book) ReadAhead(store disk.Store) {
	for _, line := range [...]*timeline{&b.held, &b.kept} {
		if line.count > 0 {
			line.index.ReadAhead(store)
		}
	}
}

// Waits counts the rows that the core has itself read from the disk.
func (b *Book) Waits() int { return b.rows.waits + b.totals.waits }

// Unsaved returns the size of what has changed since the last checkpoint.
func (b *Book) Unsaved() int {
	return b.rows.unsavedBytes + b.totals.unsavedBytes + b.held.index.Unsaved() + b.kept.index.Unsaved()
}

// Checkpoint adds every change to batch. Call saved once that is durable, and before the next checkpoint.
func (b *Book) Checkpoint(batch *disk.Batch) (saved func()) {
	heldSaved := b.held.index.Checkpoint(batch)
	keptSaved := b.kept.index.Checkpoint(batch)
	b.rows.checkpoint(batch)
	b.totals.checkpoint(batch)
	return func() {
		heldSaved()
		keptSaved()
	}
}

// Summarize writes what Restore needs.
func (b *Book) Summarize(header *wire.Writer) {
	for _, line := range [...]*timeline{&b.held, &b.kept} {
		header.Stamp(line.now)
		header.Uint(line.count)
	}
	header.Bool(b.anyMarked)
}

// Restore resumes from a checkpoint's header.
func (b *Book) Restore(header *wire.Reader) {
	for _, line := range [...]*timeline{&b.held, &b.kept} {
		line.now = header.Stamp()
		line.count = header.Uint()
	}
	b.anyMarked = header.Bool()
}
