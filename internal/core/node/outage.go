package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// A local disk lets a shard serve before anyone has witnessed how long the power was off. See peers/unwitnessed.go.
// The disk may be another machine's, so this holds whether or not this node's own is local.
//
// A timestamp from before the outage is harmful only beside a write or a deadline from within it. A deadline that
// the region has holds up the writes to its own key (evaluate.Doubtful). Any key may have one that the region lacks.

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
	if !reading.Behind {
		return
	}
	if n.behindSince == 0 {
		n.behindSince = n.Clock.Now()
	}
	for _, other := range n.region.Others() {
		n.Frontier.Want(other, n.Clock.Now())
	}
}

// awaitsTime reports whether a call is a write that could be lost by getting a timestamp from before the outage.
func (n *Node) awaitsTime(c *replica.Call, held *replica.Replica) bool {
	return n.stampsTooEarly() && c.Operation.Writes() && held.Serving()
}

func (n *Node) stampsTooEarly() bool { return n.Clock.Reading().Behind && !n.knowsEveryDeadline() }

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
