package node

import (
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/topology"
)

// This file gets a chain that crosses shards to the lane that leads them. The rules are in replica/braid.go.

func (n *Node) setUpBraids() {
	n.braider = replica.Braider{Region: n.region, Owned: n.ownedReplica}
	n.pacer.braidsWait = n.braider.Waiting
	n.pacer.braid = func(propose func()) { n.braider.Round(n.held, n.serveUnbraided, propose) }
}

func (n *Node) ownedReplica(shard topology.ShardID) *replica.Replica {
	if !n.Owns(shard) {
		return nil
	}
	return n.Replica(shard)
}

func (n *Node) keepsForBraid(c *replica.Call, held *replica.Replica) bool {
	return len(c.Chain) > 0 && n.Braiding() && n.braider.Take(held, c)
}

func (n *Node) serveUnbraided(c *replica.Call) {
	if held := n.Replica(n.Cluster.ShardOf(c.Key)); held == nil || !held.Serve(c) {
		c.Reroute(c, errNoReplica)
	}
}

// leaderForBraid returns another node that could make a braid of a call, or Nobody. Nodes that are alike deal their shards alike.
// It is wary, since a write that is forwarded to a dead leader ends in doubt, where this node's own log would have sent it again.
func (n *Node) leaderForBraid(c *replica.Call, shard topology.ShardID, declined topology.NodeID) topology.NodeID {
	if len(c.Chain) == 0 || !n.Braiding() {
		return topology.Nobody
	}
	leader := n.leader(shard)
	if leader == topology.Nobody || leader == n.self || leader == declined {
		return topology.Nobody
	}
	other, crosses := replica.Crosses(n.Cluster, c.Request)
	if !crosses || !n.Owns(other) || n.leader(other) != leader {
		return topology.Nobody
	}
	if !n.Peers.Alive(leader) || n.Peers.Health(leader) == peers.Unwell || n.ignores(leader) {
		return topology.Nobody
	}
	return leader
}
