package node

import (
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// MostLanes bounds Config.Lanes.
const MostLanes = peers.MostLanes

// UsefulLanes returns the fewest lanes that serve a node as well as most would. Its busiest lane sets its pace,
// so six shards gain nothing from a fourth. A node that has yet to be given its shards goes by its share of them.
func UsefulLanes(most int, layout *topology.Map, self topology.NodeID) int {
	neighbours := max(1, len(layout.NodesIn(layout.Nodes[self].Region)))
	share := min(len(layout.Shards), divideUp(len(layout.Shards)*layout.Copies(self), neighbours))
	shards := max(share, len(layout.Held(self)))
	return divideUp(shards, divideUp(shards, min(max(most, 1), MostLanes)))
}

func divideUp(total, parts int) int { return (total + parts - 1) / parts }

// deal says which lane has each shard.
type deal struct {
	ofShard []int
	held    []int // how many each lane holds at the start
}

// dealShards gives the lanes a node's shards in turn, and goes on with the others, which it may forward to or be given.
// Nodes with the same shards and lanes get the same deal, so that a frame is read by the lane that it is for.
func dealShards(lanes int, layout *topology.Map, self topology.NodeID) deal {
	d := deal{ofShard: make([]int, len(layout.Shards)), held: make([]int, lanes)}
	nextHeld := 0
	nextOther := len(layout.Held(self))
	for shard := range d.ofShard {
		if layout.Holds(self, topology.ShardID(shard)) {
			d.ofShard[shard] = nextHeld % lanes
			d.held[nextHeld%lanes]++
			nextHeld++
		} else {
			d.ofShard[shard] = nextOther % lanes
			nextOther++
		}
	}
	return d
}

// speaker returns the lane that talks to other nodes of the frontier.
func (d deal) speaker() int { return len(d.held) - 1 }

func (d deal) ofAddress(address peers.Address) int {
	switch {
	case address.Channel == peers.Frontier:
		return d.speaker()
	case address.Channel == peers.Directory || int(address.Shard) >= len(d.ofShard):
		return d.ofShard[directory.Shard]
	}
	return d.ofShard[address.Shard]
}

// share returns a lane's part of a total that goes by shards.
func (d deal) share(lane, total int) int {
	parts := 0
	for other := range d.held {
		parts += d.parts(other)
	}
	return total * d.parts(lane) / parts
}

// parts counts one for a lane that holds no shard, if a move could give it one.
func (d deal) parts(lane int) int {
	if lane >= len(d.ofShard) {
		return 0
	}
	return max(d.held[lane], 1)
}
