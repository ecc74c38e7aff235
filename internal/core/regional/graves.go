package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// mostInGrave keeps a burial and a collection small, however wide the deletion was.
const mostInGrave = 1024

// Grave is the tombstones that one write left, or some of them. They may be dropped once every
// region has settled past DugAt and the agreed state is rid of what they delete.
type Grave struct {
	Place  hlc.Timestamp // in the queue
	DugAt  hlc.Timestamp
	Vector hlc.Vector // the key's
	Delta  cell.Delta
}

// Settled returns the time up to which every write of every origin is visible here.
func (m *Machine) Settled() hlc.Timestamp {
	if !m.Serving() || m.Copying() || m.standIn.active {
		return 0
	}
	return revealed(m.streams).Earliest()
}

// HasRevealed reports whether every origin's writes up to a time are in the table, even if that does not serve.
func (m *Machine) HasRevealed(through hlc.Timestamp) bool {
	return through <= revealed(m.streams).Earliest()
}

// digGrave queues the tombstones that a write left in the table with this number.
func (m *Machine) digGrave(tableNumber uint64, record *table.Record, written cell.Delta) {
	grave := cell.Delta{Key: written.Key, Parts: make([]cell.Part, 0, 4)}
	for index, part := range written.Parts {
		if merged := record.Cell(part.Name); merged.Tombstone() {
			grave.Parts = slices.Grow(grave.Parts, len(written.Parts)-index)
			grave.Parts = append(grave.Parts, cell.Part{Name: part.Name, Cell: merged})
		}
	}
	for tombstones := range slices.Chunk(grave.Parts, mostInGrave) {
		w := &m.scratch
		w.Bytes = w.Bytes[:0]
		w.Stamp(m.visible.Latest())
		w.Vector(record.Vector())
		w.Uint(tableNumber)
		cell.Delta{Key: grave.Key, Parts: tombstones}.Encode(w)
		m.graves.Append(m.graves.Last()+1, w.Bytes)
	}
}

// HasGraveBy reports whether the oldest grave was dug no later than a time.
func (m *Machine) HasGraveBy(horizon hlc.Timestamp) (has bool) {
	m.graves.Read(0, func(_ hlc.Timestamp, record []byte) bool {
		has = wire.NewReader(record).Stamp() <= horizon
		return false
	})
	return has
}

// Graves visits the graves, oldest first, until visit returns false.
//
// A grave of a table that has been replaced or given up has no parts. Its deletion may have been lost with that
// table, or made again later, and the table that took its place has graves of its own.
func (m *Machine) Graves(visit func(Grave) bool) { m.GravesAfter(0, visit) }

// GravesAfter is Graves for those after a place in the queue.
func (m *Machine) GravesAfter(after hlc.Timestamp, visit func(Grave) bool) {
	m.graves.Read(after, func(place hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		grave := Grave{Place: place, DugAt: r.Stamp(), Vector: r.Vector()}
		tableNumber := r.Uint()
		if grave.Delta.Decode(r); tableNumber != m.tableNumber {
			grave.Delta.Parts = nil
		}
		r.Must()
		return visit(grave)
	})
}

// Collect encodes the command that drops the graves up to place. They were dug
// no later than horizon, and the strong log at fence was rid of them.
func Collect(place, horizon, fence hlc.Timestamp) []byte {
	var w wire.Writer
	w.Byte(collectCommand)
	w.Stamp(place)
	w.Stamp(horizon)
	w.Stamp(fence)
	return w.Bytes
}

func (m *Machine) applyCollect(r *wire.Reader) {
	place, horizon, fence := r.Stamp(), r.Stamp(), r.Stamp()
	// A fence has told the region that reconciles how far tombstones are gone.
	_, fenced := m.Gaps()
	if m.outcome.Refused = fenced || m.Settled() < horizon; m.outcome.Refused {
		return
	}
	m.horizon, m.fence = max(m.horizon, horizon), max(m.fence, fence)
	m.Graves(func(grave Grave) bool {
		if grave.Place > place || m.effort.Spent() { // a later round takes the rest
			place = min(place, grave.Place-1)
			return false
		}
		if len(grave.Delta.Parts) > 0 {
			record := m.table.Record(grave.Delta.Key)
			record.Drop(grave.Delta.Parts...)
			m.effort.Add(record)
		}
		return true
	})
	m.graves.Trim(place)
}
