package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/topology"
)

// A founding that gives up a struck machine's copy cannot know what times that copy has closed, and may stamp new writes
// within them. If the machine still runs, its copy would seem to cover their tokens. So a member of a regional log
// answers for all the time that it has closed only while it has standing, which is a lease.
//
// A message between a leader and a follower renews it. Its sender had not yet promised such a founding, since a promise takes
// a new ID. And it must before there can be one: a strike leaves out one machine at most, unless the operator says that they are off.
//
// The lease lasts StandingLasts from before the message was sent, and the founding waits until strikeWait after the last
// that any participant sent. That rests on no clock's reading, but on no monotonic clock running a sixth slower than another.
const (
	StandingLasts = 5 * time.Second
	strikeWait    = 6 * time.Second
)

// upholds reports whether a message gives its receiver standing. Those of
// elections do not, for a group that waits for a strike never stops sending them.
func upholds(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return true
	}
	return false
}

// StandingUntil returns the time before which the group cannot have taken a write without this member's copy.
func (g *Group) StandingUntil() time.Duration {
	if g.config.Seats == 1 {
		return never // its one copy is a majority, and is given up only on the word that the machine is off
	}
	return g.member.standingUntil
}

// awaitsStruck reports, of a bootstrap that all have promised, whether a machine that it gives up may still have standing.
func (g *Group) awaitsStruck() bool {
	b := &g.member.bootstrap
	mayRun := func(struck topology.NodeID) bool { return !g.PoweredOff[struck] }
	return g.regional() && slices.ContainsFunc(b.decision.GivenUp, mayRun) && g.Clock.Since(b.upheldAt) < strikeWait
}
