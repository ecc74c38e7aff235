package node

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Replica returns this node's replica of a shard, or nil. Calling its methods is an event of the node.
func (n *Node) Replica(shard topology.ShardID) *replica.Replica {
	if int(shard) >= len(n.replicas) {
		return nil
	}
	return n.replicas[shard].Load()
}

// ChangeMap is as in directory.Directory.
func (n *Node) ChangeMap(change placement.Change, done func(error)) { n.directory.Change(change, done) }

// Release has the other regions go on without a shard's stream from one, until that has passed the present time.
func (n *Node) Release(shard topology.ShardID, region hlc.Region, done func(error)) {
	at := max(n.Clock.Now(), n.Frontier.WantedOf(region)+1)
	n.ChangeMap(func(layout *topology.Map) error {
		layout.Release(topology.Release{Shard: shard, Region: region, At: at})
		return nil
	}, done)
}

// openReplicas opens those that the map gives this node, and lists all that it holds.
func (n *Node) openReplicas() error {
	n.held, n.pacers[0].logs, n.pacers[1].logs = nil, nil, nil
	for _, shard := range n.Cluster.Held(n.self) {
		held := n.Replica(shard)
		if held == nil {
			n.dropLeftover(shard) // the replica starts from what that has
			var err error
			if held, err = replica.Open(&n.Host, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			n.replicas[shard].Store(held)
		}
		held.FollowMap()
		n.held = append(n.held, held)
		for kind, log := range held.Logs() {
			n.pacers[kind].logs = append(n.pacers[kind].logs, log)
		}
	}
	return nil
}

// holdings is the node as its directory sees it.
type holdings struct{ *Node }

func (h holdings) Register() directory.Register {
	if held := h.Replica(directory.Shard); held != nil {
		return held
	}
	return nil
}

func (h holdings) Placed() (shards []topology.ShardID) {
	for shard := range topology.ShardID(len(h.replicas)) {
		if held := h.Replica(shard); held != nil && held.Placed() {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (h holdings) PlacedBy() (version uint64) {
	for _, held := range h.held {
		for _, log := range held.Logs() {
			version = max(version, log.PlacedBy())
		}
	}
	return version
}

// Follow erases nothing. It is not done until what has moved away has become a leftover.
func (h holdings) Follow(done func()) {
	if h.onMap != nil {
		h.onMap(h.Cluster.Clone())
	}
	h.Peers.FollowMap()
	h.Frontier.FollowMap()
	if err := h.openReplicas(); err != nil {
		panic(fmt.Sprintf("node: a new replica cannot start: %v", err))
	}
	remaining := 1
	finishOne := func() {
		if remaining--; remaining == 0 {
			done()
		}
	}
	for shard := range topology.ShardID(len(h.replicas)) {
		if !slices.Contains(h.roster(shard), h.forwarder.leaders[shard]) {
			h.forwarder.leaders[shard] = topology.Nobody
		}
		if h.Cluster.Holds(h.self, shard) {
			continue
		}
		if gone := h.replicas[shard].Swap(nil); gone != nil {
			gone.Close()
			h.Counters["replicas moved away"]++
			remaining++
			h.keepAsLeftover(shard, gone, finishOne)
		}
	}
	finishOne()
}
