package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// streamed starts each record of a stream. The write's delta follows, and then its receipt.
type streamed struct {
	number uint64
	vector hlc.Vector
}

func (s streamed) encode(w *wire.Writer) {
	w.Uint(s.number)
	w.Vector(s.vector)
}

func (s *streamed) decode(r *wire.Reader) {
	s.number = r.Uint()
	r.VectorInto(&s.vector)
}

func decodeStreamed(r *wire.Reader) (s streamed) {
	s.decode(r)
	return s
}

// within reports whether a region's frontier admits the write. The region's own writes need no admission.
func (s *streamed) within(frontier *hlc.Vector, region hlc.Region) bool {
	for origin := range hlc.Region(hlc.Regions) {
		if origin != region && s.vector[origin] > frontier[origin] {
			return false
		}
	}
	return true
}

// cellsIn returns the encoded delta in a stream's record.
func cellsIn(record []byte) []byte {
	r := wire.NewReader(record)
	decodeStreamed(r)
	return r.Rest()
}

// queuedWrite is a record of a stream, decoded.
type queuedWrite struct {
	origin hlc.Region
	streamed
	delta   cell.Delta
	receipt receipt
}

func (w *queuedWrite) stamp() hlc.Timestamp { return w.vector[w.origin] }

// decodeRecord reads a record of an origin's stream. The result is valid until the next call.
func (s *streams) decodeRecord(origin hlc.Region, record []byte) *queuedWrite {
	r := wire.NewReader(record)
	write := &s.decoded
	write.origin = origin
	write.streamed.decode(r)
	s.room.Reset()
	write.delta.DecodeIn(&s.room, r)
	write.receipt = decodeReceipt(r)
	r.Must()
	return write
}

// OwnWrite is a record of this region's stream.
type OwnWrite struct {
	// Deltas has several only for a bundle.
	Deltas []cell.Delta
	Stamp  hlc.Timestamp
	Size   int
	// Published means that it is the publication of a strong outcome.
	Published bool
}

// OwnWrites visits, in order, the writes after a time that are still queued in this region's stream, until visit
// returns false. They include all that no other region has shown. The cells are valid only during the visit.
func (s *streams) OwnWrites(after hlc.Timestamp, visit func(OwnWrite) bool) {
	var written cell.Delta
	s.queues[s.region].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(cellsIn(record))
		written.Decode(r)
		answered := decodeReceipt(r)
		deltas := []cell.Delta{written}
		if len(answered.bundled) > 0 {
			deltas = deltasIn(record)
		}
		return visit(OwnWrite{deltas, stamp, len(record), s.isPublication(stamp, written, answered)})
	})
}
