package consensus

import (
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// This file has what a member that runs Raft does about unclean recoveries. The recoverer makes them (recover.go).

// yieldToUncleanRecovery stops a member that the group was recovered uncleanly without. It may be one of
// several that an operator took for dead, and whatever they committed among themselves would be lost.
func (g *Group) yieldToUncleanRecovery() {
	if known, _ := g.register.known(); g.member.raft != nil && g.member.term < known.Latest() {
		g.logger.Warn("the group has been founded again without this member; taking a new ID")
		g.takeNewID()
	}
}

// registerHosts keeps the register up with moves and replacements, so that an unclean recovery knows whose place it takes.
func (g *Group) registerHosts() {
	if !g.Leads() {
		return
	}
	known, open := g.register.known()
	if uncleanTerm := g.history.UncleanTerm(); open && g.Alone() && known.Latest() < uncleanTerm {
		// The strong log has lost it, and nothing else tells the other two that they are behind.
		g.config.Registry.Enter(known.Latest(), recovery.Register{
			UncleanTerms: g.history.UncleanTerms, Promisers: []uint64{g.Life()}, Reserved: max(known.Reserved, uncleanTerm),
			Hosts: g.history.Hosts.Only(votersOf(g.voters).Names),
		})
	}
	if !open || known.Latest() != g.history.UncleanTerm() {
		return
	}
	hosts := g.history.Hosts.Only(votersOf(g.voters).Names)
	if len(hosts) > 0 && !known.Hosts.Equal(hosts) {
		g.config.Registry.Enter(known.Latest(), recovery.Register{Hosts: hosts})
	}
}

// GivenUp returns the machines that were struck for an unclean recovery, and that the applied log has not swapped back in.
func (g *Group) GivenUp() []topology.NodeID { return g.history.Struck }

// UncleanTerms returns those that the applied log comes after.
func (g *Group) UncleanTerms() []uint64 { return g.history.UncleanTerms }
