package transport

import (
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// removedRedialInterval keeps a removed node that was left running from busying
// the members with handshakes. It still dials, since it may be added again.
const removedRedialInterval = 500 * time.Millisecond

// removedError is the refusal of a node that the map calls removed.
type removedError struct{ mapVersion uint64 }

func (removedError) Error() string {
	return "the calling node was removed from the cluster; stop it, or take it back with `tidemark add`"
}

func (m *membership) removed(id topology.NodeID) bool {
	return m.layout.Nodes[id].State == topology.Removed
}

// checkNotRemoved passes any name that the map lacks, as a new node's is until it is added.
func (e *Endpoint) checkNotRemoved(name string) error {
	joined := e.membership.Load()
	if joined == nil {
		return nil
	}
	id := joined.layout.Find(name)
	if id != topology.Nobody && joined.removed(id) {
		return removedError{joined.layout.Version}
	}
	return nil
}

// hangUpOnRemoved closes the connections that removed nodes have opened. The membership
// must already be stored, so that admit refuses any that are still in their handshakes.
func (e *Endpoint) hangUpOnRemoved(joined *membership) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for id, connections := range e.inbound {
		if joined.removed(id) {
			closeAll(connections)
			delete(e.inbound, id)
		}
	}
}
