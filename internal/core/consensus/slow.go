package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A group's timers assume that a majority answers within a heartbeat or two. When one member is absent and another
// lags, or most disks are slow, none does, and the timers here stretch to fit. A round trip here includes a write to the
// other's log. They affect only how soon there is a leader, and never safety.

// maxQuorumTrip bounds the stretch, since one frame that was held up makes for a long round trip.
const maxQuorumTrip = 4 * time.Second

// slowQuorumTrip returns the round trip to the nearest majority of voters, or zero if the usual timers allow for it.
func (g *Group) slowQuorumTrip() time.Duration {
	trip := max(g.majorityTrip(g.voters.Voters), g.majorityTrip(g.voters.VotersOutgoing))
	if trip < 2*g.config.Heartbeat {
		return 0
	}
	return min(trip, maxQuorumTrip)
}

// majorityTrip returns the round trip to the nearest majority of some voters, or zero if too few can answer.
func (g *Group) majorityTrip(voters []uint64) time.Duration {
	trips := make([]time.Duration, 0, 16)
	for _, id := range voters {
		machine := machineOf(id)
		successor := g.voterOn(machine)
		switch {
		case successor != 0 && successor != id: // it is outgoing because its process has ended
		case machine == g.self || g.mayAcknowledge(id):
			trips = append(trips, g.Peers.DurableTrip(machine))
		}
	}
	slices.Sort(trips)
	if last := len(voters) / 2; last < len(trips) {
		return trips[last]
	}
	return 0
}

// AwaitsDisks reports whether the log commits nothing for now, because a disk that it needs for a majority has stalled.
func (g *Group) AwaitsDisks() bool {
	const stalledAfter = time.Second
	prompt, stalled := 0, 0
	for _, machine := range g.config.Roster {
		switch {
		case !g.Peers.Alive(machine):
		case g.diskDelayOf(machine) > stalledAfter:
			stalled++
		default:
			prompt++
		}
	}
	return stalled > 0 && prompt <= len(g.config.Roster)/2
}

// answersLate reports whether the way to a member and back is longer than an election waits.
// It may think itself well all the same, if only its link with this region is slow.
func (g *Group) answersLate(member topology.NodeID) bool {
	return g.Peers.RoundTrip(member) > 4*g.config.Heartbeat
}

// asSlowADisk reports whether another member would lead no better than this one, whose disk is slow. It counts as well between
// two writes, but to hand over to it would only stop the log for an election in which each vote waits for a disk.
// One that answers late may do better all the same, since it may be this member that lags.
func (g *Group) asSlowADisk(member topology.NodeID) bool {
	delay := max(g.diskDelayOf(member), g.member.leading.slowWrites[member].took)
	return !g.answersLate(member) && delay >= max(2*g.config.Heartbeat, g.slowOwnDisk()/4)
}

// mayAcknowledge reports whether another member's ID can answer, as far as this one knows.
func (g *Group) mayAcknowledge(voter uint64) bool {
	machine := machineOf(voter)
	if answer, answered := g.member.rejoin.answers[machine]; answered && answer.ID != voter {
		return false // the machine has restarted
	}
	// A leader probes nobody, and learns that from the join of the machine's new ID.
	replaces := func(j join) bool { return j.old == voter && machineOf(j.new) == machine }
	if slices.ContainsFunc(g.member.leading.joins, replaces) {
		return false
	}
	return !recovery.IsVacant(voter) && g.Peers.Alive(machine) && !g.Peers.Hung(machine)
}

// yields reports whether another voter should have the first try at a slow election.
func (g *Group) yields() bool { return slices.ContainsFunc(g.config.Roster, g.hasBetterClaim) }

// hasBetterClaim puts a voter that is well before one that is not, and otherwise goes by the roster.
func (g *Group) hasBetterClaim(other topology.NodeID) bool {
	// A voter that is on its way out may stand too, and may have the only log that can win.
	id := cmp.Or(g.voterOn(other), recovery.VoterOn(g.voters.VotersOutgoing, other))
	if other == g.self || id == 0 || !g.mayAcknowledge(id) {
		return false
	}
	unwell, otherUnwell := g.Peers.Health(g.self) == peers.Unwell, g.Peers.Health(other) == peers.Unwell
	if unwell != otherUnwell {
		return unwell
	}
	return slices.Index(g.config.Roster, other) < slices.Index(g.config.Roster, g.self)
}

// deferTo puts off this member's next slow campaign for one that has a better claim and could have its vote.
// Two that go on side by side split the vote each time. It must be the sender whose claim is better: the best may be that
// of a third whose log is too short, and two that deferred to each other on its account would never elect anyone.
func (g *Group) deferTo(from topology.NodeID, request *raftpb.Message) {
	theirs := raftlog.Point{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if theirs.Before(g.log.Last()) || g.slowQuorumTrip() == 0 || !g.hasBetterClaim(from) {
		return
	}
	g.member.election.postpone(g.Clock.Elapsed())
	g.member.election.deferred = true
}

// awaitCandidate is for a member that has just given its vote, to another or, at a leader's bidding, to itself.
// In a slow election the winner is not known for a round trip, and a campaign that began meanwhile would void its votes.
func (g *Group) awaitCandidate() {
	if g.slowQuorumTrip() > 0 {
		g.member.election.postpone(g.Clock.Elapsed())
	}
}

func (g *Group) answerForeseenFetches() {
	for _, foreseen := range g.member.rejoin.foreseen {
		g.onFetch(machineOf(foreseen.id), foreseen)
	}
	g.member.rejoin.foreseen = nil
}

// Slowness returns how much longer than usual a command may take because its quorum needs a member that lags, or a slow disk.
// That is a round trip to the leader, one from there to the quorum, and one to spare.
func (g *Group) Slowness() time.Duration { return 3 * max(g.slowQuorumTrip(), g.slowOwnDisk()) }

// slowOwnDisk returns how long a write to this member's log takes, or zero if the usual timers allow for it or the disk
// has hung. However prompt the quorum, a member applies only what it has written.
func (g *Group) slowOwnDisk() time.Duration {
	delay := g.Peers.DurableTrip(g.self)
	if delay < 2*g.config.Heartbeat || g.Peers.Hung(g.self) {
		return 0
	}
	return min(delay, maxQuorumTrip)
}

// inSlowHandover reports whether the leader has begun to hand over, and may not yet have been able to hear that
// its successor has the whole log.
func (g *Group) inSlowHandover() bool {
	successor := g.member.raft.BasicStatus().LeadTransferee
	if successor == raft.None {
		return false
	}
	trip := min(g.Peers.DurableTrip(machineOf(successor)), maxQuorumTrip)
	return trip >= 2*g.config.Heartbeat && g.Clock.Since(g.member.leading.handedOverAt) < 2*trip
}

// beat sends the leader's heartbeats. Raft's own tick also deposes a leader that no majority has answered lately,
// and abandons a handover that has not ended. So it is held back until the answers can have come.
func (g *Group) beat() {
	m := g.member
	if g.Clock.Elapsed() >= m.leading.answersDueAt && !g.inSlowHandover() {
		m.raft.Tick()
		return
	}
	// Raft takes a local message only if it seems to come from one of its own threads.
	g.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}
