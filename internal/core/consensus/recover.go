package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A group that can elect no leader is recovered by the member that package recovery names:
//
//  0. If the recovery may lose entries, it first hears the machines outside the roster (census.go).
//     If it is an unclean recovery of a regional log, the register gives it a generation (unclean_recovery.go).
//  1. It sends each participant a prepare. One whose ID and log are still as it answered
//     takes a new ID, records the term, and sends a promise.
//  2. If it is an unclean recovery of a regional log, it is entered in the register (unclean_recovery.go).
//  3. The proposer appends an entry that makes the new IDs the voters, and treats
//     its whole log as committed. Nothing is served from it until a majority has it, and has a leader.
//  4. The others see themselves listed, and fetch as any newcomer does.
type attempt struct {
	// term is that of the recovery for which this member took its ID, or zero.
	term uint64

	// The rest is the proposer's, and fresh is nil on any other member.
	decision   recovery.Decision
	fresh      map[topology.NodeID]uint64 // the IDs promised so far
	preparedAt time.Duration
	registerAt time.Duration
	heardAt    time.Duration // when a participant last heard a member that is left out
}

const (
	// promiseTimeout lets a member that hears everything late still answer.
	promiseTimeout = 5 * time.Second
	// absentBeats is how many heartbeats a member has in which to answer, before the group goes on without it.
	absentBeats = 10
	// registrationTimeout does the same for the strong log.
	registrationTimeout = 5 * time.Second
)

// poll gathers what this member knows of the others.
func (g *Group) poll() recovery.Poll {
	poll := recovery.Poll{Slots: g.config.Seats, Isolated: g.regional() && !g.Peers.HearsEveryRegion()}
	poll.HasOutsiders = len(g.config.Outsiders) > 0
	poll.KnownFounded = g.knownFounded
	poll.Excusals = g.member.inSync.excusals
	poll.Members = make([]*recovery.Member, 0, len(g.config.Roster))
	for _, machine := range g.config.Roster {
		answer, answered := g.member.rejoin.answers[machine]
		if machine == g.self {
			answer, answered = g.answer(), true
		}
		hosting := recovery.Hosting{Machine: machine, Host: answer.Host}
		poll.Members = append(poll.Members, &recovery.Member{
			Machine:  machine,
			Present:  answered && g.Peers.Alive(machine) && answer.MapVersion == g.config.Version && !answer.Damaged,
			Answer:   answer,
			Degraded: g.Peers.Health(machine) == peers.Unwell || answer.Copying,
			Hung:     g.Peers.Hung(machine),
			Full:     g.Peers.Room(machine) != peers.Ample,
			Struck:   !g.Peers.Alive(machine) && g.struckByAnyMember(machine),

			PoweredOff:     g.PoweredOff[machine] && !g.Peers.Alive(machine),
			PredecessorOff: g.Clock.Elapsed() < g.PredecessorOffUntil[hosting],
			DiskGivenUp:    g.diskGivenUp(machine),
			Forgotten:      g.forgotten(machine),
			InSync:         machine == g.self && g.member.inSync.mayClaim(g),
		})
	}
	if g.config.Registry != nil {
		latest, registrar := g.latestRegister()
		poll.Register, poll.RegisterClosed = latest, registrar == topology.Nobody
	}
	near, heard := 1, 1
	for _, machine := range g.Peers.Neighbours() {
		if g.Peers.Near(machine) {
			near++
			if g.Peers.Alive(machine) {
				heard++
			}
		}
		outsider := g.Peers.Near(machine) && !slices.Contains(g.config.Roster, machine)
		// The nodes that it hears abroad may be as out of date as it is, unless they can run the strong log.
		if (poll.Isolated || poll.RegisterClosed) && outsider && !g.Peers.Alive(machine) && !g.Struck[machine] {
			poll.SilentOutsiders = append(poll.SilentOutsiders, machine)
		}
	}
	poll.HearsMost = heard > near/2
	return poll
}

func (g *Group) tickRecovery() {
	m := g.member
	if m.attempt.fresh != nil {
		g.pressForPromises()
		return
	}
	if !g.adrift() || m.rejoin.starting || g.download != nil || g.mayHaveMoved() || g.Peers.CastAway() {
		m.census = census{}
		return
	}
	if g.Clock.Elapsed() < m.rejoin.reconsiderAt {
		m.rejoin.undecidedAt = g.Clock.Elapsed()
		return
	}
	waited := g.Clock.Since(max(m.startedAt, m.election.heardAt))
	poll := g.poll()
	decision := recovery.Decide(poll)
	if decision.Action != recovery.Elect {
		m.inSync.excuseAbsent(g, poll)
	}
	if decision.Action != recovery.Recover || decision.Proposer != g.self {
		m.rejoin.undecidedAt, m.census = g.Clock.Elapsed(), census{}
		// Deciding is costly, and in a cut every strong log waits. This adds at most a thirtieth to a wait.
		m.rejoin.reconsiderAt = g.Clock.Elapsed() + min(waited/30, longestBetweenDecisions)
		return
	}
	if decision.MayLose() && len(g.Peers.Ahead()) > 0 {
		m.census = census{}
		return
	}
	if !g.heardOutsiders(decision) || g.awaitsMap(decision) {
		return
	}
	// A member that is heard but has yet to answer may only be a laggard, with which the group can still take writes.
	if decision.Alone && (waited < aloneAfter || slices.ContainsFunc(g.config.Roster, g.unheard)) {
		return
	}
	if gainsNothing(decision) || g.awaitsRegister(poll) || g.awaitsNewcomers(decision.Participants, waited) {
		return
	}
	// After a cut the answers come in any order, and an absent member's may yet show a later log.
	if len(decision.Absent) > 0 && min(waited, g.Clock.Waited(m.rejoin.undecidedAt)) <= absentBeats*g.config.Heartbeat {
		return
	}
	if decision.InSync && !m.inSync.claim(g) {
		return
	}
	if generation, ready := g.generationFor(decision); ready {
		g.proposeRecovery(decision, generation)
	}
}

const longestBetweenDecisions = 50 * time.Millisecond

// mayHaveMoved reports whether this member has heard of a later map by which it may no longer be one. It waits for that map, but not for
// one that its node refuses and that gives a regional log the same members. A region would then be worse off than if it were cut off.
func (g *Group) mayHaveMoved() bool {
	regional := g.config.Registry != nil
	return slices.ContainsFunc(g.Peers.Ahead(), func(id topology.NodeID) bool { return !regional || g.Peers.MapVersion(id) != g.RefusedMap })
}

// awaitsMap reports whether the log that agrees on the map must not start again yet, because a participant lacks this member's map.
// That one may be refusing it, as one that was given up. This member's log would then have it agreed, and every node would take it.
// A member that has merely missed the map soon has it, and one whose disk has hung could not take it if it would.
func (g *Group) awaitsMap(decision recovery.Decision) bool {
	return g.config.AgreesOnMap && decision.MayLose() && slices.ContainsFunc(decision.Participants, func(m *recovery.Member) bool {
		return !m.Hung && g.Peers.MapVersion(m.Machine) < g.Peers.MapVersion(g.self)
	})
}

func (g *Group) proposeRecovery(decision recovery.Decision, generation uint64) {
	term := max(decision.Term(g.Random.Uint64N), generation)
	if slices.ContainsFunc(decision.Participants, func(m *recovery.Member) bool { return m.Machine == g.self && m.Disk == recovery.Behind }) {
		g.forfeitProof()
	}
	granted := g.member.inSync.grant
	g.takeNewID()
	if decision.InSync {
		g.member.inSync.grant = granted // for another attempt, since the others can apply nothing more meanwhile
	}
	if decision.Alone && !g.Alone() && g.Peers.Version() >= version.Fifth {
		// The register may take this unclean recovery long after it was given up. The promise has any later recovery come after it.
		g.promiseTerm(term, g.self, decision.Lives())
		g.Counters["attempts to go on alone"]++
	}
	g.member.attempt = attempt{
		term: term, decision: decision, heardAt: g.lastHeardOf(decision),
		fresh: map[topology.NodeID]uint64{g.self: g.member.id}, preparedAt: g.Clock.Elapsed() - time.Hour,
	}
	g.pressForPromises()
}

// pressForPromises repeats the prepares that have no answer yet, or recovers if all have.
func (g *Group) pressForPromises() {
	m := g.member
	b := &m.attempt
	promised, patience := len(b.fresh) == len(b.decision.Participants), promiseTimeout
	if promised {
		patience += registrationTimeout
	}
	if len(b.decision.GivenUp) > 0 {
		patience += strikeWait
	}
	switch {
	case m.appends > 0 || m.raft != nil || g.Clock.Since(m.startedAt) > patience:
		g.endProposal()
	case b.decision.Alone && !g.mayRegister():
		g.endProposal() // another member may be back, with which it needs no register
	case !g.kept.saved():
	case promised && g.awaitsStruck():
		if slices.ContainsFunc(b.decision.GivenUp, g.Peers.Alive) {
			g.endProposal() // its copy need not be given up after all
		}
	case promised && b.decision.Unclean && g.config.Registry != nil:
		g.pressForRegistration()
	case promised:
		g.appendRecovery()
	case g.Clock.Since(b.preparedAt) > 2*g.config.Heartbeat:
		b.preparedAt = g.Clock.Elapsed()
		for _, participant := range b.decision.Participants {
			if b.fresh[participant.Machine] == 0 {
				fills, behind := len(b.decision.Kept.Incoming) == 0, participant.Disk == recovery.Behind
				g.send(participant.Machine, prepareMessage, prepare{b.term, participant.ID, participant.Appends, fills, behind, participant.Hung, b.decision.Lives()}.encode)
			}
		}
	}
}

func (g *Group) endProposal() {
	g.member.attempt = attempt{}
	clear(g.member.rejoin.answers)
}

func (g *Group) onPrepare(from topology.NodeID, p prepare) {
	if m := g.member; m.id == p.id && m.appends == p.appends && p.term > g.promised() {
		g.takeNewID()
		g.member.attempt.term = p.term
		if p.behind {
			g.forfeitProof()
		}
		g.promiseTerm(p.term, from, p.lives)
		// The others may then go on without this member, which would never learn that the slot is filled.
		if p.fills {
			g.upToDate = false
		}
	}
	reply := func() {
		promised := promise{term: p.term, quiet: g.quietBesides(p.lives)}
		if m := g.member; m.attempt.term == p.term && m.appends == 0 {
			promised.id = m.id
		}
		g.send(from, promiseMessage, promised.encode)
	}
	// A recovery needs a majority that can write, and their disks are enough to tell any later one of this term.
	// A member that has hung since it was counted among those must not promise from memory.
	if p.hung && !g.kept.mayOutlastReboot() {
		reply()
	} else {
		g.writes.after(reply)
	}
}

func (g *Group) onPromise(from topology.NodeID, p promise) {
	b := &g.member.attempt
	takesPart := func(participant *recovery.Member) bool { return participant.Machine == from }
	if p.term != b.term || !slices.ContainsFunc(b.decision.Participants, takesPart) {
		return
	}
	if p.id == 0 || machineOf(p.id) != from {
		g.endProposal()
		return
	}
	b.fresh[from], b.heardAt = p.id, max(b.heardAt, g.Clock.Elapsed()-p.quiet)
	g.pressForPromises()
}

// appendRecovery writes the entry, which is also the proposer's own record of the term.
func (g *Group) appendRecovery() {
	b := g.member.attempt
	point := raftlog.Point{Term: b.term, Index: g.log.Last().Index + 1}
	entry := wire.Writer{Bytes: []byte{recoveryEntry}}
	recovery.Voters{Incoming: g.newVoters()}.Encode(&entry)
	b.decision.Doubt.Encode(&entry)
	b.decision.History(b.term).Encode(&entry)

	g.logger.Info("bootstrapping the group", "term", point.Term, "index", point.Index, "proven", b.decision.Doubt.None())
	g.Counters["foundings"]++
	if b.decision.Alone {
		g.logger.Warn("going on as the only voter; causal and eventual writes are refused until another member is back")
		g.Counters["foundings by a lone voter"]++
	}
	if b.decision.InSync {
		g.Counters["foundings by the last of an in-sync set"]++
	}
	g.foreseeFetches()
	g.endProposal()
	g.appendToLog([]*raftpb.Entry{{Term: &point.Term, Index: &point.Index, Data: entry.Bytes}})
	g.member.rejoin.since = point
	g.startRaft(point.Term, point.Index)
}

// newVoters returns the IDs for a recovery's entry. A machine that has not promised gets one that no process has.
func (g *Group) newVoters() (ids []uint64) {
	b := &g.member.attempt
	if b.decision.Alone {
		return []uint64{g.member.id}
	}
	for _, machine := range g.votingMachines() {
		id, promised := b.fresh[machine]
		switch {
		case machine == b.decision.Kept.Vacancy():
			id = recovery.VacantID(machine, g.Random.Uint64())
			if recovery.AllowsLoneVoter(b.decision.Kept.VacantID()) {
				id = recovery.AllowingLoneVoter(id)
			}
		case !promised:
			id = recovery.NewID(machine, g.Random.Uint64())
		}
		ids = append(ids, id)
	}
	return ids
}

// votingMachines returns those that get a recovery's votes. A proposer that is leaving needs one, and takes
// that of the neighbour with the least to lose. Any other leaver that takes part has the vote of a machine that is absent
// or empty, if that has never had one or the group could not otherwise elect a leader without a copy.
func (g *Group) votingMachines() (machines []topology.NodeID) {
	decision := &g.member.attempt.decision
	for _, id := range decision.Kept.Incoming {
		machines = append(machines, machineOf(id))
	}
	if len(machines) > 0 {
		return machines
	}
	machines = slices.Clone(g.config.Roster[:g.config.Seats])
	ends := map[topology.NodeID]raftlog.Point{}
	for _, participant := range decision.Participants {
		ends[participant.Machine] = participant.Last
	}
	if g.Leaving() {
		worst := g.neighbours[0]
		for _, machine := range g.neighbours {
			if g.config.seated(machine) && ends[machine].Before(ends[worst]) {
				worst = machine
			}
		}
		machines[slices.Index(machines, worst)] = g.self
	}
	logged := g.loggedVoters()
	lacksLog := func(machine topology.NodeID) bool { return machine != g.self && !raftlog.Genesis.Before(ends[machine]) }
	for _, leaver := range g.config.Roster[g.config.Seats:] {
		needed := len(slices.DeleteFunc(slices.Clone(machines), lacksLog)) <= g.config.Seats/2
		heir := slices.IndexFunc(machines, func(machine topology.NodeID) bool {
			return g.Peers.Together(machine, leaver) && lacksLog(machine) && (needed || logged.Names(leaver) && !logged.Names(machine))
		})
		if heir >= 0 && leaver != g.self && !lacksLog(leaver) {
			machines[heir] = leaver
		}
	}
	return machines
}

func decodeRecovery(r *wire.Reader) (recovery.Voters, recovery.Doubt, recovery.History) {
	return recovery.DecodeVoters(r), recovery.DecodeDoubt(r), recovery.DecodeHistory(r)
}

// applyRecovery replaces all voters, whatever they were.
func (g *Group) applyRecovery(entry *raftpb.Entry, r *wire.Reader) {
	voters, doubt, history := decodeRecovery(r)
	m := g.member
	g.history = history
	if m.raft == nil {
		g.voters = confStateAfter(g.voters, entry)
		g.reportRecovery(doubt, history)
		return
	}
	leaveJoint := &raftpb.ConfChangeV2{}
	if len(g.voters.VotersOutgoing) > 0 {
		g.voters = m.raft.ApplyConfChange(leaveJoint)
	}
	m.raft.ApplyConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    replaceVoters(g.voters.Voters, voters.Incoming),
	})
	g.voters = m.raft.ApplyConfChange(leaveJoint)
	g.reportRecovery(doubt, history)
	if g.applied == m.rejoin.since {
		g.answerForeseenFetches()
		g.announce()
	}
}

func (g *Group) reportRecovery(doubt recovery.Doubt, history recovery.History) {
	g.config.Machine.Recovered(g.applied.Term, doubt)
	if !doubt.None() && history.UncleanTerm() == g.applied.Term {
		g.config.Machine.RecoveredUncleanly(g.applied.Term, doubt, history.Lives)
	}
}
