package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// recoverable is all that a recoverer may know of its member and do to it, apart from its proof.
type recoverable interface {
	state() memberState
	// answer is what the member says to a probe, and answers has the latest from each of the others.
	answer() recovery.Answer
	answers() map[topology.NodeID]recovery.Answer
	unheard(topology.NodeID) bool
	adrift() bool
	loggedVoters() recovery.Voters
	Alone() bool

	// A promise takes a new ID, and is sent once it is on the disk.
	takeNewID()
	noteInterrupted()
	afterWrites(func())

	// Only these two change the log.
	takeLeftover(f *leftoverFetch, from topology.NodeID, theirs recovery.History)
	startAfter(point raftlog.Point, entry []byte, foreseen []fetch)
}

// memberState is a copy, which a new ID or a change to the log outdates.
type memberState struct {
	id, appends uint64 // as in member
	runsRaft    bool
	// busy means that it is starting Raft, or fetching a snapshot.
	busy bool
	// startedAt is when it took its ID, and heardAt when it last heard a leader.
	startedAt, heardAt time.Duration
	// last is the end of its log, and votesSince a point at which its ID was a voter.
	last, votesSince raftlog.Point
}

// recoverableGroup implements recoverable and checkable.
type recoverableGroup struct {
	*Group
	ahead *lookahead
}

func (g recoverableGroup) state() memberState {
	m := g.member
	return memberState{
		id: m.id, appends: m.appends, runsRaft: m.raft != nil, busy: m.rejoin.starting || g.download != nil,
		startedAt: m.startedAt, heardAt: m.election.heardAt, last: g.log.Last(), votesSince: m.rejoin.since,
	}
}

func (g recoverableGroup) answers() map[topology.NodeID]recovery.Answer {
	return g.member.rejoin.answers
}

func (g recoverableGroup) diskDamage() damage { return g.damage }
func (g recoverableGroup) outlook() Outlook   { return g.ahead.toEndOf(g.Group) }

func (g recoverableGroup) noteInterrupted()        { g.upToDate = false }
func (g recoverableGroup) afterWrites(then func()) { g.writes.after(then) }

func (g recoverableGroup) takeLeftover(f *leftoverFetch, from topology.NodeID, theirs recovery.History) {
	f.take(g.Group, from, theirs)
}

// startAfter appends a recovery's entry, and starts Raft with the whole log taken as committed.
func (g recoverableGroup) startAfter(point raftlog.Point, entry []byte, foreseen []fetch) {
	rejoin := &g.member.rejoin
	rejoin.foreseen = append(rejoin.foreseen, foreseen...)
	g.appendToLog([]*raftpb.Entry{{Term: &point.Term, Index: &point.Index, Data: entry}})
	rejoin.since = point
	g.startRaft(point.Term, point.Index)
}
