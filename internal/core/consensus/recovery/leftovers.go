package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Copy is what a machine outside a group's roster says that it has of the log.
type Copy struct {
	// InUse means that the machine has another map, by which it is a member. Its log may still grow.
	InUse bool
	// Last and History are as in an Answer. A machine that has nothing says that its log ends at Genesis.
	Last    raftlog.Point
	History History
	Strikes Strikes `json:"-"` // a removed machine has none
	// Founded means that the machine has heard of a leader of the log, at any time. It is sent from version 5.
	Founded bool `json:"-"`
	// Holding, unless nil, is for a member of the shard in another region. As a Check is, it is sent at any version.
	Holding *Holding `json:"-"`
}

// Encode writes the copy.
func (c Copy) Encode(w *wire.Writer) {
	w.Bool(c.InUse)
	c.Last.Encode(w)
	c.History.Encode(w)
	if !c.Founded && c.Holding == nil {
		c.Strikes.encode(w)
		return
	}
	topology.EncodeIDs(w, c.Strikes)
	w.Bool(c.Founded)
	if c.Holding != nil {
		w.Vector(c.Holding.Received)
		w.Bool(c.Holding.Leads)
	}
}

// DecodeCopy reads what Encode wrote.
func DecodeCopy(r *wire.Reader) Copy {
	c := Copy{InUse: r.Bool(), Last: raftlog.DecodePoint(r), History: DecodeHistory(r), Strikes: decodeStrikes(r), Founded: r.More() && r.Bool()}
	if r.More() {
		c.Holding = &Holding{r.Vector(), r.Bool()}
	}
	return c
}

// Outsider is a machine that another map may have made a member, as the proposer sees it.
type Outsider struct {
	Machine topology.NodeID
	// Answered means that it has given Copy, and Running that it has lately been heard.
	Answered, Running bool
	Copy
	// Struck means that an operator has given up on it, and Dead that the map has.
	Struck, Dead bool
	// Removed means that the map has removed it. It may then object, but nothing is taken from it.
	Removed bool
}

// MayLose reports whether a recovery has a doubt that no word has ended. Only such a one can have the wrong roster:
// any other has a sound member of every quorum, and a machine that never was a member has no proof to give.
func (d Decision) MayLose() bool {
	return d.Action == Recover && !left(d.Doubt, d.Participants).None()
}

// mayHaveVoted reports whether the participants' own logs leave it open that an outsider was a voter when the log last ran.
// Only the map says that it was not, and a map that was given up comes back with one disk, which may have a log to match.
// So if the map has moved the group, it takes two logs that give the outsider no vote to bear it out. The best must give it none in any case.
func (d Decision) mayHaveVoted(outsider topology.NodeID, moved bool) bool {
	bearsOut := func(m *Member) bool { return raftlog.Genesis.Before(m.Last) && !m.Logged.Names(outsider) }
	return d.proposer().Logged.Names(outsider) || moved && count(d.Participants, bearsOut) < 2
}

// Place is what the map says of a group.
type Place struct {
	Slots int
	// Moved means that the group is not where the cluster was founded with it.
	Moved bool
	// Strong means that the group is a strong log, and so has no register.
	Strong bool
}

// mayHaveServed reports whether an outsider may have had the log since the map was made, whatever the participants' disks say.
// They may all have returned with a map that is outdated. A regional log's register is not on those disks, and names its last voters.
// A strong log has nothing of the kind, and even a map by which it has never moved may be from before a move.
func (d Decision) mayHaveServed(outsider topology.NodeID, place Place) bool {
	_, registered := d.Register.Hosts.Of(outsider)
	return registered || place.Strong
}

// Among returns what becomes of a recovery that MayLose, once the copies outside its roster are ranked with those in it.
func (d Decision) Among(outsiders []Outsider, place Place) Decision {
	awaited := d.outdatedStrikes(outsiders, place)
	var silent, away []topology.NodeID
	var removed []Outsider
	all := Decision{Participants: slices.Clone(d.Participants)}
	for _, o := range outsiders {
		switch {
		case o.Struck:
		case !o.Answered && d.mayHaveServed(o.Machine, place):
			awaited = append(awaited, o.Machine)
		case o.Removed:
			removed = append(removed, o)
		case o.InUse, o.Running && !o.Answered:
			awaited = append(awaited, o.Machine)
		case o.Answered && raftlog.Genesis.Before(o.Last):
			all.Participants = append(all.Participants, &Member{Machine: o.Machine, Answer: Answer{Last: o.Last, History: o.History}})
			if !o.Running {
				away = append(away, o.Machine)
			}
		case !o.Answered && d.mayHaveVoted(o.Machine, place.Moved):
			// It is waited for as an absent member is, whether or not the map calls it dead.
			awaited = append(awaited, o.Machine)
		case !o.Answered && !o.Dead:
			silent = append(silent, o.Machine)
		}
	}
	// Fewer cannot have committed anything without a machine that is heard.
	if len(silent) > place.Slots/2 {
		awaited = append(awaited, silent...)
	}
	if len(awaited) > 0 {
		return Decision{Action: AwaitMachines, Absent: awaited, Trustable: d.Doubt.Trustable()}
	}

	leading := d.proposer()
	for _, leftover := range all.Participants[len(d.Participants):] {
		if leading.Last.Before(leftover.Last) {
			leading = leftover
		}
	}
	all.Proposer = leading.Machine
	unrelated := all.unrelated(false, true)
	for _, o := range removed {
		// A machine that has really left holds at most a past of the best log.
		theirs := Answer{Last: o.Last, History: o.History}.led()
		if theirs != 0 && (!slices.Contains(leading.History.UncleanTerms, theirs) || leading.Last.Before(o.Last)) {
			unrelated = append(unrelated, o.Machine)
		}
	}
	away = slices.DeleteFunc(away, func(id topology.NodeID) bool { return id != all.Proposer && !slices.Contains(unrelated, id) })
	switch {
	case len(away) > 0:
		return Decision{Action: AwaitMachines, Absent: away, Trustable: d.Doubt.Trustable()}
	case len(unrelated) > 0:
		return Decision{Action: AwaitEmptying, Proposer: all.Proposer, Unrelated: unrelated}
	case all.Proposer != d.Proposer:
		return Decision{Action: TakeLeftover, Proposer: all.Proposer}
	}
	return d
}

// Disposal is what a member's answer lets a machine do with a copy that its map no longer gives it.
type Disposal uint8

const (
	// Keep means that the copy may yet be needed.
	Keep Disposal = iota
	// SetAside means that the group has been recovered uncleanly since, or elsewhere, and may now lack what the copy has.
	SetAside
	// Erase means that the group has all of the copy that was ever committed.
	Erase
)

// DisposalOf says what may become of a machine's leftover copy. Only a leader that can do without the machine lets it go.
func (a Answer) DisposalOf(machine topology.NodeID, leftover Copy) Disposal {
	switch {
	case !a.Leads || a.Running.Names(machine) || a.Logged.Names(machine):
		return Keep
	case a.Applied.Before(leftover.Last) && slices.Contains(leftover.History.UncleanTerms, a.History.UncleanTerm()):
		return Keep // the leader may have been replaced without knowing
	case a.History.UncleanTerm() == leftover.History.UncleanTerm() && !a.Applied.Before(leftover.Last):
		return Erase
	case a.keptAllOf(machine, leftover):
		return Erase
	}
	return SetAside
}

// keptAllOf reports whether the unclean recoveries since a leftover's are known to have kept all that it had committed, as after a
// power cut. A copy that is too damaged to read has no log to judge by, and an operator who has struck a machine is promised a copy.
func (a Answer) keptAllOf(machine topology.NodeID, leftover Copy) bool {
	dropped, known := a.History.Dropped(leftover.History, leftover.Last)
	judged := leftover.Last != raftlog.Genesis && !slices.Contains(a.History.Struck, machine)
	return known && !dropped && judged && !a.Applied.Before(leftover.Last)
}
