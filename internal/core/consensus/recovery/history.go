package recovery

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A term is made of a generation, in its high bits, and a count. An election adds one to the count, and a recovery a
// million or two. An unclean recovery starts the next generation, so it outranks whatever the disks that it did not
// hear from went on to do.
const (
	generationShift = 40
	// termsPerRecovery is the least by which a recovery's term exceeds all that it has heard of. Votes are not
	// on disk, so an absent member may have won elections that nobody remembers, though never this many.
	termsPerRecovery = 1 << 20
)

// mostUncleanTerms bounds those that a history lists. The oldest are forgotten, and
// a disk from before them is then of an unrelated history, for which a group waits.
const mostUncleanTerms = 64

// History is what a log says of how its group came to be as it is. Each recovery's entry gives the whole of it,
// and a swap of voters amends it. A History is a value, and no method changes one in place.
type History struct {
	// Unclean recoveries lists the terms of unclean recoveries: first the one that began this history, and then those
	// known to have come before it.
	UncleanTerms []uint64 `json:"Foundings"` // nodes exchange a Copy as JSON, under this name
	// Lives has the life of the machine that last took a vote under each name.
	Lives []uint64
	// Hosts has the host of each of those lives.
	Hosts Hosts
	// Struck lists the machines whose copies an unclean recovery gave up, and that have not been swapped back in since.
	Struck []topology.NodeID
	// At is the term of the latest recovery's entry, and Led the latest unclean recovery under which the log had had a
	// leader by then.
	At, Led uint64
	Splices Splices
	// InSync ends with any recovery or change of voters.
	InSync InSync
}

// led returns the latest unclean recovery under which the member's log has had a leader. Those since have added nothing
// but their own entries.
func (a Answer) led() uint64 {
	if a.Last.Term > a.History.At {
		return a.History.UncleanTerm()
	}
	return a.History.Led
}

// UncleanTerm returns the term of the unclean recovery that began the history, or zero.
func (h History) UncleanTerm() uint64 { return first(h.UncleanTerms) }

// succeeds reports whether this history began with an unclean recovery that came after the other's.
func (h History) succeeds(other History) bool {
	return slices.Index(h.UncleanTerms, other.UncleanTerm()) > 0
}

// RecoveredWithout reports whether an unclean recovery in this history may have gone on without the disk that a machine has now.
// Own is the history of that disk's log, and promised the last recovery that the disk has promised.
//
// An unclean recovery that can lose entries hears every machine that is not struck. So it missed the disk only if the machine
// was struck, answered from another disk, or was not in its map.
func (h History) RecoveredWithout(machine topology.NodeID, own History, promised uint64) bool {
	if slices.Contains(h.Struck, machine) {
		return h.UncleanTerm() != own.UncleanTerm()
	}
	recoveredSince := h.UncleanTerm() != 0 && !slices.Contains(own.UncleanTerms, h.UncleanTerm())
	tookPart := promised == h.UncleanTerm() && slices.Index(h.UncleanTerms, own.UncleanTerm()) == 1
	return recoveredSince && !tookPart && VoterOn(h.Lives, machine) != VoterOn(own.Lives, machine)
}

func first(terms []uint64) uint64 {
	if len(terms) == 0 {
		return 0
	}
	return terms[0]
}

// Swapping returns the history after a change that gives votes to machines with these lives and hosts, and leaves these voters.
func (h History) Swapping(lives []uint64, hosts Hosts, voters Voters) History {
	h.InSync = InSync{}
	h.Hosts = h.Hosts.With(hosts).Only(voters.Names)
	h.Lives = slices.DeleteFunc(WithLives(h.Lives, lives), func(life uint64) bool { return !voters.Names(MachineOf(life)) })
	h.Struck = slices.DeleteFunc(slices.Clone(h.Struck), func(id topology.NodeID) bool { return VoterOn(lives, id) != 0 })
	return h
}

// WithLives returns the later lives, and the earlier ones of all other machines.
func WithLives(earlier, later []uint64) []uint64 {
	kept := slices.DeleteFunc(slices.Clone(earlier), func(life uint64) bool { return VoterOn(later, MachineOf(life)) != 0 })
	return append(kept, later...)
}

// WithRivals is WithLives for promises, of which any may be the one that took effect. A name that has been promised
// under two lives also gets a vacant ID, as a mark that speaks against the proof of both. Changed means that the later promise is such a one.
func WithRivals(earlier, later []uint64) (all []uint64, changed bool) {
	lives, marks := slices.DeleteFunc(slices.Clone(earlier), IsVacant), slices.DeleteFunc(slices.Clone(earlier), func(id uint64) bool { return !IsVacant(id) })
	for _, life := range later {
		if known := VoterOn(lives, MachineOf(life)); known != 0 && known != life {
			marks, changed = WithLives(marks, []uint64{VacantID(MachineOf(life), 0)}), true
		}
	}
	return append(WithLives(lives, later), marks...), changed
}

// Register is what a shard's strong log keeps about one region's log. Every unclean recovery of that log is entered there before
// its entry is written, and only if the register is still as the decision saw it. So the register outlasts the region's disks,
// and puts all of their histories in one order.
type Register struct {
	// Unclean recoveries is as in the History of the latest.
	UncleanTerms []uint64
	// Promisers has the lives of the machines that promised it, but for those whose disks were Behind.
	Promisers []uint64
	// Hosts has the machines that vote in the log, and their hosts. The log's leader keeps it current, so it outlasts both
	// the disks of machines that have joined since the unclean recovery, and a shard map that has been given up.
	Hosts Hosts
	// Reserved is a term of the latest generation that has been given out.
	Reserved uint64
}

func generationOf(term uint64) uint64 { return term >> generationShift }

// With returns the register after a request. One that lists no unclean recovery gives the present hosts, or reserves a
// generation if that is a new one. Any other enters an unclean recovery, if the latest is still after and no later
// generation has been given out.
func (r Register) With(after uint64, request Register) Register {
	asked, given := generationOf(request.Reserved), generationOf(r.Reserved)
	switch {
	case len(request.UncleanTerms) == 0 && len(request.Hosts) > 0 && after == r.Latest():
		r.Hosts = request.Hosts
	case len(request.UncleanTerms) == 0 && asked > given:
		r.Reserved = request.Reserved
	case len(request.UncleanTerms) > 0 && asked >= given && r.Latest() <= after:
		return request
	}
	return r
}

// Precedes reports whether another is a later state of the register.
func (r Register) Precedes(other Register) bool {
	return cmp.Or(cmp.Compare(r.Latest(), other.Latest()), cmp.Compare(r.Reserved, other.Reserved)) < 0
}

// Latest returns the term of the latest unclean recovery, or zero.
func (r Register) Latest() uint64 { return first(r.UncleanTerms) }

// Knows reports whether a member took part in the latest unclean recovery, or has caught up with it since.
// One that has rebooted has a new life, so the promise on its disk must speak for it. That counts only if the
// unclean recovery had several promisers, since a disk that was Behind gives the same promise.
func (r Register) Knows(a Answer) bool {
	// A term alone does not show it, since a register that was once lost gives out the same generations again.
	follows := a.Last.Term >= r.Latest() && (r.Latest() == 0 || slices.Contains(a.History.UncleanTerms, r.Latest()))
	promised := a.Disk == Unproven && a.Promised >= r.Latest() && len(r.Promisers) > 1
	return follows || slices.Contains(r.Promisers, a.Life) || promised
}

// Term picks a recovery's term. Draw returns a random number below its argument,
// so that two recoveries that know nothing of each other differ.
func (d Decision) Term(draw func(uint64) uint64) uint64 {
	return d.heard() + termsPerRecovery + draw(termsPerRecovery)
}

func (d Decision) heard() uint64 {
	heard := d.Register.Latest()
	for _, m := range d.Participants {
		heard = max(heard, m.Term)
	}
	return heard
}

// Generation picks the least term of an unclean recovery, in a generation after any that a log has used or the register
// has given out. It does not count from promises, so that a strong log's attempts, which no register paces, use up no
// generations when they fail.
func (d Decision) Generation(draw func(uint64) uint64) uint64 {
	return (generationOf(max(d.used(), d.Register.Reserved))+1)<<generationShift + draw(1<<(generationShift-1))
}

func (d Decision) used() uint64 {
	used := d.Register.Latest()
	for _, m := range d.Participants {
		used = max(used, m.Last.Term)
	}
	return used
}

// MayReserve reports whether a term that Generation once returned is still worth asking the register for.
func (d Decision) MayReserve(term uint64) bool {
	return generationOf(term) > generationOf(max(d.used(), d.Register.Reserved))
}

// MayUse reports whether the register has given out a term's generation for it, and nothing has overtaken that.
func (d Decision) MayUse(term uint64) bool {
	return term == d.Register.Reserved && generationOf(term) > generationOf(d.used())
}

// Lives returns those of the participants.
func (d Decision) Lives() (lives []uint64) {
	for _, m := range d.Participants {
		lives = append(lives, m.Life)
	}
	return lives
}

// Promisers returns the lives for the register. An unclean recovery may be entered and never written, and with its
// entry goes its doubt. A disk that was known to be behind must not then pass for one that has kept up.
func (d Decision) Promisers() (lives []uint64) {
	for _, m := range d.Participants {
		if m.Disk != Behind {
			lives = append(lives, m.Life)
		}
	}
	return lives
}

func (d Decision) hosts() (hosts Hosts) {
	for _, m := range d.Participants {
		hosts = append(hosts, Hosting{m.Machine, m.Host})
	}
	return hosts
}

// History returns what the entry of a recovery with this term must record.
func (d Decision) History(term uint64) History {
	own := d.proposer().History
	var nearest, rest []uint64
	if d.Unclean {
		nearest = append(nearest, term)
	}
	nearest = append(nearest, own.UncleanTerm())
	for _, m := range d.Participants {
		nearest, rest = append(nearest, m.History.UncleanTerm()), append(rest, m.History.UncleanTerms...)
		rest = append(rest, m.SeenUncleanTerm, m.abandonedUncleanRecovery())
	}
	rest = append(rest, d.Register.UncleanTerms...)
	slices.SortFunc(rest, func(a, b uint64) int { return cmp.Compare(b, a) })

	next := History{Lives: WithLives(own.Lives, d.Lives()), Hosts: own.Hosts.With(d.hosts()), At: term, Led: d.proposer().led()}
	for _, uncleanTerm := range slices.Concat(nearest, rest) {
		if uncleanTerm != 0 && len(next.UncleanTerms) < mostUncleanTerms && !slices.Contains(next.UncleanTerms, uncleanTerm) {
			next.UncleanTerms = append(next.UncleanTerms, uncleanTerm)
		}
	}
	next.Struck = slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.Struck, d.GivenUp))))
	next.Splices = own.Splices
	if !d.Doubt.None() {
		next.Splices = own.Splices.then(Splice{term, d.proposer().Last, own.UncleanTerm()})
	}
	return next
}

func (d Decision) proposer() *Member {
	return d.Participants[slices.IndexFunc(d.Participants, func(m *Member) bool { return m.Machine == d.Proposer })]
}

// unrelated returns the participants whose logs the proposer's outranks by its term alone: its history never heard of
// theirs, so theirs may be the later one. Where the disks are proven or trusted, only such disks have a say.
//
// With seenUncleanTerms, an unclean recovery that is only SeenUncleanTerm counts too, unless the proposer's log has
// nothing in it. That log may hold writes which the unclean recovery lost, and which have since been repeated.
func (d Decision) unrelated(sound, seenUncleanTerms bool) (machines []topology.NodeID) {
	known := d.proposer().History.UncleanTerms
	for _, m := range d.Participants {
		outlived := seenUncleanTerms && m.SeenUncleanTerm != 0 && !slices.Contains(known, m.SeenUncleanTerm) && d.proposer().led() != 0
		if theirs := m.led(); outlived || m.Last != raftlog.Genesis && theirs != 0 && !slices.Contains(known, theirs) && (!sound || isSound(m)) {
			machines = append(machines, m.Machine)
		}
	}
	return machines
}

// Encode writes the history.
func (h History) Encode(w *wire.Writer) {
	h.InSync.Encode(w)
	h.Splices.encode(w)
	encodeOpening(w, h.Hosts)
	EncodeIDs(w, h.UncleanTerms)
	EncodeIDs(w, h.Lives)
	topology.EncodeIDs(w, h.Struck)
	w.Fixed(h.At)
	w.Fixed(h.Led)
}

// DecodeHistory reads what Encode wrote.
func DecodeHistory(r *wire.Reader) History {
	return History{
		InSync: DecodeInSync(r), Splices: decodeSplices(r), Hosts: decodeOpening(r), UncleanTerms: DecodeIDs(r), Lives: DecodeIDs(r),
		Struck: topology.DecodeIDs[topology.NodeID](r), At: r.Fixed(), Led: r.Fixed(),
	}
}

// Encode writes the register.
func (r Register) Encode(w *wire.Writer) {
	encodeOpening(w, r.Hosts)
	EncodeIDs(w, r.UncleanTerms)
	EncodeIDs(w, r.Promisers)
	w.Fixed(r.Reserved)
}

// DecodeRegister reads what Encode wrote.
func DecodeRegister(r *wire.Reader) Register {
	return Register{Hosts: decodeOpening(r), UncleanTerms: DecodeIDs(r), Promisers: DecodeIDs(r), Reserved: r.Fixed()}
}
