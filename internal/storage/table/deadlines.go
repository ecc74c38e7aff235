package table

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/schedule"
)

// Deadlines indexes the keys of a region's table by their pending deadlines. Each has one row at most.
type Deadlines struct {
	// Own has the running deadlines of which the region is the keeper, and Others the rest of the running ones.
	Own, Others *schedule.Index
	// Lapsed has the lapsed ones of which it is the keeper.
	Lapsed *schedule.Index

	region hlc.Region
}

// IndexDeadlines makes this a region's table, whose deadlines are indexed in space. It must come before any change.
func (t *Table) IndexDeadlines(space disk.Space, region hlc.Region) {
	t.deadlines = &Deadlines{
		Own:    schedule.Open(space.Sub('k')),
		Others: schedule.Open(space.Sub('o')),
		Lapsed: schedule.Open(space.Sub('l')),
		region: region,
	}
}

// Deadlines returns the table's index, to be read.
func (t *Table) Deadlines() *Deadlines { return t.deadlines }

// indexOf returns the index that has a deadline's row, or nil.
func (d *Deadlines) indexOf(deadline cell.Deadline) *schedule.Index {
	own := deadline.Keeper() == d.region
	switch {
	case deadline.Phase == cell.Running && own:
		return d.Own
	case deadline.Phase == cell.Running:
		return d.Others
	case deadline.Phase == cell.Lapsed && own:
		return d.Lapsed
	}
	return nil
}

func (d *Deadlines) refile(key []byte, old, updated cell.Deadline) {
	if d == nil || old == updated {
		return
	}
	name := string(key)
	if index := d.indexOf(old); index != nil {
		index.Remove(schedule.Row{At: old.At, Name: name})
	}
	if index := d.indexOf(updated); index != nil {
		index.Add(schedule.Row{At: updated.At, Name: name})
	}
}

func (d *Deadlines) unsaved() int {
	if d == nil {
		return 0
	}
	return d.Own.Unsaved() + d.Others.Unsaved() + d.Lapsed.Unsaved()
}

func (d *Deadlines) checkpoint(batch *disk.Batch) (saved func()) {
	if d == nil {
		return func() {}
	}
	each := [...]func(){d.Own.Checkpoint(batch), d.Others.Checkpoint(batch), d.Lapsed.Checkpoint(batch)}
	return func() {
		for _, saved := range each {
			saved()
		}
	}
}

// Deadline returns the key's.
func (r *Record) Deadline() cell.Deadline { return r.value.Deadline() }

// Outlived reports whether a key with a pending deadline has a live cell that was written after that.
func (r *Record) Outlived() bool { return r.outliving.count > 0 || r.value.LiveAfter(r.Deadline().At) }

// Gone reports whether the key has expired. Whatever cells it still has must then be shown to nobody.
func (r *Record) Gone() bool { return r.Deadline().Phase == cell.Lapsed && !r.Outlived() }

// outliving counts the live elements that were written after a key's pending deadline. It is kept in the head, so
// that no reader has to look at them. It means nothing while no deadline is pending.
type outliving struct {
	after hlc.Timestamp
	count int
}

// recount readies the count for any deadline that is about to be merged. It comes before the first change,
// since a scan may show the record to readers.
func (r *Record) recount(parts []cell.Part) {
	held := r.Deadline()
	next := held
	for index := range parts {
		if offered := parts[index].Cell.Deadline(); offered.Pending() {
			next = next.Later(offered)
		}
	}
	if next.Pending() && (!held.Pending() || next.At != held.At) {
		r.outliving = outliving{next.At, r.ElementsLiveAfter(next.At)}
	}
}

// ElementsLiveAfter counts the live elements that were written after a time.
func (r *Record) ElementsLiveAfter(at hlc.Timestamp) (count int) {
	// A region's write is stamped above every cell in it, also if it is a publication. So a deadline that is still
	// ahead takes no scan there. The agreed state's vectors do not name its strong writes.
	regional := r.table.deadlines != nil
	if r.LiveElements() == 0 || (regional && r.vector.Latest() <= at) {
		return 0
	}
	r.Scan(firstName, scoreRows, disk.Ascending, func(part cell.Part) bool {
		if part.Cell.LiveAfter(at) {
			count++
		}
		return true
	})
	return count
}
