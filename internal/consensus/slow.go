package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/consensus/recovery"
	"github.com/quayside/tidemark/internal/peers"
)

// A group's timers assume that a majority answers within a heartbeat or two. When one member is absent and another
// lags, none does, and the timers here stretch to fit. They affect only how soon there is a leader, and never safety.

// maxQuorumTrip bounds the stretch, since one frame that was held up makes for a long round trip.
const maxQuorumTrip = 3 * time.Second

// slowQuorumTrip returns the round trip to the nearest majority of voters, or zero if the usual timers allow for it.
func (g *Group) slowQuorumTrip() time.Duration {
	trips := make([]time.Duration, 0, 16)
	for _, id := range g.voters.Voters {
		switch machine := machineOf(id); {
		case machine == g.self:
			trips = append(trips, 0)
		case g.mayAcknowledge(id):
			trips = append(trips, g.Peers.RoundTrip(machine))
		}
	}
	slices.Sort(trips)
	last := len(g.voters.Voters) / 2
	if last >= len(trips) || trips[last] < 2*g.config.Heartbeat {
		return 0
	}
	return min(trips[last], maxQuorumTrip)
}

func (g *Group) mayAcknowledge(voter uint64) bool {
	machine := machineOf(voter)
	return !recovery.IsVacant(voter) && g.Peers.Alive(machine) && !g.Peers.Hung(machine)
}

// yields reports whether another voter should have the first try at a slow election. One that is well comes before
// one that is not, and otherwise the roster decides.
func (g *Group) yields() bool {
	unwell := g.Peers.Health(g.self) == peers.Unwell
	place := slices.Index(g.config.Roster, g.self)
	for index, other := range g.config.Roster {
		id := g.voterOn(other)
		if other == g.self || id == 0 || !g.mayAcknowledge(id) {
			continue
		}
		otherUnwell := g.Peers.Health(other) == peers.Unwell
		if (unwell && !otherUnwell) || (unwell == otherUnwell && index < place) {
			return true
		}
	}
	return false
}

// Slowness returns how much longer than usual a command may take because its quorum needs a member that lags.
// That is a round trip to the leader, one from there to the quorum, and one to spare.
func (g *Group) Slowness() time.Duration { return 3 * g.slowQuorumTrip() }

// beat sends the leader's heartbeats. Raft's own tick also deposes a leader that no majority has answered lately,
// so it is held back until the answers to a new leader's first heartbeats can have come.
func (g *Group) beat() {
	m := g.member
	if g.Clock.Since(m.leading.electedAt) >= g.slowQuorumTrip() {
		m.raft.Tick()
		return
	}
	// Raft takes a local message only if it seems to come from one of its own threads.
	g.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}
