package regional

import (
	"bytes"
	"errors"
	"slices"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Image is the table as of one checkpoint. It may be read outside the core.
type Image struct {
	table.Stored
	// Visible joins the vectors of all the writes in the image.
	Visible hlc.Vector

	view     disk.View
	revealed hlc.Vector
}

// ImageOf takes over a frozen checkpoint of the machine.
func (m *Machine) ImageOf(frozen transfer.Frozen) *Image {
	h, _ := decodeHeader(frozen.Header) // the caller's own checkpoint wrote it
	space := disk.Space{Reader: frozen.View, Prefix: frozen.Prefix}.Sub(tableName(h.shownTable())...)
	return &Image{Stored: table.Stored{Space: space}, Visible: h.shown(m.region), view: frozen.View, revealed: revealed(h.streams)}
}

// Close gives back the disk space that the image holds.
func (i *Image) Close() { i.view.Close() }

// StoredAt returns the prefix of the table's rows. It changes whenever a snapshot or a copy replaces them.
func (m *Machine) StoredAt() []byte { return m.space.Key(tableName(m.shownTable())) }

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
}

type tapped struct {
	origin hlc.Region
	record []byte // as in the origin's stream
}

type taps []*Tap

// OpenTap returns a tap that fails once it has collected about mostBytes, or
// at once if a repair is under way.
func (m *Machine) OpenTap(mostBytes int) *Tap {
	tap := &Tap{room: mostBytes}
	if !m.Serving() || m.Copying() || m.standIn.active {
		tap.err = errTapBypassed
	}
	m.taps = append(m.taps, tap)
	return tap
}

// CloseTap stops a tap, which may then be read outside the core.
func (m *Machine) CloseTap(tap *Tap) {
	m.taps = slices.DeleteFunc(m.taps, func(open *Tap) bool { return open == tap })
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

// Between returns the writes that are within cut and came after the image. An
// earlier one must not be merged again: the image may have dropped its tombstone.
func (t *Tap) Between(image *Image, cut hlc.Vector) (deltas []cell.Delta, err error) {
	for _, write := range t.writes {
		r := wire.NewReader(write.record)
		if vector := decodeStreamed(r).vector; vector[write.origin] > image.revealed[write.origin] && vector.Within(cut) {
			var delta cell.Delta
			if delta.Decode(r); len(delta.Parts) > 0 { // or the record is only for a receipt
				deltas = append(deltas, delta)
			}
		}
		r.Must()
	}
	return deltas, t.err
}

// Visible returns the join of the vectors of all the writes that have been revealed.
func (m *Machine) Visible() hlc.Vector { return m.shown(m.region) }

// shown leaves out what visible has from the source of a copy that has not finished, and may never.
func (h *header) shown(region hlc.Region) hlc.Vector {
	shown := h.visible.Meet(h.admitted)
	if h.standIn.active {
		shown = h.visible.Meet(h.standIn.frontier)
	}
	shown[region] = h.visible[region]
	return shown
}

// Passed reports whether every write within past has been revealed, and no more can come.
func (m *Machine) Passed(past hlc.Vector) bool {
	return past[m.region] <= m.streams[m.region].Closed && past.Without(m.region).Within(m.shownFrontier())
}
