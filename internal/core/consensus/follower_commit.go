package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// followerCommit lets a follower see that an entry is committed without waiting for
// its acknowledgement to go to the leader and back. The leader says what its own
// region has stored and members of another region tell each other what they have:
// two regions make a majority of nine, as a leader and a follower do of three.
//
// It is Raft's own rule, applied by someone else: an entry is committed once a
// majority has acknowledged it in the term that created it.
type followerCommit struct {
	term   uint64
	stored []match // the furthest heard of, for each voter
	told   uint64  // as the leader: how far it has said that its region has come
}

type match struct{ id, index uint64 }

// sighting is news of acknowledgements made in one term.
type sighting struct {
	term    uint64
	matches []match
}

func (w *followerCommit) note(term uint64, seen match) {
	if term < w.term {
		return
	}
	if term > w.term {
		*w = followerCommit{term: term}
	}
	// A machine has one entry, so that IDs that come and go do not add up.
	index := slices.IndexFunc(w.stored, func(known match) bool { return machineOf(known.id) == machineOf(seen.id) })
	switch {
	case index < 0:
		w.stored = append(w.stored, seen)
	case w.stored[index].id != seen.id || w.stored[index].index < seen.index:
		w.stored[index] = seen
	}
}

// reached returns the furthest index that more than half of count members have, among those that belong.
func (w *followerCommit) reached(count int, belongs func(id uint64) bool) uint64 {
	indexes := make([]uint64, 0, 16)
	for _, known := range w.stored {
		if belongs(known.id) {
			indexes = append(indexes, known.index)
		}
	}
	if len(indexes) <= count/2 {
		return 0
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-1-count/2]
}

// shareAcknowledgement passes on an acknowledgement that this member sends or, as the leader, gets.
func (g *Group) shareAcknowledgement(message *raftpb.Message) {
	m := g.member
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || message.GetTerm() != m.term || !g.near(message.GetFrom()) {
		return
	}
	seen := match{message.GetFrom(), message.GetIndex()}
	m.followerCommit.note(m.term, seen)
	switch {
	case seen.index <= m.progress.commit:
	case g.regional():
		if seen.id == m.id && m.leader == g.self {
			m.followerCommit.told = seen.index
			g.sendLoans() // of the keys that have been fetched during the sync
			g.tell(true, sighting{m.term, []match{seen}})
		}
	case m.leader == g.self:
		if reached := m.followerCommit.reached(len(g.neighbours), g.near); reached > m.followerCommit.told {
			m.followerCommit.told = reached
			g.tell(false, sighting{m.term, m.followerCommit.stored})
		}
	case !g.near(message.GetTo()):
		g.tell(true, sighting{m.term, []match{seen}})
	}
}

// commitIsEvident reports whether a message only announces a commit that its receiver can see for itself.
func (g *Group) commitIsEvident(message *raftpb.Message) bool {
	w := &g.member.followerCommit
	return g.regional() && message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && g.countable() &&
		w.term == message.GetTerm() && message.GetCommit() <= w.told && message.GetCommit() > g.member.progress.announced
}

// countable reports whether the voters are the ones that the leader would count.
func (g *Group) countable() bool {
	return len(g.changes) == 0 && len(g.voters.VotersOutgoing) == 0
}

func (g *Group) near(id uint64) bool { return slices.Contains(g.neighbours, machineOf(id)) }

// tell sends news to the other members in this region, or to those outside it.
func (g *Group) tell(near bool, news sighting) {
	for _, other := range g.config.Roster {
		if other != g.self && slices.Contains(g.neighbours, other) == near {
			g.send(other, sightingMessage, news.encode)
		}
	}
}

func (g *Group) onSighting(_ topology.NodeID, news sighting) {
	for _, seen := range news.matches {
		g.member.followerCommit.note(news.term, seen)
	}
}

// commitAsFollower tells Raft of a commit as the leader would have.
func (g *Group) commitAsFollower() {
	m := g.member
	if !g.countable() || m.followerCommit.term != m.term || m.leader == g.self || m.leader == topology.Nobody {
		return
	}
	reached := m.followerCommit.reached(len(g.voters.Voters), func(id uint64) bool { return slices.Contains(g.voters.Voters, id) })
	committed := raftlog.Point{Term: m.term, Index: min(reached, g.log.Last().Index)}
	if committed.Index <= m.progress.commit || !g.log.Holds(committed) {
		return
	}
	g.Counters["commits witnessed"]++
	g.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(m.leaderID), To: new(m.id), Term: new(m.term),
		LogTerm: &committed.Term, Index: &committed.Index, Commit: &committed.Index,
	})
}
