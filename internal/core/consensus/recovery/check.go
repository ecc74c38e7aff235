package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// After a reboot, a snapshot looks like a disk that has lost power. But whatever was committed is on a quorum's disks, so if a quorum
// lacks something that is known to be committed, one of those has gone back. Two things show that an entry was: another member has
// applied it, or another region holds a write that came of it.
//
// An unclean recovery would outrank the real disks, so all such evidence is gathered first. Each member of a regional
// log that may need one holds its own log against the other regions, and hears what the other logs on its disk have
// found (consensus/disk_check.go).

// Check is what a member of a regional log has found in that way. A strong log's is zero, and so is that of a release before version 5.
type Check struct {
	// Asking means that the member has yet to hear both other regions, and Lacks that one holds a write that its log cannot have made.
	Asking, Lacks bool
	// AwaitsSiblings means that another log on its disk may yet show that to have gone back, and Suspect that one has.
	AwaitsSiblings, Suspect bool
	// SiblingLacks means that another log on its disk lacks a write that has left the region, as a mere laggard's may.
	SiblingLacks bool
	// Named means that the log has waited for the member's earlier disk, while the member was on its present one.
	// NamedWith has the IDs that all such members then had, if this process saw that.
	Named     bool
	NamedWith []uint64
}

func (c Check) isZero() bool {
	return !c.Asking && !c.Lacks && !c.AwaitsSiblings && !c.Suspect && !c.SiblingLacks && !c.Named
}

func (c Check) encode(w *wire.Writer) {
	for _, flag := range [...]bool{c.Asking, c.Lacks, c.AwaitsSiblings, c.Suspect, c.SiblingLacks, c.Named} {
		w.Bool(flag)
	}
	EncodeIDs(w, c.NamedWith)
}

func decodeCheck(r *wire.Reader) Check {
	if !r.More() {
		return Check{}
	}
	return Check{r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), DecodeIDs(r)}
}

// Holding is what a member of a regional log tells another region that is making a Check.
type Holding struct {
	// Received has the last write of each region's stream that is in the member's log.
	Received hlc.Vector
	// Leads means that the member has all that its region has committed.
	Leads bool
}

// withExposedSnapshots counts as behind the unproven members that are among a quorum which lacks a committed entry.
// One of them had it, so no loss of power explains that, and nothing shows which one.
func (p Poll) withExposedSnapshots() Poll {
	p = p.withSupplantedDisks()
	lacking := p.those(p.lacksCommittedEntry)
	if len(lacking) == 0 {
		return p
	}
	// What followed the best of these logs took a quorum of its voters. Only an unclean recovery could go on without
	// one, and they have missed none.
	voters := best(lacking).Logged.settled()
	couldHaveHadIt := func(id uint64) bool { return !includes(lacking, MachineOf(id)) }
	// The last member of an in-sync set needs no quorum, and until the register is heard they cannot tell that they
	// have missed its unclean recovery.
	mayHaveGoneAlone := p.RegisterClosed && slices.ContainsFunc(best(lacking).History.InSync.Members, couldHaveHadIt)
	if voters.Quorum(couldHaveHadIt) || mayHaveGoneAlone {
		return p
	}
	return p.withBehind(func(m *Member) bool {
		voter := VoterOn(voters.Incoming, m.Machine)
		return m.Disk == Unproven && includes(lacking, m.Machine) && voter != 0 && !IsVacant(voter)
	})
}

// withSupplantedDisks counts as behind an earlier host of a name that has been put back, with the disk that it had then.
// Its successor has had a vote since, which explains whatever a quorum lacks, so that a mere laggard beside it is not blamed.
func (p Poll) withSupplantedDisks() Poll {
	supplanted := func(m *Member) bool {
		host, known := m.History.Hosts.Of(m.Machine)
		return m.Present && m.Disk == Unproven && known && host == m.Host && slices.ContainsFunc(p.Members, func(witness *Member) bool {
			related := witness.Present && witness.History.UncleanTerm() == m.History.UncleanTerm()
			return related && m.Last.Before(witness.Last) && witness.History.Hosts.differ(m.Machine, m.Host)
		})
	}
	return p.withBehind(supplanted)
}

// withBehind returns the poll as it would be if some members knew that their disks had gone back. No operator's word counts for those.
func (p Poll) withBehind(wentBack func(*Member) bool) Poll {
	if !slices.ContainsFunc(p.Members, wentBack) {
		return p
	}
	return p.with(func(m *Member) {
		if wentBack(m) {
			m.Disk, m.Trusted = Behind, false
		}
	})
}

// lacksCommittedEntry leaves out a member that has an excuse: it is known to be behind, or has missed an unclean
// recovery, or is in the middle of one. An unclean recovery may itself have given the entry up, and its proposer
// applies its log before anyone else has that.
func (p Poll) lacksCommittedEntry(m *Member) bool {
	if !m.Present || m.Disk == Behind || p.refutes(m) || m.idleSincePromise() || !p.Register.Knows(m.Answer) {
		return false
	}
	if m.Check.Lacks && m.led() == m.History.UncleanTerm() {
		return true
	}
	return p.Register.Latest() != 0 && slices.ContainsFunc(p.Members, func(witness *Member) bool {
		return witness.Present && witness.Logged.Names(m.Machine) && m.Last.Before(witness.Applied)
	})
}

func (p Poll) lacksSentWrite(m *Member) bool { return m.Check.Lacks && p.lacksCommittedEntry(m) }

// LacksSentWrite reports whether a machine's log lacks a write that has left its region, and has no excuse but to have lagged.
func (p Poll) LacksSentWrite(machine topology.NodeID) bool {
	return includes(p.those(p.lacksSentWrite), machine)
}

// mayBeSnapshot reports whether a member has either lagged or gone back. That alone must begin no wait, since a power cut leaves laggards.
func (p Poll) mayBeSnapshot(m *Member) bool {
	return m.Disk == Unproven && (p.lacksSentWrite(m) || m.Check.SiblingLacks)
}

// isSuspect reports whether another log has exposed the disk of a member that has no proof of it.
func isSuspect(m *Member) bool { return m.Present && m.Check.Suspect && m.Disk != Proven }

// Exposes reports whether this log alone shows that a machine may be on a snapshot, and would wait for its earlier disk.
// That takes only the members that are present, so a log that cannot start still gives its evidence.
func (p Poll) Exposes(machine topology.NodeID) bool {
	p = p.withExposedSnapshots().withoutStaleProofs()
	present := p.those(func(m *Member) bool { return m.Present })
	if len(present) == 0 {
		return false
	}
	lost := slices.DeleteFunc(p.lostDisks(Decision{Proposer: best(present).Machine, Participants: present}), p.isRejoiningLoneVoter)
	return len(lost) > p.Slots/2 && slices.ContainsFunc(lost, func(m *Member) bool { return m.Machine == machine && !m.isEmpty() })
}

// isRejoiningLoneVoter reports whether a member was left out by a lone voter, which is here with proof and is still in every quorum.
// The register names such a member as soon as any asks to join, before its disk has the unclean recovery.
// One that has taken a vote in a later life than its own log knows of has gone back, and so has one whose memento says so.
func (p Poll) isRejoiningLoneVoter(m *Member) bool {
	return (m.Disk != Behind || m.overruled) && slices.ContainsFunc(p.Members, func(last *Member) bool {
		leftOut := last.History.succeeds(m.History) && last.Logged.Vacancy() == m.Machine
		life := VoterOn(last.History.Lives, m.Machine)
		votedSince := life != 0 && life != VoterOn(m.History.Lives, m.Machine)
		return last.Present && leftOut && !votedSince && p.mayGoAlone(last) && p.inEveryQuorum(last, p.Members)
	})
}

// MayYetExpose reports whether a machine lacks a write that has left its region, and the other members have yet to show that it only lagged.
func (p Poll) MayYetExpose(machine topology.NodeID) bool {
	if !p.LacksSentWrite(machine) {
		return false
	}
	if slices.ContainsFunc(p.Members, func(m *Member) bool { return m.Present && m.Check.Asking }) {
		return true
	}
	hasIt := func(m *Member) bool { return m.Present && !m.isEmpty() && !m.Check.Lacks }
	mayReturn := func(m *Member) bool { return !m.Present && !m.Struck }
	return !slices.ContainsFunc(p.Members, hasIt) && slices.ContainsFunc(p.Members, mayReturn)
}
