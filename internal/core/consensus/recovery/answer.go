package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Disk is what a machine knows of its own copy of a log.
type Disk uint8

const (
	// Behind means that the copy is empty, or is known to be older than one that the machine has had.
	Behind Disk = iota
	// Unproven means that the machine has lost power since it last voted, and its disk has not been declared local. So the copy may have been
	// restored from a snapshot without a trace.
	Unproven
	// Proven means that the copy holds all that the machine has ever acknowledged or promised.
	Proven
)

// Answer is what a member says of itself when it is probed.
type Answer struct {
	// ID is the member's voter ID, and Appends counts the changes to its log under that ID.
	// A promise is given only if both are still the same.
	ID, Appends uint64
	// Life is the first ID that the machine took with its present memento. It tells the machine from another that has had its name.
	Life uint64
	Host HostID
	// Term is the least that a recovery must exceed, and Promised the latest that the member has promised.
	Term, Promised uint64
	// MapVersion is that of the map which gave the member its list of the group's machines.
	MapVersion    uint64
	Last, Applied raftlog.Point
	// Leads means that the member is the leader, and Led that it has lately heard from one.
	Leads, Led bool

	Disk Disk
	// Damaged means that part of the member's copy has been set aside. Such a member is not present in a poll.
	Damaged bool
	// Trusted means that an operator has lately said that the disk was not restored. It is never set if the disk is Behind.
	Trusted bool
	// Interrupted means that a vacant slot may have been filled without the member's knowing. It has not run Raft
	// since its process started, or since it promised a recovery that may fill the slot.
	Interrupted bool
	// Copying means that the member is fetching a snapshot, or has no room to catch up, and can acknowledge nothing until that ends.
	Copying bool
	// Backlog is how many bytes of its state are kept only until others have them. Recovery makes no use of it.
	Backlog uint64
	// Near is the earliest index from which a log lacks only a chunk of what the member has applied. Recovery makes no use of that either.
	Near uint64
	// Base is the index after which the member's log begins. A member whose log ends before it needs a snapshot.
	Base uint64

	// Running is the configuration by which the member runs Raft. It is empty while the member does not.
	Running Voters
	// Logged is the configuration that the member would have if it applied all of its log.
	Logged Voters
	// Filled is the vacant ID that the log has taken out of the configuration, if the member has not seen that committed.
	// The other voter may then lack the end of the change, and still believe that it is in every quorum.
	Filled uint64
	// History is what all of its log says.
	History History
	// SeenUncleanTerm is, for a strong log, the latest unclean recovery that the machine's regional log has seen
	// committed, or zero. Its table may have writes from since then.
	SeenUncleanTerm uint64
	// PromisedWith has the lives of those who took part in the recoveries that the member has promised, until it next runs Raft.
	// It also has the marks of WithRivals, and RivalAt is the term of the latest promise in which a name had another life than in the one before.
	PromisedWith []uint64
	RivalAt      uint64
	// PromisedTo has the life of the proposer of each recovery that the member has promised with a later term than UnlistedThrough.
	PromisedTo      []uint64
	UnlistedThrough uint64

	// Register is as the member's machine has it, and Registers means that the machine could change it now.
	Register  Register
	Registers bool

	Strikes Strikes
	// The rest comes last, where a release that knows nothing of it does not read. So it is sent at any version.
	Check Check
	// MustWrite means that the member's proof outlasts a reboot, so that it can promise nothing while its disk has hung.
	MustWrite bool
	// Owes means that an unclean recovery in the member's log may have lost writes that nobody has given up. A follower leaves that
	// to its leader. StaysOut means that the member may have writes which another owes. Such a member is not present in a poll.
	Owes, StaysOut bool
}

// Votes reports whether the member runs Raft as a voter.
func (a Answer) Votes() bool { return a.Running.Lists(a.ID) }

// Omits reports whether an ID that was a voter at some point in the log has since been removed.
func (a Answer) Omits(id uint64, since raftlog.Point) bool {
	return len(a.Running.Incoming) > 0 && !a.Running.Lists(id) && since.Before(a.Applied)
}

// sawCommitted reports whether the member has these voters, and no change that fills a slot is still open in its log.
func (a Answer) sawCommitted(voters Voters) bool {
	return a.Filled == 0 && a.Logged.Vacancy() == topology.Nobody && !slices.ContainsFunc(voters.Incoming, func(id uint64) bool { return !a.Logged.Lists(id) })
}

// Refutes reports whether the member has seen a vote go to another machine of this life's name, since a log that ends at last.
func (a Answer) Refutes(life uint64, last raftlog.Point) bool {
	isAnother := func(lives []uint64) bool {
		named := VoterOn(lives, MachineOf(life))
		return named != 0 && named != life && !IsVacant(named)
	}
	hasRival := slices.Contains(a.PromisedWith, VacantID(MachineOf(life), 0))
	return isAnother(a.History.Lives) && last.Before(a.Last) || isAnother(a.PromisedWith) && last.Term < a.Promised || hasRival && last.Term < a.RivalAt
}

// Encode writes the answer.
func (a Answer) Encode(w *wire.Writer) {
	w.Fixed(a.ID)
	w.Uint(a.Appends)
	w.Fixed(a.Term)
	w.Fixed(a.Promised)
	w.Uint(a.MapVersion)
	a.Last.Encode(w)
	a.Applied.Encode(w)
	w.Bool(a.Leads)
	w.Bool(a.Led)
	w.Byte(byte(a.Disk))
	w.Bool(a.Damaged)
	w.Bool(a.Trusted)
	w.Bool(a.Interrupted)
	w.Bool(a.Copying)
	w.Uint(a.Backlog)
	w.Uint(a.Near)
	w.Uint(a.Base)
	a.Running.Encode(w)
	a.Logged.Encode(w)
	w.Fixed(a.Filled)
	w.Fixed(a.Life)
	w.Fixed(uint64(a.Host))
	a.History.Encode(w)
	w.Uint(a.SeenUncleanTerm)
	EncodeIDs(w, a.PromisedWith)
	w.Uint(a.RivalAt)
	EncodeIDs(w, a.PromisedTo)
	w.Uint(a.UnlistedThrough)
	a.Register.Encode(w)
	w.Bool(a.Registers)
	if a.Check.isZero() && !a.MustWrite && !a.Owes && !a.StaysOut {
		a.Strikes.encode(w)
		return
	}
	topology.EncodeIDs(w, a.Strikes)
	a.Check.encode(w)
	w.Bool(a.MustWrite)
	if a.Owes || a.StaysOut {
		w.Bool(a.Owes)
		w.Bool(a.StaysOut)
	}
}

// DecodeAnswer reads what Encode wrote.
func DecodeAnswer(r *wire.Reader) Answer {
	return Answer{
		ID: r.Fixed(), Appends: r.Uint(), Term: r.Fixed(), Promised: r.Fixed(), MapVersion: r.Uint(),
		Last: raftlog.DecodePoint(r), Applied: raftlog.DecodePoint(r), Leads: r.Bool(), Led: r.Bool(),
		Disk: Disk(r.Byte()), Damaged: r.Bool(), Trusted: r.Bool(), Interrupted: r.Bool(), Copying: r.Bool(), Backlog: r.Uint(), Near: r.Uint(),
		Base:    r.Uint(),
		Running: DecodeVoters(r), Logged: DecodeVoters(r), Filled: r.Fixed(),
		Life: r.Fixed(), Host: HostID(r.Fixed()), History: DecodeHistory(r), SeenUncleanTerm: r.Uint(),
		PromisedWith: DecodeIDs(r), RivalAt: r.Uint(), PromisedTo: DecodeIDs(r), UnlistedThrough: r.Uint(),
		Register: DecodeRegister(r), Registers: r.Bool(), Strikes: decodeStrikes(r), Check: decodeCheck(r), MustWrite: r.More() && r.Bool(),
		Owes: r.More() && r.Bool(), StaysOut: r.More() && r.Bool(),
	}
}
