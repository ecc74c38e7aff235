package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The frontier stands still while a region writes nothing. So the first write after a lull is as far ahead of it as the lull
// was long, though it is only just on its way. What is reported is therefore no more than the time since the lull ended.
// This is only for operators, and for the choice of a leader: no answer depends on it.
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

const (
	// farBehind is how far a region must trail another for that to be a backlog.
	farBehind = time.Second
	// calmAfter is the time in which a region that returns finds out what it lacks, and which may pass between two steps of a repair.
	calmAfter = 2 * time.Second
	// longestCatchUp keeps a repair that cannot end from keeping the strong logs' leaders away from home for good.
	longestCatchUp = 5 * time.Minute
)

// catchUp is a spell of work on what this node has missed.
type catchUp struct{ beganAt, calmFrom time.Duration }

// goesOn takes what the node is doing now, and reports whether it counts as catching up.
func (c *catchUp) goesOn(now time.Duration, cutOff, busy bool) bool {
	if cutOff || now >= c.calmFrom {
		c.beganAt = now
	}
	if cutOff || busy {
		c.calmFrom = now + calmAfter
	}
	return now < c.calmFrom && now-c.beganAt < longestCatchUp
}

// tickCatchUp tells peers whether this node is catching up. One that is cut off says so
// already, since it is offered the lead on its first frame, before it knows what it lacks.
func (n *Node) tickCatchUp() {
	cutOff, busy := true, slices.ContainsFunc(n.held, (*replica.Replica).CatchingUp)
	for _, other := range n.region.Others() {
		if !n.misses(other) {
			cutOff, busy = false, busy || n.behind(other) > farBehind
		}
	}
	goesOn := n.catchUp.goesOn(n.Clock.Elapsed(), cutOff, busy)
	n.Peers.SetCatchingUp(goesOn || slices.ContainsFunc(n.held, inLongRepair))
}

func inLongRepair(held *replica.Replica) bool {
	logs := held.Logs()
	return slices.ContainsFunc(logs[:], (*consensus.Group).InLongRepair)
}

// misses reports whether a whole region is silent. A node that holds nothing talks to no other region, and so misses none.
func (n *Node) misses(region hlc.Region) bool {
	return n.holdsAny && !slices.ContainsFunc(n.Peers.Neighbours(), func(id topology.NodeID) bool {
		return n.Cluster.Nodes[id].Region == region && n.hears(id)
	})
}

// hears allows for a dozing peer, which is excused only at ticks. A report may fall between two.
func (n *Node) hears(id topology.NodeID) bool { return n.Peers.Alive(id) || n.Peers.Dozing(id) }
