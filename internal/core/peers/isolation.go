package peers

import (
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// This file judges which nodes clients should be steered away from. It is only advice: the core does not act on it.

// lostAfter outlasts an election, and the silence with which a lag of a second or two begins.
const lostAfter = 3 * time.Second

// Lost reports whether a node of this region has stopped, or has for some seconds been silent or hung.
func (p *knowledge) Lost(id topology.NodeID) bool {
	return id != p.self && (p.Disconnected(id) || p.Absence(id) >= lostAfter)
}

// Elsewhere returns nil unless this node is isolated from its region. It then lists the region's nodes that it
// cannot hear, which are the likeliest to be serving. Any goroutine may call it, and none may change the list.
func (p *Peers) Elsewhere() []topology.NodeID {
	if list := p.shared.knowledge.elsewhere.Load(); list != nil {
		return *list
	}
	return nil
}

// noteIsolation finds this node isolated if it hears no majority of its region, unless the silent ones seem dead.
// They do if another region can be heard and has lost them too. The survivor is then the best that clients can get.
func (p *knowledge) noteIsolation() {
	var silent []topology.NodeID
	heard := 1
	for _, id := range p.neighbours {
		switch {
		case !p.Near(id):
		case p.Silence(id) < lostAfter:
			heard++
		case !p.cluster.Nodes[id].Dead:
			silent = append(silent, id)
		}
	}
	if heard > len(silent) || p.lostAbroadToo(silent) {
		p.elsewhere.Store(nil)
		return
	}
	published := silent // so that only an isolated node's list goes to the heap
	p.elsewhere.Store(&published)
}

// lostAbroadToo reports whether this node hears another region, and nobody there is linked with these nodes.
func (p *knowledge) lostAbroadToo(ids []topology.NodeID) bool {
	hearsAbroad := false
	for _, witness := range p.neighbours {
		if p.Near(witness) || p.Silence(witness) >= lostAfter {
			continue
		}
		hearsAbroad = true
		for _, id := range ids {
			if p.all[witness].links.has(id) {
				return false
			}
		}
	}
	return hearsAbroad
}
