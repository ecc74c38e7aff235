package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// WriteOffs has the number of each region's latest write-off, or zero (see replica/writeoff.go).
// The numbers only grow, so they may be taken from anywhere, and none is ever withdrawn.
type WriteOffs [hlc.Regions]uint64

// Join returns the later of the two for each region.
func (o WriteOffs) Join(other WriteOffs) WriteOffs {
	for region, number := range other {
		o[region] = max(o[region], number)
	}
	return o
}

// Within reports whether none is later than the other's.
func (o WriteOffs) Within(other WriteOffs) bool { return o.Join(other) == other }

// Encode writes the numbers.
func (o WriteOffs) Encode(w *wire.Writer) {
	for _, number := range o {
		w.Uint(number)
	}
}

// DecodeWriteOffs reads what Encode wrote.
func DecodeWriteOffs(r *wire.Reader) WriteOffs { return WriteOffs{r.Uint(), r.Uint(), r.Uint()} }

// WrittenOff returns the write-offs that this log has committed.
func (r *repair) WrittenOff() WriteOffs { return r.writtenOff }

// Vetted returns the latest of this region's own write-offs for which this copy has been vetted.
func (r *repair) Vetted() uint64 { return r.vetted }

// WriteOff encodes the command that records write-offs. It stops the batches of such a region's stream that are on their way into
// the log, and any copy, whose source that may be. If the region is this one, it takes no publication until it has been vetted.
func WriteOff(numbers WriteOffs) []byte {
	w := wire.Writer{Bytes: []byte{writeOffCommand}}
	numbers.Encode(&w)
	return w.Bytes
}

func (r *repair) applyWriteOff(numbers WriteOffs) {
	if !numbers.Within(r.writtenOff) && r.Copying() {
		r.copy.id = interrupted
	}
	r.writtenOff = r.writtenOff.Join(numbers)
}

// admitsPublication is given the write-off that the publisher's agreed state had for this region.
// A state that lacks the latest may be of the history that was lost, and its writes would never be vetted.
func (r *repair) admitsPublication(writtenOff uint64) bool {
	return r.writtenOff[r.region] <= r.vetted && r.vetted <= writtenOff
}

// Vet encodes the command that ends a vetting.
func Vet(number uint64) []byte {
	w := wire.Writer{Bytes: []byte{vetCommand}}
	w.Uint(number)
	return w.Bytes
}

// HasOnlyStreamed reports whether the table has none of an origin's writes, nor is about to get any, that its stream has not brought.
func (r *repair) HasOnlyStreamed(origin hlc.Region) bool {
	return !r.Copying() && r.ahead[origin] <= r.streams.positions[origin].Closed
}
