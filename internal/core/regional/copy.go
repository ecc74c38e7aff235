package regional

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// copying is a copy of another region's table that is under way.
//
// Starting afresh is the only way to lose values whose tombstones the source has
// collected, so it is done whenever nothing else would be lost with them;
// otherwise the rows are merged. Either way this region gives up nothing, and
// claims nothing, until the last row is in: the source may be lost at any moment.
// A copy fills a second table while the first goes on serving, and afterwards that is the standIn. Only a
// merge into a table that does not serve in any case goes straight into it.
//
// A copy that is interrupted continues from a later checkpoint, of either other region. Its rows are
// then of different ages, and the streams are replayed over them from the oldest. Merging a write
// twice does no harm, and the table does not serve until the replay has reached the newest.
type copying struct {
	id      uint64 // of the transfer that may add rows; zero when there is no copy
	afresh  bool
	staging staging
	// foresight matters only if the copy is not staged.
	foresight foresight
	// legs lists the later checkpoints that rows have come from, oldest first.
	legs []leg
	// rewinds names the streams that the source's are to replace.
	rewinds Rewinds
	// next is the name of the row at which another transfer would have to start.
	next   []byte
	source source
}

// hasAllKeys reports whether only ids are still to come.
//
// An id has the same name in every checkpoint, so those continue as the keys do. Each is looked for in a checkpoint from which
// the copy was allowed to continue after its last key. That has every write that is in the rows, and so the id of each.
func (c *copying) hasAllKeys() bool { return bytes.HasPrefix(c.next, firstID()) }

// leg says that the rows from a name on have every write that a checkpoint had revealed.
type leg struct {
	from     []byte
	revealed hlc.Vector
}

// maxLegs bounds a copy's legs. It forgets the oldest, and then counts that one's rows as the first checkpoint's.
const maxLegs = 16

// revealedIn returns how far each origin's writes are sure to be in the rows that have come for a key.
func (c *copying) revealedIn(key []byte) hlc.Vector {
	through, firstRow := revealed(c.source.streams), append([]byte{keyRows}, table.Place(key, "")...)
	for _, later := range c.legs {
		if bytes.Compare(later.from, firstRow) <= 0 {
			through = through.Join(later.revealed)
		}
	}
	return through
}

// mayExceed reports whether some of a key's rows may have more than revealedIn says: if their leg
// has been forgotten, or if another began among them.
func (c *copying) mayExceed(key []byte) bool {
	firstRow := append([]byte{keyRows}, table.Place(key, "")...)
	forgotten := len(c.legs) >= maxLegs && bytes.Compare(firstRow, c.legs[0].from) < 0
	return forgotten || slices.ContainsFunc(c.legs, func(later leg) bool {
		return len(later.from) > len(firstRow) && bytes.HasPrefix(later.from, firstRow)
	})
}

// interrupted is the id of a copy to which only a new transfer may add. Transfers' own ids are odd.
const interrupted = 2

// source is what a copy needs to know of the checkpoints that its rows come from.
type source struct {
	// streams is as of the first checkpoint, so every row has at least what they had revealed.
	streams [hlc.Regions]Position
	// So are these two.
	lineages     [hlc.Regions]*Lineage
	lastRevealed hlc.Vector
	// The rest is as in header, and covers all of the checkpoints.
	visible, collected, ahead hlc.Vector
	reach                     [hlc.Regions]reach
	horizon, gcClock          hlc.Timestamp
	// unstreamed is, for each origin, the last write that a checkpoint's rows may have had beyond what it had revealed, or zero.
	unstreamed hlc.Vector
	// aged is as of the latest checkpoint.
	aged time.Duration
}

func (c *copying) encode(w *wire.Writer) {
	w.Uint(c.id)
	if c.id == 0 {
		return
	}
	w.Bool(c.afresh)
	c.staging.encode(w)
	c.foresight.encode(w)
	w.Count(len(c.legs))
	for _, later := range c.legs {
		w.Blob(later.from)
		w.Vector(later.revealed)
	}
	c.rewinds.encode(w)
	w.Blob(c.next)
	for _, position := range c.source.streams {
		position.Encode(w)
	}
	for _, lineage := range c.source.lineages {
		lineage.Encode(w)
	}
	w.Vector(c.source.lastRevealed)
	w.Vector(c.source.ahead)
	for _, rows := range c.source.reach {
		rows.encode(w)
	}
	w.Vector(c.source.visible)
	w.Vector(c.source.collected)
	w.Stamp(c.source.horizon)
	w.Stamp(c.source.gcClock)
	w.Int(int64(c.source.aged))
	w.Vector(c.source.unstreamed)
}

func decodeCopying(r *wire.Reader) copying {
	id := r.Uint()
	if id == 0 {
		return copying{}
	}
	return copying{id: id, afresh: r.Bool(), staging: decodeStaging(r), foresight: decodeForesight(r), legs: decodeLegs(r), rewinds: decodeRewinds(r), next: bytes.Clone(r.Blob()), source: source{
		streams:  [...]Position{DecodePosition(r), DecodePosition(r), DecodePosition(r)},
		lineages: [...]*Lineage{DecodeLineage(r), DecodeLineage(r), DecodeLineage(r)}, lastRevealed: r.Vector(), ahead: r.Vector(),
		reach:   [...]reach{decodeReach(r), decodeReach(r), decodeReach(r)},
		visible: r.Vector(), collected: r.Vector(), horizon: r.Stamp(), gcClock: r.Stamp(), aged: time.Duration(r.Int()),
		unstreamed: r.Vector(),
	}}
}

func decodeLegs(r *wire.Reader) (legs []leg) {
	for range r.Count() {
		legs = append(legs, leg{bytes.Clone(r.Blob()), r.Vector()})
	}
	return legs
}

func decodeHeader(saved []byte) (h header, err error) {
	r := wire.NewReader(saved)
	h.decode(r)
	return h, r.Err()
}

func decodeSource(saved []byte) (source, error) {
	h, err := decodeHeader(saved)
	var unstreamed hlc.Vector
	for origin, last := range h.ahead {
		if last > h.streams[origin].Revealed {
			unstreamed[origin] = last
		}
	}
	return source{
		streams: h.streams, lineages: h.lineages, lastRevealed: h.lastRevealed, ahead: h.ahead.Join(h.lastRevealed),
		reach:   [...]reach{h.reachIn(0), h.reachIn(1), h.reachIn(2)},
		visible: h.visible, collected: h.collected, horizon: h.horizon, gcClock: h.gcClock, aged: h.aged,
		unstreamed: unstreamed,
	}, err
}

// Copying reports whether a copy is under way.
func (m *Machine) Copying() bool { return m.copy.id != 0 }

// merging reports whether a copy is adding rows to the table itself.
func (m *Machine) merging() bool { return m.Copying() && !m.Stages() }

// CopiesAfresh reports whether a copy is under way that takes no rows from the table.
func (m *Machine) CopiesAfresh() bool { return m.copy.afresh }

// MayCopy reports whether a region whose streams are at these positions, and
// which has collected tombstones up to horizon, is one to copy now. If this table
// may hold values that those tombstones deleted, it must wait until it can start afresh.
func (m *Machine) MayCopy(source [hlc.Regions]Position, horizon hlc.Timestamp) bool {
	return horizon <= revealed(m.streams).Earliest() || m.MayCopyAfresh(source)
}

// Horizon returns the time up to which tombstones may be gone.
func (m *Machine) Horizon() hlc.Timestamp { return m.horizon }

// MayCopyAfresh reports whether all that this table holds is in the source's, or can be replayed from a stream.
func (m *Machine) MayCopyAfresh(source [hlc.Regions]Position) bool {
	return m.MayRewind(source, Rewinds{})
}

// MayRewind is MayCopyAfresh for a machine that gives up some of its streams.
func (m *Machine) MayRewind(source [hlc.Regions]Position, rewinds Rewinds) bool {
	if rewinds.Any() && !m.Reconciling() {
		return false
	}
	for origin, theirs := range source {
		ours := m.streams[origin]
		if rewinds[origin] {
			continue
		}
		if m.queues[origin].Trimmed() > theirs.Revealed || ours.Strays > theirs.Strays || ours.Strays > 0 && theirs.StrayedAt > theirs.Revealed {
			return false
		}
	}
	return true
}

// CopyAwaits returns what the frontier must include for the copy under way to serve.
func (m *Machine) CopyAwaits() hlc.Vector { return m.copy.source.visible.Without(m.region) }

// BeginCopy encodes the command that starts a copy, from the checkpoint with this header.
func BeginCopy(id uint64, saved []byte, rewinds Rewinds) []byte {
	w := wire.Writer{Bytes: []byte{beginCopyCommand}}
	w.Uint(id)
	w.Blob(saved)
	rewinds.encode(&w)
	return w.Bytes
}

// AbandonCopy encodes the command that gives up any copy under way.
func AbandonCopy() []byte { return []byte{abandonCopyCommand} }

func (m *Machine) applyBeginCopy(id uint64, saved []byte, rewinds Rewinds) {
	from, err := decodeSource(saved)
	if m.merging() { // which leaves strays, and so may rule out the copy that was meant to take its place
		m.abandonCopy()
	}
	afresh := m.MayRewind(from.streams, rewinds)
	if err != nil || !afresh && (rewinds.Any() || !m.MayCopy(from.streams, from.horizon)) || !m.fits(from, rewinds) ||
		m.Tainted() && !(afresh && m.Purifies(from.streams)) {
		m.outcome.Refused = true
		return
	}
	m.abandonCopy()
	serving := m.Serving()
	m.copy = copying{id: id, afresh: afresh, rewinds: rewinds, source: from}
	if rewinds.Any() {
		m.noteLoss()
	}
	m.takeSeenFounding(saved)
	m.stage(serving)
	m.copy.foresight.turnTo(revealed(from.streams))
	m.admitSource()
}

// CopyFrom returns the row at which a transfer from a region with these positions, and
// this horizon, could continue the copy under way. It is empty if that must begin again.
func (m *Machine) CopyFrom(streams [hlc.Regions]Position, horizon hlc.Timestamp) []byte {
	first := &m.copy.source
	// Tombstones that have been collected since the first checkpoint would be missing from the replay's account.
	if !m.Copying() || horizon > max(first.horizon, revealed(first.streams).Earliest()) {
		return nil
	}
	// Rows that are merged must also bring the tombstones of values that the table already has.
	if !m.copy.afresh && horizon > revealed(m.streams).Earliest() {
		return nil
	}
	for origin, later := range streams {
		// The rows so far must hold no write that this region lacks, since every other copy of it may be lost. Another
		// epoch may have closed over some.
		earlier := first.streams[origin]
		otherStrays := later.Strays != earlier.Strays && !m.gaveStrays(hlc.Region(origin), earlier, later)
		if later.Revealed < max(earlier.Revealed, first.ahead[origin]) || otherStrays || later.Epoch != earlier.Epoch {
			return nil
		}
	}
	return m.copy.next
}

// gaveStrays reports whether a source has gained only the strays that this table itself has claimed, and is merging into.
// No row can have missed those. To begin again would claim more, which the source would take in turn, and so on without end.
func (m *Machine) gaveStrays(origin hlc.Region, earlier, later Position) bool {
	own := m.streams[m.region]
	sameClaim := later.Strays == own.Strays && later.StrayedAt == own.StrayedAt
	return m.merging() && origin == m.region && sameClaim && 0 <= earlier.Strays && earlier.Strays < later.Strays
}

// ContinueCopy encodes the command that hands the copy under way to a
// new transfer, which starts at a row of the checkpoint with this header.
func ContinueCopy(id uint64, saved, from []byte) []byte {
	w := wire.Writer{Bytes: []byte{continueCopyCommand}}
	w.Uint(id)
	w.Blob(saved)
	w.Blob(from)
	return w.Bytes
}

func (m *Machine) applyContinueCopy(id uint64, saved, from []byte) {
	later, err := decodeSource(saved)
	if err != nil || len(from) == 0 || !bytes.Equal(from, m.CopyFrom(later.streams, later.horizon)) {
		m.outcome.Refused = true
		return
	}
	m.copy.id, m.copy.source.aged = id, later.aged
	m.copy.foresight.turnTo(revealed(later.streams))
	if m.copy.hasAllKeys() { // so that legs of ids count as one, and push out none of keys
		from = firstID()
	}
	// A leg that brought no row says no more than this one does.
	m.copy.legs = slices.DeleteFunc(m.copy.legs, func(earlier leg) bool { return bytes.Equal(earlier.from, from) })
	m.copy.legs = append(m.copy.legs[max(0, len(m.copy.legs)+1-maxLegs):], leg{bytes.Clone(from), revealed(later.streams)})
	all := &m.copy.source
	all.visible, all.ahead = all.visible.Join(later.visible), all.ahead.Join(later.ahead)
	for origin, rows := range later.reach {
		if rows.last >= all.reach[origin].last {
			all.reach[origin] = rows
		}
	}
	all.collected, all.unstreamed = all.collected.Join(later.collected), all.unstreamed.Join(later.unstreamed)
	all.horizon = max(all.horizon, later.horizon)
	all.gcClock = max(all.gcClock, later.gcClock)
	m.admitSource()
}

// admitSource prepares for rows that have all that the source shows.
func (m *Machine) admitSource() {
	m.visible = m.visible.Join(m.copy.source.visible)
	m.taps.spoil()
	if m.Stages() {
		m.staged.Collected = m.staged.Collected.Join(m.copy.source.visible)
	} else {
		m.RevokeView()
		m.dropStandIn()
		m.dependOn(m.copy.source)
	}
}

func (m *Machine) openStaged() {
	m.staged = m.openTable(m.lastTable)
	m.stagedLedger = m.openLedger(m.lastTable)
	m.staged.Collected = m.copy.staging.collected
}

// dependOn keeps the table from serving until the region has the past of what it takes from a source.
func (m *Machine) dependOn(from source) {
	m.awaited = m.awaited.Join(from.visible.Without(m.region))
	m.ahead = m.ahead.Join(from.ahead)
	for origin, rows := range from.reach {
		m.extendReach(hlc.Region(origin), rows)
	}
	if !m.standIn.active {
		m.written = m.written.Join(from.visible)
	}
	m.table.Collected = m.table.Collected.Join(from.collected)
	m.advance(from.visible.Latest(), hlc.Vector{})
}

func (m *Machine) abandonCopy() {
	if m.staged != nil {
		m.retire(m.staged, m.lastTable)
	} else if m.Copying() {
		m.claimStrays() // the rows merged so far may now be nowhere else
	}
	m.copy, m.staged, m.stagedLedger = copying{}, nil, nil
}

func (m *Machine) retire(old *table.Table, number uint64) {
	old.Close()
	m.retired = append(m.retired, m.space.Sub(copyName(number)...).Span(), m.space.Sub(heavyName(number)...).Span())
}

// CopyRows encodes the command that takes in a page of the source's table.
func CopyRows(id uint64, page transfer.Page) []byte {
	w := wire.Writer{Bytes: []byte{copyRowsCommand}}
	w.Uint(id)
	w.Blob(page.Rows)
	w.Blob(page.Next)
	return w.Bytes
}

func (m *Machine) applyCopyRows(r *wire.Reader) {
	id, rows, next := r.Uint(), r.Blob(), r.Blob()
	if m.outcome.Refused = id != m.copy.id || len(next) == 0 && m.copy.staging.needsOwnRows; m.outcome.Refused {
		return
	}
	// A table that has revealed part of what it admitted has given out tokens beyond its frontier, and as a stand-in would refuse them.
	if len(next) == 0 && m.Stages() && m.Serving() && m.Revealing() {
		m.outcome = deferred
		return
	}
	// Every page does this, so that little is left for the last.
	if m.copy.replaysAhead() && !m.replayAhead() {
		m.outcome = deferred
		return
	}
	into, number := m.table, m.tableNumber
	if m.Stages() {
		into, number = m.staged, m.lastTable
	}
	transfer.EachRow(rows, func(name, row []byte) {
		switch {
		case m.outcome.Deferred || bytes.Compare(name, m.copy.next) < 0:
		case name[0] == ledgerRows:
			m.importReceipt(name[1:], row, true)
		case m.effort.Spent(): // the page is sent again, and taken up from here
			m.copy.next, m.outcome = bytes.Clone(name), deferred
		default:
			record, delta := into.Import(name[1:], row, func(_ cell.Origin, stamp hlc.Timestamp) bool { return m.takes(stamp) })
			m.queueDeletion(number, record, delta)
			m.effort.Add(record)
		}
	})
	if m.outcome.Deferred {
		return
	}
	m.copy.next = bytes.Clone(next)
	if len(next) == 0 {
		m.finishCopy(m.copy.source)
	}
}

// takes reports whether the copy under way may bring a write.
// A source that has gone back past deletions has no news but what it has written since.
func (m *Machine) takes(stamp hlc.Timestamp) bool {
	outdated := !m.copy.afresh && revealed(m.copy.source.streams).Earliest() < m.horizon
	return !outdated || stamp > m.horizon
}

func (m *Machine) finishCopy(source source) {
	afresh := m.copy.afresh
	if afresh && !m.MayRewind(source.streams, m.copy.rewinds) {
		m.abandonCopy()
		return
	}
	if m.RevokeView(); m.Tainted() {
		m.purge.step = awaitingEpoch
	}
	if source.streams[m.region].RevealedNumber > m.streams[m.region].Number {
		m.noteLoss()
	}
	m.rewind(m.copy.rewinds)
	if m.Stages() {
		m.staged.Collected = m.staged.Collected.Join(m.table.Collected)
		m.setAside(m.Serving())
		m.table, m.ledger, m.tableNumber = m.staged, m.stagedLedger, m.lastTable
	}
	for origin, theirs := range source.streams {
		ours := &m.streams[origin]
		behind := ours.Closed < theirs.Revealed
		if behind {
			m.queues[origin].SkipTo(source.lastRevealed[origin])
			m.lineages[origin] = source.lineages[origin]
			ours.Closed, ours.Number, ours.Epoch = theirs.Revealed, theirs.RevealedNumber, theirs.Epoch
			m.narrowGap(hlc.Region(origin))
		}
		if behind || afresh && (ours.Revealed < theirs.Revealed || !m.copy.replaysAhead()) {
			ours.Revealed, ours.RevealedNumber = theirs.Revealed, theirs.RevealedNumber
			m.lastRevealed[origin] = source.lastRevealed[origin]
		}
		if max(theirs.StrayedAt, ours.StrayedAt) <= theirs.Revealed && (behind || theirs.Strays > ours.Strays) {
			ours.Strays, ours.StrayedAt = max(ours.Strays, theirs.Strays), theirs.StrayedAt
		}
		if behind && theirs.Strays < 0 && hlc.Region(origin) != m.region {
			ours.Strays, ours.StrayedAt = theirs.Strays, theirs.StrayedAt // it has skipped what the source lacks
		}
	}
	m.copy, m.staged, m.stagedLedger, m.clock = copying{}, nil, nil, max(m.clock, m.streams[m.region].Closed)
	m.horizon, m.gcClock = max(m.horizon, source.horizon), max(m.gcClock, source.gcClock)
	m.dependOn(source)
}
