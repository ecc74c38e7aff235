package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
)

// Lone returns the machine that is a quorum by itself, or was until a change that may still be under way, or Nobody.
// In a group of one slot that is the only machine.
func (v Voters) Lone() topology.NodeID {
	for _, ids := range [...][]uint64{v.Incoming, v.Outgoing} {
		if len(ids) == 1 {
			return MachineOf(ids[0])
		}
	}
	return topology.Nobody
}

// settled returns the voters of which every quorum includes a majority, even if the end of the log was never committed.
func (v Voters) settled() Voters {
	if len(v.Outgoing) > 0 {
		return Voters{Incoming: v.Outgoing}
	}
	return v
}

// copiesLoneVoter reports whether a member's log ends among entries that another machine committed without it.
// Its disk may hold all that it ever acknowledged, and that still says nothing of where the log ends.
func (m *Member) copiesLoneVoter() bool {
	lone := m.Logged.Lone()
	return lone != topology.Nobody && lone != m.Machine
}

// missedLoneVoter reports whether a member has rebooted on a disk from before the latest unclean recovery, which had at
// most one promiser. A later word that the disk was not restored would be true, and would still not show that the log is
// whole.
func (p Poll) missedLoneVoter(m *Member) bool {
	fewPromisers := p.Slots > 1 && len(p.Register.Promisers) <= 1
	return fewPromisers && m.Disk == Unproven && !m.Trusted && !p.Register.Knows(m.Answer)
}

// abandonedUncleanRecovery returns the term of an unclean recovery by rule 4 that the member began and never wrote, or zero.
// The register may have it or may yet get it, with this member as the only promiser. A history that did not list it would then seem left behind.
func (a Answer) abandonedUncleanRecovery() uint64 {
	if len(a.PromisedWith) == 1 && generationOf(a.Promised) > generationOf(a.Last.Term) {
		return a.Promised
	}
	return 0
}

// goAlone applies rule 4.
func (p Poll) goAlone(present []*Member) (decision Decision, possible bool) {
	// Of two voters that are cut off from each other, the one that the region's clients can reach goes on.
	if p.RegisterClosed || !p.HearsMost {
		return Decision{}, false
	}
	for _, m := range present {
		// The others could not go on without it afterwards, so one that is out of room does not try.
		if m.Hung || m.Full || !p.mayGoAlone(m) || !p.inEveryQuorum(m, present) {
			continue
		}
		others := p.those(func(other *Member) bool { return other.Machine != m.Machine })
		return Decision{
			Action: Recover, Proposer: m.Machine, Participants: []*Member{m}, Absent: machinesOf(others),
			Alone: true, Unclean: true, Register: p.Register,
		}, true
	}
	return Decision{}, false
}

// mayGoAlone reports whether a member's own log can be believed, and no recovery has left it out.
func (p Poll) mayGoAlone(m *Member) bool {
	// A recovery that it has promised, and whose entry it lacks, may have made the other two a quorum with no unclean recovery.
	mayBeSpared := m.Interrupted && m.Promised > m.Last.Term && m.abandonedUncleanRecovery() == 0
	return m.Disk == Proven && !mayBeSpared && p.Register.Knows(m.Answer)
}

// inEveryQuorum reports whether such a member's log shows that it is.
func (p Poll) inEveryQuorum(m *Member, present []*Member) bool {
	if p.Slots > 1 && m.Logged.settled().Lone() == m.Machine {
		return true
	}
	kept, vouches := p.vouches(m, present)
	return vouches && AllowsLoneVoter(kept.VacantID())
}

// possibleLoneVoters returns the other voters that may have applied rule 4, for all that the sound participants' logs show.
// Such a one would have committed entries without any of them, so only the register can rule that out.
func (p Poll) possibleLoneVoters(participants []*Member) (machines []topology.NodeID) {
	sound := slices.DeleteFunc(slices.Clone(participants), func(m *Member) bool { return !isSound(m) })
	if len(sound) == 0 {
		return nil
	}
	latest := best(sound)
	for _, id := range latest.History.InSync.Members {
		if !includes(sound, MachineOf(id)) {
			machines = append(machines, MachineOf(id))
		}
	}
	vacant := latest.openVacancy(participants)
	if !AllowsLoneVoter(vacant) {
		return machines
	}
	for _, id := range slices.Concat(latest.Logged.Incoming, latest.Logged.Outgoing) {
		if MachineOf(id) != MachineOf(vacant) && !includes(sound, MachineOf(id)) {
			machines = append(machines, MachineOf(id))
		}
	}
	return machines
}

// forgot reports whether a machine is silent, and the register cannot rule out that it has gone on alone.
func (p Poll) forgot(machine topology.NodeID) bool {
	return slices.ContainsFunc(p.Members, func(m *Member) bool { return m.Machine == machine && m.Forgotten && !m.Present })
}

// couldBeQuorum reports whether some machines that take no part in a recovery could go on by themselves.
func (p Poll) couldBeQuorum(machines []topology.NodeID) bool {
	hasLoneVoter := len(p.Register.Hosts) == 1 && slices.Contains(machines, p.Register.Hosts[0].Machine)
	return len(machines) > p.Slots/2 || hasLoneVoter || p.HasOutsiders && slices.ContainsFunc(machines, p.forgot)
}
