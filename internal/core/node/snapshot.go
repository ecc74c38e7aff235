package node

import (
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// routeToPin gives a ReadPinned to the only replica that can answer it. To pin again is quicker than to wait for that.
func (n *Node) routeToPin(c *replica.Call, shard topology.ShardID, declined topology.NodeID) {
	holder := c.Pin.Holder
	switch {
	case holder == declined || !n.Peers.Alive(holder):
		c.Fail(command.ErrPinLost)
	case holder != n.self:
		n.forward(c, shard, holder)
	default:
		refusal := n.serveHere(c, shard)
		if refusal != nil {
			c.Fail(command.ErrPinLost)
		}
	}
}

// serveWithoutSnapshot is for a cluster in which some node may not know of snapshots. An MGET there reads each key
// by itself, as that version promises, so the response asks for no further round.
func (n *Node) serveWithoutSnapshot(request *command.Request, done func(command.Response)) {
	request.Step = 0
	n.serveSince(n.Clock.Elapsed(), request, func(response command.Response) {
		response.Coverage = &command.Coverage{Covered: hlc.Vector{hlc.Never, hlc.Never, hlc.Never}}
		done(response)
	})
}
