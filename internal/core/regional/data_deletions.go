package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// mostInDeletion keeps a drop and a collection small, however wide the deletion was.
const mostInDeletion = 1024

// Deletion is the tombstones that one write left, or some of them. They may be dropped once every
// region has settled past QueuedAt and the agreed state is rid of what they delete.
type Deletion struct {
	Place    hlc.Timestamp // in the queue
	QueuedAt hlc.Timestamp
	Vector   hlc.Vector // the key's
	Delta    cell.Delta
}

// queueDeletion queues the tombstones that a write left in the table with this number.
func (d *data) queueDeletion(tableNumber uint64, record *table.Record, written cell.Delta) {
	deletion := cell.Delta{Key: written.Key, Parts: d.tombstones[:0]}
	for index := range written.Parts {
		part := &written.Parts[index]
		if merged := record.Cell(part.Name); merged.Tombstone() {
			deletion.Parts = slices.Grow(deletion.Parts, len(written.Parts)-index)
			deletion.Parts = append(deletion.Parts, cell.Part{Name: part.Name, Cell: merged})
		}
	}
	if len(deletion.Parts) == 0 {
		return
	}
	for tombstones := range slices.Chunk(deletion.Parts, mostInDeletion) {
		w := &d.scratch
		w.Bytes = w.Bytes[:0]
		w.Stamp(d.visible.Latest())
		w.Vector(record.Vector())
		w.Uint(tableNumber)
		cell.Delta{Key: deletion.Key, Parts: tombstones}.Encode(w)
		d.deletions.Append(d.deletions.Last()+1, w.Bytes)
	}
	clear(d.tombstones[:min(len(deletion.Parts), len(d.tombstones))])
	if evaluate.Crowding(record) {
		d.PressForCollection()
	}
}

// PressForCollection notes that a key needs the room of the deletions so far.
func (d *data) PressForCollection() { d.pressingDeletion = d.deletions.Last() }

// noteCrowding notes it if a key needs the room of its hidden elements.
func (d *data) noteCrowding(record *table.Record) {
	if record.HiddenElements() > 0 && evaluate.Crowding(record) {
		d.pressingReclaim = max(d.pressingReclaim, record.Vector().Latest())
	}
}

// ReclaimPresses reports whether such a key may still be waiting, if keys have been reclaimed up to a horizon.
func (d *data) ReclaimPresses(horizon hlc.Timestamp) bool { return d.pressingReclaim > horizon }

// CollectionPresses reports whether any of those has yet to be collected.
func (d *data) CollectionPresses() bool { return d.pressingDeletion > d.deletions.Trimmed() }

// DeletionsRetained returns the places of the last deletion that has been collected, and of the last of all.
func (d *data) DeletionsRetained() (after, last hlc.Timestamp) {
	return d.deletions.Trimmed(), d.deletions.Last()
}

// HasDeletionBy reports whether the oldest deletion was queued no later than a time.
func (d *data) HasDeletionBy(horizon hlc.Timestamp) (has bool) {
	d.deletions.Read(0, func(_ hlc.Timestamp, record []byte) bool {
		has = wire.NewReader(record).Stamp() <= horizon
		return false
	})
	return has
}

// Deletions visits the deletions, oldest first, until visit returns false.
//
// A deletion of a table that has been replaced or given up has no parts. Its deletion may have been lost with that
// table, or made again later, and the table that took its place has deletions of its own.
func (d *data) Deletions(visit func(Deletion) bool) { d.DeletionsAfter(0, visit) }

// DeletionsAfter is Deletions for those after a place in the queue.
func (d *data) DeletionsAfter(after hlc.Timestamp, visit func(Deletion) bool) {
	d.deletions.Read(after, func(place hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		deletion := Deletion{Place: place, QueuedAt: r.Stamp(), Vector: r.Vector()}
		tableNumber := r.Uint()
		if deletion.Delta.Decode(r); tableNumber != d.tableNumber {
			deletion.Delta.Parts = nil
		}
		r.Must()
		return visit(deletion)
	})
}

// Collect encodes the command that drops the deletions up to place. They were queued
// no later than horizon, and the strong log at gcClock was rid of them.
func Collect(place, horizon, gcClock hlc.Timestamp) []byte {
	var w wire.Writer
	w.Byte(collectCommand)
	w.Stamp(place)
	w.Stamp(horizon)
	w.Stamp(gcClock)
	return w.Bytes
}

// Horizon returns the time up to which tombstones may be gone.
func (d *data) Horizon() hlc.Timestamp { return d.horizon }

// expectCollection starts to fetch the keys of the deletions up to place. A member that lags is shown many collections
// before it applies the first, so each goes on from the last. Only the one whose turn has come starts at the front.
func (d *data) expectCollection(store disk.Store, place hlc.Timestamp) {
	after := d.deletions.Trimmed()
	if !d.table.Awaiting() {
		after = max(after, d.expectedDeletion)
	}
	if !d.table.Partial() || !d.table.MayExpect() || after >= place {
		return
	}
	d.DeletionsAfter(after, func(deletion Deletion) bool {
		parts := deletion.Delta.Parts
		d.table.Charge(1+len(parts), table.SizeOf(parts...))
		if len(parts) > 0 {
			expectParts(store, d.table.Expect(store, deletion.Delta.Key), parts)
		}
		d.expectedDeletion = max(d.expectedDeletion, deletion.Place)
		return deletion.Place < place && d.table.MayExpect()
	})
}

// collect drops the deletions up to place, or as many as the entry has room for.
func (d *data) collect(place, horizon, gcClock hlc.Timestamp) {
	d.horizon = max(d.horizon, horizon)
	d.gcClock = max(d.gcClock, gcClock)
	d.touchDeleted(place)
	tracedSince := d.tracedSince()
	d.Deletions(func(deletion Deletion) bool {
		if deletion.Place > place || d.effort.Spent() { // a later round takes the rest
			place = min(place, deletion.Place-1)
			return false
		}
		if len(deletion.Delta.Parts) > 0 {
			record := d.table.Record(deletion.Delta.Key)
			record.Drop(deletion.Delta.Parts...)
			d.traceValues(deletion.Delta, tracedSince)
			d.effort.Add(record)
		}
		return true
	})
	d.deletions.Trim(place)
}

// touchDeleted readies the keys of the first deletions up to place. They have long left the processor's cache.
func (d *data) touchDeleted(place hlc.Timestamp) {
	touched := 0
	d.deletions.Read(0, func(at hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		_, _, _ = r.Stamp(), r.Vector(), r.Uint()
		d.table.Touch(cell.KeyOf(r))
		touched++
		return at < place && touched < maxReady
	})
	d.table.Touched()
}
