package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A leader whose link is full cannot hand over, since that word would wait behind all the entries that it has sent.
// Nor does it fall silent: its heartbeats keep coming, ever later. So followers that answer each other far sooner
// take it for silent, and hold an election of their own. The pre-vote makes sure that most of them agree.

func (g *Group) tickTrailing() {
	if g.regional() && g.member.raft != nil {
		g.benchFormerLeader()
		g.blameSelf()
		g.noteLateApply()
	}
}

// trails reports whether a member of a regional log is clearly later than all the rest, as this one sees them.
func (g *Group) trails(member topology.NodeID) bool {
	if !g.regional() || member == topology.Nobody || member == g.self {
		return false
	}
	ahead := 1
	for _, other := range g.config.Roster[:g.config.Seats] {
		if other == g.self || other == member || !g.Peers.Trails(member, other) {
			continue
		}
		if id := g.voterOn(other); id != 0 && g.mayAcknowledge(id) {
			ahead++
		}
	}
	return ahead > max(g.config.Seats/2, 1)
}

// leaderTrails reports whether this member would have the leader replaced. Not if it has taken over from another that
// trailed, and has done no better: the load is then too much for whoever leads.
func (g *Group) leaderTrails() bool {
	leader := g.member.leader
	return g.trails(leader) && !g.excusedByBench(leader)
}

func (g *Group) excusedByBench(member topology.NodeID) bool {
	return slices.ContainsFunc(g.config.Roster, func(other topology.NodeID) bool { return other != member && g.Peers.Excuses(other) })
}

// challengeLeader stands against a leader that trails. A member that is refused loses only a moment's word of its leader.
func (g *Group) challengeLeader() {
	e := &g.member.election
	if !g.leaderTrails() {
		return
	}
	const beatsBetween = 5
	now, beat := g.Clock.Elapsed(), g.config.Heartbeat
	if now-e.trailedAt > beatsBetween*beat {
		e.challengeAt = now + g.turn()*beat*3/4
	}
	e.trailedAt = now
	if now >= e.challengeAt && g.Peers.Health(g.self) != peers.Unwell {
		e.challengeAt = now + beatsBetween*beat + time.Duration(g.Random.Int64N(int64(beat)))
		g.Counters["challenges to a slow leader"]++
		g.campaign()
	}
}

// hearChallenger lets Raft answer a candidate, which it does not while it remembers a leader.
func (g *Group) hearChallenger() {
	if g.leaderTrails() {
		_ = g.member.raft.ForgetLeader() // it cannot fail on a follower
	}
}

// benchFormerLeader keeps the lead from going back to one that lost it for trailing. It may have been challenged,
// or have stepped down for want of answers, in which case the verdict can come a little later.
func (g *Group) benchFormerLeader() {
	const lately = 3 * time.Second
	m, e := g.member, &g.member.election
	replaced := e.formerUntil != 0 && m.leader != topology.Nobody && m.leader != e.former
	if replaced && g.Clock.Since(e.formerUntil) < lately && g.trails(e.former) {
		g.Peers.Bench(e.former)
		e.formerUntil = 0
	}
}

// blameSelf is for a member that all the others answer very late, though they are well. A leader's word of it would
// be as late as all else. It takes no blame for a load that has been too much for another.
func (g *Group) blameSelf() {
	if g.config.Seats < 3 {
		return
	}
	for _, other := range g.config.Roster[:g.config.Seats] {
		if other != g.self && (!g.Peers.LongClogged(other) || g.Peers.Health(other) == peers.Unwell || g.Peers.Excuses(other)) {
			return
		}
	}
	g.Peers.BlameSelf()
}

// noteLateApply is for a leader that has yet to apply what a follower long has, as when its disk reads slowly. It ships only
// what it has applied, and so holds back its region.
func (g *Group) noteLateApply() {
	if !g.CaughtUp() || g.Current() {
		return
	}
	overtaken := func(follower topology.NodeID) bool {
		return g.member.leading.applied[follower].index >= g.member.progress.goal
	}
	g.Peers.NoteLateApply(slices.ContainsFunc(g.config.Roster, overtaken))
}

// blameTrailers tells followers that they are slow.
func (g *Group) blameTrailers() {
	for _, follower := range g.config.Roster {
		if g.trails(follower) {
			g.Peers.Blame(follower)
		}
	}
}
