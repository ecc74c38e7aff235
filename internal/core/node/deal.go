package node

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// MostLanes bounds Config.Lanes.
const MostLanes = peers.MostLanes

// UsefulLanes returns the fewest lanes that serve a node as well as most would. Its busiest lane sets its pace,
// so six shards gain nothing from a fourth. A node that has yet to be given its shards goes by its share of them.
//
// A lane pays for the rounds of each leader that it follows. So if a node's shards go round a few leaders, it gives up
// as many as a third of its lanes to have a multiple of that number. Each lane then has one leader, and the same shards as
// a lane of each of its peers (journal/one-leader.md).
func UsefulLanes(most int, layout *topology.Map, self topology.NodeID) int {
	neighbours := max(1, len(layout.NodesIn(layout.Nodes[self].Region)))
	share := min(len(layout.Shards), divideUp(len(layout.Shards)*layout.Copies(self), neighbours))
	shards := max(share, len(layout.Held(self)))
	most = min(max(most, 1), MostLanes)
	leaders := leadersInTurn(layout, self, most)
	if most%leaders > most/3 {
		return fewestAsGood(most, shards)
	}
	return leaders * fewestAsGood(most/leaders, divideUp(shards, leaders))
}

// fewestAsGood returns the fewest lanes of which the busiest has no more shards than it would among so many.
func fewestAsGood(lanes, shards int) int { return divideUp(shards, divideUp(shards, lanes)) }

// leadersInTurn returns after how many of a node's shards their preferred leaders repeat, or one if that takes more than most.
func leadersInTurn(layout *topology.Map, self topology.NodeID, most int) int {
	var leaders []topology.NodeID
	for _, shard := range layout.Held(self) {
		leaders = append(leaders, layout.SuccessionIn(shard, layout.Nodes[self].Region)[0])
	}
	for period := 1; period <= min(most, len(leaders)/2); period++ {
		if slices.Equal(leaders[period:], leaders[:len(leaders)-period]) {
			return period
		}
	}
	return 1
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
