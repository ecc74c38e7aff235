package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// standIn is the table that a copy has replaced, while it still answers for the new one.
//
// The new table cannot serve until the region has its past, which is mostly in other shards. That may take as long as their
// copies do, or until a cut heals. The old one is a true, older state, so it answers every token up to the frontier that it had.
// It takes this region's writes and no others. The new table takes those too, so it always has all that the old one has.
//
// Streams, reports and other regions' copies know only of the new table. So a stand-in may be
// dropped at any time: the shard then refuses requests until the new table can serve.
type standIn struct {
	active bool
	number uint64 // of its table
	// These are as in header, when it was replaced.
	frontier, collected hlc.Vector
}

func (s *standIn) encode(w *wire.Writer) {
	if w.Bool(s.active); s.active {
		w.Uint(s.number)
		w.Vector(s.frontier)
		w.Vector(s.collected)
	}
}

func decodeStandIn(r *wire.Reader) standIn {
	if !r.Bool() {
		return standIn{}
	}
	return standIn{true, r.Uint(), r.Vector(), r.Vector()}
}

// StandsIn reports whether an old table answers for a copy that cannot yet.
func (m *Machine) StandsIn() bool { return m.standIn.active }

// Awaited returns what the frontier must include for the latest copy to serve.
func (m *Machine) Awaited() hlc.Vector { return m.awaited }

// Frontier returns a past within which the table that answers shows every write of other regions.
func (m *Machine) Frontier() hlc.Vector { return m.shownFrontier() }

func (h *header) shownFrontier() hlc.Vector {
	if h.standIn.active {
		return h.standIn.frontier
	}
	return h.frontier
}

func (h *header) shownTable() (number uint64) {
	if h.standIn.active {
		return h.standIn.number
	}
	return h.tableNumber
}

// Showable returns the time up to which the table that answers has each other region's writes, or can reveal them.
func (m *Machine) Showable() hlc.Vector {
	if m.standIn.active {
		return m.standIn.frontier
	}
	return m.Closed()
}

// setAside takes the table out of use for a copy that has ended. If it was answering requests, it goes on doing so.
func (m *Machine) setAside(serving bool) {
	if !serving {
		m.dropStandIn()
	}
	if !serving || m.standIn.active {
		m.retire(m.table, m.tableNumber)
		return
	}
	m.old, m.standIn = m.table, standIn{true, m.tableNumber, m.frontier, m.table.Collected}
}

func (m *Machine) openStandIn() {
	m.old = m.openTable(m.standIn.number)
	m.old.Collected = m.standIn.collected
}

// mergeLocal makes a local write visible. Record is its key's in the table that answers.
func (m *Machine) mergeLocal(record *table.Record, delta cell.Delta, vector hlc.Vector) {
	if m.standIn.active {
		if len(delta.Parts) > 0 {
			record.Merge(delta.Parts, vector)
		}
		record = m.table.Record(delta.Key)
	}
	m.merge(record, delta, vector)
}

// dropStandIn leaves the new table to answer. Later writes are evaluated on that one, so they depend on all that it has.
func (m *Machine) dropStandIn() {
	if !m.standIn.active {
		return
	}
	m.RevokeView()
	m.retire(m.old, m.standIn.number)
	m.old, m.standIn, m.written = nil, standIn{}, m.written.Join(m.awaited)
}
