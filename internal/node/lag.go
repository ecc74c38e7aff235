package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/topology"
)

// The frontier stands still while a region writes nothing. So the first write after a lull is as far ahead of it as the lull
// was long, though it is only just on its way. What is reported is therefore no more than the time since the lull ended.
// This is only for operators: no request depends on it.
type lull struct {
	// Since from, and until checkedAt, the region has been heard and this one has had all that it was known to have written.
	from, checkedAt time.Duration
	// lastAt is the latest time at which that had lasted for leastLull, or zero.
	lastAt time.Duration
}

// leastLull gives a region that is heard again after a cut the time to tell what it wrote meanwhile.
// It is also longer than any wait between two ticks, unless the process has stood still.
const leastLull = 1500 * time.Millisecond

func (n *Node) tickLulls() {
	now := n.Clock.Elapsed()
	for _, other := range n.region.Others() {
		l := &n.lulls[other]
		level := n.Frontier.Frontier()[other] != 0 && n.Frontier.Behind(other) == 0 && !n.misses(other)
		if !level || now-l.checkedAt > leastLull {
			l.from = now
		}
		if l.checkedAt = now; now-l.from >= leastLull {
			l.lastAt = now
		}
	}
}

// behind returns how far this region trails another, or how long that has been silent.
func (n *Node) behind(other hlc.Region) time.Duration {
	behind := n.Frontier.Behind(other)
	if lastAt := n.lulls[other].lastAt; lastAt != 0 {
		behind = min(behind, n.Clock.Since(lastAt))
	}
	if n.misses(other) {
		behind = max(behind, n.Peers.Silence(n.Cluster.NodesIn(other)...))
	}
	return behind
}

// misses reports whether a whole region is silent. A node that holds nothing talks to no other region, and so misses none.
func (n *Node) misses(region hlc.Region) bool {
	return len(n.held) > 0 && !slices.ContainsFunc(n.Peers.Neighbours(), func(id topology.NodeID) bool {
		return n.Cluster.Nodes[id].Region == region && n.hears(id)
	})
}

// hears allows for a dozing peer, which is excused only at ticks. A report may fall between two.
func (n *Node) hears(id topology.NodeID) bool { return n.Peers.Alive(id) || n.Peers.Dozing(id) }
