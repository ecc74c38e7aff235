package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// When a regional log has a vacant slot and then loses one of its two voters, the other founds it again as its lone voter
// (rule 4 of package recovery). The shard then goes on closing time and exchanging streams, so that it holds up no other.
// Any machine that returns joins beside it, and the third slot is vacant again.

// aloneAfter outlasts the restart of a process.
const aloneAfter = time.Second

// Alone reports whether an entry that is being applied now may have been committed on one disk.
// The entry that ends a lone voter's last change is proposed only once it needs the newcomer, and so follows all of those.
func (g *Group) Alone() bool {
	return g.config.Seats > 1 && votersOf(g.voters).Lone() != topology.Nobody
}

// seatBesideLoneVoter returns what to name in a join, if the leader is a lone voter.
func (g *Group) seatBesideLoneVoter(leader recovery.Answer) (seat uint64, lone bool) {
	return leader.ID, g.config.Seats > 1 && len(leader.Running.Incoming) == 1
}

// admitBeside has the lone voter propose the change that gives a second machine a vote.
func (g *Group) admitBeside(joins []join) {
	index := slices.IndexFunc(joins, g.allowsBeside)
	if index < 0 || g.config.Version < g.placedBy {
		return
	}
	j := joins[index]
	vacant := recovery.VacantID(g.thirdBeside(machineOf(j.new)), g.Random.Uint64())
	g.proposeSwap(replaceVoters(nil, []uint64{j.new, recovery.AllowingLoneVoter(vacant)}), []join{j})
}

func (g *Group) allowsBeside(j join) bool {
	newcomer := machineOf(j.new)
	// Once a move has been confirmed, the next map may forget its leavers.
	mayVote := g.config.seated(newcomer) || g.placedBy < g.config.Version
	return j.old == g.member.id && newcomer != g.self && slices.Contains(g.config.Roster, newcomer) && mayVote
}

// thirdBeside picks the machine whose slot is left vacant. No other can join until that one has, so it prefers one that runs.
func (g *Group) thirdBeside(second topology.NodeID) topology.NodeID {
	third := topology.Nobody
	for _, machine := range g.config.Roster[:g.config.Seats] {
		if machine != g.self && machine != second && (third == topology.Nobody || g.Peers.Alive(machine)) {
			third = machine
		}
	}
	return third
}

// namesBesidesOwn lists the machines of which any one would end a lone voter's refusal of writes.
func (g *Group) namesBesidesOwn(cluster *topology.Map) (names []string) {
	for _, machine := range g.config.Roster {
		if machine != g.self {
			names = append(names, cluster.Name(machine))
		}
	}
	return names
}
