package regional

import (
	"bytes"

	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/table"
	"github.com/quayside/tidemark/internal/transfer"
	"github.com/quayside/tidemark/internal/wire"
)

// copying is a copy of another region's table that is under way.
//
// Starting afresh is the only way to lose values whose tombstones the source has
// collected, so it is done whenever nothing else would be lost with them;
// otherwise the rows are merged. Either way this region gives up nothing, and
// claims nothing, until the last row is in: the source may be lost at any moment.
type copying struct {
	id     uint64 // zero when there is none
	region hlc.Region
	saved  []byte // the header of the source's checkpoint
	afresh bool
}

func (c *copying) encode(w *wire.Writer) {
	w.Uint(c.id)
	w.Byte(byte(c.region))
	w.Blob(c.saved)
	w.Bool(c.afresh)
}

func decodeCopying(r *wire.Reader) copying {
	return copying{r.Uint(), r.Region(), bytes.Clone(r.Blob()), r.Bool()}
}

func decodeHeader(saved []byte) (h header, err error) {
	r := wire.NewReader(saved)
	h.decode(r)
	return h, r.Err()
}

// source returns the header that applyBeginCopy has found readable.
func (c *copying) source() header {
	h, _ := decodeHeader(c.saved)
	return h
}

// Copying reports whether a copy is under way.
func (m *Machine) Copying() bool { return m.copy.id != 0 }

// TablePrefix returns where, in the space of a machine with this header, its table is.
func TablePrefix(saved []byte) []byte {
	h, _ := decodeHeader(saved) // the caller's own checkpoint wrote it
	return tableName(h.tableNumber)
}

// MayCopy reports whether a region whose streams are at these positions, and
// which has collected tombstones up to horizon, is one to copy now. If this table
// may hold values that those tombstones deleted, it must wait until it can start afresh.
func (m *Machine) MayCopy(source [hlc.Regions]Position, horizon hlc.Timestamp) bool {
	return horizon <= m.deletionsSeen() || m.recoverableFrom(source)
}

// deletionsSeen returns a time up to which the table has had every deletion, its own region's lost ones too.
func (h *header) deletionsSeen() hlc.Timestamp {
	seen := revealed(h.streams).Earliest()
	if h.forked {
		return min(seen, h.forkedAt)
	}
	return seen
}

// Horizon returns the time up to which tombstones may be gone.
func (m *Machine) Horizon() hlc.Timestamp { return m.horizon }

// recoverableFrom reports whether all that this table holds is in the source's, or can be replayed from a stream.
func (m *Machine) recoverableFrom(source [hlc.Regions]Position) bool {
	if m.HasLeft(source[m.region].Epoch) {
		return false
	}
	for origin, theirs := range source {
		ours := m.streams[origin]
		if m.queues[origin].Trimmed() > theirs.Revealed || ours.Strays > theirs.Strays || ours.Strays > 0 && theirs.StrayedAt > theirs.Revealed {
			return false
		}
	}
	return true
}

// BeginCopy encodes the command that starts a copy of a region, from the checkpoint with this header.
func BeginCopy(id uint64, source hlc.Region, saved []byte) []byte {
	w := wire.Writer{Bytes: []byte{beginCopyCommand}}
	(&copying{id: id, region: source, saved: saved}).encode(&w)
	return w.Bytes
}

// AbandonCopy encodes the command that gives up any copy under way.
func AbandonCopy() []byte { return []byte{abandonCopyCommand} }

func (m *Machine) applyBeginCopy(r *wire.Reader) {
	next := decodeCopying(r)
	source, err := decodeHeader(next.saved)
	if m.outcome.Refused = err != nil || !m.MayCopy(source.streams, source.horizon); m.outcome.Refused {
		return
	}
	m.Withdraw()
	m.abandonCopy()
	m.taps.spoil()
	next.afresh = m.recoverableFrom(source.streams) && !source.lost(next.region, m.streams[next.region])
	m.copy, m.visible = next, m.visible.Join(source.visible)
	if next.afresh {
		m.lastTable++
		m.openStaged()
	} else {
		m.dependOn(&source)
	}
}

func (m *Machine) openStaged() {
	m.staged = table.Open(m.space.Sub(tableName(m.lastTable)...), m.cache)
	m.staged.Collected = m.copy.source().visible
}

// dependOn keeps the table from serving until the region has the past of what it takes from source.
func (m *Machine) dependOn(source *header) {
	m.awaited = m.awaited.Join(source.visible.Without(m.region))
	m.written, m.table.Collected = m.written.Join(source.visible), m.table.Collected.Join(source.collected)
	m.advance(source.visible.Latest(), hlc.Vector{})
}

func (m *Machine) abandonCopy() {
	if m.staged != nil {
		m.retire(m.staged, m.lastTable)
	} else if m.Copying() {
		m.claimStrays() // the rows merged so far may now be nowhere else
	}
	m.copy, m.staged = copying{}, nil
}

func (m *Machine) retire(old *table.Table, number uint64) {
	old.Close()
	m.retired = append(m.retired, m.space.Sub(tableName(number)...).Span())
}

// CopyRows encodes the command that takes in a page of the source's table.
func CopyRows(id uint64, page transfer.Page) []byte {
	w := wire.Writer{Bytes: []byte{copyRowsCommand}}
	w.Uint(id)
	w.Blob(page.Rows)
	w.Bool(len(page.Next) == 0)
	return w.Bytes
}

func (m *Machine) applyCopyRows(r *wire.Reader) {
	id, rows, last := r.Uint(), r.Blob(), r.Bool()
	if m.outcome.Refused = id != m.copy.id; m.outcome.Refused {
		return
	}
	source, into := m.copy.source(), m.table
	if m.copy.afresh {
		into = m.staged
	}
	// A source that has gone back past deletions has no news but what it has written since.
	outdated := !m.copy.afresh && source.deletionsSeen() < m.horizon
	wentBack := m.partedFrom(&source)
	isNews := func(origin cell.Origin, stamp hlc.Timestamp) bool {
		return !outdated || stamp > m.horizon || origin == cell.Origin(m.copy.region) && stamp > wentBack
	}
	// The third region may take the source's provisional times for ones that it has.
	anchor := func(vector hlc.Vector) hlc.Vector { return source.pastOf(vector, m.copy.region).Vector }
	transfer.EachRow(rows, func(name, row []byte) {
		delta := into.Import(name, row, isNews, anchor)
		m.digGrave(into.Record(delta.Key), delta)
	})
	if last {
		m.finishCopy(&source)
	}
}

// partedFrom returns the time after which the source's own writes may never have been here.
func (m *Machine) partedFrom(source *header) hlc.Timestamp {
	ours, theirs := m.streams[m.copy.region], source.streams[m.copy.region]
	if ours.Strays < 0 || ours.Epoch == theirs.Epoch {
		return theirs.partsFrom(m.lastWhole[m.copy.region])
	}
	return theirs.partsFrom(ours.Epoch)
}

func (m *Machine) finishCopy(source *header) {
	afresh := m.copy.afresh
	if afresh && !m.recoverableFrom(source.streams) {
		m.abandonCopy()
		return
	}
	if source.lost(m.copy.region, m.streams[m.copy.region]) {
		m.claimStrays() // the source's count is about to replace the one that shows it
	}
	if afresh {
		m.staged.Collected = m.staged.Collected.Join(m.table.Collected)
		m.retire(m.table, m.tableNumber)
		m.table, m.tableNumber = m.staged, m.lastTable
	}
	for origin, theirs := range source.streams {
		ours := &m.streams[origin]
		behind := ours.Closed < theirs.Revealed
		if behind {
			m.queues[origin].SkipTo(theirs.Revealed)
			ours.Closed, ours.Number, ours.Descent = theirs.Revealed, theirs.RevealedNumber, theirs.Descent
		}
		if behind || afresh {
			ours.Revealed, ours.RevealedNumber = theirs.Revealed, theirs.RevealedNumber
		}
		if max(theirs.StrayedAt, ours.StrayedAt) <= theirs.Revealed && (behind || theirs.Strays > ours.Strays) {
			ours.Strays, ours.StrayedAt = max(ours.Strays, theirs.Strays), theirs.StrayedAt
		}
		if behind && theirs.Strays < 0 && hlc.Region(origin) != m.region {
			ours.Strays, ours.StrayedAt = theirs.Strays, theirs.StrayedAt // it has skipped what the source lacks
		}
	}
	m.copy, m.staged, m.clock = copying{}, nil, max(m.clock, m.streams[m.region].Closed)
	m.horizon, m.fence = max(m.horizon, source.horizon), max(m.fence, source.fence)
	m.dependOn(source)
}
