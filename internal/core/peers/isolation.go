package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// This file judges which nodes clients should be steered away from. That is only advice.
// It also says which side of a split region may go on without the other's shards, on which PARTIAL depends.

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

// BrieflyIsolatedWithin reports whether this node has lately seemed isolated, though clients are not being steered away from it.
func (p *Peers) BrieflyIsolatedWithin(span time.Duration) bool {
	return p.SeemedIsolatedWithin(span) && p.Elsewhere() == nil
}

// SeemedIsolatedWithin reports whether this node has lately heard too few of its region, who do not seem dead.
func (p *knowledge) SeemedIsolatedWithin(span time.Duration) bool {
	return p.vitals.isolatedAt != 0 && p.clock.Since(p.vitals.isolatedAt) < span
}

func (p *knowledge) noteIsolation() {
	if p.isolatedFrom(p.Alive) != nil {
		p.vitals.isolatedAt = p.clock.Elapsed()
	}
	silent := p.isolatedFrom(func(id topology.NodeID) bool { return p.Silence(id) < lostAfter })
	if silent == nil {
		p.elsewhere.Store(nil)
		return
	}
	published := silent // so that only an isolated node's list goes to the heap
	p.elsewhere.Store(&published)
}

// isolatedFrom lists the silent nodes of this region if this one hears no majority of it, unless they seem dead.
// They do if another region can be heard and has lost them too. The survivor is then the best that clients can get.
func (p *knowledge) isolatedFrom(hears func(topology.NodeID) bool) (silent []topology.NodeID) {
	heard := 1
	for _, id := range p.neighbours {
		switch {
		case !p.Near(id):
		case hears(id):
			heard++
		case !p.cluster.Nodes[id].Dead:
			silent = append(silent, id)
		}
	}
	if heard > len(silent) || p.lostAbroadToo(silent, hears) {
		return nil
	}
	return silent
}

// lostAbroadToo reports whether this node hears another region, and nobody there is linked with these nodes.
func (p *knowledge) lostAbroadToo(ids []topology.NodeID, hears func(topology.NodeID) bool) bool {
	hearsAbroad := false
	for _, witness := range p.neighbours {
		if p.Near(witness) || !hears(witness) {
			continue
		}
		hearsAbroad = true
		if slices.ContainsFunc(ids, p.all[witness].links.has) {
			return false
		}
	}
	return hearsAbroad
}

// MayPassShards reports whether this node's side of its region may show writes that the shards which it cannot hear lack.
// No node on another side then finds this one to be GoneForAll: either that side is no majority, or it hears of this one from abroad.
func (p *knowledge) MayPassShards() bool { return p.marginAtHome() >= 0 || p.HearsEveryRegion() }

// GoneForAll reports whether a node of this region is dead, or else on a side of it that may not pass shards.
func (p *knowledge) GoneForAll(id topology.NodeID) bool {
	hearsAbroad := false
	for _, witness := range p.neighbours {
		if p.hearsOf(witness) {
			if witness == id || p.all[witness].links.has(id) {
				return false
			}
			hearsAbroad = hearsAbroad || !p.Near(witness)
		}
	}
	return hearsAbroad && p.marginAtHome() > 0
}

func (p *knowledge) hearsOf(id topology.NodeID) bool { return p.Alive(id) || p.Dozing(id) }

// marginAtHome is by how many the nodes of this region that are heard outnumber the silent ones.
func (p *knowledge) marginAtHome() int {
	margin := 1
	for _, id := range p.neighbours {
		switch {
		case !p.Near(id):
		case p.hearsOf(id):
			margin++
		case !p.cluster.Nodes[id].Dead:
			margin--
		}
	}
	return margin
}
