package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Position is how much of one origin's stream a region has.
type Position struct {
	// Closed is the time up to which it has every write, and Revealed the time
	// up to which they are all visible.
	Closed, Revealed hlc.Timestamp
	// Number and RevealedNumber are the origin's count of its writes at those times.
	Number, RevealedNumber uint64
	// Epoch is when the origin last resumed after reconciling, as of the latest batch. Its later writes are stamped above it.
	Epoch hlc.Timestamp
	// Fenced grows with each fence, and is no earlier than any epoch that the origin has been known to lose.
	Fenced hlc.Timestamp
	// Strays counts the writes held beyond the origin's count: ones that it sent
	// and then lost with its disks. A region with fewer must copy one with more.
	Strays    int64
	StrayedAt hlc.Timestamp
}

// Encode writes the position.
func (p Position) Encode(w *wire.Writer) {
	w.Stamp(p.Closed)
	w.Stamp(p.Revealed)
	w.Uint(p.Number)
	w.Uint(p.RevealedNumber)
	w.Stamp(p.Epoch)
	w.Stamp(p.Fenced)
	w.Int(p.Strays)
	w.Uint(uint64(p.StrayedAt))
}

// DecodePosition reads what Encode wrote.
func DecodePosition(r *wire.Reader) Position {
	return Position{r.Stamp(), r.Stamp(), r.Uint(), r.Uint(), r.Stamp(), r.Stamp(), r.Int(), r.ShortStamp()}
}

// InFencedEpoch reports whether the origin has said, since the stream entered its epoch, that it may have lost some of that.
func (p Position) InFencedEpoch() bool { return p.Epoch <= p.Fenced }

// renumber accepts the origin's word that, just before stamp, it had made count writes.
func (p *Position) renumber(count uint64, stamp hlc.Timestamp) {
	if count != p.Number {
		p.Strays, p.StrayedAt, p.Number = p.Strays+int64(p.Number-count), stamp, count
	}
}

func revealed(streams [hlc.Regions]Position) hlc.Vector {
	return hlc.Vector{streams[0].Revealed, streams[1].Revealed, streams[2].Revealed}
}
