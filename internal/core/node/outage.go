package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// A local disk lets a shard serve before anyone has witnessed how long the power was off. See peers/unwitnessed.go.
// The disk may be another machine's, so this holds whether or not this node's own is local.
//
// A timestamp from before the outage is harmful only beside a write or a deadline from within it. A deadline that
// the region has holds up the writes to its own key (evaluate.Doubtful). Any key may have one that the region lacks.
// So a write waits until the time has reached the latest at which it can have arrived, or is refused if that takes too long.

var errCountingOutage = command.Errorf(command.NoQuorum,
	"this node has rebooted, and cannot tell yet what time it is; retry, and see tidemark status if this lasts")

// inStepWithin is how far the frontier may trail the time in a region that has all of the others' writes but those on their way.
const inStepWithin = 2 * time.Second

func (n *Node) tickOutage() {
	reading := n.Clock.Reading()
	if reading.Sure || !slices.ContainsFunc(n.held, (*replica.Replica).Serving) {
		return
	}
	n.Peers.ServeUnwitnessed()
	if reading.Behind == 0 {
		return
	}
	if n.behindSince == 0 {
		n.behindSince = n.Clock.Now()
	}
	for _, other := range n.region.Others() {
		n.Frontier.Want(other, n.Clock.Now())
	}
}

// stampLag returns how much too early a write's timestamp may be, if that could get the write lost.
func (n *Node) stampLag() time.Duration {
	if behind := n.Clock.Reading().Behind; behind > 0 && !n.knowsEveryDeadline() {
		return behind
	}
	return 0
}

// longestStampWait leaves a write enough of its time to commit.
func longestStampWait(patience time.Duration) time.Duration { return patience * 3 / 4 }

// refusesForTime reports whether writes with the usual timeout cannot wait that out.
func (n *Node) refusesForTime() bool {
	return n.behindSince != 0 && n.stampLag() > longestStampWait(throttle.UsualTimeout)
}

// awaitsTime reports whether a call is a write that could be lost by getting a timestamp from before its arrival.
func (n *Node) awaitsTime(c *replica.Call, held *replica.Replica) bool {
	return n.stampLag() > n.Clock.Since(c.BeganAt) && c.Operation.Writes() && held.Serving()
}

// awaitTime holds such a write here, since its wait would begin again at another node. It declines one that has too little time.
func (n *Node) awaitTime(c *replica.Call, shard topology.ShardID) (declined *command.Error) {
	longest := longestStampWait(c.Deadline - c.BeganAt)
	if n.stampLag() > longest {
		return errCountingOutage
	}
	c.PutOff = true
	n.arrivals.Park(&c.Call, func() *command.Error {
		if lag := n.stampLag(); lag > n.Clock.Since(c.BeganAt) && lag <= longest {
			return errCountingOutage
		}
		return nil
	}, func() {
		if reason := n.serveHere(c, shard); reason != nil {
			c.Reroute(c, reason)
		}
	})
	return nil
}

// knowsEveryDeadline reports whether both other regions go by the same time as this one, and it has what they wrote in the outage.
func (n *Node) knowsEveryDeadline() bool {
	if n.behindSince == 0 || n.Peers.Version() < version.Sixth {
		return false
	}
	frontier, through := n.Frontier.Frontier(), max(n.behindSince, n.Clock.Latest().Add(-inStepWithin))
	for _, other := range n.region.Others() {
		if frontier[other] < through {
			return false
		}
	}
	return true
}
