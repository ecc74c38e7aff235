package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Member is one of a group's machines, as the member that decides sees it.
// It is large, so polls and decisions share it by pointer, and whoever would change one copies it first.
type Member struct {
	Machine topology.NodeID
	// Present means that the machine is running and has given Answer, for the same map.
	Present bool
	Answer
	// Degraded means that it is slow, and Hung that its disk takes no writes at all.
	Degraded, Hung bool
	// Full means that its disk has no room for clients' writes.
	Full bool
	// Struck means that an operator has given up on it, and PoweredOff that the operator has also said that it is not running.
	Struck, PoweredOff bool
	// PredecessorOff is that word for the other hosts that have had its name.
	PredecessorOff bool
	// DiskGivenUp means that an operator has given up the disks that it had before its present one.
	DiskGivenUp bool
	// Forgotten means that the strong log has given up its copy, and so may have lost an unclean recovery of its from the register.
	Forgotten bool
	// overruled means that it calls its disk proven or unproven, and is Behind only by what the others say.
	// That leaves out one whose name has voted on another machine, since that machine's disk is then a lost one.
	overruled bool
}

// Poll is all that a decision is made from.
type Poll struct {
	// Members lists the machines that may have a vote. The first Slots of them should, and the rest are leaving.
	Members []*Member
	Slots   int
	// Isolated means that the group is in one region, which does not hear both of the others.
	Isolated bool
	// SilentOutsiders lists, if the group is Isolated or its register closed, the machines of its region that are not members, are not
	// struck and do not answer. Those are the ones that could know that the group has moved on without its members.
	SilentOutsiders []topology.NodeID
	// HasOutsiders means that some machine outside the roster could have a copy of the log.
	HasOutsiders bool
	// HearsMost means that most of the machines of the group's region answer.
	HearsMost bool
	// Register is the latest that any member has seen, and RegisterClosed means that none could change it now.
	// A strong log has no register, and so leaves both zero.
	Register       Register
	RegisterClosed bool
	// KnownFounded means that a machine outside the roster has said that the log has had a leader.
	KnownFounded bool
	// allTold supposes that every machine which answers has been told of every strike.
	allTold bool
}

// anchored reports whether the group cannot have moved on without these members, if they are in every quorum.
// It moves without a quorum of them only if all of that quorum was struck, with the word that it was not running.
// That cannot be true of a member that has stayed up. Nor of one that is on a local disk, which a struck machine must not start on.
func (p Poll) anchored(participants []*Member) bool {
	neverGivenUp := func(m *Member) bool { return m.Disk == Proven && (!m.Interrupted || m.MustWrite) }
	return p.HearsMost && slices.ContainsFunc(participants, neverGivenUp)
}

// Action is what a group without a leader should do.
type Action uint8

const (
	// Elect means that the voters which are running can elect a leader among themselves.
	Elect Action = iota
	// Recover means that Proposer should start the group again.
	Recover
	// AwaitMachines means that the machines in Absent may hold the only copy of an entry.
	AwaitMachines
	// AwaitRegions means that the log may have lost entries, which only the other regions can rule out.
	AwaitRegions
	// AwaitEmptying means that the disks are of unrelated histories, and that only an operator can say which is the latest.
	AwaitEmptying
	// TakeLeftover means that the best log is on Proposer, which is no member, and must first be copied to one.
	TakeLeftover
	// AwaitSiblings means that other logs on the members' disks may yet show those to have gone back.
	AwaitSiblings
)

// Decision is an action and what goes with it.
type Decision struct {
	Action Action
	// Absent is, for AwaitMachines, who is waited for, and for Recover, who is left out without being struck.
	Absent []topology.NodeID
	// Trustable means, while the group waits, that an operator's word for the running machines' disks would end the wait.
	Trustable bool
	// MayBeRunning means that a strike would end the wait only with the word that the machines in Absent are powered off.
	MayBeRunning bool
	// TooFew means that no strike would end the wait, since those that run are no majority. A struck machine keeps its slot.
	TooFew bool
	// Replaced lists those in Absent whose names are running on other hosts. It is their predecessors that are waited for.
	Replaced []topology.NodeID
	// LostDisks means that those in Absent are running, and that it is their earlier disks which are waited for.
	LostDisks bool
	// besideSuspect means that the reason is another log, which has exposed one of them.
	besideSuspect bool
	// Unrelated lists, for AwaitEmptying, the machines whose logs would give way to that of Proposer.
	Unrelated []topology.NodeID

	// The rest is for Recover.
	Proposer     topology.NodeID
	Participants []*Member
	// Kept, unless it is empty, is a configuration with a vacant slot, whose machines must stay the voters.
	Kept Voters
	// Alone means that the proposer becomes the only voter.
	Alone bool
	Doubt Doubt
	// Unclean means that the recovery is unclean. It must then be entered in the register, which must still be Register.
	Unclean  bool
	Register Register
	// GivenUp lists the struck machines that may hold the only copy of an entry.
	GivenUp []topology.NodeID
}

// Explain is Decide for an operator: it also works out Trustable, MayBeRunning and TooFew, at three times the cost.
func Explain(poll Poll) Decision {
	decision := Decide(poll)
	if decision.Action == AwaitMachines || decision.Action == AwaitRegions {
		trusting := poll.with(func(m *Member) { m.Trusted = m.Present && m.Disk != Behind })
		striking := poll.withoutOutdatedStrikes().with(func(m *Member) { m.Struck = !m.Present })
		striking.allTold = true
		// While some disk is known to have gone back, a word for all of them would be false.
		decision.Trustable = Decide(trusting).Action == Recover && !decision.besideSuspect
		decision.MayBeRunning = Decide(striking).MayBeRunning
		decision.TooFew = count(poll.Members, func(m *Member) bool { return (m.Present || m.Damaged) && canWrite(m) }) <= poll.Slots/2
	}
	return decision
}

// with returns the poll as it would be after a change to each member.
func (p Poll) with(change func(*Member)) Poll {
	p.Members = slices.Clone(p.Members)
	for index, m := range p.Members {
		p.Members[index] = new(*m)
		change(p.Members[index])
	}
	return p
}

// Decide says what the group should do. Safety does not depend on the answers being recent, since each
// participant checks its own again when it promises.
func Decide(poll Poll) Decision {
	poll = poll.withExposedSnapshots()
	poll = poll.withBehind(isSuspect)
	poll = poll.withoutStaleProofs()
	poll = poll.withoutOutdatedStrikes()
	present := poll.those(func(m *Member) bool { return m.Present })
	working := poll.those(func(m *Member) bool { return m.Present && !m.Hung })
	prompt := poll.those(func(m *Member) bool { return m.Present && !m.Hung && !m.Degraded })
	if slices.ContainsFunc(working, func(m *Member) bool { return m.Led }) || electable(prompt) {
		return Decision{Action: Elect}
	}
	// An election that needs a slow voter is slow, and so is every step of swapping a newcomer in afterwards.
	// A recovery gives the newcomer its vote in two round trips, and the slow member is then not needed.
	if electable(working) && !hasNewcomer(prompt, present) {
		return Decision{Action: Elect}
	}

	decision := poll.recoverWith(working)
	mayPromise := poll.those(func(m *Member) bool { return m.Present && !(m.Hung && m.MustWrite) })
	if decision.Action != Recover && len(mayPromise) > len(working) && poll.remembered(working, best(mayPromise).Logged) {
		// A hung member cannot write, but it can still say where its log ends, and give up its ID.
		if withHung := poll.recoverWith(mayPromise); withHung.Action == Recover {
			decision = withHung
		}
	}
	if decision.Action != Recover && electable(working) {
		return Decision{Action: Elect}
	}
	if decision.Action == AwaitMachines || decision.Action == AwaitRegions {
		if alone, possible := poll.goAlone(present); possible {
			return alone
		}
	}
	return decision
}

// remembered reports whether a recovery that only these members write down would be known to every quorum of the voters.
// Outside a move any majority will do. In one, newcomers can make up that majority, and the old voters' disks would not show that they had had votes.
func (p Poll) remembered(writers []*Member, voters Voters) bool {
	return len(p.Members) == p.Slots || voters.Quorum(func(id uint64) bool { return !IsVacant(id) && includes(writers, MachineOf(id)) })
}

// withoutStaleProofs takes the proof from each member whose name has voted on another machine, since a memento speaks
// only for what its own machine acknowledged. It takes every proof and word if the group has been recovered uncleanly
// without any sound member's knowing. That unclean recovery had a majority of the names, so these are not the machines
// or disks that it had.
func (p Poll) withoutStaleProofs() Poll {
	sound := p.those(func(m *Member) bool { return isSound(m) && !m.copiesLoneVoter() })
	leftBehind := !slices.ContainsFunc(sound, func(m *Member) bool { return p.Register.Knows(m.Answer) }) ||
		slices.ContainsFunc(p.possibleLoneVoters(sound), p.forgot)
	members := slices.Clone(p.Members)
	for index, m := range p.Members {
		replaced := p.refutes(m)
		if replaced || m.copiesLoneVoter() || p.missedLoneVoter(m) || (leftBehind && isSound(m)) {
			m = new(*m)
			m.overruled = m.Disk != Behind && !replaced
			m.Disk, m.Trusted = Behind, false
			members[index] = m
		}
	}
	p.Members = members
	return p
}

// refutes reports whether a proven member's name has since voted on another machine.
// A disk that may have gone back is still a witness of what it has seen, unless it is of an unrelated history.
func (p Poll) refutes(m *Member) bool {
	return m.Disk == Proven && slices.ContainsFunc(p.Members, func(other *Member) bool {
		related := other.Present && slices.Contains(other.History.UncleanTerms, m.History.UncleanTerm())
		return (isSound(other) || related) && other.Refutes(m.Life, m.Last)
	})
}

func (p Poll) those(wanted func(*Member) bool) []*Member {
	chosen := make([]*Member, 0, count(p.Members, wanted))
	for _, m := range p.Members {
		if wanted(m) {
			chosen = append(chosen, m)
		}
	}
	return chosen
}

func count(members []*Member, counts func(*Member) bool) (total int) {
	for _, m := range members {
		if counts(m) {
			total++
		}
	}
	return total
}

func includes(members []*Member, machine topology.NodeID) bool {
	return slices.ContainsFunc(members, func(m *Member) bool { return m.Machine == machine })
}

// electable reports whether one of the members could win the votes of the others.
func electable(members []*Member) bool {
	return slices.ContainsFunc(members, func(candidate *Member) bool {
		wouldVote := func(id uint64) bool {
			return slices.ContainsFunc(members, func(voter *Member) bool {
				return voter.ID == id && !candidate.Last.Before(voter.Last)
			})
		}
		return candidate.Votes() && candidate.Running.Quorum(wouldVote)
	})
}

// hasNewcomer reports whether one of the candidates has an ID that none of the members counts as a voter.
// A swap that is only logged does not count while a member is copying, since it may commit only after the copy.
//
// Nor does the newcomer of a move, unless an election would have to wait for such a copy. It has no vote to get back, and a
// recovery that is begun for its sake takes the IDs of those who are electing a leader.
func hasNewcomer(candidates, members []*Member) bool {
	someCopying := slices.ContainsFunc(members, func(m *Member) bool { return m.Copying })
	return slices.ContainsFunc(candidates, func(candidate *Member) bool {
		hasSlot := slices.ContainsFunc(members, func(m *Member) bool { return m.Logged.Names(candidate.Machine) })
		return (hasSlot || someCopying) && !slices.ContainsFunc(members, func(m *Member) bool {
			return m.Logged.Lists(candidate.ID) && (!someCopying || m.Running.Lists(candidate.ID))
		})
	})
}

// recoverWith applies the rules in the package's comment to those who would take part.
func (p Poll) recoverWith(participants []*Member) Decision {
	decision := p.applyRules(participants)
	if decision.Action != Recover {
		return decision
	}
	decision.Register = p.Register
	// An outsider's leftover may have the unclean recovery that was seen, so that is then left to Among.
	if unrelated := decision.unrelated(!decision.MayLose(), decision.MayLose() && !p.HasOutsiders); len(unrelated) > 0 {
		return Decision{Action: AwaitEmptying, Proposer: decision.Proposer, Unrelated: unrelated}
	}
	if wait, waits := p.waitForDisks(decision); waits {
		return wait
	}
	return decision
}

func (p Poll) applyRules(participants []*Member) Decision {
	kept, alone, vouched := p.provenVacancy(participants)
	pair := slices.DeleteFunc(slices.Clone(participants), func(m *Member) bool {
		return m.Machine == kept.Vacancy() || !kept.Names(m.Machine) || m.Hung
	})
	if vouched && len(pair) == len(kept.Incoming)-1 {
		return p.keepVacancy(kept, pair, alone)
	}

	var absent, struck []topology.NodeID
	for _, m := range p.Members {
		switch {
		case includes(participants, m.Machine):
		case m.Struck:
			struck = append(struck, m.Machine)
		default:
			absent = append(absent, m.Machine)
		}
	}
	// A struck machine keeps its slot, so that quorums stay as large as promised.
	if count(participants, canWrite) <= p.Slots/2 || best(participants).Hung {
		if len(absent) == 0 {
			absent = struck
		}
		return Decision{Action: AwaitMachines, Absent: absent}
	}

	decision := p.check(participants, absent, struck)
	if decision.Action != Recover && vouched && alone && includes(participants, kept.Vacancy()) {
		// The voter that vouches was in every quorum, so the other may be replaced. The register then stops that one from doing the same.
		// A newcomer will not do for the third machine: the other rules count on a majority of the old names knowing of any move.
		return Decision{Action: Recover, Absent: absent, Proposer: bestProven(participants).Machine, Participants: participants, Unclean: true}
	}
	return decision
}

// keepVacancy applies rule 2 to the two voters of a configuration.
func (p Poll) keepVacancy(kept Voters, pair []*Member, alone bool) Decision {
	if len(p.SilentOutsiders) > 0 && count(pair, isTrusted) == 0 && !p.anchored(pair) {
		return Decision{Action: AwaitMachines, Absent: p.SilentOutsiders}
	}
	decision := Decision{Action: Recover, Proposer: bestProven(pair).Machine, Participants: pair, Kept: kept, Unclean: alone}
	// It is given time to answer, since its log would show it if an operator had had the slot filled.
	if slices.ContainsFunc(p.Members, func(m *Member) bool { return m.Machine == kept.Vacancy() && !m.Present }) {
		decision.Absent = []topology.NodeID{kept.Vacancy()}
	}
	return decision
}

func isTrusted(m *Member) bool { return m.Trusted }

// isSound reports whether a member's disk holds all that it has acknowledged, by proof or by an operator's word.
func isSound(m *Member) bool { return m.Present && (m.Disk == Proven || m.Trusted) }

// Sound lists the machines of such members.
func (p Poll) Sound() []topology.NodeID { return machinesOf(p.those(isSound)) }

func canWrite(m *Member) bool { return !m.Hung }

// left returns what remains of a doubt after an operator's word for the participants.
func left(doubt Doubt, participants []*Member) Doubt {
	for _, m := range participants {
		if m.Trusted {
			doubt = doubt.Trusting(m.Machine)
		}
	}
	return doubt
}

// check applies rules 1 and 3 to a majority of the members.
func (p Poll) check(participants []*Member, absent, struck []topology.NodeID) Decision {
	proposer := best(participants)
	doubt := p.doubt(participants, proposer, len(absent) > 0)
	if doubt.None() {
		proposer = bestProven(participants)
	}
	mayLose := !left(doubt, participants).None()
	// With its word for a majority, the operator also says that the group has not moved to other machines.
	// A few machines that hear none of the rest are what a struck quorum looks like, so that takes most of the region too.
	overruled := !mayLose && count(participants, isTrusted) > p.Slots/2 && p.HearsMost
	// Machines that were struck, or a disk that has gone back, may not know that the group has moved.
	mayHaveMoved := len(absent) > 0 || slices.ContainsFunc(participants, func(m *Member) bool { return m.Disk != Proven })

	// An operator cannot tell a dead machine from one that is cut off, so a strike alone does not say that it has stopped.
	running := p.those(func(m *Member) bool { return !includes(participants, m.Machine) && !m.PoweredOff })
	// Beside a vacant slot, a voter believes that it is in every quorum. Only the register can tell it otherwise.
	vacant := vacancyOf(proposer.openVacancy(participants))
	lacksNeededVoter := vacant != topology.Nobody && slices.ContainsFunc(running, func(m *Member) bool {
		return m.Machine != vacant && proposer.Logged.Names(m.Machine)
	})

	doubtsLoneVoter := len(p.possibleLoneVoters(participants)) > 0

	// A host whose name another has taken still has its proof, just as one that is struck does. A hung member may forget the successor.
	replaced := p.replaced(participants)
	hung := machinesOf(slices.DeleteFunc(slices.Clone(participants), canWrite))

	switch {
	case mayLose && len(absent) > 0:
		return Decision{Action: AwaitMachines, Absent: absent}
	case (mayLose || len(hung) > 0) && len(replaced) > 0 && p.couldBeQuorum(slices.Concat(replaced, machinesOf(running), hung)):
		return Decision{Action: AwaitMachines, Absent: slices.Concat(replaced, machinesOf(running)), Replaced: replaced, MayBeRunning: true}
	case doubtsLoneVoter && p.RegisterClosed && !mayLose:
		return Decision{Action: AwaitRegions}
	case mayLose && p.couldBeQuorum(machinesOf(running)), lacksNeededVoter && p.RegisterClosed && !mayLose:
		return Decision{Action: AwaitMachines, Absent: machinesOf(running), MayBeRunning: true}
	case !overruled && mayHaveMoved && len(p.SilentOutsiders) > 0 && !(doubt.None() && p.anchored(participants)):
		return Decision{Action: AwaitMachines, Absent: slices.Concat(absent, p.SilentOutsiders)}
	case mayLose && (p.Isolated || p.RegisterClosed):
		return Decision{Action: AwaitRegions}
	}
	decision := Decision{Action: Recover, Absent: absent, Proposer: proposer.Machine, Participants: participants, Doubt: doubt}
	decision.Unclean = mayLose || lacksNeededVoter || doubtsLoneVoter
	if mayLose {
		decision.GivenUp = struck
	}
	return decision
}

// openVacancy returns the vacant ID that one of the voters may still have in its configuration, by this member's log, or zero.
func (m *Member) openVacancy(participants []*Member) uint64 {
	if m.Filled != 0 && !slices.ContainsFunc(participants, func(other *Member) bool { return other.sawCommitted(m.Logged) }) {
		return m.Filled
	}
	return m.Logged.VacantID()
}

// replaced returns the participants whose names last voted on other hosts, which nobody has said to be powered off.
func (p Poll) replaced(participants []*Member) (machines []topology.NodeID) {
	// The best log may be a snapshot, and the register may have missed a swap that was made in a cut. So each has a say.
	logged := best(participants).History
	if latest := p.Register.Latest(); latest != 0 && !slices.Contains(logged.UncleanTerms, latest) {
		logged = History{}
	}
	for _, m := range participants {
		elsewhere := logged.Hosts.differ(m.Machine, m.Host) || p.Register.Hosts.differ(m.Machine, m.Host)
		if elsewhere && !m.PredecessorOff {
			machines = append(machines, m.Machine)
		}
	}
	return machines
}

func machinesOf(members []*Member) (machines []topology.NodeID) {
	for _, m := range members {
		machines = append(machines, m.Machine)
	}
	return machines
}

// vouches returns a configuration with a vacant slot that a proven member, which is one of its voters,
// has at the end of its log. A leader ends a change only after it is committed, so one that has ended was.
// While a later change is under way, every quorum is still also one of the configuration that it would replace.
func (p Poll) vouches(m *Member, members []*Member) (kept Voters, found bool) {
	committed := m.Logged.settled()
	vacant := committed.Vacancy()
	if m.Disk != Proven || vacant == topology.Nobody || !committed.inPair(m.Machine) {
		return Voters{}, false
	}
	superseded := slices.ContainsFunc(members, func(other *Member) bool {
		dropped := func(id uint64) bool { return !IsVacant(id) && VoterOn(other.Logged.Incoming, MachineOf(id)) == 0 }
		return m.Last.Before(other.Last) && (other.Logged.Vacancy() != vacant || slices.ContainsFunc(committed.Incoming, dropped))
	})
	// In a move, two machines outside the pair can be a quorum of a recovery whose entry neither of the pair ever gets.
	promisedAway := slices.ContainsFunc(members, func(other *Member) bool {
		outsiders := slices.DeleteFunc(slices.Clone(other.PromisedWith), func(life uint64) bool { return IsVacant(life) || committed.inPair(MachineOf(life)) })
		return committed.inPair(other.Machine) && len(outsiders) > p.Slots/2
	})
	if superseded || promisedAway {
		return Voters{}, false
	}
	return committed, true
}

// inPair reports whether a machine is one of the two voters beside a vacant slot.
func (v Voters) inPair(machine topology.NodeID) bool {
	return machine != v.Vacancy() && v.Names(machine)
}

// provenVacancy returns a configuration that some member vouches for.
//
// The group may since have gone on without that member, while it was down or cut off. The other voter's log would show that,
// but only if its disk is sound. Otherwise the member vouches alone, and it takes the register to rule that out.
func (p Poll) provenVacancy(members []*Member) (kept Voters, alone, found bool) {
	for _, m := range members {
		committed, vouches := p.vouches(m, members)
		if !vouches {
			continue
		}
		seconded := slices.ContainsFunc(members, func(other *Member) bool {
			return other.Machine != m.Machine && committed.inPair(other.Machine) && isSound(other)
		})
		// The word that a machine is powered off needs no register, so the member must also have stayed up.
		if seconded || !m.Interrupted && !p.RegisterClosed && p.Register.Knows(m.Answer) {
			return committed, !seconded, true
		}
	}
	return Voters{}, false, false
}

// best returns the member with the best log. Of equals it prefers one that can write, then one that is
// prompt, and then the first.
func best(members []*Member) *Member {
	slowness := func(m *Member) int {
		switch {
		case m.Hung:
			return 2
		case m.Degraded:
			return 1
		}
		return 0
	}
	chosen := members[0]
	for _, m := range members[1:] {
		if chosen.Last.Before(m.Last) || chosen.Last == m.Last && slowness(m) < slowness(chosen) {
			chosen = m
		}
	}
	return chosen
}

// bestProven is best for participants among whom every quorum has a proven member. A log that goes beyond all of
// theirs adds nothing that was committed, and may be a snapshot of an abandoned history with a higher term.
func bestProven(participants []*Member) *Member {
	limit := new(Member)
	for _, m := range participants {
		if m.Disk == Proven && limit.Last.Before(m.Last) {
			limit = m
		}
	}
	// A proof says nothing of an unclean recovery that went on without its disk, as a lone voter's does.
	for _, m := range participants {
		if m.Trusted && m.History.succeeds(limit.History) && limit.Last.Before(m.Last) {
			limit = m
		}
	}
	chosen := best(slices.DeleteFunc(slices.Clone(participants), func(m *Member) bool { return limit.Last.Before(m.Last) }))
	if chosen.Hung {
		return best(participants)
	}
	return chosen
}

// doubt says how far the proven participants are from being in every quorum.
func (p Poll) doubt(participants []*Member, proposer *Member, someAbsent bool) Doubt {
	// In a move, a newcomer that has never had a vote has lost nothing, however empty its disk. The best log
	// can say so only if nobody is absent or a quorum of its voters is here with proof, and if no recovery
	// that it lacks may have given the newcomer one.
	// Nor can a log that names a machine which has left, for it is from before an earlier move.
	// An operator's word for a quorum of its voters stands in for those absent: any new vote needed one of that quorum.
	hasLeft := func(id uint64) bool { return !includes(p.Members, MachineOf(id)) }
	hasProof := func(id uint64) bool {
		return !IsVacant(id) && slices.ContainsFunc(participants, func(m *Member) bool { return m.Machine == MachineOf(id) && m.Disk == Proven })
	}
	// That quorum may itself have been struck while it was stopped, which only the register or its having stayed up rules out.
	heardEnough := !someAbsent || proposer.Disk == Proven && proposer.Logged.Quorum(hasProof) && (!p.RegisterClosed || p.anchored(participants))
	vouchedFor := proposer.Trusted && proposer.Logged.Quorum(func(id uint64) bool {
		return slices.ContainsFunc(participants, func(m *Member) bool { return m.Machine == MachineOf(id) && m.Trusted })
	})
	logIsConclusive := (heardEnough || vouchedFor) && len(p.Members) > p.Slots && proposer.Last != raftlog.Genesis &&
		!slices.ContainsFunc(slices.Concat(proposer.Logged.Incoming, proposer.Logged.Outgoing), hasLeft) &&
		!slices.ContainsFunc(participants, func(m *Member) bool { return m.mayHaveLetIn(proposer.Last, participants) })

	var doubt Doubt
	doubtful := len(p.unlistedVoters(participants))
	for _, m := range p.Members {
		participates := includes(participants, m.Machine)
		neverVoted := logIsConclusive && (participates || heardEnough) && !slices.ContainsFunc(participants, func(other *Member) bool {
			return other.Logged.Names(m.Machine)
		})
		if neverVoted || participates && m.Disk == Proven {
			continue
		}
		doubtful++
		if participates && m.Disk == Unproven {
			doubt.Unproven = append(doubt.Unproven, m.Machine)
		}
	}
	doubt.Needed = doubtful - p.Slots/2
	if doubt.Needed <= 0 {
		return Doubt{}
	}
	return doubt
}

// unlistedVoters returns the machines that may have a vote, though the map does not make them members. They count as absent.
//
// A map drops a machine only once the log has committed its leaving, so if the sound disks meet every quorum, the best
// of them no longer names it. If that one does, the map may be of a history that was given up, and so may the proof of
// the machine's successor. An unclean recovery that a sound member has promised, and that the best log lacks, may
// likewise have given votes to all who took part.
func (p Poll) unlistedVoters(participants []*Member) []topology.NodeID {
	sound := slices.DeleteFunc(slices.Clone(participants), func(m *Member) bool { return !isSound(m) })
	if len(sound) == 0 {
		return nil
	}
	latest := best(sound)
	ids := slices.Concat(latest.Logged.Incoming, latest.Logged.Outgoing)
	for _, m := range sound {
		// Two histories may have used the same generation, so it is the member's own log that shows the promise to be
		// of an unclean recovery.
		if generationOf(m.Promised) > generationOf(m.Last.Term) && !slices.Contains(latest.History.UncleanTerms, m.Promised) {
			ids = append(ids, m.PromisedWith...)
		}
	}
	var unlisted []topology.NodeID
	for _, id := range ids {
		if machine := MachineOf(id); !includes(p.Members, machine) && !slices.Contains(unlisted, machine) {
			unlisted = append(unlisted, machine)
		}
	}
	return unlisted
}

// mayHaveLetIn reports whether the member has promised a recovery that the best log lacks, and that may have taken effect.
//
// Nobody gets a recovery's entry before its proposer has it on disk, and in its memento. So if that very machine takes part, with
// proof, and has no better log, the entry never left it. Nor will it: by taking part, it drops any proposal that it still has under way.
// Such a recovery did no more than to have some members take new IDs, as a restart does.
func (m *Member) mayHaveLetIn(best raftlog.Point, participants []*Member) bool {
	mayHaveWritten := func(life uint64) bool {
		return !slices.ContainsFunc(participants, func(proposer *Member) bool { return proposer.Life == life && proposer.Disk == Proven && !proposer.Hung })
	}
	return m.Promised > best.Term && (m.UnlistedThrough > best.Term || len(m.PromisedTo) == 0 || slices.ContainsFunc(m.PromisedTo, mayHaveWritten))
}
