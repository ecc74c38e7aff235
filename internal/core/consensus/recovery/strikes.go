package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A strike gives up what a machine holds when the order is given, and nothing later. But the machine may return where
// the node that decides cannot hear it, and commit more. So a strike holds only while each quorum that it could have
// found has a witness: a machine that still has all that it has acknowledged since the order. That is one whose disk is
// sound, or whose present process took the order and has not heard the struck machine since.
//
// A quorum that is all silent has no witness and can get none. For that one the operator must say that it is powered off.

// Strikes lists the machines that a process has been told to strike, and has not heard since.
// It is left out if it is empty and nothing follows it.
type Strikes []topology.NodeID

func (s Strikes) encode(w *wire.Writer) {
	if len(s) > 0 {
		topology.EncodeIDs(w, s)
	}
}

func decodeStrikes(r *wire.Reader) Strikes {
	if !r.More() {
		return nil
	}
	return topology.DecodeIDs[topology.NodeID](r)
}

// unwitnessed counts the machines that are no witnesses of one strike: those that are silent, and those that answer.
type unwitnessed struct{ silent, untold int }

func (u unwitnessed) outdatesStrike(slots int) bool {
	return u.untold > 0 && u.silent+u.untold > slots/2
}

func untoldOf(struck topology.NodeID, members []*Member) int {
	return count(members, func(m *Member) bool { return m.Present && !isSound(m) && !slices.Contains(m.Strikes, struck) })
}

func (p Poll) hasOutdatedStrike(struck *Member) bool {
	if p.allTold || !struck.Struck {
		return false
	}
	silent := count(p.Members, func(m *Member) bool { return !m.Present })
	return unwitnessed{silent, untoldOf(struck.Machine, p.Members)}.outdatesStrike(p.Slots)
}

// withoutOutdatedStrikes makes each member that has such a strike one that is merely absent.
func (p Poll) withoutOutdatedStrikes() Poll {
	if !slices.ContainsFunc(p.Members, p.hasOutdatedStrike) {
		return p
	}
	return p.with(func(m *Member) {
		if p.hasOutdatedStrike(m) {
			m.Struck, m.PoweredOff = false, false
		}
	})
}

// outdatedStrikes applies the same rule to the rosters that other maps may have had. It returns the struck machines, members or
// outsiders, that must be waited for after all. A removed machine takes no orders, so one that answers does not count.
func (d Decision) outdatedStrikes(outsiders []Outsider, place Place) []topology.NodeID {
	struck := slices.Clone(d.GivenUp)
	var heard []Strikes
	for _, o := range outsiders {
		switch {
		case !d.mayHaveServed(o.Machine, place) && !d.mayHaveVoted(o.Machine, place.Moved):
		case o.Struck:
			struck = append(struck, o.Machine)
		case o.Answered && !o.Removed && !o.InUse:
			heard = append(heard, o.Strikes)
		}
	}
	silent := len(struck)
	return slices.DeleteFunc(struck, func(machine topology.NodeID) bool {
		others := unwitnessed{silent, untoldOf(machine, d.Participants)}
		for _, strikes := range heard {
			if !slices.Contains(strikes, machine) {
				others.untold++
			}
		}
		return !others.outdatesStrike(place.Slots)
	})
}
