package host

import (
	"context"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// unlistedPatience lets the map that adds a machine arrive in the usual way. It also paces the questions that callers can cause.
const unlistedPatience = time.Second

// noteUnlisted drops a caller if another is waiting. A member calls again.
func (h *host) noteUnlisted(name, address string) {
	select {
	case h.unlisted <- config.Node{Name: name, Peer: address}:
	default:
	}
}

// watchForSuccessors gives the core a map that no machine which it knows is left to bring.
func (h *host) watchForSuccessors(ctx context.Context) {
	// The book would keep the name of every host that any caller had given.
	dial := transport.Dialer(h.keyring)
	for {
		var caller config.Node
		select {
		case <-ctx.Done():
			return
		case caller = <-h.unlisted:
		}
		time.Sleep(unlistedPatience)
		if h.layout.Load().Find(caller.Name) != topology.Nobody {
			continue
		}
		if later := h.keeper.MapOfSuccessors(ctx, dial, caller); later != nil {
			h.Logger.Info("the machines that this node knew have been replaced; taking their successors' shard map", "from", caller.Name)
			l := h.laneOf(directory.Shard)
			l.loop.try(func() { l.core.TakeMap(later) })
		}
	}
}
