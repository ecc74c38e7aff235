package regional

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Record returns a key's visible state.
func (m *Machine) Record(key []byte) *table.Record { return m.Table().Record(key) }

// Table returns the visible keys, to be read. A repair may replace it.
func (m *Machine) Table() *table.Table {
	if m.repair.standIn.active {
		return m.repair.old
	}
	return m.data.table
}

// Latest returns the timestamp up to which every stream of the region should
// close, so that all that is visible here can become visible everywhere.
func (m *Machine) Latest() hlc.Timestamp {
	own := &m.streams.positions[m.region]
	return max(m.data.visible.Latest(), own.Epoch, own.StrayedAt)
}

// PublishView lets TryRead read the machine, which must be serving and hold every local write up to closed.
// Readers rely on what it covers only before until, by the monotonic clock.
func (m *Machine) PublishView(closed hlc.Timestamp, until time.Duration) {
	invariant.Check(8, m.repair.Serving(), "a shard that is not serving was shown to readers")
	if m.repair.AmidRedo() { // each read must then be looked at in the core
		m.data.view.Store(nil)
		return
	}
	m.Table().Post()
	covered := m.repair.shownFrontier()
	covered[m.region] = closed
	var confirmed uint64
	if m.Regained() && !m.HasGap(m.region) { // or else each bare read must be looked at in the core
		confirmed = m.confirmed
	}
	m.data.publishView(m.Table(), m.streams.beforeGaps(covered), m.repair.Holes(), m.repair.Era(), until, confirmed)
}

// Settled returns the time up to which every write of every origin is visible here.
func (m *Machine) Settled() hlc.Timestamp {
	if !m.repair.Serving() || m.repair.Copying() || m.repair.standIn.active {
		return 0
	}
	return min(revealed(m.streams.positions).Earliest(), m.spans.foldedThrough())
}

// ListReceipts calls done, at once or in a later event, with the receipts of the writes that a key holds now.
func (m *Machine) ListReceipts(store disk.Store, key []byte, done func(once.List)) {
	// In these cases the ledger is not that of the table which answers.
	if m.repair.merging() || m.repair.standIn.active || m.spans.mayHaveReceipts(key) {
		done(once.List{})
		return
	}
	m.data.listReceipts(store, key, done)
}

// MayBringOrphans reports whether publishing some agreed cells could, as far as the table shows now.
func (m *Machine) MayBringOrphans(agreed cell.Delta) bool {
	if _, anyOpen := m.streams.Gaps(); !anyOpen {
		return false
	}
	record := m.Record(agreed.Key)
	record.LookAheadTo(agreed.Parts)
	return slices.ContainsFunc(agreed.Parts, func(part cell.Part) bool {
		return m.data.orphansIn(part.Cell, record.Cell(part.Name)) != 0
	})
}

// Awaits reports whether an entry carrying frontier would reveal anything, or end a repair.
func (m *Machine) Awaits(frontier hlc.Vector) bool {
	if m.spans.LeapWithin(frontier) != 0 {
		return true
	}
	frontier = m.streams.admitting(frontier)
	endsRepair := !m.repair.awaited.Within(m.streams.frontier) && m.repair.awaited.Within(frontier)
	return m.streams.hidesAny(frontier) || m.streams.Revealing() || endsRepair
}

// Shows reports whether every write to key from other regions that past may
// include is visible. Local writes are the business of Lease.
func (m *Machine) Shows(key []byte, past hlc.Vector) bool {
	past = past.Without(m.region)
	if past.Within(m.repair.shownFrontier()) {
		return true
	}
	if m.repair.standIn.active || !past.Within(m.streams.Closed()) {
		return false
	}
	// The log's frontier trails the token. That matters only if one of the few
	// writes between the two is to this key.
	return m.streams.hidesNoWriteTo(key, past)
}

// Visible returns the join of the vectors of all the writes that have been revealed.
func (m *Machine) Visible() hlc.Vector {
	return m.repair.standIn.shown(m.region, m.data.visible, m.streams.admitted)
}

// Passed reports whether every write within past has been revealed, and no more can come.
func (m *Machine) Passed(past hlc.Vector) bool {
	closed := m.streams.positions[m.region].Closed
	return past[m.region] <= closed && past.Without(m.region).Within(m.repair.shownFrontier())
}

// HasOrphan reports whether a key's agreed state has a write of this region's that the table lacks.
func (m *Machine) HasOrphan(key []byte, agreed *table.Record) bool {
	ours, own := m.Record(key), cell.Origin(m.region)
	if agreed.Elements() == 0 { // which spares reading a large hash
		return m.data.orphansIn(agreed.Cell(""), ours.Cell("")).Has(own)
	}
	for _, part := range agreed.Beyond(ours) {
		if m.data.orphansIn(part.Cell, ours.Cell(part.Name)).Has(own) {
			return true
		}
	}
	return false
}

// HasPassed reports whether the table that answers has, or hides, all that is left of an origin's stream up to a time in one of its epochs.
// A stream that has never been in that epoch has not passed it, however late its times: they may be of another history.
func (m *Machine) HasPassed(origin hlc.Region, epoch, through hlc.Timestamp) bool {
	position := m.streams.positions[origin]
	if origin != m.region {
		position.Closed = min(position.Closed, m.repair.Showable()[origin])
	}
	h := position.ClosedLineage(m.streams.lineages[origin])
	return h.epoch == epoch && h.closed >= through || slices.ContainsFunc(h.endings, func(e ending) bool { return e.epoch == epoch })
}

// MayHide reports whether the table that answers fails to show a write to a key, from up to a time in another region's stream, that
// matters. Only one that IndexHidden would list may matter. It is asked for each request, so past a bound on its work it says yes.
func (m *Machine) MayHide(origin hlc.Region, through hlc.Timestamp, key []byte, matters func(cell.Delta) bool) bool {
	if m.repair.standIn.active && m.repair.standIn.frontier[origin] < min(through, m.repair.awaited[origin]) {
		return true
	}
	return m.streams.mayHide(m.streams.hiddenIn(origin), origin, 0, through, key, matters)
}

// MayHideAnyKey reports whether MayHide says yes whatever the key.
func (m *Machine) MayHideAnyKey(origin hlc.Region, through hlc.Timestamp) bool {
	return m.MayHide(origin, through, nil, func(cell.Delta) bool { return false })
}

// ShownBeforeLoss returns a past that includes all that the region can have shown of the others' writes, in any history
// that it may have lost. Both answered before it resumed, and its epoch is stamped above all that they had written by then.
func (m *Machine) ShownBeforeLoss() hlc.Vector {
	if m.purge.bound != 0 { // such a purge begins with nothing to regain, and loses none of their streams
		return hlc.Vector{}
	}
	return hlc.Vector{m.resumedIn, m.resumedIn, m.resumedIn}.Without(m.region)
}

// Regained reports whether the table that answers shows all of that again.
func (m *Machine) Regained() bool { return m.ShownBeforeLoss().Within(m.shownFrontier()) }

// Partial implements consensus.Machine.
func (m *Machine) Partial() bool {
	return m.data.table.MayReadDisk() || m.data.table.HasWideKeys() || m.data.ledger.Fetching()
}

// Allow implements consensus.Machine.
func (m *Machine) Allow(effort int, expect func()) (spent int) {
	return m.data.table.Allow(effort, expect)
}

// Await implements consensus.Machine. Keys are expected in the newest table, also while a stand-in answers for it.
func (m *Machine) Await(expect, done func()) (fetches int) {
	ids := m.data.ledger.Await(func() { fetches = m.data.table.Await(expect, done) }, done)
	return fetches + ids
}
