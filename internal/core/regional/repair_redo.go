package regional

import (
	"encoding/binary"
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file keeps the old table and stream for a redo. The rules are in redo.go, and those of version.Fourth in redo_fourth.go.

// redoStep is how far a redo has come. Each step from screening on is one pass through the lost stream. The numbers are stored.
type redoStep byte

const (
	notRedoing redoStep = iota
	judgingRows
	screening
	doubtingIDs // only at version.Fourth
	redoingKeys
)

// redoHeader is a redo's share of the header.
type redoHeader struct {
	step redoStep
	// table is the old one's number.
	table uint64
	// seen is how far the old table has had each origin's writes of the present history.
	seen hlc.Vector
	// kept bounds the past of a lost key that depends on nothing which another region has lost.
	kept hlc.Vector
	// copied bounds the vector of a key that has had no write since the source's checkpoint, but for those that were seen.
	copied hlc.Vector
	// dropped means that a missing key may have had a write that was not seen.
	dropped bool
	// after is the last record that the present pass has taken.
	after hlc.Timestamp
}

func (h *redoHeader) encode(w *wire.Writer) {
	if w.Byte(byte(h.step)); h.step != notRedoing {
		w.Uint(h.table)
		w.Vector(h.seen)
		w.Vector(h.kept)
		w.Vector(h.copied)
		w.Bool(h.dropped)
		w.Stamp(h.after)
	}
}

func decodeRedoHeader(r *wire.Reader) redoHeader {
	step := redoStep(r.Byte())
	if step == notRedoing {
		return redoHeader{}
	}
	return redoHeader{step, r.Uint(), r.Vector(), r.Vector(), r.Vector(), r.Bool(), r.Stamp()}
}

// lostHistory is what a redo keeps on disk. The table and the stream are nil until the copy has ended.
type lostHistory struct {
	verdicts *once.Ledger // one for each key that has any; it never ages
	table    *table.Table
	stream   *backlog.Queue
	// fetched is the last record whose key has been sent for. It is no part of the replicated state.
	fetched hlc.Timestamp
}

// verdict is what has been decided of a key. The numbers are stored.
type verdict byte

const (
	undecided verdict = iota
	leftAside
	redone
)

var verdictID = []byte{0}

func (l *lostHistory) decide(key []byte, v verdict) {
	l.verdicts.Remember(key, verdictID, []byte{byte(v)})
}

func (l *lostHistory) verdictOn(key []byte) verdict {
	if row, found := l.verdicts.Recall(key, verdictID); found {
		return verdict(row[0])
	}
	return undecided
}

// Redoing reports whether the region has writes to redo, now or once it serves.
func (r *repair) Redoing() bool { return r.redo.step >= screening }

// beginRedo comes as a copy is staged. It does nothing unless that gives up writes which can be redone.
func (r *repair) beginRedo() {
	from := &r.copy.source
	if r.copy.rewinds[r.region] && *r.data.logVersion >= version.Sixth {
		r.beginRedoOfHole()
	}
	if !r.copy.rewinds[r.region] || *r.data.logVersion != version.Fourth {
		return
	}
	h := redoHeader{step: judgingRows, table: r.data.tableNumber, seen: revealed(r.streams.positions)}
	for origin := range hlc.Region(hlc.Regions) {
		ours, theirs := r.streams.positions[origin], from.streams[origin]
		// A vector says which writes a table has had only if all of them came by stream, or are strays of both.
		sameStrays := ours.Strays == theirs.Strays && (ours.Strays == 0 || ours.Strays > 0 && ours.StrayedAt == theirs.StrayedAt)
		if !sameStrays || r.ahead[origin] > ours.Revealed {
			return
		}
		h.kept[origin] = hlc.Max
		if r.copy.rewinds[origin] {
			shared, known := theirs.ClosedLineage(from.lineages[origin]).keptOf(r.streams.ClosedLineage(origin))
			if !known {
				return
			}
			h.kept[origin] = shared
		}
	}
	h.seen = h.seen.Meet(h.kept)
	h.after, h.kept[r.region] = h.kept[r.region], hlc.Max
	if own := r.streams.queues[r.region]; own.Trimmed() <= h.after && h.after < own.Last() && own.Last() <= r.streams.positions[r.region].Revealed {
		r.redo = h
		r.openRedo()
	}
}

// keptOf returns how far two histories have the same writes, if a recovery in this one gave up the rest of the other,
// and no purge has rewritten any.
func (h ClosedLineage) keptOf(other ClosedLineage) (through hlc.Timestamp, known bool) {
	depth, known := h.shared(other)
	if !known || !h.GaveUp(other) {
		return 0, false
	}
	ours, theirs := h.endings[depth-h.forgotten:], other.endings[depth-other.forgotten:]
	if through = ours[0].closed; len(theirs) > 0 {
		through = min(through, theirs[0].closed)
	}
	purged := func(e ending) bool { return e.rewrittenFrom != 0 }
	return through, !slices.ContainsFunc(ours, purged) && !slices.ContainsFunc(theirs, purged)
}

// judgeRow looks at a row of the source's table.
func (r *repair) judgeRow(name, row []byte) {
	if r.redo.step != judgingRows || *r.data.logVersion > version.Fourth {
		return
	}
	if key, vector := table.VectorIn(name, row); !vector.Within(r.redo.seen) {
		r.lost.decide(key, leftAside)
	}
}

// keepForRedo takes over the table and the region's own stream from a copy that is ending, if it has writes to redo.
func (r *repair) keepForRedo(from source) {
	if r.redo.step != judgingRows {
		return
	}
	r.redo.step = screening
	r.redo.copied = revealed(from.streams).Join(r.redo.seen)
	r.redo.dropped = !from.collected.Within(r.redo.seen)
	r.lost.table, r.lost.stream = r.data.table, r.streams.queues[r.region]
	r.lost.stream.Trim(r.redo.after)
	r.streams.raiseClock(r.redo.seen.Latest()) // so that the next epoch begins after every cell that the redo may replace
	r.streams.replaceOwn(backlog.New(r.streams.spareSpace()))
}

// verdictsSpace is named for the copy's table, since an earlier copy's rows stay until the next checkpoint.
// From version.Sixth a copy writes none, and a redo may outlast a later one, so the name is the old table's.
func (r *repair) verdictsSpace() disk.Space {
	number := r.data.lastTable
	if *r.data.logVersion >= version.Sixth {
		number = r.redo.table
	}
	return r.data.space.Sub(binary.AppendUvarint([]byte{verdictsSpace}, number)...)
}

func (r *repair) openRedo() {
	r.lost = lostHistory{}
	if r.redo.step != notRedoing {
		r.lost.verdicts = once.New(r.verdictsSpace(), r.data.onceWindow, r.data.cache.MemoryKey())
	}
	if r.Redoing() {
		r.lost.table, r.lost.stream = r.data.openTable(r.redo.table), backlog.New(r.streams.spareSpace())
	}
}

// redoOutlastsCopy reports whether a redo goes on after another copy, which must leave this region's stream as it is.
func (r *repair) redoOutlastsCopy(rewinds Rewinds) bool {
	return r.Redoing() && *r.data.logVersion >= version.Sixth && !rewinds[r.region] && !r.Tainted()
}

func (r *repair) endRedo() {
	if r.redo.step != notRedoing {
		r.data.discard(r.verdictsSpace())
	}
	if r.Redoing() {
		r.data.retire(r.lost.table, r.redo.table)
		r.data.discard(r.streams.spareSpace())
	}
	r.redo, r.lost = redoHeader{}, lostHistory{}
}

func (l *lostHistory) restore(saved *wire.Reader) {
	if l.verdicts != nil {
		l.verdicts.Restore(saved)
	}
	if l.stream != nil {
		l.stream.Restore(saved)
	}
}

func (l *lostHistory) checkpoint(batch *disk.Batch, w *wire.Writer) (saved func()) {
	verdictsSaved, tableSaved := func() {}, func() {}
	if l.verdicts != nil {
		verdictsSaved = l.verdicts.Checkpoint(batch, w)
	}
	if l.stream != nil {
		l.stream.Checkpoint(batch, w)
		tableSaved = l.table.Checkpoint(batch)
	}
	return func() {
		verdictsSaved()
		tableSaved()
	}
}

func (l *lostHistory) summarize(w *wire.Writer) {
	if l.verdicts != nil {
		l.verdicts.Summarize(w)
	}
	if l.stream != nil {
		l.stream.Summarize(w)
	}
}

func (l *lostHistory) unsaved() int {
	if l.verdicts == nil {
		return 0
	}
	return l.verdicts.Unsaved()
}

// RedoRound is the most records that one command takes.
const RedoRound = 96

// RedoneFrom returns the earliest stamp with which this history may have redone writes that it gave up of another, or hlc.Never.
// The recovery that gave them up began one epoch, and the return of their disks must have begun a later one.
func (h ClosedLineage) RedoneFrom(lost ClosedLineage) hlc.Timestamp {
	depth, known := h.shared(lost)
	returned := 0
	if known {
		returned = depth - h.forgotten + 2
	}
	switch {
	case !h.GaveUp(lost) || returned > len(h.endings):
		return hlc.Never
	case returned == len(h.endings):
		return h.epoch
	}
	return h.endings[returned].epoch
}

func (m *Machine) mayHaveUsed(key, id []byte) bool {
	if len(id) == 0 {
		return false
	}
	_, found := m.data.ledger.Recall(key, m.data.scoped(m.region, id))
	return found || m.data.marked(key)
}

func (m *Machine) commitReceipt(record *table.Record, key []byte, answered receipt) {
	m.commit(record, cell.Delta{Key: key}, answered, m.streams.author(record.Vector()).Stamp, hlc.Vector{})
}

// readAheadOfRedo sends for both copies of the keys of the next two rounds.
func (m *Machine) readAheadOfRedo(store disk.Store) {
	lost := &m.repair.lost
	if lost.verdicts != nil {
		lost.verdicts.ReadAhead(store)
	}
	if !m.MayRedo() {
		return
	}
	lost.stream.ReadAhead(store)
	visited := 0
	lost.stream.Read(m.repair.redo.after, func(stamp hlc.Timestamp, record []byte) bool {
		if stamp > lost.fetched {
			key := cell.KeyOf(wire.NewReader(cellsIn(record)))
			m.data.table.Prefetch(store, "", key, true)
			if lost.fetched = stamp; m.repair.redo.step == redoingKeys || m.version >= version.Sixth {
				lost.table.Prefetch(store, "", key, true)
			}
		}
		visited += 1 + len(record)/largeRecordBytes
		return visited < 2*RedoRound
	})
}

// largeRecordBytes is how much of a record counts as one more, so that a round goes through few of a queue's chunks.
const largeRecordBytes = 1024
