package regional

import (
	"bytes"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
)

// staging is how far a copy's second table has been given what the first one holds.
//
// The first table serves until the copy's last page, and the second must then show all that the first did. So it gets
// that beforehand, while nobody reads it. Cells merge in any order, so it does not matter which of these comes first:
//
//   - The source's rows.
//   - Every write that the first table has revealed since some point, from the streams, which are not trimmed meanwhile.
//   - What the first table held at that point. A copy afresh starts from the source's checkpoint, whose rows have that.
//     A merge starts from when it began, and needs the first table's own rows. Any later checkpoint has them all, since
//     no tombstone is collected during a copy, and has nothing that the first table does not show.
//
// Nothing but the second table changes, so the copy can still be given up at any moment.
type staging struct {
	active bool
	// replayed is, for each origin, the time up to which the second table has been given the stream.
	replayed hlc.Vector
	// needsOwnRows means that the first table's rows have yet to come, from the one named ownNext on.
	needsOwnRows bool
	ownNext      []byte
	// collected is the second table's, as of the last checkpoint. Between a cart's first row and its next, nothing else has its past.
	collected hlc.Vector
}

func (s *staging) encode(w *wire.Writer) {
	if w.Bool(s.active); s.active {
		w.Vector(s.replayed)
		w.Bool(s.needsOwnRows)
		w.Blob(s.ownNext)
		w.Vector(s.collected)
	}
}

func decodeStaging(r *wire.Reader) staging {
	if !r.Bool() {
		return staging{}
	}
	return staging{true, r.Vector(), r.Bool(), bytes.Clone(r.Blob()), r.Vector()}
}

// Stages reports whether a copy is under way that leaves the table alone until it ends.
func (m *Machine) Stages() bool { return m.copy.staging.active }

// stage gives the copy that is beginning a table of its own, unless it is a merge into one that serves nobody.
func (m *Machine) stage(serving bool) {
	switch {
	case m.copy.afresh:
		m.copy.staging = staging{active: true, replayed: revealed(m.copy.source.streams)}
	case serving:
		m.copy.staging = staging{active: true, replayed: revealed(m.streams), needsOwnRows: true}
	default:
		return
	}
	m.lastTable++
	m.openStaged()
}

// replaysAhead reports whether the streams are replayed before the copy ends. After a rewind they are replayed only
// afterwards, as the frontier admits them anew: what is kept of them may depend on times that the source has yet to close.
func (c *copying) replaysAhead() bool { return c.staging.active && !c.rewinds.Any() }

// replayAhead gives the staged table the writes that the other has revealed, and reports whether the entry had room for all.
func (m *Machine) replayAhead() (level bool) {
	level = true
	for origin := range hlc.Region(hlc.Regions) {
		replayed, through := &m.copy.staging.replayed[origin], m.streams[origin].Revealed
		m.queues[origin].Read(*replayed, func(stamp hlc.Timestamp, record []byte) bool {
			if stamp > through {
				return false
			}
			if level = !m.effort.Spent(); level {
				m.stageWrite(origin, stamp, record)
				*replayed = stamp
			}
			return level
		})
	}
	return level
}

func (m *Machine) stageWrite(origin hlc.Region, stamp hlc.Timestamp, streamedRecord []byte) {
	write, answered := m.decodeRecord(streamedRecord)
	record := m.staged.Record(m.delta.Key)
	if len(m.delta.Parts) > 0 && record.Merge(m.delta.Parts, write.vector) {
		m.queueDeletion(m.lastTable, record, m.delta)
	}
	m.effort.Add(record)
	m.markAll(m.stagedLedger, m.delta.Key, answered.orphans)
	m.fileReturned(m.stagedLedger, origin, stamp, m.delta.Key, answered.returned)
	if len(answered.id) > 0 {
		m.stageReceipt(m.delta.Key, m.scoped(origin, answered.id), filed{stamp, origin, m.aged + m.onceWindow, answered.reply})
	}
}

func (m *Machine) stageReceipt(key, scopedID []byte, f filed) {
	if isMark(scopedID) {
		m.mark(m.stagedLedger, key, hlc.Region(scopedID[0]), f.until)
	} else if addsTo(m.stagedLedger, key, scopedID, f) {
		m.file(m.stagedLedger, key, scopedID, f)
	}
}

// OwnRowsFrom returns the row of this machine's own table from which the copy under way still needs the rest, if it does.
func (m *Machine) OwnRowsFrom() (from []byte, needed bool) {
	return m.copy.staging.ownNext, m.copy.staging.needsOwnRows
}

// CopyOwnRows encodes the command that takes in a page of this machine's
// own table, from a checkpoint later than the command that gave the copy this id.
func CopyOwnRows(id uint64, page transfer.Page) []byte {
	w := wire.Writer{Bytes: []byte{copyOwnRowsCommand}}
	w.Uint(id)
	w.Blob(page.Rows)
	w.Blob(page.Next)
	return w.Bytes
}

func (m *Machine) applyCopyOwnRows(id uint64, rows, next []byte) {
	s := &m.copy.staging
	if m.outcome.Refused = id != m.copy.id || !s.needsOwnRows; m.outcome.Refused {
		return
	}
	if !m.replayAhead() {
		m.outcome = deferred
		return
	}
	transfer.EachRow(rows, func(name, row []byte) {
		switch {
		case m.outcome.Deferred || bytes.Compare(name, s.ownNext) < 0:
		case name[0] == ledgerRows:
			if f, _ := decodeFiled(row); f.until > m.aged { // file wrote it
				key, scopedID := once.SplitName(name[1:])
				m.stageReceipt(key, scopedID, f)
			}
		case m.effort.Spent(): // the page is sent again, and taken up from here
			s.ownNext, m.outcome = bytes.Clone(name), deferred
		default:
			record, delta := m.staged.Import(name[1:], row, func(cell.Origin, hlc.Timestamp) bool { return true })
			m.queueDeletion(m.lastTable, record, delta)
			m.effort.Add(record)
		}
	})
	if !m.outcome.Deferred {
		s.ownNext, s.needsOwnRows = bytes.Clone(next), len(next) > 0
	}
}
