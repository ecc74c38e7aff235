package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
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
	answers  map[topology.NodeID]recovery.Answer // the latest from each machine
	probeAt  time.Duration
	fetchAt  time.Duration
	fetched  raftlog.Point // the end of the latest entries fetched
	starting bool
	// firstTarget is what the first welcome since any snapshot asked it to reach.
	firstTarget raftlog.Point
	// pagedAt is when fetched last moved on, and pageTook how long that was after the time before.
	pagedAt, pageTook time.Duration
	// since is a point in the log at which this ID was a voter.
	since raftlog.Point
	// foreseen is what the slow participants in this member's recovery would ask it for.
	foreseen []fetch
	// copied means that this ID has installed a snapshot before it had a vote.
	copied bool
	// finished means that the group can again spare as many members as before.
	finished bool

	comparison comparison
	replay     fetchedReplay
}

func newRejoin() rejoin { return rejoin{answers: map[topology.NodeID]recovery.Answer{}} }

// adrift reports whether this member has no reason to think the group healthy.
func (g *Group) adrift() bool {
	m := g.member
	return m.raft == nil || g.Clock.Since(m.election.heardAt) > 6*g.config.Heartbeat
}

func (g *Group) tickRejoin() {
	r := &g.member.rejoin
	r.finished = r.finished || g.member.raft != nil && g.majorityOfVoters(g.sawSwapEnd)
	mayWait := g.copying() // for a turn, which depends on the others' answers
	if r.finished && !g.adrift() && !g.exhausted() && !mayWait {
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
		a = recovery.Answer{ID: own, Running: votersOf(g.voters)}
	}
	outgoing := a.Running.Outgoing
	return a.ID == voter && slices.Contains(a.Running.Incoming, own) && (len(outgoing) == 0 || slices.Contains(outgoing, own))
}

// Rejoined reports whether this member's latest restart no longer weakens the group.
func (g *Group) Rejoined() bool { return g.member.rejoin.finished }

func (g *Group) answer() recovery.Answer {
	m := g.member
	a := recovery.Answer{
		ID: m.id, Appends: m.appends, Promised: g.proof.promised(), MapVersion: g.config.Version,
		Last: g.log.Last(), Applied: g.applied, Leads: m.leader == g.self, Led: m.leader != topology.Nobody,
		Disk: g.ownDisk(), Damaged: g.damaged(), Trusted: g.Trusted(), Interrupted: !g.upToDate, Copying: g.copying() || g.stranded, Logged: g.loggedVoters(),
	}
	a.Life, a.History, a.PromisedWith = g.proof.memento.life, g.loggedHistory(), g.proof.promisedWith()
	a.Host = g.HostID
	a.Strikes = g.strikes()
	a.Check = g.diskCheck.result()
	a.MustWrite = g.proof.kept.mayOutlastReboot()
	a.Register, a.Registers = g.register.known()
	a.Registers = a.Registers && g.register.servesOthers()
	if g.config.SeenUncleanTerm != nil {
		a.SeenUncleanTerm = g.config.SeenUncleanTerm()
	}
	a.Owes = (a.Leads || !a.Led) && g.config.Owes != nil && g.config.Owes()
	a.StaysOut = g.StaysOut()
	a.RivalAt = g.proof.rivalAt()
	a.PromisedTo, a.UnlistedThrough = g.proof.promisedTo(), g.proof.memento.unlistedThrough
	a.Filled = g.filled()
	a.Backlog, a.Near = g.backlog(), g.log.Within(g.applied.Index, g.ChunkBytes)
	a.Base = g.log.Base().Index
	a.Term = max(m.term, a.Last.Term, a.Promised)
	// What has not reached a hung disk was never acknowledged, and is no reason to wait for it.
	if g.Peers.Hung(g.self) && g.durable.Before(a.Last) {
		a.Last = g.durable
		m.understated = true
	}
	if m.raft != nil {
		a.Running = votersOf(g.voters)
	}
	return a
}

func (g *Group) onAnswer(from topology.NodeID, a recovery.Answer) {
	m := g.member
	m.rejoin.answers[from] = a
	switch {
	case m.raft != nil:
		// A history that was begun in ignorance of this one may have the lower terms, and then only its leader shows that it has replaced it.
		if a.Omits(m.id, m.rejoin.since) || a.Leads && !a.Running.Lists(m.id) && !slices.Contains(g.loggedHistory().UncleanTerms, a.History.UncleanTerm()) {
			g.logger.Info("this member's ID was removed; taking a new one")
			g.takeNewID()
		}
	case m.rejoin.starting || g.copying():
	case g.damage.lostState && !a.Led && !a.Running.Lists(m.id): // a mend gives up nothing of the log
		g.mendFrom(from, a)
	case !g.mayFollow(from, a):
	case a.Running.Lists(m.id):
		if g.Clock.Elapsed() >= m.rejoin.fetchAt && !g.sitsOut() && !m.rejoin.replay.paused {
			g.fetch(from)
		}
	case a.Leads && !g.Peers.Hung(g.self):
		if a.Refutes(g.proof.memento.life, g.log.Last()) {
			g.proof.forfeit()
		}
		if g.copiesBeforeJoining(a) {
			g.copyLoneVoter(from)
		} else {
			g.askToJoin(from, g.seatFor(a))
		}
	}
}

func (g *Group) askToJoin(leader topology.NodeID, seat uint64) {
	switch source, wanted := g.source(); {
	case seat == 0 || !g.proof.kept.saved():
	case machineOf(seat) != g.self && g.exhausted(): // it would take a working member's vote, only to sit out
	case machineOf(seat) != g.self && wanted:
		if g.Peers.Room(g.self) == peers.Ample && g.startDownload(source, 0) {
			g.download.early = true
		}
	case machineOf(seat) != g.self && g.log.Last() == raftlog.Genesis && slices.ContainsFunc(g.neighbours, g.unheard):
	case machineOf(seat) != g.self && g.config.Spares != nil && g.config.Spares(machineOf(seat)):
	default:
		g.send(leader, joinMessage, join{old: seat, new: g.member.id, life: g.proof.memento.life, host: g.HostID}.encode)
	}
}

func (g *Group) unheard(machine topology.NodeID) bool {
	_, answered := g.member.rejoin.answers[machine]
	return !answered && machine != g.self && g.Peers.Alive(machine)
}

func (g *Group) onJoin(from topology.NodeID, j join) {
	if g.member.leader == g.self && machineOf(j.new) == from && slices.Contains(g.config.Roster, from) {
		g.member.leading.addJoin(j)
		g.swapVoters()
	}
}

// addJoin keeps only the latest for each machine, which bounds them.
func (l *leading) addJoin(j join) {
	l.joins = slices.DeleteFunc(l.joins, func(earlier join) bool { return machineOf(earlier.new) == machineOf(j.new) })
	l.joins = append(l.joins, j)
}

// swapVoters proposes all waiting joins as one joint change. A join names the
// voter that it replaces, so one delayed from an earlier boot changes nothing.
func (g *Group) swapVoters() {
	l := &g.member.leading
	if len(l.joins) == 0 || !g.mayReconfigure() {
		return
	}
	joins := l.joins
	l.joins = nil
	if g.Alone() {
		g.admitBeside(joins)
		return
	}
	var changes []*raftpb.ConfChangeSingle
	var admitted []join
	replaced, restarted := map[uint64]bool{}, map[uint64]bool{}
	for _, j := range joins {
		if g.allows(j) && !replaced[j.old] {
			replaced[j.old] = true
			restarted[j.old] = machineOf(j.old) == machineOf(j.new)
			changes = append(changes, replaceVoters([]uint64{j.old}, []uint64{j.new})...)
			if !recovery.IsVacant(j.new) {
				admitted = append(admitted, j)
			}
		}
	}
	// A change that cannot commit would only hide, from a recovery, which voters the group has.
	remains := func(id uint64) bool { return !restarted[id] && !recovery.IsVacant(id) }
	if len(changes) > 0 && g.majorityOfVoters(remains) && !g.boundByInSyncSet() {
		g.proposeSwap(changes, admitted)
	}
}

// proposeSwap proposes a joint change that gives these newcomers votes. If it is refused, their joins come again.
func (g *Group) proposeSwap(changes []*raftpb.ConfChangeSingle, admitted []join) {
	var lives []uint64
	var hosts recovery.Hosts
	for _, j := range admitted {
		lives = append(lives, j.life)
		hosts = append(hosts, recovery.Hosting{Machine: machineOf(j.new), Host: j.host})
	}
	var context wire.Writer
	recovery.EncodeIDs(&context, lives)
	hosts.Encode(&context)
	g.member.leading.swappedAt = g.log.Last().Index + 1
	_ = g.member.raft.ProposeConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointImplicit.Enum(), Changes: changes, Context: context.Bytes,
	})
	g.dirty = true
}

func (g *Group) mayReconfigure() bool {
	settled := len(g.voters.VotersOutgoing) == 0 && g.member.leading.swappedAt <= g.applied.Index
	return g.Leads() && settled && g.mayPropose()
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

func (g *Group) applySwap(entry *raftpb.Entry) {
	change := decodeSwap(entry.Data)
	if g.member.raft != nil {
		g.voters = g.member.raft.ApplyConfChange(change)
	} else {
		g.voters = confStateAfter(g.voters, entry)
	}
	if g.history = historyAfter(g.history, change, votersOf(g.voters)); len(change.Changes) > 0 && g.Leads() {
		// A slow quorum may now need the newcomer, which must hear of this, fetch the log and answer a heartbeat.
		g.member.leading.answersDueAt = g.Clock.Elapsed() + g.Slowness()
		g.announce()
	}
}

// announce answers the roster without being probed, to save newcomers a round trip.
func (g *Group) announce() {
	for _, other := range g.config.Roster {
		if other != g.self {
			g.send(other, answerMessage, g.answer().Encode)
		}
	}
}

func pointOf(entry *raftpb.Entry) raftlog.Point {
	return raftlog.Point{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
