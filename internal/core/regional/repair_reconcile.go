package regional

import (
	"cmp"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A log that is recovered with a doubt may have lost writes that clients have seen. The machine then
// reconciles: it serves nothing and stamps nothing until the doubt has ended, in one of two ways.
//
//   - Both other regions fence off its old history and say how much of its stream they hold, and it takes that back.
//   - An operator vouches for enough of the disks, so that nothing was lost.
//
// Either way it resumes in a new epoch.

// Reconciling reports whether the region's own stream is in doubt.
func (r *repair) Reconciling() bool { return !r.doubt.None() }

// Doubt returns what keeps the machine reconciling.
func (r *repair) Doubt() recovery.Doubt { return r.doubt }

// Forked reports whether the machine has stopped for good, as Halt says.
func (r *repair) Forked() bool { return r.forked }

// Recovered implements consensus.Machine. Without a doubt nothing was lost, and it is only a new term.
func (r *repair) Recovered(term uint64, doubt recovery.Doubt) {
	r.data.RevokeView()
	r.streams.beginTerm(term)
	if !r.Reconciling() && !doubt.None() {
		r.streams.kept = r.streams.Whole().Meet(r.streams.Closed())
	}
	if doubt.None() {
		r.noteStop()
	} else {
		r.purge.bound = 0
	}
	r.doubt = r.doubt.And(doubt)
}

// RecoveredUncleanly implements consensus.Machine. A regional log hears of an operator's word from Trust instead.
func (r *repair) RecoveredUncleanly(uint64, recovery.Doubt, []uint64) {}

// NoteUncleanTerm encodes the command that notes an unclean recovery of the strong log.
func NoteUncleanTerm(uncleanTerm uint64) []byte {
	w := wire.Writer{Bytes: []byte{seenUncleanTermCommand}}
	w.Uint(uncleanTerm)
	return w.Bytes
}

// SeenUncleanTerm returns the unclean recovery that was last noted, here or in a table that has been copied since, or zero.
func (r *repair) SeenUncleanTerm() uint64 { return r.seenUncleanTerm }

// takeSeenUncleanTerm takes the unclean recovery in the header of a checkpoint whose rows are about to come.
func (r *repair) takeSeenUncleanTerm(saved []byte) {
	var source header
	source.decode(wire.NewReader(saved))
	r.seenUncleanTerm = cmp.Or(source.seenUncleanTerm, r.seenUncleanTerm)
}

// Fence encodes the command by which a region answers another that is reconciling. It refuses from then on
// whatever was sent before of that origin's stream, by any region, so that no batch or page which is still on its way
// can add to what this region has said that it holds. Through is no earlier than the epochs that the origin has lost.
func Fence(origin hlc.Region, through hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{fenceCommand, byte(origin)}}
	w.Stamp(through)
	return w.Bytes
}

func (r *repair) applyFence(origin hlc.Region, through hlc.Timestamp) {
	r.streams.noteFence(origin)
	position := &r.streams.positions[origin]
	position.Fenced = max(position.Fenced+1, position.Epoch, through)
	r.streams.openGap(origin)
	r.claimRowsAhead(origin)
	if r.Copying() {
		r.copy.id = interrupted
	}
}

// Resume encodes the command that ends reconciling. It holds only in the term in which the other regions answered.
// Fence is what the strong log then had for this region.
func Resume(term uint64, fence hlc.Timestamp) []byte {
	return ResumeAfter(term, fence, ClosedLineage{})
}

// ResumeAfter is Resume for a region whose stream may have gone further, in a history that only the strong log remembers.
// The new epoch then follows that history, which could otherwise not be told from a rival that had given this one up.
func ResumeAfter(term uint64, fence hlc.Timestamp, remembered ClosedLineage) []byte {
	w := wire.Writer{Bytes: []byte{resumeCommand}}
	w.Fixed(term)
	w.Stamp(fence)
	remembered.Encode(&w)
	return w.Bytes
}

func (r *repair) applyResume(term uint64, fence hlc.Timestamp, remembered ClosedLineage) {
	if term == r.streams.term && r.Reconciling() && !r.Tainted() {
		last := r.endingOfDoubt()
		r.purge.step = notPurging
		r.doubt, r.streams.positions[r.region].Fenced = recovery.Doubt{}, fence
		r.dropStandIn() // which lacks whatever has been taken back
		r.claimRowsAhead(r.region)
		own := &r.streams.positions[r.region]
		named := ClosedLineage{Lineage: r.streams.lineages[r.region].value(), epoch: own.Epoch}
		if remembered.Continues(r.streams.ClosedLineage(r.region)) && !named.Continues(remembered) {
			own.Epoch, r.streams.lineages[r.region] = remembered.epoch, &remembered.Lineage // as for a stream that was taken back only in part
		}
		r.beginEpoch(0, last)
		r.streams.openAllGaps()
		r.streams.resumedIn = r.streams.positions[r.region].Epoch
	}
}

// Trust encodes the command that passes on an operator's word for one machine's disk.
func Trust(machine topology.NodeID, operatorClock hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{trustCommand}}
	w.Uint(uint64(machine))
	w.Stamp(operatorClock)
	return w.Bytes
}

func (r *repair) applyTrust(machine topology.NodeID, operatorClock hlc.Timestamp) {
	if !r.doubt.Awaits(machine) {
		return
	}
	r.doubt = r.doubt.Trusting(machine)
	if r.doubt.None() {
		r.beginEpoch(operatorClock, ending{})
	}
}

// noteLoss is called when one of the region's own writes comes back from another.
// The disks did go back, then, and no operator's word can say otherwise.
func (r *repair) noteLoss() { r.doubt.Unproven = nil }

// Renew encodes the command that begins an epoch later than one which another region has fenced off.
// That happens only if a question reaches it late, after this region has resumed.
func Renew(fenced hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{renewCommand}}
	w.Stamp(fenced)
	return w.Bytes
}

func (r *repair) applyRenew(fenced hlc.Timestamp) {
	if !r.Reconciling() && r.streams.positions[r.region].Epoch <= fenced {
		r.beginEpoch(fenced, ending{})
	}
}

// beginEpoch ends the present epoch where its stream is closed, and otherwise as last says.
func (r *repair) beginEpoch(after hlc.Timestamp, last ending) {
	own := &r.streams.positions[r.region]
	last.epoch = own.Epoch
	last.closed = own.Closed
	last.redoes = r.Redoing() && *r.data.logVersion >= version.Sixth
	if last.settles {
		r.stops = nil
	}
	r.streams.lineages[r.region] = r.streams.lineages[r.region].then(last)
	own.Epoch = max(r.streams.clock, own.Closed, own.Epoch, after) + 1
	r.advance(own.Epoch, hlc.Vector{})
}

// ForksFrom reports whether another region, which holds this much of this one's
// stream, has closed times of the present epoch under a different one.
func (r *repair) ForksFrom(theirs Position) bool {
	epoch := r.streams.positions[r.region].Epoch
	return !r.Reconciling() && theirs.Epoch != epoch && theirs.Closed >= epoch
}

// Halt encodes the command that stops the machine for good, if it ForksFrom this position.
func Halt(theirs Position) []byte {
	w := wire.Writer{Bytes: []byte{haltCommand}}
	theirs.Encode(&w)
	return w.Bytes
}

func (r *repair) applyHalt(theirs Position) {
	if r.ForksFrom(theirs) {
		r.data.RevokeView()
		r.forked = true
	}
}

// claimRowsAhead is called when an origin's stream may end where it does now. Rows
// that a copy brought from beyond that point may be all that is left of their writes.
func (r *repair) claimRowsAhead(origin hlc.Region) {
	if r.ahead[origin] > r.streams.positions[origin].Closed {
		r.claimStrays()
		r.ahead[origin] = 0
	}
}

// claimStrays has the other regions copy this one's table, for writes in it that no stream carries.
func (r *repair) claimStrays() {
	own := &r.streams.positions[r.region]
	own.Strays++
	own.StrayedAt = own.Closed
}
