package transport

import (
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// A machine whose name has been given to another may boot again at its old address. Nobody sends to it, but it can still call,
// and each of its calls would end the connection of the node that now has the name.
//
// So a name belongs to the process that answers at its address, for as long as that one is also heard. Another caller is
// refused only then. A node that starts again is therefore kept out for nameHeldFor at most, and not at all once its last connection has closed.

// nameHeldFor is several times the gap between the frames of a node that rests.
const nameHeldFor = 2 * time.Second

var errNamesake = errors.New("another process of the calling node's name answers at that name's address; stop the one that was removed or replaced")

// noteAnswerer records which process answered a call to a peer's address.
func (e *Endpoint) noteAnswerer(peer topology.NodeID, process string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.answerers[peer] = process
}

// holdName is called whenever a connection shows that its process is running.
func (e *Endpoint) holdName(connection *accepted) {
	connection.heldUntil.Store(int64(time.Since(e.startedAt) + nameHeldFor))
}

func (e *Endpoint) checkNoNamesake(peer topology.NodeID, process string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, holder := range e.inbound[peer] {
		heard := time.Since(e.startedAt) < time.Duration(holder.heldUntil.Load())
		if heard && holder.process != process && holder.process == e.answerers[peer] {
			return errNamesake
		}
	}
	return nil
}
