package host

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/topology"
)

// RegionView implements server.Backend. It is empty if a lane has stalled.
func (h *host) RegionView() topology.RegionView {
	views := make([]topology.RegionView, len(h.lanes))
	answered := h.tryLanes(func(core *node.Node) { views[core.Lane()] = core.RegionView() })
	if !answered {
		return topology.RegionView{}
	}
	whole := views[0]
	for shard := range topology.ShardID(len(whole.Leaders)) {
		whole.Leaders[shard] = views[h.core.LaneOf(shard).Lane()].Leaders[shard]
	}
	return whole
}

// Elsewhere implements server.Backend.
func (h *host) Elsewhere() []topology.NodeID {
	if !h.removal.removed.Load() && !h.watchdog.withdrawn() && !h.stuck.Load() {
		return h.core.Peers.Elsewhere()
	}
	layout := h.layout.Load()
	return slices.DeleteFunc(layout.NodesIn(layout.Nodes[h.self].Region), func(id topology.NodeID) bool {
		return id == h.self || layout.Nodes[id].Dead
	})
}
