package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/wire"
)

// When the whole roster has answered and no ID among them could win an
// election, the machine with the best log founds the group again:
//
//  1. It fences everyone. A member accepts only if its ID and its log are as it
//     answered, and then takes a new ID. So the founder's log is still the best,
//     and the old group can commit nothing more.
//  2. If all accept, it appends an entry that makes the new IDs the voters, and
//     treats its whole log as committed.
//  3. The others see themselves listed, and fetch as any newcomer does.
//
// Safety does not depend on the decision to begin being right.
type refound struct {
	// As the founder:
	attempt   uint64 // zero when there is none
	startedAt time.Duration
	fencedAt  time.Duration
	polled    map[topology.NodeID]answer
	fresh     map[topology.NodeID]uint64
	// As anyone: the attempt that made this member take its ID.
	fencedBy uint64
}

// excused reports whether a founding may go ahead without a machine.
func (g *Group) excused(machine topology.NodeID) bool {
	return g.Struck[machine] && !g.Peers.Alive(machine)
}

// poll returns the roster's answers, this member's included, and who has given none lately.
func (g *Group) poll() (answers map[topology.NodeID]answer, absent []topology.NodeID) {
	answers = map[topology.NodeID]answer{g.self: g.answer()}
	var struck []topology.NodeID
	for _, other := range g.config.Roster {
		switch a, answered := g.member.rejoin.answers[other]; {
		case other == g.self:
		case g.excused(other):
			struck = append(struck, other)
		case answered && g.Peers.Alive(other) && a.version == g.config.Version:
			answers[other] = a
		default:
			absent = append(absent, other)
		}
	}
	if len(absent) == 0 {
		absent = g.mayKnowBetter(answers)
	}
	// A struck machine keeps its seat, so that quorums stay as large as promised.
	if len(absent) == 0 && len(answers) <= g.config.Seats/2 {
		absent = struck
	}
	return answers, absent
}

// waitingFor lists the machines without which the group can neither elect a leader nor be founded.
func (g *Group) waitingFor() []topology.NodeID {
	if !g.adrift() {
		return nil
	}
	if answers, absent := g.poll(); !electable(answers) {
		return absent
	}
	return nil
}

// electable reports whether some answering ID could win the votes of the others.
func electable(answers map[topology.NodeID]answer) bool {
	for _, candidate := range answers {
		votesFor := func(id uint64) bool {
			voter := answers[machineOf(id)]
			return voter.id == id && !candidate.last.Before(voter.last)
		}
		if candidate.lists(candidate.id) && majority(candidate.voters, votesFor) && majority(candidate.outgoing, votesFor) {
			return true
		}
	}
	return false
}

func (g *Group) hasBestLog(answers map[topology.NodeID]answer) bool {
	best := g.self
	for _, machine := range slices.Backward(g.config.Roster) {
		if a, answered := answers[machine]; answered && (!a.last.Before(answers[best].last)) {
			best = machine
		}
	}
	return best == g.self
}

func (g *Group) tickRefound() {
	m := g.member
	if m.refound.attempt != 0 {
		g.pressFences()
		return
	}
	if !g.adrift() || m.rejoin.starting || g.download != nil || g.Clock.Physical() < plausibleTime {
		return
	}
	answers, absent := g.poll()
	if len(absent) > 0 || electable(answers) || !g.hasBestLog(answers) {
		return
	}
	if len(g.Peers.Ahead()) > 0 || g.awaitsRegions(answers) {
		return
	}
	g.takeNewID()
	now := g.Clock.Elapsed()
	g.member.refound = refound{
		attempt: g.Random.Uint64() | 1, startedAt: now, fencedAt: now - time.Hour,
		polled: answers, fresh: map[topology.NodeID]uint64{g.self: g.member.id},
	}
	g.pressFences()
}

// plausibleTime is long before now, and long after what an uncalibrated clock says.
const plausibleTime = 1e15

// pressFences repeats the fences that have no answer yet, or founds if all have.
func (g *Group) pressFences() {
	f := &g.member.refound
	const patience = 5 * time.Second // a member that hears late must still be able to answer
	switch {
	case g.member.appends > 0 || g.member.raft != nil || g.Clock.Since(f.startedAt) > patience:
		g.abandonFounding()
	case len(f.fresh) == len(f.polled):
		g.found()
	case g.Clock.Since(f.fencedAt) > 2*g.config.Heartbeat:
		f.fencedAt = g.Clock.Elapsed()
		for _, other := range g.config.Roster {
			if a, polled := f.polled[other]; polled && f.fresh[other] == 0 {
				g.send(other, fenceMessage, fence{attempt: f.attempt, id: a.id, appends: a.appends}.encode)
			}
		}
	}
}

func (g *Group) abandonFounding() {
	g.member.refound = refound{}
	clear(g.member.rejoin.answers)
}

func (g *Group) onFence(from topology.NodeID, f fence) {
	if m := g.member; m.id == f.id && m.appends == f.appends {
		g.takeNewID()
		g.member.refound.fencedBy = f.attempt
	}
	reply := fenced{attempt: f.attempt}
	if m := g.member; m.refound.fencedBy == f.attempt && m.appends == 0 {
		reply.id = m.id
	}
	g.send(from, fencedMessage, reply.encode)
}

func (g *Group) onFenced(from topology.NodeID, reply fenced) {
	f := &g.member.refound
	if _, polled := f.polled[from]; !polled || reply.attempt != f.attempt {
		return
	}
	if machineOf(reply.id) != from || reply.id == 0 {
		g.abandonFounding()
		return
	}
	f.fresh[from] = reply.id
	g.pressFences()
}

func (g *Group) found() {
	m := g.member
	founding := raftlog.Point{Index: g.log.Last().Index + 1}
	var data wire.Writer
	data.Byte(foundingEntry)
	data.Bool(g.mayHaveLostHistory(m.refound.polled))
	for _, polled := range m.refound.polled {
		founding.Term = max(founding.Term, polled.term)
	}
	for _, machine := range g.founders(m.refound.polled) {
		id, fenced := m.refound.fresh[machine]
		if !fenced {
			id = g.randomID(machine) // nobody's: it holds the seat
		}
		data.Fixed(id)
	}
	// Random, so that two foundings that know nothing of each other differ.
	founding.Term += 1 + g.Random.Uint64N(1<<20)
	g.logger.Info("founding the group", "term", founding.Term, "index", founding.Index)
	g.Counters["foundings"]++
	g.abandonFounding()
	g.appendToLog([]*raftpb.Entry{{Term: &founding.Term, Index: &founding.Index, Data: data.Bytes}})
	m.rejoin.since = founding
	g.startRaft(founding.Term, founding.Index)
}

// mayHaveLostHistory reports whether some majority of the roster has no disk that seems intact.
func (g *Group) mayHaveLostHistory(answers map[topology.NodeID]answer) bool {
	doubtful := 0
	for _, machine := range g.config.Roster {
		if a, answered := answers[machine]; (!answered || a.suspect) && g.mayHaveVoted(machine) {
			doubtful++
		}
	}
	return doubtful > g.config.Seats/2
}

// applyFounding replaces all voters, whatever they were.
func (g *Group) applyFounding(r *wire.Reader) {
	suspect := r.Bool()
	var voters []uint64
	for r.More() {
		voters = append(voters, r.Fixed())
	}
	m := g.member
	leaveJoint := &raftpb.ConfChangeV2{}
	if len(g.voters.VotersOutgoing) > 0 {
		g.voters = m.raft.ApplyConfChange(leaveJoint)
	}
	m.raft.ApplyConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    replaceVoters(g.voters.Voters, voters),
	})
	g.voters = m.raft.ApplyConfChange(leaveJoint)
	g.config.Machine.Found(g.applied.Term, suspect)
	if g.applied == m.rejoin.since {
		g.announce()
	}
}
