package host

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
)

// RegionView implements server.Backend. It is empty if the core has stalled.
func (h *host) RegionView() (view topology.RegionView) {
	h.loop.try(func() { view = h.core.RegionView() })
	return view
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
