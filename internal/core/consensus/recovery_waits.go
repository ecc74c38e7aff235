package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// mustWait reports whether this member should put off a recovery that package recovery has named it for.
// Waited is how long it has had no leader.
func (r *recoverer) mustWait(poll recovery.Poll, decision recovery.Decision, waited time.Duration) bool {
	if gainsNothing(decision) || r.awaitsMap(decision) {
		return true
	}
	// A member that is heard but has yet to answer may only be a laggard, with which the group can still take writes.
	if decision.Alone && (waited < aloneAfter || slices.ContainsFunc(r.config.Roster, r.member.unheard)) {
		return true
	}
	if r.register.isAwaited(poll) || r.awaitsNewcomers(decision.Participants, waited) {
		return true
	}
	// After a cut the answers come in any order, and an absent member's may yet show a later log.
	return len(decision.Absent) > 0 && min(waited, r.Clock.Waited(r.undecidedAt)) <= absentBeats*r.config.Heartbeat
}

// mayHaveMoved reports whether this member has heard of a later map by which it may no longer be one. It waits for that map, but not for
// one that its node refuses and that gives a regional log the same members. A region would then be worse off than if it were cut off.
func (r *recoverer) mayHaveMoved() bool {
	regional := r.config.Registry != nil
	return slices.ContainsFunc(r.Peers.Ahead(), func(id topology.NodeID) bool { return !regional || r.Peers.MapVersion(id) != r.RefusedMap })
}

// awaitsMap reports whether the log that agrees on the map must not start again yet, because a participant lacks this member's map.
// That one may be refusing it, as one that was given up. This member's log would then have it agreed, and every node would take it.
// A member that has merely missed the map soon has it, and one whose disk has hung could not take it if it would.
func (r *recoverer) awaitsMap(decision recovery.Decision) bool {
	return r.config.AgreesOnMap && decision.MayLose() && slices.ContainsFunc(decision.Participants, func(m *recovery.Member) bool {
		return !m.Hung && r.Peers.MapVersion(m.Machine) < r.Peers.MapVersion(r.self)
	})
}

// awaitsNewcomers reports whether the group has only just been recovered, by this member or with its promise,
// and its slowest participant may still be on its way in. Another recovery would only send it back to the start.
func (r *recoverer) awaitsNewcomers(participants []*recovery.Member, waited time.Duration) bool {
	m := r.member.state()
	proposed := m.runsRaft && m.last == m.votesSince
	promised := !m.runsRaft && r.attempt.term != 0
	if !proposed && !promised {
		return false
	}
	// It hears of its ID, fetches the log and answers a probe, which leaves one round trip to spare.
	const trips = 4
	return slices.ContainsFunc(participants, func(other *recovery.Member) bool {
		return other.Machine != r.self && waited < trips*min(r.Peers.DurableTrip(other.Machine), maxQuorumTrip)
	})
}

// gainsNothing reports whether a recovery would give votes only to those who have them, and can elect a leader.
// A member whose slot is vacant looks like a reason for one, but only a leader can let it back in.
func gainsNothing(decision recovery.Decision) bool {
	takesPart := func(id uint64) bool {
		return slices.ContainsFunc(decision.Participants, func(m *recovery.Member) bool { return m.ID == id })
	}
	lacksQuorum := func(m *recovery.Member) bool { return !m.Votes() || !m.Running.Quorum(takesPart) }
	return len(decision.Kept.Incoming) > 0 && !slices.ContainsFunc(decision.Participants, lacksQuorum)
}

// lastHeardOf returns the latest time at which this machine, or one that is powered off, can have answered a member
// that a recovery leaves out.
func (r *recoverer) lastHeardOf(decision recovery.Decision) time.Duration {
	for _, machine := range decision.GivenUp {
		if r.PoweredOff[machine] {
			return r.Clock.Elapsed()
		}
	}
	return r.Clock.Elapsed() - r.quietBesides(decision.Lives())
}

// awaitsStruck reports, of a recovery that all have promised, whether a machine that it gives up may still have standing.
func (r *recoverer) awaitsStruck() bool {
	a := &r.attempt
	mayRun := func(struck topology.NodeID) bool { return !r.PoweredOff[struck] }
	return slices.ContainsFunc(a.decision.GivenUp, mayRun) && r.Clock.Since(a.heardAt) < strikeWait
}
