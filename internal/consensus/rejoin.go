package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/topology"
)

// A new ID gets in by four steps:
//
//  1. It probes the roster, and sends the leader Join(old, new).
//  2. If old is still the machine's voter, the leader swaps the two.
//  3. It fetches the log from a member that has applied the swap, or that
//     member's state if their logs do not meet.
//  4. Only then does it start Raft. It holds all that the old ID could have
//     acknowledged, whatever disk it came back on.
//
// The swap is a joint change, in which the old ID still counts as a voter that
// is down. So the member goes on probing until a majority is done with that ID.
type rejoin struct {
	answers  map[topology.NodeID]answer // the latest from each machine
	probeAt  time.Duration
	fetchAt  time.Duration
	fetched  raftlog.Point // the end of the latest entries fetched
	starting bool
	// since is a point in the log at which this ID was a voter.
	since raftlog.Point
	// finished means that the group can again spare as many members as before.
	finished bool
}

func newRejoin() rejoin { return rejoin{answers: map[topology.NodeID]answer{}} }

// adrift reports whether this member has no reason to think the group healthy.
func (g *Group) adrift() bool {
	m := g.member
	return m.raft == nil || g.Clock.Since(m.election.heardAt) > 6*g.config.Heartbeat
}

func (g *Group) tickRejoin() {
	r := &g.member.rejoin
	r.finished = r.finished || g.member.raft != nil && g.majorityOfVoters(g.sawSwapEnd)
	if r.finished && !g.adrift() {
		clear(r.answers)
		return
	}
	if g.Clock.Elapsed() < r.probeAt {
		return
	}
	r.probeAt = g.Clock.Elapsed() + g.config.Heartbeat*3/4
	for _, other := range g.config.Roster {
		if other != g.self {
			g.send(other, probeMessage, nil)
		}
	}
}

// sawSwapEnd reports whether every quorum that a voter would ask for counts this member's ID.
func (g *Group) sawSwapEnd(voter uint64) bool {
	own, a := g.member.id, g.member.rejoin.answers[machineOf(voter)]
	if voter == own {
		a = g.answer()
	}
	return a.id == voter && slices.Contains(a.voters, own) && (len(a.outgoing) == 0 || slices.Contains(a.outgoing, own))
}

// Rejoined reports whether this member's latest restart no longer weakens the group.
func (g *Group) Rejoined() bool { return g.member.rejoin.finished }

func (g *Group) answer() answer {
	m := g.member
	a := answer{id: m.id, appends: m.appends, last: g.log.Last(), applied: g.applied, leads: m.leader == g.self, suspect: g.suspect, version: g.config.Version}
	// A founding term outranks every earlier one, even one whose disks are all
	// absent, because it is also later by the clock.
	const termsPerMillisecond = 1 << 20
	a.term = max(m.term, a.last.Term, uint64(g.Clock.Physical())/1000*termsPerMillisecond)
	if m.raft != nil {
		a.voters, a.outgoing = g.voters.Voters, g.voters.VotersOutgoing
	}
	return a
}

func (g *Group) onAnswer(from topology.NodeID, a answer) {
	m := g.member
	m.rejoin.answers[from] = a
	switch {
	case m.raft != nil:
		if a.omits(m.id, m.rejoin.since) {
			g.logger.Info("this member's ID was removed; taking a new one")
			g.takeNewID()
		}
	case m.rejoin.starting || g.download != nil:
	case a.lists(m.id):
		g.silenceMemento()
		if g.Clock.Elapsed() >= m.rejoin.fetchAt {
			g.fetch(from)
		}
	case a.leads:
		g.askToJoin(from, g.seatFor(a))
	}
}

func (g *Group) askToJoin(leader topology.NodeID, seat uint64) {
	switch source, wanted := g.source(); {
	case seat == 0:
	case machineOf(seat) != g.self && wanted:
		g.startDownload(source, 0)
		g.download.early = true
	case machineOf(seat) != g.self && g.log.Last() == raftlog.Genesis && slices.ContainsFunc(g.neighbours, g.unheard):
	default:
		g.send(leader, joinMessage, join{old: seat, new: g.member.id}.encode)
	}
}

func (g *Group) unheard(machine topology.NodeID) bool {
	_, answered := g.member.rejoin.answers[machine]
	return !answered && machine != g.self && g.Peers.Alive(machine)
}

func (a answer) lists(id uint64) bool {
	return slices.Contains(a.voters, id) || slices.Contains(a.outgoing, id)
}

// omits reports whether an ID that was a voter at some point has since been removed.
func (a answer) omits(id uint64, since raftlog.Point) bool {
	return !a.lists(id) && len(a.voters) > 0 && since.Before(a.applied)
}

// voterOn returns a machine's voter, or zero.
func voterOn(voters []uint64, machine topology.NodeID) uint64 {
	if index := slices.IndexFunc(voters, func(id uint64) bool { return machineOf(id) == machine }); index >= 0 {
		return voters[index]
	}
	return 0
}

func (g *Group) voterOn(machine topology.NodeID) uint64 { return voterOn(g.voters.Voters, machine) }

func (g *Group) onJoin(from topology.NodeID, j join) {
	if m := g.member; m.leader == g.self && machineOf(j.new) == from && slices.Contains(g.config.Roster, from) {
		if !slices.Contains(m.leading.joins, j) {
			m.leading.joins = append(slices.DeleteFunc(m.leading.joins, func(earlier join) bool { return machineOf(earlier.new) == from }), j)
			m.leading.joinedAt = g.Clock.Elapsed()
		}
		g.swapVoters()
	}
}

// swapVoters proposes all waiting joins as one joint change. A join names the
// voter that it replaces, so one delayed from an earlier boot changes nothing.
func (g *Group) swapVoters() {
	l := &g.member.leading
	if len(l.joins) == 0 || !g.mayReconfigure() {
		return
	}
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointImplicit.Enum()}
	replaced, restarted := map[uint64]bool{}, map[uint64]bool{}
	for _, j := range l.joins {
		if g.allows(j) && !replaced[j.old] {
			replaced[j.old], restarted[j.old] = true, machineOf(j.old) == machineOf(j.new)
			change.Changes = append(change.Changes, replaceVoters([]uint64{j.old}, []uint64{j.new})...)
		}
	}
	// A swap that cannot commit now would remove an ID that is later revived to make up the numbers.
	if !g.majorityOfVoters(func(id uint64) bool { return !restarted[id] && g.Peers.SpokeSince(machineOf(id), l.joinedAt) }) {
		return
	}
	if l.joins = nil; len(change.Changes) > 0 {
		l.swappedAt = g.log.Last().Index + 1
		_ = g.member.raft.ProposeConfChange(change) // if it is refused, the joins come again
		g.dirty = true
	}
}

func (g *Group) mayReconfigure() bool {
	return g.Leads() && len(g.voters.VotersOutgoing) == 0 && g.member.leading.swappedAt <= g.applied.Index && g.mayPropose()
}

func replaceVoters(old, new []uint64) (changes []*raftpb.ConfChangeSingle) {
	for _, id := range old {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	}
	for _, id := range new {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
	return changes
}

func decodeSwap(data []byte) *raftpb.ConfChangeV2 {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(data, change); err != nil {
		panic(fmt.Sprintf("consensus: a change of voters in the log is unreadable: %v", err))
	}
	return change
}

func (g *Group) applySwap(data []byte) {
	change := decodeSwap(data)
	if g.voters = g.member.raft.ApplyConfChange(change); len(change.Changes) > 0 && g.Leads() {
		g.announce()
	}
}

// announce answers the roster without being probed, to save newcomers a round trip.
func (g *Group) announce() {
	for _, other := range g.config.Roster {
		if other != g.self {
			g.send(other, answerMessage, g.answer().encode)
		}
	}
}

func (g *Group) fetch(from topology.NodeID) {
	m := g.member
	m.rejoin.fetchAt = g.Clock.Elapsed() + 3*g.config.Heartbeat
	g.send(from, fetchMessage, fetch{id: m.id, held: [...]raftlog.Point{g.applied, m.rejoin.fetched, g.log.Last()}}.encode)
}

// onFetch sends a newcomer committed entries, from the latest point that both logs are known to hold.
func (g *Group) onFetch(from topology.NodeID, f fetch) {
	if !g.answer().lists(f.id) {
		return
	}
	w := welcome{id: f.id, term: g.member.term, target: g.applied, base: g.log.Base()}
	for _, offered := range f.held {
		if offered.Index > w.base.Index && g.log.Holds(offered) {
			w.base = offered
		}
	}
	if w.base.Index < w.target.Index {
		w.entries, _ = g.log.Entries(w.base.Index+1, w.target.Index+1, uint64(16*g.ChunkBytes)) // the log holds both ends
	}
	g.send(from, welcomeMessage, w.encode)
}

func (g *Group) onWelcome(from topology.NodeID, w welcome) {
	m := g.member
	if w.id != m.id || m.raft != nil || m.rejoin.starting || g.download != nil {
		return
	}
	if !g.reaches(w.target) {
		if !g.reaches(w.base) {
			g.startDownload(from, w.term)
			return
		}
		fresh := slices.IndexFunc(w.entries, func(entry *raftpb.Entry) bool { return !g.log.Holds(pointOf(entry)) })
		if fresh >= 0 {
			g.appendToLog(w.entries[fresh:])
		}
		if count := len(w.entries); count > 0 {
			m.rejoin.fetched = pointOf(w.entries[count-1])
		}
	}
	if !g.reaches(w.target) {
		g.fetch(from)
		return
	}
	g.logger.Info("rejoined", "index", w.target.Index)
	g.Counters["rejoins"]++
	m.rejoin.since = w.target
	g.startRaft(w.term, w.target.Index)
}

// reaches reports whether the log leads from the machine's state to point.
func (g *Group) reaches(point raftlog.Point) bool {
	return point.Index >= g.applied.Index && g.log.Holds(point)
}

func pointOf(entry *raftpb.Entry) raftlog.Point {
	return raftlog.Point{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
