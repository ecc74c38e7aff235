package host

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

var errRemoved = command.Errorf(command.NoQuorum,
	"this node was removed from its cluster; use another, and take this one out of the configuration")

// refusalsBelieved is how many peers must say that this node was removed. One alone may be on a disk whose map was given up.
const refusalsBelieved = 2

// removal knows whether this node has been removed. Members tell a removed node nothing but that, so
// its map and its data stay as they were. It turns clients away rather than answer from them for ever.
type removal struct {
	removed atomic.Bool

	mutex sync.Mutex
	// version is that of this node's own map, and byOwnMap what that says.
	version  uint64
	byOwnMap bool
	// refusals has the version of the map by which each peer last refused this node, while that is later than its own.
	refusals map[topology.NodeID]uint64
}

// follow takes what this node's own map says of it, and reports whether that is news of its removal.
func (r *removal) follow(version uint64, removed bool) (news bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.version, r.byOwnMap = version, removed
	return r.judge()
}

// refuse is follow for the word of a peer.
func (r *removal) refuse(peer topology.NodeID, version uint64) (news bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refusals == nil {
		r.refusals = map[topology.NodeID]uint64{}
	}
	r.refusals[peer] = version
	return r.judge()
}

func (r *removal) judge() (news bool) {
	maps.DeleteFunc(r.refusals, func(_ topology.NodeID, version uint64) bool { return version <= r.version })
	removed := r.byOwnMap || len(r.refusals) >= refusalsBelieved
	return !r.removed.Swap(removed) && removed
}

// noteRemoved is called when a peer refuses this node because of its map.
func (h *host) noteRemoved(peer topology.NodeID, mapVersion uint64) {
	h.warnOfRemoval(h.removal.refuse(peer, mapVersion))
}

func (h *host) noteOwnState(layout *topology.Map) {
	h.warnOfRemoval(h.removal.follow(layout.Version, layout.Nodes[h.self].State == topology.Removed))
}

func (h *host) warnOfRemoval(news bool) {
	if news {
		h.Logger.Warn("this node was removed from its cluster, and turns clients away; stop it, or run `tidemark add`")
	}
}
