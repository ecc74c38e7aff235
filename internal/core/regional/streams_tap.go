package regional

import (
	"bytes"
	"errors"
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The ways in which a tap can fail to hold all that has changed.
var (
	errTapFull     = errors.New("the shard took more writes than can be held until the backup's cut is fixed")
	errTapBypassed = errors.New("the shard's copy on this node was replaced or repaired during the backup")
)

// Tap collects the writes that become visible on one replica, so that an image
// taken after it was opened can be brought forward. It is no part of the replicated state.
type Tap struct {
	writes []tapped
	room   int
	err    error
	// least is what a cut must include.
	least hlc.Vector
}

type tapped struct {
	origin hlc.Region
	record []byte // as in the origin's stream
}

type taps []*Tap

// CloseTap stops a tap, which may then be read outside the core.
func (s *streams) CloseTap(tap *Tap) {
	s.taps = slices.DeleteFunc(s.taps, func(open *Tap) bool { return open == tap })
}

func (open taps) note(origin hlc.Region, record []byte) {
	const overhead = 64
	for _, tap := range open {
		if tap.room -= overhead + len(record); tap.room < 0 {
			tap.writes, tap.err = nil, errTapFull
		} else if tap.err == nil {
			tap.writes = append(tap.writes, tapped{origin, bytes.Clone(record)})
		}
	}
}

// spoil says that the table is about to change by some way other than a stream.
func (open taps) spoil() {
	for _, tap := range open {
		tap.writes, tap.err = nil, errTapBypassed
	}
}

// require is for when gaps close. What they had lost has come back key by key, so an earlier cut may part a transaction.
func (open taps) require(past hlc.Vector) {
	for _, tap := range open {
		tap.least = tap.least.Join(past)
	}
}

// Between returns the writes that are within cut and came after the image. An
// earlier one must not be merged again: the image may have dropped its tombstone.
func (t *Tap) Between(image *Image, cut hlc.Vector) (deltas []cell.Delta, err error) {
	if !t.least.Within(cut) {
		return nil, errTapBypassed
	}
	for _, write := range t.writes {
		r := wire.NewReader(write.record)
		if vector := decodeStreamed(r).vector; vector[write.origin] > image.Extent.Revealed[write.origin] && vector.Within(cut) {
			for _, delta := range deltasIn(write.record) {
				if len(delta.Parts) > 0 { // or the record is only for a receipt
					deltas = append(deltas, delta)
				}
			}
		}
		r.Must()
	}
	return deltas, t.err
}
