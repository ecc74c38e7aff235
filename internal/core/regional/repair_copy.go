package regional

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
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
// twice does no harm while no tombstone has gone, and the table does not serve until the replay has reached the newest.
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

// interrupted is the id of a copy to which only a new transfer may add. Transfers' own ids are odd.
const interrupted = 2

// Copying reports whether a copy is under way.
func (r *repair) Copying() bool { return r.copy.id != 0 }

// merging reports whether a copy is adding rows to the table itself.
func (r *repair) merging() bool { return r.Copying() && !r.Stages() }

// CopiesAfresh reports whether a copy is under way that takes no rows from the table.
func (r *repair) CopiesAfresh() bool { return r.copy.afresh }

// MayCopy reports whether a region whose streams are at these positions, and
// which has collected tombstones up to horizon, is one to copy now. If this table
// may hold values that those tombstones deleted, it must wait until it can start afresh.
func (r *repair) MayCopy(source [hlc.Regions]Position, horizon hlc.Timestamp) bool {
	return horizon <= revealed(r.streams.positions).Earliest() || r.MayCopyAfresh(source)
}

// MayCopyAfresh reports whether all that this table holds is in the source's, or can be replayed from a stream.
func (r *repair) MayCopyAfresh(source [hlc.Regions]Position) bool {
	return r.MayRewind(source, Rewinds{})
}

// MayRewind is MayCopyAfresh for a machine that gives up some of its streams.
func (r *repair) MayRewind(source [hlc.Regions]Position, rewinds Rewinds) bool {
	if rewinds.Any() && !r.Reconciling() {
		return false
	}
	for origin, theirs := range source {
		ours := r.streams.positions[origin]
		if rewinds[origin] {
			continue
		}
		lacksStrays := ours.Strays > theirs.Strays || (ours.Strays > 0 && theirs.StrayedAt > theirs.Revealed)
		if r.streams.queues[origin].Trimmed() > theirs.Revealed || lacksStrays {
			return false
		}
	}
	return true
}

// CopyAwaits returns what the frontier must include for the copy under way to serve.
func (r *repair) CopyAwaits() hlc.Vector { return r.copy.source.visible.Without(r.region) }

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

func (r *repair) applyBeginCopy(id uint64, saved []byte, rewinds Rewinds) Outcome {
	from, err := decodeSource(saved)
	if r.merging() { // which leaves strays, and so may rule out the copy that was meant to take its place
		r.abandonCopy()
	}
	afresh := r.MayRewind(from.streams, rewinds)
	if err != nil || !afresh && (rewinds.Any() || !r.MayCopy(from.streams, from.horizon)) || !r.fits(from, rewinds) ||
		r.Tainted() && !(afresh && r.Purifies(from.streams)) {
		return refused
	}
	r.abandonCopy()
	if !r.redoOutlastsCopy(rewinds) {
		r.endRedo()
	}
	serving := r.Serving()
	r.copy = copying{id: id, afresh: afresh, rewinds: rewinds, source: from}
	if rewinds.Any() {
		r.noteLoss()
	}
	r.takeSeenUncleanTerm(saved)
	_, changeover := table.CutChangeover(saved)
	r.data.changeover.Adopt(changeover)
	r.stage(serving)
	r.beginRedo()
	r.copy.foresight.turnTo(revealed(from.streams))
	r.admitSource()
	return Outcome{}
}

// CopyFrom returns the row at which a transfer from a region with these positions, and
// this horizon, could continue the copy under way. It is empty if that must begin again.
func (r *repair) CopyFrom(streams [hlc.Regions]Position, horizon hlc.Timestamp) []byte {
	return r.continuesFrom(streams, horizon, version.Newest)
}

// MayContinueCopy is CopyFrom for the checkpoint with this header, which may be later than its region's report.
// A leader must ask, since a log from before version.Fourth accepts some that are not safe.
func (r *repair) MayContinueCopy(saved []byte) bool {
	later, err := decodeSource(saved)
	return err == nil && len(r.CopyFrom(later.streams, later.horizon)) > 0
}

func (r *repair) continuesFrom(streams [hlc.Regions]Position, horizon hlc.Timestamp, rules version.Number) []byte {
	first := &r.copy.source
	// Tombstones that have been collected since the first checkpoint would be missing from the replay's account. That goes
	// even for deletions which it had revealed: a publication or a mark has cells that are older than its place in the stream.
	allowed := first.horizon
	if rules < version.Fourth {
		allowed = max(allowed, revealed(first.streams).Earliest())
	}
	if !r.Copying() || horizon > allowed {
		return nil
	}
	// Rows that are merged must also bring the tombstones of values that the table already has.
	if !r.copy.afresh && horizon > revealed(r.streams.positions).Earliest() {
		return nil
	}
	for origin, later := range streams {
		// The rows so far must hold no write that this region lacks, since every other copy of it may be lost. Another
		// epoch may have closed over some.
		earlier := first.streams[origin]
		otherStrays := later.Strays != earlier.Strays && !r.gaveStrays(hlc.Region(origin), earlier, later)
		if later.Revealed < max(earlier.Revealed, first.ahead[origin]) || otherStrays || later.Epoch != earlier.Epoch {
			return nil
		}
	}
	return r.copy.next
}

// gaveStrays reports whether a source has gained only the strays that this table itself has claimed, and is merging into.
// No row can have missed those. To begin again would claim more, which the source would take in turn, and so on without end.
func (r *repair) gaveStrays(origin hlc.Region, earlier, later Position) bool {
	own := r.streams.positions[r.region]
	sameClaim := later.Strays == own.Strays && later.StrayedAt == own.StrayedAt
	return r.merging() && origin == r.region && sameClaim && 0 <= earlier.Strays && earlier.Strays < later.Strays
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

func (r *repair) applyContinueCopy(id uint64, saved, from []byte) Outcome {
	later, err := decodeSource(saved)
	if err != nil || len(from) == 0 || !bytes.Equal(from, r.continuesFrom(later.streams, later.horizon, *r.data.logVersion)) {
		return refused
	}
	r.copy.id, r.copy.source.aged = id, later.aged
	r.copy.foresight.turnTo(revealed(later.streams))
	if r.copy.hasAllKeys() { // so that legs of ids count as one, and push out none of keys
		from = firstID()
	}
	// A leg that brought no row says no more than this one does.
	r.copy.legs = slices.DeleteFunc(r.copy.legs, func(earlier leg) bool { return bytes.Equal(earlier.from, from) })
	r.copy.legs = append(r.copy.legs[max(0, len(r.copy.legs)+1-maxLegs):], leg{bytes.Clone(from), revealed(later.streams)})
	all := &r.copy.source
	all.visible, all.ahead = all.visible.Join(later.visible), all.ahead.Join(later.ahead)
	for origin, rows := range later.reach {
		if rows.last >= all.reach[origin].last {
			all.reach[origin] = rows
		}
	}
	all.collected, all.unstreamed = all.collected.Join(later.collected), all.unstreamed.Join(later.unstreamed)
	all.horizon = max(all.horizon, later.horizon)
	all.gcClock = max(all.gcClock, later.gcClock)
	r.admitSource()
	return Outcome{}
}

// admitSource prepares for rows that have all that the source shows.
func (r *repair) admitSource() {
	r.data.visible = r.data.visible.Join(r.copy.source.visible)
	r.streams.taps.spoil()
	if r.Stages() {
		r.staged.Collected = r.staged.Collected.Join(r.copy.source.visible)
	} else {
		r.data.RevokeView()
		r.dropStandIn()
		r.dependOn(r.copy.source)
	}
}

func (r *repair) openStaged() {
	r.staged = r.data.openTable(r.data.lastTable)
	r.stagedLedger = r.data.openLedger(r.data.lastTable)
	r.staged.Collected = r.copy.staging.collected
	if r.rewrites() {
		r.openRewritten()
	}
}

// dependOn keeps the table from serving until the region has the past of what it takes from a source.
func (r *repair) dependOn(from source) {
	r.awaited = r.awaited.Join(from.visible.Without(r.region))
	r.ahead = r.ahead.Join(from.ahead)
	for origin, rows := range from.reach {
		r.extendReach(hlc.Region(origin), rows)
	}
	if !r.standIn.active {
		r.streams.written = r.streams.written.Join(from.visible)
	}
	r.data.table.Collected = r.data.table.Collected.Join(from.collected)
	r.advance(from.visible.Latest(), hlc.Vector{})
}

func (r *repair) abandonCopy() {
	r.dropRewritten()
	if r.staged != nil {
		if !r.Redoing() { // or it is from an earlier copy
			r.endRedo()
		}
		r.data.retire(r.staged, r.data.lastTable)
	} else if r.Copying() {
		r.claimStrays() // the rows merged so far may now be nowhere else
	}
	r.copy, r.staged, r.stagedLedger = copying{}, nil, nil
}

// CopyRows encodes the command that takes in a page of the source's table.
func CopyRows(id uint64, page transfer.Page) []byte {
	w := wire.Writer{Bytes: []byte{copyRowsCommand}}
	w.Uint(id)
	w.Blob(page.Rows)
	w.Blob(page.Next)
	return w.Bytes
}

func (r *repair) applyCopyRows(id uint64, rows, next []byte, logVersion version.Number) Outcome {
	if id != r.copy.id || (len(next) == 0 && r.copy.staging.needsOwnRows) {
		return refused
	}
	// A table that has revealed part of what it admitted has given out tokens beyond its frontier, and as a stand-in would refuse them.
	if len(next) == 0 && r.Stages() && r.Serving() && r.streams.Revealing() {
		return deferred
	}
	// Every page does this, so that little is left for the last.
	if !r.replayAhead() {
		return deferred
	}
	into, number := r.data.table, r.data.tableNumber
	if r.Stages() {
		into, number = r.staged, r.data.lastTable
	}
	take := func(key []byte, theirs cell.Part) cell.Cell { return r.take(key, theirs, logVersion) }
	full := false
	transfer.EachRow(rows, func(name, row []byte) {
		switch {
		case full || bytes.Compare(name, r.copy.next) < 0:
		case name[0] == traceRows:
			r.data.importTrace(number, name, row)
		case name[0] == ledgerRows:
			r.importReceipt(name[1:], row, true)
		case r.data.effort.Spent(): // the page is sent again, and taken up from here
			r.copy.next = bytes.Clone(name)
			full = true
		default:
			r.judgeRow(name[1:], row)
			record, delta := into.Import(name[1:], row, take)
			r.data.queueDeletion(number, record, delta)
			r.data.effort.Add(record)
		}
	})
	if full {
		return deferred
	}
	if len(next) == 0 && r.rewrites() && !r.rewriteOwn() {
		return deferred
	}
	r.copy.next = bytes.Clone(next)
	if len(next) == 0 {
		r.finishCopy(r.copy.source)
	}
	return Outcome{}
}

// takes reports whether the copy under way may bring a write.
// A source that has gone back past deletions has no news but what it has written since.
func (r *repair) takes(stamp hlc.Timestamp) bool {
	return !r.sourceIsOutdated() || stamp > r.data.horizon
}

func (r *repair) sourceIsOutdated() bool {
	return !r.copy.afresh && revealed(r.copy.source.streams).Earliest() < r.data.horizon
}

// take returns what the copy under way may bring of a cell. It asks the first table what is held, since a staged
// one may not have that yet.
func (r *repair) take(key []byte, theirs cell.Part, logVersion version.Number) cell.Cell {
	switch {
	case !r.sourceIsOutdated():
		return theirs.Cell
	case logVersion < version.Third:
		return theirs.Cell.Only(func(_ cell.Origin, stamp hlc.Timestamp) bool { return r.takes(stamp) })
	}
	return theirs.Cell.WithoutCollected(r.data.table.Record(key).Cell(theirs.Name), r.data.horizon)
}

func (r *repair) finishCopy(source source) {
	afresh := r.copy.afresh
	if afresh && !r.MayRewind(source.streams, r.copy.rewinds) {
		r.abandonCopy()
		return
	}
	r.data.RevokeView()
	if r.rewrites() {
		r.adoptRewritten()
	}
	if r.Tainted() {
		r.endRewrite(source.lineages[r.region])
	}
	if source.streams[r.region].RevealedNumber > r.streams.positions[r.region].Number {
		r.noteLoss()
	}
	r.keepForRedo(source)
	r.rewind(r.copy.rewinds)
	r.noteReplayedAhead()
	if r.Stages() {
		r.staged.Collected = r.staged.Collected.Join(r.data.table.Collected)
		r.setAside(r.Serving())
		r.data.table, r.data.ledger, r.data.tableNumber = r.staged, r.stagedLedger, r.data.lastTable
	}
	for origin, theirs := range source.streams {
		ours := &r.streams.positions[origin]
		behind := ours.Closed < theirs.Revealed
		if behind {
			r.streams.queues[origin].SkipTo(source.lastRevealed[origin])
			r.streams.lineages[origin] = source.lineages[origin]
			ours.Closed, ours.Number, ours.Epoch = theirs.Revealed, theirs.RevealedNumber, theirs.Epoch
			r.streams.narrowGap(hlc.Region(origin))
		}
		if behind || afresh && (ours.Revealed < theirs.Revealed || !r.copy.replaysAhead()) {
			ours.Revealed, ours.RevealedNumber = theirs.Revealed, theirs.RevealedNumber
			r.streams.lastRevealed[origin] = source.lastRevealed[origin]
		}
		if max(theirs.StrayedAt, ours.StrayedAt) <= theirs.Revealed && (behind || theirs.Strays > ours.Strays) {
			ours.Strays, ours.StrayedAt = max(ours.Strays, theirs.Strays), theirs.StrayedAt
		}
		if behind && theirs.Strays < 0 && hlc.Region(origin) != r.region {
			ours.Strays, ours.StrayedAt = theirs.Strays, theirs.StrayedAt // it has skipped what the source lacks
		}
	}
	r.copy, r.staged, r.stagedLedger = copying{}, nil, nil
	r.streams.raiseClock(r.streams.positions[r.region].Closed)
	r.data.horizon, r.data.gcClock = max(r.data.horizon, source.horizon), max(r.data.gcClock, source.gcClock)
	r.dependOn(source)
}

// importReceipt takes a row of the ledger that is being copied, before the table's rows or after them.
func (r *repair) importReceipt(name, row []byte, afterRows bool) {
	key, id := once.SplitName(name)
	f, err := decodeFiled(row)
	if err != nil || len(id) == 0 || id[0] >= hlc.Regions || f.until <= r.copy.source.aged {
		return
	}
	f.until += r.data.aged - r.copy.source.aged
	into := r.data.ledger
	if r.Stages() {
		into = r.stagedLedger
	}
	if isMark(id) { // which answers for no write, and so may come without its own
		r.data.mark(into, key, hlc.Region(id[0]), f.until)
		return
	}
	if !r.takes(f.stamp) {
		return
	}
	// The key's rows may be from an earlier checkpoint. If the write is later than that, the stream brings it, and the receipt
	// with it. If it is in the rows, the receipt must not be left to the stream, which may be destroyed before it comes.
	later := len(r.copy.legs) > 0 && f.stamp > r.copy.revealedIn(key)[f.via]
	if afterRows && later && !r.copy.mayExceed(key) && f.stamp > r.copy.source.unstreamed[f.via] {
		return
	}
	if !afterRows || later {
		f.reply = nil
	}
	if addsTo(into, key, id, f) {
		r.data.file(into, key, id, f)
	}
}
