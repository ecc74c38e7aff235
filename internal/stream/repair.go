package stream

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/consensus"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/transfer"
)

// A region that has been founded again asks the other two whether they hold
// more of its stream than it does. It must also work when cut off, so unless
// its disks are suspect it goes on without one that is silent,
// or that is there but has no leader for the shard.
const (
	silentRegionGrace = 1500 * time.Millisecond
	leaderlessGrace   = 10 * time.Second
)

// repair is the state of bringing this region's copy back.
type repair struct {
	submitting bool
	aloneAt    time.Duration // when no other region's replica was last to be heard
	// A region says that it wants to copy before it starts, so that the others
	// keep their streams from the point that it will reach.
	wanted   bool
	wantedAt time.Duration
	id       uint64
	source   hlc.Region
	pull     *transfer.Pull
}

func (e *Exchange) tickRepair() {
	e.resume()
	if e.awaited() && e.Lease.Idle() {
		e.Group.Nudge()
	}
	if e.repair.pull != nil {
		if !e.repair.pull.Tick() {
			e.repair.pull = nil
		}
		return
	}
	source, needed := e.copySource()
	if needed && !e.repair.wanted {
		e.repair.wantedAt = e.Clock.Elapsed()
	}
	if e.repair.wanted = needed; !needed && e.Machine.Copying() {
		e.submitOnce(regional.AbandonCopy())
	} else if needed && e.Clock.Since(e.repair.wantedAt) > 2*reportEvery {
		e.Logger.Info("copying another region's table", "shard", e.Shard, "from", e.Cluster.Regions[source])
		e.Counters["table copies"]++
		node := e.remotes[source].node
		e.repair.id, e.repair.source = e.Random.Uint64()|1, source
		e.repair.pull = transfer.Start(e.repair.id, e.Clock, func(request transfer.Request) {
			e.send(node, pageRequestMessage, request.Encode)
		})
	}
}

func (e *Exchange) resume() {
	ready, confirmed := false, true
	switch {
	case e.Machine.Reconciling():
		ready, confirmed = e.reconciled()
	case e.Machine.Unconfirmed():
		e.anchor()
		ready = e.vouchedFor()
	}
	if ready {
		e.submitOnce(regional.Resume(confirmed))
	}
}

// anchor records the first contact with another region, and any sign that this one has lost history.
// It is worth waiting for a report, which says both, but the other region may have no leader to send one.
func (e *Exchange) anchor() {
	reported, lost, alone := false, false, true
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		reported, lost = reported || r.term != 0, lost || e.heard(region) && e.Machine.Lost(r.streams[e.region].Position)
		alone = alone && !slices.ContainsFunc(e.Cluster.HoldersIn(e.Shard, region), e.Peers.Alive)
	}
	if alone {
		e.repair.aloneAt = e.Clock.Elapsed()
	}
	inTouch := reported || e.Clock.Since(max(e.startedAt, e.repair.aloneAt)) > silentRegionGrace
	if inTouch && !e.Machine.Anchored() || lost && !e.Machine.Forked() {
		e.submitOnce(regional.Anchor(lost))
	}
}

// submitOnce submits a command, unless another is on its way.
func (e *Exchange) submitOnce(command []byte) {
	if !e.repair.submitting {
		e.repair.submitting = true
		e.Group.Submit(command, e.Clock.Elapsed()+commitPatience, func(consensus.Fate) { e.repair.submitting = false })
	}
}

// reconciled reports whether this region has all of its stream that it can
// hope to get back, and whether both other regions say so.
func (e *Exchange) reconciled() (ready, confirmed bool) {
	confirmed = true
	for _, region := range e.region.Others() {
		r, waited := &e.remotes[region], e.Clock.Since(e.startedAt)
		switch {
		case r.term == 0:
			silent := e.Peers.Silence(e.Cluster.HoldersIn(e.Shard, region)...) >= silentRegionGrace
			if e.Machine.Suspect() || waited < silentRegionGrace || waited < leaderlessGrace && !silent {
				return false, false
			}
			confirmed = false
		case e.Machine.HasLeft(r.streams[e.region].Epoch):
			confirmed = false
		case r.streams[e.region].Closed > e.Machine.Position(e.region).Closed:
			if e.Machine.Suspect() || e.Clock.Since(r.heardAt) < leaderlessGrace {
				return false, false
			}
			confirmed = false
		}
	}
	return true, confirmed
}

// vouchedFor reports whether both other regions have taken up this region's
// new epoch, and it has since got back whatever they held of the old.
func (e *Exchange) vouchedFor() bool {
	own := e.Machine.Position(e.region)
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if theirs := r.streams[e.region]; theirs.Epoch != own.Epoch || theirs.Closed < own.Epoch {
			return false
		}
		for origin, theirs := range r.streams {
			if theirs.Strays > e.Machine.Position(hlc.Region(origin)).Strays {
				return false
			}
		}
	}
	return true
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

// copySource returns a region whose table this one needs.
func (e *Exchange) copySource() (source hlc.Region, needed bool) {
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if !e.heard(region) || !e.Machine.MayCopy(r.positions(), r.horizon) {
			continue
		}
		for origin := range hlc.Region(hlc.Regions) {
			if e.lacks(origin, r.streams[origin]) {
				return region, true
			}
		}
	}
	return 0, false
}

// lacks reports whether another region's table has writes of origin that no stream will bring.
func (e *Exchange) lacks(origin hlc.Region, theirs holding) bool {
	ours := e.Machine.Position(origin)
	if theirs.Strays > ours.Strays && theirs.StrayedAt <= min(ours.Closed, theirs.Revealed) && ours.StrayedAt <= theirs.Revealed {
		return true
	}
	others := e.region.Others()
	return theirs.retainedAfter > ours.Closed && !slices.ContainsFunc(others[:], func(region hlc.Region) bool {
		return e.heard(region) && e.remotes[region].streams[origin].supplies(ours.Closed)
	})
}

func (e *Exchange) onPage(page transfer.Page) {
	pull, id := e.repair.pull, e.repair.id
	if pull == nil || !pull.Accept(page) {
		return
	}
	commit := func(command []byte, next func()) {
		e.Group.Submit(command, e.Clock.Elapsed()+commitPatience, func(fate consensus.Fate) {
			switch {
			case e.repair.pull != pull:
			case fate != consensus.Applied || e.Machine.Outcome().Refused:
				e.repair.pull = nil
			default:
				next()
			}
		})
	}
	commitRows := func() {
		commit(regional.CopyRows(id, page), func() {
			if len(page.Next) > 0 {
				pull.Continue()
			} else {
				e.repair.pull = nil
			}
		})
	}
	if len(page.From) == 0 {
		commit(regional.BeginCopy(id, e.repair.source, page.Header), commitRows)
	} else {
		commitRows()
	}
}

func (e *Exchange) freezeTable(ready func(transfer.Frozen)) {
	e.Group.Freeze(func(machine transfer.Frozen) {
		machine.Prefix = slices.Concat(machine.Prefix, regional.TablePrefix(machine.Header))
		ready(machine)
	})
}

func (e *Exchange) sendPage(to topology.NodeID, page transfer.Page) {
	e.send(to, pageMessage, page.Encode)
}
