package regional

import (
	"bytes"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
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
	// collected is the second table's, as of the last checkpoint. Between a hash's first row and its next, nothing else
	// has its past.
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
func (r *repair) Stages() bool { return r.copy.staging.active }

// stage gives the copy that is beginning a table of its own, unless it is a merge into one that serves nobody.
func (r *repair) stage(serving bool) {
	switch {
	case r.copy.afresh:
		r.copy.staging = staging{active: true, replayed: revealed(r.copy.source.streams)}
	case serving:
		r.copy.staging = staging{active: true, replayed: revealed(r.streams.positions), needsOwnRows: true}
	default:
		return
	}
	r.data.lastTable++
	r.openStaged()
}

// replaysAhead reports whether the streams are replayed before the copy ends. After a rewind they are replayed only
// afterwards, as the frontier admits them anew: what is kept of them may depend on times that the source has yet to close.
func (c *copying) replaysAhead() bool { return c.staging.active && !c.rewinds.Any() }

// replayGoal returns how far the staged table must now be given the streams, if at all.
//
// A purge that rewinds another's stream still needs the past of each record that it rewrites. Those rows are then ahead
// of the streams. The table does not serve before the streams have caught up, since its own writes come after them.
func (r *repair) replayGoal() (through hlc.Vector, replays bool) {
	if r.copy.replaysAhead() {
		return revealed(r.streams.positions), true
	}
	if !r.rewrites() || *r.data.logVersion < version.Fourth {
		return through, false
	}
	if next := r.nextToRewrite(); next != nil {
		for origin, rewound := range r.copy.rewinds {
			if !rewound {
				through[origin] = next.vector[origin]
			}
		}
	}
	return through, true
}

// replayAhead gives the staged table the writes up to its goal, and reports whether the entry had room for all.
func (r *repair) replayAhead() (level bool) {
	goal, replays := r.replayGoal()
	if !replays {
		return true
	}
	level = true
	for origin := range hlc.Region(hlc.Regions) {
		replayed, through := &r.copy.staging.replayed[origin], goal[origin]
		queue := r.streams.queues[origin]
		if origin == r.region && r.rewrites() {
			queue = r.rewritten
		}
		queue.Read(*replayed, func(stamp hlc.Timestamp, record []byte) bool {
			if stamp > through {
				return false
			}
			if level = !r.data.effort.Spent(); level {
				r.stageWrite(r.streams.decodeRecord(origin, record))
				*replayed = stamp
			}
			return level
		})
	}
	return level
}

// noteReplayedAhead comes after a rewind, which reveals the streams anew from where the source had.
func (r *repair) noteReplayedAhead() {
	for origin, replayed := range r.copy.staging.replayed {
		if r.copy.rewinds.Any() && replayed > r.copy.source.streams[origin].Revealed {
			r.ahead[origin] = replayed
			r.extendReach(hlc.Region(origin), reach{last: replayed})
		}
	}
}

func (r *repair) stageWrite(write *queuedWrite) {
	for delta, orphans := range write.receipt.bundled.deltas {
		r.stageWrite(&queuedWrite{write.origin, write.streamed, delta, receipt{orphans: orphans, published: true}})
	}
	key, answered := write.delta.Key, write.receipt
	record := r.staged.Record(key)
	if len(write.delta.Parts) > 0 && record.Merge(write.delta.Parts, write.vector) {
		r.data.queueDeletion(r.data.lastTable, record, write.delta)
	}
	r.data.effort.Add(record)
	r.data.markAll(r.stagedLedger, key, answered.orphans)
	r.data.fileReturned(r.stagedLedger, write.origin, write.stamp(), key, answered.returned)
	if len(answered.id) > 0 {
		f := filed{write.stamp(), write.origin, r.data.aged + r.data.onceWindow, answered.reply}
		r.stageReceipt(key, r.data.scoped(write.origin, answered.id), f)
	}
}

func (r *repair) stageReceipt(key, scopedID []byte, f filed) {
	if isMark(scopedID) {
		r.data.mark(r.stagedLedger, key, hlc.Region(scopedID[0]), f.until)
	} else if addsTo(r.stagedLedger, key, scopedID, f) {
		r.data.file(r.stagedLedger, key, scopedID, f)
	}
}

// OwnRowsFrom returns the row of this machine's own table from which the copy under way still needs the rest, if it does.
func (r *repair) OwnRowsFrom() (from []byte, needed bool) {
	return r.copy.staging.ownNext, r.copy.staging.needsOwnRows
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

func (r *repair) applyCopyOwnRows(id uint64, rows, next []byte) Outcome {
	s := &r.copy.staging
	if id != r.copy.id || !s.needsOwnRows {
		return refused
	}
	if !r.replayAhead() {
		return deferred
	}
	full := false
	transfer.EachRow(rows, func(name, row []byte) {
		switch {
		case full || bytes.Compare(name, s.ownNext) < 0:
		case name[0] == traceRows:
			r.data.importTrace(r.data.lastTable, name, row)
		case name[0] == ledgerRows:
			if f, _ := decodeFiled(row); f.until > r.data.aged { // file wrote it
				key, scopedID := once.SplitName(name[1:])
				r.stageReceipt(key, scopedID, f)
			}
		case r.data.effort.Spent(): // the page is sent again, and taken up from here
			s.ownNext = bytes.Clone(name)
			full = true
		default:
			record, delta := r.staged.Import(name[1:], row, func(_ []byte, own cell.Part) cell.Cell { return own.Cell })
			r.data.queueDeletion(r.data.lastTable, record, delta)
			r.data.effort.Add(record)
		}
	})
	if full {
		return deferred
	}
	s.ownNext = bytes.Clone(next)
	s.needsOwnRows = len(next) > 0
	return Outcome{}
}
