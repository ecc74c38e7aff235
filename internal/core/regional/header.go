package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// header is the part of the state that a checkpoint writes whole. The stored form mixes the parts' fields.
type header struct {
	version version.Number
	dataHeader
	streamsHeader
	repairHeader
	spansHeader
	feed   feedHeader
	traces tracesHeader
}

// header returns the present one, with what the tables leave to their owner to save.
func (m *Machine) header() *header {
	h := &header{
		m.version, m.data.dataHeader, m.streams.streamsHeader, m.repair.repairHeader, m.spans.spansHeader,
		m.data.feed.feedHeader, m.data.traces.tracesHeader,
	}
	h.collected = m.data.table.Collected
	if m.repair.Stages() {
		h.copy.staging.collected = m.repair.staged.Collected
	}
	return h
}

func (h *header) stamps() []*hlc.Timestamp {
	return []*hlc.Timestamp{&h.entryClock, &h.clock, &h.lease, &h.horizon, &h.gcClock, &h.resumedIn}
}

func (h *header) vectors() []*hlc.Vector {
	return []*hlc.Vector{
		&h.frontier, &h.admitted, &h.visible, &h.written, &h.collected, &h.awaited, &h.kept, &h.lastRevealed, &h.ahead,
		&h.fencedAt, &h.fencePassed,
	}
}

func (h *header) encode(w *wire.Writer) {
	h.encodeVersion(w)
	w.Uint(h.term)
	w.Uint(h.tableNumber)
	w.Uint(h.lastTable)
	h.copy.encode(w)
	h.standIn.encode(w)
	h.doubt.Encode(w)
	w.Bool(h.forked)
	w.Int(int64(h.aged))
	w.Int(int64(h.markedUntil))
	w.Bool(h.replaying)
	w.Uint(h.seenUncleanTerm)
	h.writtenOff.Encode(w)
	w.Uint(h.vetted)
	if h.version >= version.Purges {
		w.Stamp(h.unmarkedThrough)
		h.purge.encode(w)
		w.Bool(h.ownMoved)
	}
	w.Uint(h.gapsOpened)
	w.Vector(h.gapFrom)
	w.Vector(h.gapEpoch)
	for _, stamp := range h.stamps() {
		w.Stamp(*stamp)
	}
	for _, vector := range h.vectors() {
		w.Vector(*vector)
	}
	for origin, position := range h.positions {
		position.Encode(w)
		h.lineages[origin].Encode(w)
		h.reach[origin].encode(w)
	}
	if h.version >= version.Third {
		h.spansHeader.encode(w, h.version)
		h.feed.encode(w)
	}
	if h.version >= version.Fourth {
		h.redo.encode(w)
	}
	if h.version >= version.Sixth {
		h.stops.Encode(w)
		w.Uint(h.traces.period)
		w.Uint(h.traces.latest)
		w.Uint(h.traces.values)
		w.Uint(h.traces.ids)
	}
}

func (h *header) decode(r *wire.Reader) {
	h.decodeVersion(r)
	h.tableNumber, h.lastTable, h.copy = r.Uint(), r.Uint(), decodeCopying(r)
	h.standIn = decodeStandIn(r)
	h.doubt, h.forked = recovery.DecodeDoubt(r), r.Bool()
	h.aged, h.markedUntil = time.Duration(r.Int()), time.Duration(r.Int())
	h.replaying, h.seenUncleanTerm = r.Bool(), r.Uint()
	h.writtenOff, h.vetted = DecodeWriteOffs(r), r.Uint()
	if h.version >= version.Purges {
		h.unmarkedThrough = r.Stamp()
		h.purge = decodePurge(r)
		h.ownMoved = r.Bool()
	}
	h.gapsOpened, h.gapFrom, h.gapEpoch = r.Uint(), r.Vector(), r.Vector()
	for _, stamp := range h.stamps() {
		*stamp = r.Stamp()
	}
	for _, vector := range h.vectors() {
		*vector = r.Vector()
	}
	for origin := range h.positions {
		h.positions[origin], h.lineages[origin], h.reach[origin] = DecodePosition(r), DecodeLineage(r), decodeReach(r)
	}
	if h.version >= version.Third {
		h.spansHeader = decodeSpansHeader(r, h.version)
		h.feed = decodeFeedHeader(r)
	}
	if h.version >= version.Fourth {
		h.redo = decodeRedoHeader(r)
	}
	if h.version >= version.Sixth {
		h.stops = DecodeSilences(r)
		h.traces = tracesHeader{r.Uint(), r.Uint(), r.Uint(), r.Uint()}
	}
}

func decodeHeader(saved []byte) (h header, err error) {
	r := wire.NewReader(saved)
	h.decode(r)
	return h, r.Err()
}
