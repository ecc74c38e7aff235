package host

import (
	"context"
	"slices"
	"sync"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/config"
)

// unlistedMachines implements consensus.Unlisted.
type unlistedMachines struct {
	host *host
	// struck has the names that an operator has given up. As any strike does, that lasts until the machine is heard.
	struck sync.Map
}

func (u *unlistedMachines) Names() (names []string) {
	layout := u.host.layout.Load()
	for _, node := range u.host.Config.Nodes {
		if layout != nil && layout.Find(node.Name) == topology.Nobody {
			names = append(names, node.Name)
		}
	}
	return names
}

func (u *unlistedMachines) Ask(name string, log peers.Address, done func(*recovery.Copy)) {
	nodes := u.host.Config.Nodes
	asked := nodes[slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == name })]
	go func() {
		theirs := u.host.askForCopy(name, asked.Peer, copyQuestion{Log: &log, Unlisted: true})
		if theirs != nil {
			u.struck.Delete(name)
			u.takeMapOf(asked)
		} else if _, struck := u.struck.Load(name); struck {
			theirs = new(recovery.Copy)
		}
		done(theirs)
	}()
}

// takeMapOf ends the wait for a machine that has been a member, if its map is a later one of this history.
func (u *unlistedMachines) takeMapOf(machine config.Node) {
	h := u.host
	if later := h.keeper.MapOfUnlisted(context.Background(), h.dialReachable(h.layout.Load()), machine); later != nil {
		h.Logger.Info("taking the later shard map of a machine that this node's map lacks", "from", machine.Name)
		l := h.laneOf(directory.Shard)
		l.loop.try(func() { l.core.TakeMap(later) })
	}
}

func (u *unlistedMachines) Strike(name string) bool {
	known := slices.Contains(u.Names(), name)
	if known {
		u.struck.Store(name, true)
	}
	return known
}
