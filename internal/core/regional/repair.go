package regional

import (
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// repair is whatever can stand between a region's copy and serving.
type repair struct {
	region  hlc.Region
	data    *data
	streams *streams

	repairHeader
	old *table.Table // of the stand-in
	// These fill while a copy is staged.
	staged       *table.Table
	stagedLedger *once.Ledger
	rewritten    *backlog.Queue // only in a purge

	lost  lostHistory
	holes holeIndex
	// outlasted is no part of the replicated state.
	outlasted command.Era
}

// repairHeader is repair's share of the header.
type repairHeader struct {
	// doubt is None unless the machine is reconciling.
	doubt recovery.Doubt
	// forked means that the operator's word was false, and that the new epoch began at a time which another
	// region had already closed. The writes since then can never be streamed, so the machine takes no more.
	forked bool
	// seenUncleanTerm is the strong log's latest unclean recovery, as last noted.
	seenUncleanTerm uint64

	copy    copying
	standIn standIn
	// awaited is what the writes in a copied table depend on.
	awaited hlc.Vector
	// ahead is, for each origin, the last write that a copy's rows may have brought before its stream did.
	ahead hlc.Vector
	// reach is like ahead, but stays when those writes are claimed as strays.
	reach [hlc.Regions]reach

	writtenOff WriteOffs
	// vetted is the latest of this region's write-offs for which this copy has been vetted.
	vetted uint64
	purge  purge

	redo redoHeader
	// stops lists the latest times for which the log stood still, until a recovery that lost nothing (see holes.go).
	stops Silences
}

// open starts from a header, once data has. If that is a checkpoint's, restore must follow.
func (r *repair) open(h repairHeader) {
	r.repairHeader, r.holes = h, holeIndex{}
	if r.standIn.active {
		r.openStandIn()
	}
	if r.Stages() {
		r.openStaged()
	}
	r.openRedo()
}

func (r *repair) restore(saved *wire.Reader) {
	if r.Stages() {
		r.stagedLedger.Restore(saved)
	}
	if r.rewrites() {
		r.rewritten.Restore(saved)
	}
	r.lost.restore(saved)
}

func (r *repair) checkpoint(batch *disk.Batch, w *wire.Writer) (saved func()) {
	nothing := func() {}
	oldSaved, stagedSaved, stagedLedgerSaved := nothing, nothing, nothing
	if r.Stages() {
		stagedSaved = r.staged.Checkpoint(batch)
		stagedLedgerSaved = r.stagedLedger.Checkpoint(batch, w)
	}
	if r.rewrites() {
		r.rewritten.Checkpoint(batch, w)
	}
	if r.standIn.active {
		oldSaved = r.old.Checkpoint(batch)
	}
	lostSaved := r.lost.checkpoint(batch, w)
	return func() {
		lostSaved()
		oldSaved()
		stagedSaved()
		stagedLedgerSaved()
	}
}

func (r *repair) summarize(w *wire.Writer) {
	if r.Stages() {
		r.stagedLedger.Summarize(w)
	}
	if r.rewrites() {
		r.rewritten.Summarize(w)
	}
	r.lost.summarize(w)
}

// Serving reports whether the machine may answer reads and take writes.
func (r *repair) Serving() bool {
	own := &r.streams.positions[r.region]
	hasItsPast := r.standIn.active || r.awaited.Within(r.streams.frontier)
	streamsAreShown := !r.streams.lacking() && !r.streams.replaying && own.Revealed == own.Closed
	tableIsWhole := streamsAreShown && !r.merging() && hasItsPast
	return !r.Reconciling() && !r.forked && tableIsWhole
}

// NeedsTable reports whether a copy is under way, or must be made.
func (r *repair) NeedsTable() bool {
	return r.Copying() || r.streams.lacking() || r.purge.step == awaitingTable
}

// advance closes local time up to clock and reveals what frontier admits, as far as any repair allows.
func (r *repair) advance(clock hlc.Timestamp, frontier hlc.Vector) {
	r.streams.raiseClock(clock)
	r.data.ageTraces(r.streams.clock)
	if !r.Reconciling() {
		r.streams.closeOwn()
	}
	tookFrontier := r.streams.advance(frontier, r.merging())
	if tookFrontier && r.standIn.active && r.awaited.Within(r.streams.frontier) {
		r.dropStandIn()
	}
}
