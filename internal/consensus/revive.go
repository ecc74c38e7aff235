package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/topology"
)

// tickRevival takes up the ID from before the restart, which to Raft was then only a pause. It does so if:
//
//  1. An absent machine blocks the group, so that there is no other way back in.
//  2. The log has all that the ID acknowledged, by its memento.
//  3. The group has not gone on without the ID.
func (g *Group) tickRevival() {
	m, old := g.member, g.memento
	const patience = 8 // heartbeats, in which the rest of the roster may yet answer
	if m.raft != nil || old.id == 0 || g.Clock.Since(g.openedAt) < patience*g.config.Heartbeat {
		return
	}
	answers, absent := g.poll()
	blocked := len(absent) > 0 && len(answers) > g.config.Seats/2 && !electable(answers)
	if !blocked || g.download != nil || g.suspect || !g.keptPromises() || !g.stillWanted(old) {
		return
	}
	g.logger.Info("the log is as the last process left it, so its vote counts again")
	g.Counters["revivals"]++
	g.becomeMember(old.id)
	// The last process's count of appends is lost, and no fence made from it may match.
	g.member.rejoin.since, g.member.appends = old.since, g.Random.Uint64()>>1
	// In a new term the ID has not voted, and whatever the last process sent is void.
	g.startRaft(old.term+1, max(old.commit, g.applied.Index))
}

// stillWanted reports whether a running member counts an ID as a voter, and nobody may know better.
// Machines that the group has gone on without would otherwise revive one another, as its rival.
func (g *Group) stillWanted(old memento) (wanted bool) {
	for machine, a := range g.member.rejoin.answers {
		running := g.Peers.Alive(machine) && a.lists(a.id)
		if running && a.leads || a.version > g.config.Version || a.omits(old.id, old.since) {
			return false
		}
		wanted = wanted || running && a.lists(old.id)
	}
	outsider := func(machine topology.NodeID) bool { return !slices.Contains(g.config.Roster, machine) }
	return wanted && len(g.Peers.Ahead()) == 0 && !slices.ContainsFunc(g.silentWitnesses(), outsider)
}
