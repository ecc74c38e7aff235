package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// comparison is what a member that has yet to run Raft has learned by holding its log against a voter's.
type comparison struct {
	// within is an unclean recovery whose history has committed all of this member's log, and beyond one whose voter
	// could not show that.
	within, beyond uint64
	askAt          time.Duration
}

// mayHaveOnlyCopy reports whether another history may have gone on without some of this disk, which has not been set aside since.
func (g *Group) mayHaveOnlyCopy(theirs recovery.History) bool {
	if g.log.Last() == raftlog.Genesis || g.keptAside {
		return false
	}
	own := g.loggedHistory()
	// A damaged disk may hold more than its log shows, and an operator who has struck a machine is promised a copy.
	if dropped, known := theirs.Dropped(own, g.log.Last()); dropped || known && !g.damaged() && !slices.Contains(theirs.Struck, g.self) {
		return dropped
	}
	return theirs.RecoveredWithout(g.self, own, g.log.Promised())
}

// mayGiveUpLog reports whether this member may take another's log in place of its own. If that was recovered uncleanly
// without this disk, its own may have the only copy of a write, and is first set aside.
func (g *Group) mayGiveUpLog(theirs recovery.History) bool {
	if !g.mayHaveOnlyCopy(theirs) {
		return true
	}
	g.keptAside = g.SetAsideAfter(g.asidesAtChange)
	return g.keptAside
}

// mayHaveBeenHeard reports whether a loss of power could be all that makes a history seem to have missed this disk.
// So could the loss of a state beside a sound log, since that had the member's own history.
func (g *Group) mayHaveBeenHeard(theirs recovery.History) bool {
	if g.damaged() {
		return g.damage.lostLog == 0 && !slices.Contains(theirs.Struck, g.self)
	}
	rebooted := !slices.Contains(g.loggedHistory().Lives, g.proof.memento.life)
	return rebooted && g.log.Promised() >= theirs.UncleanTerm() && !slices.Contains(theirs.Struck, g.self)
}

// keepsOwedWrites reports whether this disk must stay out of another member's history, which went on without some of its
// entries though nobody had given those up. They come back only if the log recovers on such disks (regional/redo.go).
// Were it to join, an operator who puts a region's disks back one at a time would overwrite each in turn.
func (g *Group) keepsOwedWrites(a recovery.Answer) bool {
	if !a.Owes || a.Running.Lists(g.member.id) || g.damaged() || g.diskGivenUp(g.self) {
		return false
	}
	own := g.loggedHistory()
	dropped, _ := a.History.Dropped(own, g.log.Last())
	// A machine that was only absent may have entries that were never committed. This one has voted there, on another disk.
	life := recovery.VoterOn(a.History.Lives, g.self)
	swapped := life != 0 && life != recovery.VoterOn(own.Lives, g.self) && g.log.Promised() < a.History.UncleanTerm()
	return dropped && swapped && !slices.Contains(a.History.Struck, g.self)
}

// StaysOut reports whether keepsOwedWrites holds for any member that is alive.
func (g *Group) StaysOut() bool {
	return g.member.raft == nil && slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool {
		return g.Peers.Alive(machine) && g.keepsOwedWrites(g.member.rejoin.answers[machine])
	})
}

// mayFollow is mayGiveUpLog for another member's answer.
//
// A history from before version.Fourth has no splices, and a disk records only its latest promise.
// So after power cuts in a recovery, one that every unclean recovery heard looks like
// one that only the last did. The logs tell whether that matters: if theirs has committed all of this one, nothing is given up.
func (g *Group) mayFollow(from topology.NodeID, a recovery.Answer) bool {
	c, uncleanTerm := &g.member.rejoin.comparison, a.History.UncleanTerm()
	if !a.Leads && !a.Running.Lists(g.member.id) {
		return false // it has no log to offer yet
	}
	if g.keepsOwedWrites(a) {
		g.proof.forfeit() // another disk has voted in its place, so it must not make a quorum of the earlier history
		return false
	}
	if !g.mayHaveOnlyCopy(a.History) || !g.mayHaveBeenHeard(a.History) {
		return g.mayGiveUpLog(a.History)
	}
	switch {
	case c.within == uncleanTerm:
		return true
	case c.beyond == uncleanTerm || !a.Votes():
		return g.mayGiveUpLog(a.History)
	case g.Clock.Elapsed() >= c.askAt:
		// A fetch is answered only for a voter's ID, which this member may not have yet. So it gives the other's own.
		c.askAt = g.Clock.Elapsed() + 3*g.config.Heartbeat
		g.send(from, fetchMessage, fetch{id: a.ID, held: [...]raftlog.Point{{}, {}, g.log.Last()}}.encode)
	}
	return false
}

// onComparison takes the reply to mayFollow's fetch, which starts at this log's end only if the voter's log passes through that.
// An ID runs Raft under one unclean recovery only, so the answer and the reply are of the same.
func (g *Group) onComparison(a recovery.Answer, w welcome) {
	if c := &g.member.rejoin.comparison; w.base == g.log.Last() && w.base.Index <= w.target.Index {
		c.within = a.History.UncleanTerm()
	} else {
		c.beyond = a.History.UncleanTerm()
	}
}
