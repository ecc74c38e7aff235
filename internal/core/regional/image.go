package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Image is the table as of one checkpoint, with all that its spans then showed. It may be read outside the core.
type Image struct {
	table.Stored
	// Visible joins the vectors of all the writes in the image.
	Visible hlc.Vector
	Extent  Extent

	view disk.View
}

// Extent says which writes a table has had, whatever has become of them since.
type Extent struct {
	Revealed  hlc.Vector
	Histories [hlc.Regions]ClosedLineage
	// Tombstones up to Horizon may be gone.
	Horizon hlc.Timestamp
}

// Encode writes the extent.
func (e *Extent) Encode(w *wire.Writer) {
	w.Vector(e.Revealed)
	for _, history := range e.Histories {
		history.Encode(w)
	}
	w.Stamp(e.Horizon)
}

// DecodeExtent reads what Encode wrote.
func DecodeExtent(r *wire.Reader) Extent {
	return Extent{r.Vector(), [...]ClosedLineage{DecodeHistory(r), DecodeHistory(r), DecodeHistory(r)}, r.Stamp()}
}

// ImageOf takes over a frozen checkpoint of the machine. It may be called outside the core.
func (m *Machine) ImageOf(frozen transfer.Frozen) *Image {
	h, _ := decodeHeader(frozen.Header) // the caller's own checkpoint wrote it
	_, changeover := table.CutChangeover(frozen.Header)
	space, shown := disk.Space{Reader: frozen.View, Prefix: frozen.Prefix}, h.standIn.shownTable(h.tableNumber)
	stored := table.Stored{Space: space.Sub(tableName(shown)...)}
	if shown == h.tableNumber && slices.ContainsFunc(h.held, (*heldSpan).folds) {
		stored = stored.Folded(m.data.cache, func() []*table.Layer { return h.layersIn(space) }, func(cache *table.Cache) *table.Table {
			opened := (&data{space: space, cache: cache, region: m.region, logVersion: &h.version, changeover: changeover}).openTable(shown)
			opened.Collected = h.collected
			return opened
		})
	}
	visible := h.standIn.shown(m.region, h.visible, h.admitted)
	extent := Extent{Revealed: revealed(h.positions), Horizon: h.horizon}
	for origin, position := range h.positions {
		extent.Histories[origin] = position.ClosedLineage(h.lineages[origin])
	}
	return &Image{Stored: stored, Visible: visible, Extent: extent, view: frozen.View}
}

// Close gives back the disk space that the image holds.
func (i *Image) Close() { i.view.Close() }

// StoredAt returns the prefix of the table's rows. It changes whenever a snapshot or a copy replaces them.
func (m *Machine) StoredAt() []byte {
	return m.data.space.Key(tableName(m.shownTable()))
}

// OpenTap returns a tap that fails once it has collected about mostBytes, or
// at once if a repair is under way.
func (m *Machine) OpenTap(mostBytes int) *Tap {
	tap := &Tap{room: mostBytes}
	if !m.repair.Serving() || m.repair.Copying() || m.repair.standIn.active {
		tap.err = errTapBypassed
	}
	m.streams.taps = append(m.streams.taps, tap)
	return tap
}
