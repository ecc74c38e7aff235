package host

import (
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/topology"
)

var errRemoved = command.Errorf(command.NoQuorum,
	"this node was removed from its cluster; use another, and take this one out of the configuration")

// removal knows whether this node has been removed. Members tell a removed node nothing but that, so
// its map and its data stay as they were. It turns clients away rather than answer from them for ever.
type removal struct {
	removed atomic.Bool

	mutex sync.Mutex
	// version is that of the latest map known of, whether this node has it or was only refused by it.
	version uint64
}

// learn takes what one version of the map says of this node, and reports whether that is news.
func (r *removal) learn(version uint64, removed bool) (changed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if version < r.version {
		return false
	}
	r.version = version
	return r.removed.Swap(removed) != removed
}

// noteRemoved is called when a peer refuses this node because of its map.
func (h *host) noteRemoved(mapVersion uint64) { h.learnOfRemoval(mapVersion, true) }

func (h *host) noteOwnState(layout *topology.Map) {
	h.learnOfRemoval(layout.Version, layout.Nodes[h.self].State == topology.Removed)
}

func (h *host) learnOfRemoval(mapVersion uint64, removed bool) {
	changed := h.removal.learn(mapVersion, removed)
	if changed && removed {
		h.Logger.Warn("this node was removed from its cluster, and turns clients away; stop it, or run `tidemark add`")
	}
}
