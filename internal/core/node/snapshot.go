package node

import (
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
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
