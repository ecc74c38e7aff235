package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// recoverer is one member's part in recovering a group that can elect no leader. The member that package recovery names
// proposes the recovery:
//
//  0. If the recovery may lose entries, it first hears the machines outside the roster (census.go).
//     If it is an unclean recovery of a regional log, the register gives it a generation (register_client.go).
//  1. It sends each participant a prepare. One whose ID and log are still as it answered
//     takes a new ID, records the term, and sends a promise.
//  2. If it is an unclean recovery of a regional log, it is entered in the register (register_client.go).
//  3. The proposer appends an entry that makes the new IDs the voters, and treats
//     its whole log as committed. Nothing is served from it until a majority has it, and has a leader.
//  4. The others see themselves listed, and fetch as any newcomer does.
type recoverer struct {
	*membership
	member   recoverable
	proof    *proof
	register *registerClient
	// knownFounded is as in recovery.Poll. It outlasts the census that found it out (see founded.go).
	knownFounded bool

	// The rest ends with the member's Raft ID.
	attempt attempt
	census  census
	// undecidedAt is when it was last not this member's turn to recover the group.
	undecidedAt time.Duration
	// reconsiderAt is when it next works out whether its turn has come.
	reconsiderAt time.Duration
}

// attempt is the recovery that this member has proposed or promised.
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

// noteNewID must be called whenever the member takes a new Raft ID, which withdraws from any attempt.
func (r *recoverer) noteNewID() {
	r.attempt = attempt{}
	r.census.end()
	r.undecidedAt = 0
	r.reconsiderAt = 0
}

// tick carries this member's proposal on, or makes one if its turn has come.
func (r *recoverer) tick() {
	if r.attempt.fresh != nil {
		r.pressForPromises()
		return
	}
	m := r.member.state()
	if !r.member.adrift() || m.busy || r.mayHaveMoved() || r.Peers.CastAway() {
		r.census.end()
		return
	}
	now := r.Clock.Elapsed()
	if now < r.reconsiderAt {
		r.undecidedAt = now
		return
	}
	waited := r.Clock.Since(max(m.startedAt, m.heardAt))
	poll := r.poll()
	decision := recovery.Decide(poll)
	if decision.Action != recovery.Recover || decision.Proposer != r.self {
		r.undecidedAt = now
		r.census.end()
		// Deciding is costly, and in a cut every strong log waits. This adds at most a thirtieth to a wait.
		r.reconsiderAt = now + min(waited/30, longestBetweenDecisions)
		return
	}
	if decision.MayLose() && len(r.Peers.Ahead()) > 0 {
		r.census.end()
		return
	}
	if !r.heardOutsiders(decision) || r.mustWait(poll, decision, waited) {
		return
	}
	generation, ready := r.register.generationFor(decision)
	if ready {
		r.propose(decision, generation)
	}
}

const longestBetweenDecisions = 50 * time.Millisecond

// heardOutsiders reports whether nothing outside the roster stands in the way of this member's recovery, and if not
// works towards that.
func (r *recoverer) heardOutsiders(decision recovery.Decision) bool {
	c := &r.census
	if decision.MayLose() && !c.clearOfUnlisted() {
		return false
	}
	if !decision.MayLose() || len(r.config.Outsiders) == 0 {
		return true
	}
	c.ask()
	if !c.complete() {
		return false
	}
	decision = c.among(decision)
	c.leftover.taking = nil
	if decision.Action == recovery.TakeLeftover {
		r.member.takeLeftover(&c.leftover, decision.Proposer, c.copies[decision.Proposer].History)
	}
	return decision.Action == recovery.Recover
}

// onCopy takes an outsider's answer to a census.
func (r *recoverer) onCopy(from topology.NodeID, theirs recovery.Copy) {
	r.knownFounded = r.knownFounded || theirs.Founded
	r.census.hear(from, theirs)
}

func (r *recoverer) propose(decision recovery.Decision, generation uint64) {
	term := max(decision.Term(r.Random.Uint64N), generation)
	if slices.ContainsFunc(decision.Participants, func(m *recovery.Member) bool { return m.Machine == r.self && m.Disk == recovery.Behind }) {
		r.proof.forfeit()
	}
	r.member.takeNewID()
	if decision.Alone && !r.member.Alone() && r.Peers.Version() >= version.Fifth {
		// The register may take this unclean recovery long after it was given up. The promise has any later recovery come after it.
		r.proof.promiseTerm(term, r.self, decision.Lives())
		r.Counters["attempts to go on alone"]++
	}
	r.attempt = attempt{
		term: term, decision: decision, heardAt: r.lastHeardOf(decision),
		fresh: map[topology.NodeID]uint64{r.self: r.member.state().id}, preparedAt: r.Clock.Elapsed() - time.Hour,
	}
	r.pressForPromises()
}

// pressForPromises repeats the prepares that have no answer yet, or recovers if all have.
func (r *recoverer) pressForPromises() {
	m, a := r.member.state(), &r.attempt
	promised, patience := len(a.fresh) == len(a.decision.Participants), promiseTimeout
	if promised {
		patience += registrationTimeout
	}
	if len(a.decision.GivenUp) > 0 {
		patience += strikeWait
	}
	switch {
	case m.appends > 0 || m.runsRaft || r.Clock.Since(m.startedAt) > patience:
		r.endProposal()
	case a.decision.Alone && !r.register.isOpen():
		r.endProposal() // another member may be back, with which it needs no register
	case !r.proof.kept.saved():
	case promised && r.awaitsStruck():
		if slices.ContainsFunc(a.decision.GivenUp, r.Peers.Alive) {
			r.endProposal() // its copy need not be given up after all
		}
	case promised && a.decision.Unclean && r.config.Registry != nil:
		r.pressForRegistration()
	case promised:
		r.appendEntry()
	case r.Clock.Since(a.preparedAt) > 2*r.config.Heartbeat:
		a.preparedAt = r.Clock.Elapsed()
		for _, participant := range a.decision.Participants {
			if a.fresh[participant.Machine] == 0 {
				fills, behind := len(a.decision.Kept.Incoming) == 0, participant.Disk == recovery.Behind
				r.send(participant.Machine, prepareMessage, prepare{a.term, participant.ID, participant.Appends, fills, behind, participant.Hung, a.decision.Lives()}.encode)
			}
		}
	}
}

func (r *recoverer) endProposal() {
	r.attempt = attempt{}
	clear(r.member.answers())
}

func (r *recoverer) onPrepare(from topology.NodeID, p prepare) {
	if m := r.member.state(); m.id == p.id && m.appends == p.appends && p.term > r.proof.promised() {
		r.member.takeNewID()
		r.attempt.term = p.term
		if p.behind {
			r.proof.forfeit()
		}
		r.proof.promiseTerm(p.term, from, p.lives)
		// The others may then go on without this member, which would never learn that the slot is filled.
		if p.fills {
			r.member.noteInterrupted()
		}
	}
	reply := func() {
		promised := promise{term: p.term, quiet: r.quietBesides(p.lives)}
		if m := r.member.state(); r.attempt.term == p.term && m.appends == 0 {
			promised.id = m.id
		}
		r.send(from, promiseMessage, promised.encode)
	}
	// A recovery needs a majority that can write, and their disks are enough to tell any later one of this term.
	// A member that has hung since it was counted among those must not promise from memory.
	if p.hung && !r.proof.kept.mayOutlastReboot() {
		reply()
	} else {
		r.member.afterWrites(reply)
	}
}

func (r *recoverer) onPromise(from topology.NodeID, p promise) {
	a := &r.attempt
	takesPart := func(participant *recovery.Member) bool { return participant.Machine == from }
	if p.term != a.term || !slices.ContainsFunc(a.decision.Participants, takesPart) {
		return
	}
	if p.id == 0 || machineOf(p.id) != from {
		r.endProposal()
		return
	}
	a.fresh[from], a.heardAt = p.id, max(a.heardAt, r.Clock.Elapsed()-p.quiet)
	r.pressForPromises()
}

// pressForRegistration is an unclean recovery's step between the last promise and its entry.
func (r *recoverer) pressForRegistration() {
	a := &r.attempt
	latest, _ := r.register.latest()
	switch after := a.decision.Register.Latest(); {
	case latest.Latest() == a.term:
		r.appendEntry()
	case latest.Latest() > after:
		r.endProposal() // it was decided without knowing of that unclean recovery
	case r.Clock.Elapsed() >= a.registerAt:
		a.registerAt = r.Clock.Elapsed() + 2*r.config.Heartbeat
		history := a.decision.History(a.term)
		hosts := history.Hosts.Only(func(machine topology.NodeID) bool {
			return machine == r.self || (!a.decision.Alone && slices.Contains(r.config.Roster, machine))
		})
		next := recovery.Register{UncleanTerms: history.UncleanTerms, Promisers: a.decision.Promisers(), Hosts: hosts, Reserved: a.term}
		r.register.ask(registration{after, next})
	}
}

// appendEntry writes the entry, which is also the proposer's own record of the term.
func (r *recoverer) appendEntry() {
	a := r.attempt
	point := raftlog.Point{Term: a.term, Index: r.member.state().last.Index + 1}
	doubt := a.decision.Doubt
	doubt.Accepted = r.regional() && r.Peers.Version() >= version.Sixth && a.decision.LossAccepted()
	entry := encodeRecovery(recovery.Voters{Incoming: r.newVoters()}, doubt, a.decision.History(a.term))

	r.logger.Info("bootstrapping the group", "term", point.Term, "index", point.Index, "proven", a.decision.Doubt.None())
	r.Counters["foundings"]++
	if a.decision.Alone {
		r.logger.Warn("going on as the only voter; causal and eventual writes are refused until another member is back")
		r.Counters["foundings by a lone voter"]++
	}
	foreseen := r.foreseeFetches()
	r.endProposal()
	r.member.startAfter(point, entry, foreseen)
}

// foreseeFetches returns what each slow participant in a recovery would fetch on hearing of it. Sent that unasked, it
// is in a round trip sooner, and in time for the first campaign, which would otherwise be wasted at a cost of two more.
func (r *recoverer) foreseeFetches() (foreseen []fetch) {
	history := r.attempt.decision.History(r.attempt.term)
	for _, other := range r.attempt.decision.Participants {
		// One that must first set its own log aside asks for itself.
		dropped, _ := history.Dropped(other.History, other.Last)
		setsAside := dropped || slices.Contains(history.Struck, other.Machine) ||
			other.Last != raftlog.Genesis && history.RecoveredWithout(other.Machine, other.History, r.attempt.term)
		if other.Machine != r.self && r.Peers.DurableTrip(other.Machine) >= 2*r.config.Heartbeat && !setsAside {
			held := [...]raftlog.Point{other.Applied, {}, other.Last}
			foreseen = append(foreseen, fetch{id: r.attempt.fresh[other.Machine], held: held})
		}
	}
	return foreseen
}
