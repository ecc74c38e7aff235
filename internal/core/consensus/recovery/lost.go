package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A machine's disk is lost if the machine has voted, and now runs on a disk that is empty or is known to be older.
// The disk that it voted with may still exist, as when the wrong volume was attached. If such disks could be a quorum, they
// may hold the only copies of a write, and that write cannot be merged in once the log has gone on without it. So a bootstrap
// that may lose entries waits, until enough of those disks are back or an operator has given them up.
//
// A disk that is merely unproven is not lost. It looks the same after every power cut, from which a group recovers by itself.

// awaitedDisks returns the participants whose lost disks a bootstrap must wait for, or nothing if it need not.
func (p Poll) awaitedDisks(d Decision) []topology.NodeID {
	if !d.MayLose() || !p.wasFounded(d.Participants) {
		return nil
	}
	var lost []topology.NodeID
	for _, m := range d.Participants {
		givenUp := m.DiskGivenUp || m.PredecessorOff
		if !givenUp && p.hasLostDisk(m, d) {
			lost = append(lost, m.Machine)
		}
	}
	if len(lost) <= p.Slots/2 {
		return nil
	}
	return lost
}

// withExposedSnapshots counts as behind the members of a regional log that lack a committed entry, if they are a quorum. One of them
// had it, so no loss of power explains that, and nothing shows which one. A disk that is proven, or known to be behind, settles the question.
func (p Poll) withExposedSnapshots() Poll {
	if p.Register.Latest() == 0 || len(p.Members) != p.Slots {
		return p
	}
	for _, witness := range p.Members {
		lacksEntry := func(m *Member) bool {
			// A proposer applies its log before anyone else has it.
			unproven := m.Present && m.Disk == Unproven && !m.idleSincePromise()
			return unproven && witness.Present && witness.Logged.Names(m.Machine) && m.Last.Before(witness.Applied)
		}
		if count(p.Members, lacksEntry) > p.Slots/2 {
			return p.with(func(m *Member) {
				if lacksEntry(m) {
					m.Disk, m.Trusted = Behind, false
				}
			})
		}
	}
	return p
}

// Outgrew reports whether a quorum is on disks that continue the log from which a history's latest splice went on.
// Their logs then have every entry that was committed before that splice, and more.
func (p Poll) Outgrew(history History) bool {
	if len(history.Splices) == 0 {
		return false
	}
	splice := history.Splices[len(history.Splices)-1]
	return count(p.Members, func(m *Member) bool {
		return m.Present && m.History.Founding() == splice.Founding && splice.Kept.Before(m.Last) && m.Last.Term < splice.Term
	}) > p.Slots/2
}

// wasFounded reports whether anything shows that the log has had a bootstrap. In a new cluster nothing does.
func (p Poll) wasFounded(participants []*Member) bool {
	return p.KnownFounded || p.Register.Latest() != 0 || slices.ContainsFunc(participants, func(m *Member) bool {
		ranRaft := m.Promised != 0 && !m.idleSincePromise() // which its memento shows, if the machine has not rebooted
		return m.Last != raftlog.Genesis || ranRaft
	})
}

func (p Poll) hasLostDisk(m *Member, d Decision) bool {
	_, registered := p.Register.Hosts.Of(m.Machine)
	missedFounding := registered && m.Promised < p.Register.Latest() && !p.Register.Knows(m.Answer)
	if m.Machine == d.Proposer && p.mayBeUnwritten(d.Participants) {
		missedFounding = false
	}
	saysItIsBehind := m.Disk == Behind && !m.overruled
	if !saysItIsBehind && !missedFounding {
		return false
	}
	return (registered || p.hasHadVote(m, d.Participants)) && !d.coversEarlierDisks(m)
}

// mayBeUnwritten reports whether the latest founding may have been entered in the register, and its proposer then have lost power
// before it wrote the entry. A proposer records no promise of its own, so its disk would look like one from before that founding.
func (p Poll) mayBeUnwritten(participants []*Member) bool {
	return len(participants) == 1 || slices.ContainsFunc(participants, func(m *Member) bool {
		return m.Promised >= p.Register.Latest() && m.idleSincePromise()
	})
}

// hasHadVote is false only for the newcomer of a move, which starts empty and has lost nothing.
func (p Poll) hasHadVote(m *Member, participants []*Member) bool {
	return len(p.Members) == p.Slots || slices.ContainsFunc(participants, func(other *Member) bool { return other.Logged.Names(m.Machine) })
}

// coversEarlierDisks reports whether a member's earlier disks were accounted for by a bootstrap that it promised, and that was
// cut short. The member has acknowledged nothing since. So it is enough that the best log has that bootstrap's entry, or that
// no log has had a leader, as when the power fails while a new cluster starts.
func (d Decision) coversEarlierDisks(m *Member) bool {
	if !m.idleSincePromise() {
		return false
	}
	everLed := slices.ContainsFunc(d.Participants, func(other *Member) bool { return other.led() != 0 })
	return !everLed || d.proposer().History.At >= m.Promised
}

// idleSincePromise reports whether the member has promised a bootstrap, and has not run Raft since.
func (a Answer) idleSincePromise() bool { return len(a.PromisedWith) > 0 }
