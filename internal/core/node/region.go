package node

import (
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// RegionView returns what this node knows of its region, for clients that route by key.
// It has the leaders of only this lane's shards.
func (n *Node) RegionView() topology.RegionView {
	view := topology.RegionView{Leaders: make([]topology.NodeID, len(n.Cluster.Shards))}
	for shard := range n.shards {
		view.Leaders[shard] = n.regionalLeader(shard)
	}
	for _, id := range n.Cluster.NodesIn(n.region) {
		if n.Peers.Lost(id) || n.Peers.Shunned(id) {
			view.Lost = append(view.Lost, id)
		}
	}
	return view
}

// regionalLeader returns the leader to tell others of. Without a replica this node has only hearsay,
// and a leader that is unwell has mostly handed over.
func (n *Node) regionalLeader(shard topology.ShardID) topology.NodeID {
	if held := n.Replica(shard); held != nil {
		leader, _ := held.Leaders()
		return leader
	}
	leader := n.leader(shard)
	if leader == topology.Nobody || n.Peers.Health(leader) == peers.Unwell {
		return topology.Nobody
	}
	return leader
}
