package peers

import (
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// A node is tethered if it is linked with neither another region nor most of its own, while this one is linked abroad.
// It still works, by way of the few that it has, but to the cluster it is lost at the very moment that they are.

// noteTethered looks only at the nodes of this region with which this one shares a shard.
func (p *knowledge) noteTethered() {
	for _, id := range p.neighbours {
		other := &p.all[id]
		heardAtHome := other.pingEvery == regionalPing && p.clock.Since(other.heardAt) < lostAfter
		tethered := heardAtHome && p.vitals.abroad && !other.abroad && !p.linkedWithMost(id)
		if tethered && !other.tethered {
			other.tetheredAt = p.clock.Elapsed()
		}
		other.tethered = tethered
	}
}

func (p *knowledge) linkedWithMost(id topology.NodeID) bool {
	living, linked := 0, 0
	for _, neighbour := range p.cluster.NodesIn(p.regionOf(id)) {
		switch {
		case neighbour == id || p.all[id].links.has(neighbour):
			living, linked = living+1, linked+1
		case !p.cluster.Nodes[neighbour].Dead:
			living++
		}
	}
	return linked > living/2
}

// TetheredFor returns how long a node of this region has been tethered, or zero.
func (p *knowledge) TetheredFor(id topology.NodeID) time.Duration {
	if int(id) >= len(p.all) || !p.all[id].tethered {
		return 0
	}
	return p.clock.Since(p.all[id].tetheredAt)
}
