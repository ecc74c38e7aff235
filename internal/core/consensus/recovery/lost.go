package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
)

// A machine's disk is lost if the machine has voted, and now runs on a disk that is empty or is known to be older.
// The disk that it voted with may still exist, as when the wrong volume was attached. If such disks could be a quorum, they
// may hold the only copies of a write, and that write cannot be merged in once the log has gone on without it. So a recovery
// that may lose entries waits, until enough of those disks are back or an operator has given them up.
//
// A disk that is merely unproven is not lost. It looks the same after every power cut, from which a group recovers by itself,
// once the members have made sure that nothing shows otherwise (see check.go).

// waitForDisks returns what a recovery must wait for on that account, if anything.
func (p Poll) waitForDisks(d Decision) (wait Decision, waits bool) {
	if !d.MayLose() || !p.wasFounded(d.Participants) {
		return Decision{}, false
	}
	doubted := slices.DeleteFunc(slices.Clone(d.Participants), func(m *Member) bool {
		return m.Disk == Proven || m.earlierDisksGivenUp() || m.isEmpty() && !p.hasLostDisk(m, d)
	})
	if len(doubted) <= p.Slots/2 {
		return Decision{}, false
	}
	// Machines seldom go back alone, and this log may have no write that would show it of the rest.
	if slices.ContainsFunc(doubted, isSuspect) {
		return Decision{Action: AwaitMachines, Absent: machinesOf(doubted), LostDisks: true, besideSuspect: true}, true
	}
	lost := slices.DeleteFunc(slices.Clone(doubted), func(m *Member) bool { return !p.hasLostDisk(m, d) && !m.Check.Named })
	switch {
	case len(lost) > p.Slots/2:
		// An operator is needed anyway. A snapshot that went unnamed would count as sound once one of the others' disks was back.
		named := slices.DeleteFunc(doubted, func(m *Member) bool { return !includes(lost, m.Machine) && !p.mayBeSnapshot(m) })
		return Decision{Action: AwaitMachines, Absent: machinesOf(named), LostDisks: true}, true
	case !slices.ContainsFunc(doubted, func(m *Member) bool { return m.Disk == Unproven }):
		return Decision{}, false
	case slices.ContainsFunc(d.Participants, func(m *Member) bool { return m.Check.Asking }):
		return Decision{Action: AwaitRegions}, true
	}
	return Decision{Action: AwaitSiblings}, slices.ContainsFunc(doubted, func(m *Member) bool { return m.Check.AwaitsSiblings })
}

// lostDisks returns the participants whose earlier disks may hold what their present ones lack, and have not been given up.
func (p Poll) lostDisks(d Decision) []*Member {
	return slices.DeleteFunc(slices.Clone(d.Participants), func(m *Member) bool { return m.earlierDisksGivenUp() || !p.hasLostDisk(m, d) })
}

func (m *Member) earlierDisksGivenUp() bool { return m.DiskGivenUp || m.PredecessorOff }

// LossAccepted reports whether a recovery may lose entries on an operator's word.
func (d Decision) LossAccepted() bool {
	replacesGivenUp := func(m *Member) bool { return m.Disk != Proven && m.earlierDisksGivenUp() }
	return d.MayLose() && (len(d.GivenUp) > 0 || slices.ContainsFunc(d.Participants, replacesGivenUp))
}

func (a Answer) isEmpty() bool { return a.Last == raftlog.Genesis }

// wasFounded reports whether anything shows that the log has had a recovery. In a new cluster nothing does.
func (p Poll) wasFounded(participants []*Member) bool {
	return p.KnownFounded || p.Register.Latest() != 0 || slices.ContainsFunc(participants, func(m *Member) bool {
		ranRaft := m.Promised != 0 && !m.idleSincePromise() // which its memento shows, if the machine has not rebooted
		return m.Last != raftlog.Genesis || ranRaft
	})
}

func (p Poll) hasLostDisk(m *Member, d Decision) bool {
	_, registered := p.Register.Hosts.Of(m.Machine)
	// An unclean recovery may be entered and then dropped for a later recovery, whose proposer has only the entry to
	// show that it was there.
	missedUncleanRecovery := registered && max(m.Promised, m.History.At) < p.Register.Latest() && !p.Register.Knows(m.Answer)
	if m.Machine == d.Proposer && p.mayBeUnwritten(d.Participants) {
		missedUncleanRecovery = false
	}
	knownBehind := m.Disk == Behind && !m.overruled
	if !knownBehind && !missedUncleanRecovery {
		return false
	}
	return (registered || p.hasHadVote(m, d.Participants)) && !d.coversEarlierDisks(m)
}

// mayBeUnwritten reports whether the latest unclean recovery may have been entered in the register, and its proposer
// then have lost power before it wrote the entry. A proposer records no promise of its own, so its disk would look like
// one from before that unclean recovery.
func (p Poll) mayBeUnwritten(participants []*Member) bool {
	return len(participants) == 1 || slices.ContainsFunc(participants, func(m *Member) bool {
		return m.Promised >= p.Register.Latest() && m.idleSincePromise()
	})
}

// hasHadVote is false only for the newcomer of a move, which starts empty and has lost nothing.
func (p Poll) hasHadVote(m *Member, participants []*Member) bool {
	return len(p.Members) == p.Slots || slices.ContainsFunc(participants, func(other *Member) bool { return other.Logged.Names(m.Machine) })
}

// coversEarlierDisks reports whether a member's earlier disks were accounted for by a recovery that it promised, and that was
// cut short. The member has acknowledged nothing since. So it is enough that the best log has that recovery's entry, or that
// no log has had a leader, as when the power fails while a new cluster starts.
func (d Decision) coversEarlierDisks(m *Member) bool {
	if !m.idleSincePromise() {
		return false
	}
	everLed := slices.ContainsFunc(d.Participants, func(other *Member) bool { return other.led() != 0 })
	return !everLed || d.proposer().History.At >= m.Promised
}

// idleSincePromise reports whether the member has promised a recovery, and has not run Raft since.
func (a Answer) idleSincePromise() bool { return len(a.PromisedWith) > 0 }
