package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// When a regional log has a vacant slot and then loses one of its two voters, the other recovers it uncleanly as its lone voter
// (rule 4 of package recovery). The shard then goes on closing time and exchanging streams, so that it holds up no other.
// Any machine that returns joins beside it, and the third slot is vacant again.

// aloneAfter outlasts the restart of a process.
const aloneAfter = time.Second

// Alone reports whether an entry that is being applied now may have been committed on one disk.
// The entry that ends a lone voter's last change is proposed only once it needs the newcomer, and so follows all of those.
func (g *Group) Alone() bool { return g.hasLoneVoter(g.voters) }

func (g *Group) hasLoneVoter(voters *raftpb.ConfState) bool {
	return g.config.Seats > 1 && votersOf(voters).Lone() != topology.Nobody
}

// seatBesideLoneVoter returns what to name in a join, if the leader is a lone voter.
func (g *Group) seatBesideLoneVoter(leader recovery.Answer) (seat uint64, lone bool) {
	return leader.ID, g.config.Seats > 1 && len(leader.Running.Incoming) == 1
}

// copiesBeforeJoining reports whether this member needs a lone voter's snapshot. Nothing commits without a second voter,
// so if it joined first the shard would stop for the whole copy. It tries once, since the log may outrun every copy.
func (g *Group) copiesBeforeJoining(leader recovery.Answer) bool {
	_, lone := g.seatBesideLoneVoter(leader)
	outrun := g.log.Last().Index < leader.Base && g.precedes(leader.History, leader.Applied)
	return lone && outrun && !g.member.rejoin.copied && g.Peers.Room(g.self) == peers.Ample
}

func (g *Group) copyLoneVoter(leader topology.NodeID) {
	if g.startDownload(leader, 0) {
		g.download.early = true
	}
}

// precedes reports whether a log with this history and end is further on in this member's history.
// A lone voter's then has all that was committed of this member's log.
func (g *Group) precedes(history recovery.History, end raftlog.Point) bool {
	return slices.Contains(history.UncleanTerms, g.loggedHistory().UncleanTerm()) && g.log.Last().Before(end)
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
