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
func (r *repair) StandsIn() bool { return r.standIn.active }

// Awaited returns what the frontier must include for the latest copy to serve.
func (r *repair) Awaited() hlc.Vector { return r.awaited }

// Frontier returns a past within which the table that answers shows every write of other regions.
func (r *repair) Frontier() hlc.Vector { return r.shownFrontier() }

func (r *repair) shownFrontier() hlc.Vector {
	if r.standIn.active {
		return r.standIn.frontier
	}
	return r.streams.frontier
}

// shownTable returns the number of the table that answers, given that of the newest.
func (s *standIn) shownTable(newest uint64) uint64 {
	if s.active {
		return s.number
	}
	return newest
}

// Showable returns the time up to which the table that answers has each other region's writes, or can reveal them.
func (r *repair) Showable() hlc.Vector {
	if r.standIn.active {
		return r.standIn.frontier
	}
	return r.streams.Closed()
}

// setAside takes the table out of use for a copy that has ended. If it was answering requests, it goes on doing so.
func (r *repair) setAside(serving bool) {
	if !serving {
		r.dropStandIn()
	}
	if r.lost.table == r.data.table { // a redo has taken it over
		return
	}
	if !serving || r.standIn.active {
		r.data.retire(r.data.table, r.data.tableNumber)
		return
	}
	r.old, r.standIn = r.data.table, standIn{true, r.data.tableNumber, r.streams.frontier, r.data.table.Collected}
}

func (r *repair) openStandIn() {
	r.old = r.data.openTable(r.standIn.number)
	r.old.Collected = r.standIn.collected
}

// mergeLocal makes a local write visible. Record is its key's in the table that answers.
func (r *repair) mergeLocal(record *table.Record, delta cell.Delta, vector hlc.Vector) {
	if r.standIn.active {
		if r.data.pins.table == r.old {
			r.data.pins.note(record, delta, vector)
		}
		if len(delta.Parts) > 0 && record.Merge(delta.Parts, vector) {
			r.data.feed.note(delta.Key) // the new table may have had a publication's cells already
		}
		record = r.data.table.Record(delta.Key)
	}
	r.data.merge(record, delta, vector)
}

// dropStandIn leaves the new table to answer. Later writes are evaluated on that one, so they depend on all that it has.
func (r *repair) dropStandIn() {
	if !r.standIn.active {
		return
	}
	r.data.RevokeView()
	r.data.retire(r.old, r.standIn.number)
	r.old, r.standIn, r.streams.written = nil, standIn{}, r.streams.written.Join(r.awaited)
}

// shown leaves out what visible has from the source of a copy that has not finished, and may never.
func (s *standIn) shown(region hlc.Region, visible, admitted hlc.Vector) hlc.Vector {
	shown := visible.Meet(admitted)
	if s.active {
		shown = visible.Meet(s.frontier)
	}
	shown[region] = visible[region]
	return shown
}
