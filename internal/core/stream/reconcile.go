package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A region whose log may have lost writes asks the other two how much of its stream they hold:
//
//  1. Its leader puts a random question in its reports.
//  2. Another region's leader commits a fence, and only then puts the question among its answers. So the
//     positions in that report are not a deposed leader's, and no batch from the lost history can add to them.
//     Only the third region's relays can, so the question is asked again if that one may have gone back.
//  3. Those leaders put their fences in the strong log too, which then merges nothing more from the lost history.
//  4. The region compares its streams with each answer and with the strong log, and drops whatever has been given up (see compare.go).
//  5. With both answers, one fence in the strong log, and as much as either holds, the region resumes in a new epoch.
//     That closes the times of any writes that never left it. So a log whose disks are seen to have gone back is not recovered without an operator (see package recovery).
//
// One answer is not enough, since the other region may be the only one that has the latest writes.

func (e *Exchange) tickReconcile() {
	e.tickPurge()
	if e.Machine.Reconciling() && !e.Machine.Tainted() && e.StrongLogCaughtUp() && e.reconciled() {
		e.submitOnce(regional.ResumeAfter(e.term, e.FencedInStrongLog()[e.region], e.HistoryInStrongLog(e.region)))
	}
	for _, region := range e.region.Others() {
		if e.heard(region) {
			e.answer(region)
			e.excuseGap(region)
			e.checkEpoch(&e.remotes[region])
			e.wantStrays(&e.remotes[region])
		}
	}
}

// askAgain voids the answers so far. It is called when another region has a new term, in which its disks may
// have gone back. Before that it may have relayed writes to the third, which had already answered without them.
func (e *Exchange) askAgain() { e.question = e.Random.Uint64() | 1 }

// reconciled reports whether both other regions have answered, and this one has all that they hold.
func (e *Exchange) reconciled() bool {
	if e.yields() {
		return false
	}
	fence := hlc.Never
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if e.purgesWithout(region) {
			continue
		}
		if !e.hasAnswered(r) || !r.vouches || r.streams[e.region].Closed > e.Machine.Position(e.region).Closed {
			return false
		}
		// A copy that is needed is still needed when no region is heard that could give it. And a table
		// from before a deletion whose tombstone is gone would put the deleted cells in its own stream.
		if e.lacksStrays(r) || e.lacksAny(r) || !e.Machine.HasRevealed(r.horizon) {
			return false
		}
		if !e.showsAllTrimmedBy(r) {
			// As for a request, the frontier may have to pass a shard that has stopped here. Those writes depend on no more than that region shows.
			e.Frontier.Await(hlc.Vector{r.streams[0].Revealed, r.streams[1].Revealed, r.streams[2].Revealed})
			return false
		}
		fence = min(fence, r.streams[e.region].Fenced)
	}
	return e.FencedInStrongLog()[e.region] >= fence
}

// showsAllTrimmedBy reports whether this region shows all that another has let go of. It may have shown that before its disks went
// back, and a restore counts on its never doing without it again. Mostly that takes a copy, but it may have them hidden, or get them from a third region that has gone back too.
func (e *Exchange) showsAllTrimmedBy(r *remote) bool {
	for origin := range hlc.Region(hlc.Regions) {
		if e.Machine.Position(origin).Revealed < r.streams[origin].retainedAfter {
			return false
		}
	}
	return true
}

// answer commits a fence for a region's question, if it has one that is not yet answered.
func (e *Exchange) answer(region hlc.Region) {
	r := &e.remotes[region]
	if !r.reconciling() || r.answered == r.question || r.fencing {
		return
	}
	if e.Machine.LeapWithin(hlc.Vector{hlc.Never, hlc.Never, hlc.Never}) != 0 && e.Clock.Since(e.startedAt) < leapGrace {
		return // a fence would discard the spans, and a new leader may have yet to hear that other shards show theirs
	}
	question, term := r.question, e.term
	r.fencing = true
	e.repair.copier = nil // its first page may be on its way from a history that is lost
	e.Group.Submit(regional.Fence(region, e.Clock.Now()), e.commitDeadline(), func(result consensus.ProposalResult) {
		if e.term != term {
			return
		}
		r.fencing = false
		if result == consensus.Applied {
			r.answered = question
			e.Counters["questions answered"]++
		}
	})
}

// awaitsStrongFence reports whether an origin's stream has a gap that the strong log has yet to let this region sweep.
// The stream then stops at the gap. Whoever read a write from beyond the gap would be refused for as long as that lasted.
func (e *Exchange) awaitsStrongFence(origin hlc.Region) bool {
	return e.Machine.HasGap(origin) && !e.Machine.Excused(origin) && e.FencedInStrongLog()[origin] < e.Machine.Position(origin).Fenced
}

// excuseGapAfter lets a strong log that works take the fence first. The sweep then also guards against a word that is false.
const excuseGapAfter = time.Second

// excuseGap lets a stream go on without the strong log, if its origin stopped reconciling on an operator's word.
// It has then lost nothing, just as if the word had come before its question was heard.
func (e *Exchange) excuseGap(origin hlc.Region) {
	r, fenced := &e.remotes[origin], e.Machine.Position(origin).Fenced
	if !e.awaitsStrongFence(origin) {
		r.flowedAt = e.Clock.Elapsed()
		return
	}
	// A report from before the question would name an epoch that is fenced.
	wentOn := !r.reconciling() && r.streams[origin].Epoch > fenced
	if wentOn && e.Machine.MayExcuse(origin, r.resumedIn) && e.Clock.Waited(max(r.flowedAt, e.startedAt)) > excuseGapAfter {
		e.submitOnce(regional.Excuse(origin, fenced))
	}
}

// mayBeginEpoch reports whether a stream may go on into another epoch, and so close over whatever its origin has lost.
// Some of that may survive in a table alone. The origin copied it before it resumed, so the sender's
// report shows it as strays, and this region must copy them too before it answers tokens that name them.
func (e *Exchange) mayBeginEpoch(sender *remote, batch regional.Batch) bool {
	if e.awaitsStrongFence(batch.Origin) || e.fencesMissedPurge(batch.Origin, regional.Position{Epoch: batch.Epoch}.Named(batch.Lineage)) {
		return false
	}
	// Half of a redo would hold up this region's clients, for as long as its origin was out of reach.
	if batch.Lineage.Redoing() && !e.Machine.Reconciling() {
		return false
	}
	if e.Machine.Reconciling() || !e.Machine.Position(batch.Origin).InFencedEpoch() {
		return true
	}
	return sender.streams[batch.Origin].Epoch == batch.Epoch && !e.lacksStrays(sender)
}

// lacksStrays reports whether a region's table has writes that this one's lacks, and that no stream counts.
func (e *Exchange) lacksStrays(r *remote) (lacks bool) {
	for origin := range hlc.Region(hlc.Regions) {
		lacks = lacks || r.streams[origin].Strays > max(0, e.Machine.Position(origin).Strays)
	}
	return lacks
}

// wantStrays has each stream close up to where a region found strays in it. They are not copied before that,
// and an idle origin has no other reason to go so far.
func (e *Exchange) wantStrays(r *remote) {
	for origin := range hlc.Region(hlc.Regions) {
		if theirs := &r.streams[origin]; theirs.Strays > max(0, e.Machine.Position(origin).Strays) {
			e.Frontier.Want(origin, theirs.StrayedAt)
		}
	}
}

// checkEpoch acts on what another region says of this one's stream, once this one is adding to it again.
func (e *Exchange) checkEpoch(r *remote) {
	theirs := r.streams[e.region].Position
	fenced := max(theirs.Fenced, e.FencedInStrongLog()[e.region])
	switch m := e.Machine; {
	case m.Reconciling() || m.Forked() || e.disowns(r):
	case m.ForksFrom(theirs):
		e.submitOnce(regional.Halt(theirs))
	case fenced >= m.Position(e.region).Epoch:
		e.submitOnce(regional.Renew(fenced))
	}
}

// mayShip keeps a history that has forked from being taken for the one that a region holds.
func (e *Exchange) mayShip(region hlc.Region) bool {
	r := &e.remotes[region]
	if r.reconciling() && e.reported.answers[region] != r.question {
		return false // it takes nothing before it has this region's answer
	}
	return e.vouches() && !e.disowns(r) && !e.Machine.Forked() && !e.Machine.ForksFrom(r.streams[e.region].Position)
}
