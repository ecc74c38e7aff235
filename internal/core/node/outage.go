package node

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
)

// A local disk lets a shard serve before anyone has witnessed how long the power was off. See peers/unwitnessed.go.
// The disk may be another machine's, so this holds whether or not this node's own is local.

var errCountingOutage = command.Errorf(command.NoQuorum, "this node has just rebooted, and is finding out what time it is; retry")

func (n *Node) tickOutage() {
	if !n.Clock.Reading().Sure && slices.ContainsFunc(n.held, (*replica.Replica).Serving) {
		n.Peers.ServeUnwitnessed()
	}
}

// awaitsTime reports whether a call is a write that would get a timestamp from before the outage.
func (n *Node) awaitsTime(c *replica.Call, held *replica.Replica) bool {
	return n.Clock.Reading().Behind && c.Operation.Writes() && held.Serving()
}
