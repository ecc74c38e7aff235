package stream

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// abandonCopyAfter is how long a copy is kept for which no region that is heard offers a reason.
// A new leader needs some of that time to hear from the other regions at all.
const abandonCopyAfter = 3 * time.Second

// repair is the state of bringing this region's copy back.
type repair struct {
	submitting bool
	// A region says that it wants to copy before it starts, so that the others
	// keep their streams from the point that it will reach.
	wanted   bool
	wantedAt time.Duration
	// usefulAt is when it was last possible that the copy under way would be continued.
	usefulAt time.Duration
	copier   *copier // nil unless a transfer is under way
}

func (e *Exchange) tickRepair() {
	if e.awaited() && e.Lease.Idle() {
		e.Group.Nudge()
	}
	now := e.Clock.Elapsed()
	if e.repair.copier != nil {
		e.repair.usefulAt = now
		e.repair.copier.tick()
		return
	}
	source, needed := e.copySource()
	if needed && !e.repair.wanted {
		e.repair.wantedAt = now
	}
	e.repair.wanted = needed
	// A staged copy costs nothing to keep through a cut, since the old table serves.
	others := e.region.Others()
	if needed || e.Machine.Stages() && !slices.ContainsFunc(others[:], e.heard) {
		e.repair.usefulAt = now
	}
	switch {
	case needed && now-e.repair.wantedAt > 2*reportEvery && !e.Machine.Folding():
		e.startCopy(source)
	case e.Machine.Copying() && now-max(e.startedAt, e.repair.usefulAt) > abandonCopyAfter:
		e.submitOnce(regional.AbandonCopy())
	}
}

// tickLeap keeps the region waiting for its leap while this shard's part of that is held up by machines that are away.
// A region that is copying its table back counts as away: it has its source, so it needs nothing of this frontier until the copy has ended.
func (e *Exchange) tickLeap() {
	others := e.region.Others()
	away := func(region hlc.Region) bool {
		r := &e.remotes[region]
		return !e.heard(region) || e.awaitsStrongFence(region) || e.awaitsVetting(region) || r.reconciling() && r.wantsCopy
	}
	if !e.Frontier.Leap().Within(e.Machine.Closed()) && slices.ContainsFunc(others[:], away) {
		e.Frontier.AwaitAbsent()
	}
}

func (e *Exchange) startCopy(region hlc.Region) {
	source := &e.remotes[region]
	from := e.Machine.CopyFrom(source.positions(), source.horizon)
	rewinds, _ := e.rewindsFrom(source)
	if rewinds.Any() && !e.keptAside() {
		return // what a rewind drops may be the only copy of an acknowledged write
	}
	if rewinds != e.Machine.Rewinding() {
		from = nil
	}
	if len(from) == 0 {
		e.Logger.Info("copying another region's table", "shard", e.Shard, "from", e.Cluster.Regions[region])
		e.Counters["table copies"]++
	} else {
		e.Logger.Info("continuing to copy another region's table", "shard", e.Shard, "from", e.Cluster.Regions[region])
		e.Counters["table copies continued"]++
	}
	e.repair.copier = newCopier(e, source.node, from, rewinds)
}

// submitOnce submits a command, unless another is on its way.
func (e *Exchange) submitOnce(command []byte) {
	if !e.repair.submitting {
		e.repair.submitting = true
		e.Group.Submit(command, e.commitDeadline(), func(consensus.ProposalResult) { e.repair.submitting = false })
	}
}

// awaited reports whether another region cannot copy this one until the log reaches
// a time that so far only the lease has closed. A log that is not serving has no other reason to.
func (e *Exchange) awaited() bool {
	others := e.region.Others()
	return !e.Machine.Reconciling() && slices.ContainsFunc(others[:], func(region hlc.Region) bool {
		theirs := e.remotes[region].streams[e.region]
		return theirs.Strays < 0 && theirs.StrayedAt > e.Machine.Position(e.region).Closed
	})
}

// copySource returns a region whose table this one needs. It prefers one with which the copy under way can continue,
// and then one from which it can start afresh, which is less work than a merge.
// But a table whose past is held back cannot serve here until that ends, so it comes after any other that can be copied afresh.
func (e *Exchange) copySource() (source hlc.Region, needed bool) {
	bestRank := 0
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if e.awaitsVetting(region) || !e.heard(region) || !r.vouches || r.purging || !e.gainsFrom(r) {
			continue
		}
		rank := 1
		if len(e.Machine.CopyFrom(r.positions(), r.horizon)) > 0 {
			rank = 4
		} else if e.Machine.MayCopyAfresh(r.positions()) {
			rank = 3
		}
		if !r.heldBack {
			rank *= 2
		}
		if rank > bestRank {
			source, bestRank = region, rank
		}
	}
	return source, bestRank > 0
}

// gainsFrom reports whether a region's table may be copied now, and would mend something here.
func (e *Exchange) gainsFrom(r *remote) bool {
	if e.Machine.Tainted() && !(e.knowsWhatHasLeft() && e.Machine.Purifies(r.positions())) {
		return false
	}
	if rewinds, safe := e.rewindsFrom(r); rewinds.Any() {
		return safe && e.Machine.MayRewind(r.positions(), rewinds)
	}
	if e.Machine.Tainted() {
		return e.trusts(r) && e.Machine.MayCopyAfresh(r.positions())
	}
	return e.trusts(r) && e.Machine.MayCopy(r.positions(), r.horizon) && e.lacksAny(r)
}

// mayBeCopied is checked at every request, since this node may have come back on other disks after its report.
func (e *Exchange) mayBeCopied() bool {
	return e.Group.CaughtUp() && !e.Machine.Purging() && (!e.Machine.Reconciling() || e.active() && e.vouches())
}

func (e *Exchange) lacksAny(r *remote) bool {
	for origin := range hlc.Region(hlc.Regions) {
		if e.lacks(origin, r.streams[origin]) {
			return true
		}
	}
	return false
}

// lacks reports whether another region's table has writes of origin that no stream will bring.
func (e *Exchange) lacks(origin hlc.Region, theirs holding) bool {
	ours := e.Machine.Position(origin)
	// A stream that has yet to enter another epoch may itself be waiting for this copy, and so never reach the strays.
	reached := theirs.StrayedAt <= ours.Closed || theirs.Epoch != ours.Epoch && ours.InFencedEpoch()
	if theirs.Strays > ours.Strays && reached && max(theirs.StrayedAt, ours.StrayedAt) <= theirs.Revealed {
		return true
	}
	if e.relayGoal(origin) != 0 {
		return false
	}
	others := e.region.Others()
	return theirs.retainedAfter > ours.Closed && !slices.ContainsFunc(others[:], func(region hlc.Region) bool {
		r := &e.remotes[region]
		return e.heard(region) && r.vouches && r.streams[origin].supplies(ours.Closed)
	})
}

func (e *Exchange) onPage(page transfer.Page) {
	if e.repair.copier != nil {
		e.repair.copier.onPage(page)
	}
}

func (e *Exchange) freezeTable(ready func(transfer.Frozen)) {
	e.freeze(func(machine transfer.Frozen) { ready(regional.ForCopy(machine)) })
}

func (e *Exchange) shipPage(to topology.NodeID, page transfer.Page) peers.Shipment {
	if to == e.Peers.Self() {
		e.sendPage(to, page)
		return peers.Shipment{}
	}
	return e.sendBulk(to, pageMessage, page.Encode)
}

func (e *Exchange) sendPage(to topology.NodeID, page transfer.Page) {
	if to != e.Peers.Self() {
		e.send(to, pageMessage, page.Encode)
	} else if e.active() && e.repair.copier != nil {
		e.repair.copier.onOwnPage(page)
	}
}
