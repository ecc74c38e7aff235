package peers

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Two nodes are linked while frames pass directly between them both ways. Every frame says with whom its sender
// is linked, so a node that has lost a link knows who can pass its frames on. A frame is passed on once at most.

// nodeSet has a bit for each node.
type nodeSet []byte

func (s nodeSet) has(id topology.NodeID) bool { return int(id/8) < len(s) && s[id/8]&(1<<(id%8)) != 0 }

// A node that has had nothing from a neighbour, by any route, for deafAfter says so in its frames to it, and the neighbour takes
// those for silence. Otherwise it would go on counting on a node that can answer nothing that it is asked.
// The time outlasts the silence with which a lag of some seconds begins.
const deafAfter = 4 * time.Second

func (p *knowledge) noteLinks() {
	p.links = append(p.links[:0], make(nodeSet, (len(p.all)+7)/8)...)
	for _, id := range p.neighbours {
		other := &p.all[id]
		if other.unheard = p.clock.Since(max(other.spokeAt, other.metAt)) > deafAfter; p.linked(id) {
			p.links[id/8] |= 1 << (id % 8)
		}
	}
}

// linkTimeout is how long a link may be silent before it counts as down.
func (o *peer) linkTimeout() time.Duration { return max(280*time.Millisecond, 2*o.pingEvery) }

func (p *knowledge) linked(id topology.NodeID) bool {
	return p.clock.Since(p.all[id].linkAt) < p.all[id].linkTimeout() || p.linkDozes(id)
}

// linkDozes reports whether a link's silence is excused. Ticks move its times on, but those of a node
// that rests are further apart than a link may be silent, and a request may come between two.
func (p *knowledge) linkDozes(id topology.NodeID) bool {
	return p.all[id].spokeDirectly && p.Dozing(id)
}

// Reaches reports whether a node's link with this one works both ways, or there is a way round it.
func (p *knowledge) Reaches(id topology.NodeID) bool { return p.linked(id) || p.route(id) != id }

// LinkedDirectly reports whether frames pass both ways between this node and another, with none between.
func (p *knowledge) LinkedDirectly(id topology.NodeID) bool { return p.linked(id) }

// Detours reports whether frames for a node go by way of another.
func (p *knowledge) Detours(id topology.NodeID) bool { return p.route(id) != id }

// route picks the first hop towards a peer. That is the peer itself, unless the link is down and there is a way round.
func (p *knowledge) route(to topology.NodeID) topology.NodeID {
	here, there := p.regionOf(p.self), p.regionOf(to)
	patience, regions := p.all[to].linkTimeout(), make([]hlc.Region, 0, hlc.Regions)
	if here == there {
		// A change of route reorders frames, and a leader drops the commands in one that was overtaken.
		// So this waits until every other node would have said that it has lost a peer that has merely stalled.
		// The frames stay in the region: a machine that none of it reaches is better taken for dead.
		patience, regions = 2*patience, append(regions, here)
	} else {
		// Most often it is the two regions that are cut apart, and their other nodes have yet to say so.
		regions = append(regions, here.Third(there), here, there)
	}
	if p.clock.Since(p.all[to].linkAt) < patience || p.linkDozes(to) {
		return to
	}
	// A neighbour that is unwell may be slow, but it may be the only one left.
	for _, minHealth := range [...]Health{Convalescent, Unwell} {
		for _, region := range regions {
			if via, found := p.relayIn(region, to, minHealth); found {
				return via
			}
		}
	}
	return to
}

// relayIn returns a neighbour in a region that is linked with both this node and a peer. Different nodes pick different ones.
func (p *knowledge) relayIn(region hlc.Region, to topology.NodeID, minHealth Health) (via topology.NodeID, found bool) {
	for offset := range p.neighbours {
		via = p.neighbours[(int(p.self)+offset)%len(p.neighbours)]
		if p.regionOf(via) == region && p.all[via].links.has(to) && p.linked(via) && p.all[via].health >= minHealth {
			return via, true
		}
	}
	return topology.Nobody, false
}
