package identity

import (
	"context"
	"crypto/subtle"
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// MapOfSuccessors is for a running node that is called by one which its map lacks. If all the machines that it knows abroad were
// replaced while it was away, no frame will ever bring it a later map. This returns the caller's, or nil if that must not be taken.
//
// It believes only machines that show the cluster's secret, and so have been members, and whose removal it has not heard of.
// That is just the trust which it already gives to those in its own map.
func (k *Keeper) MapOfSuccessors(ctx context.Context, dial transport.DialFunc, caller config.Node) *topology.Map {
	own := k.Current()
	home := own.Map.Nodes[own.Map.Find(k.name)].Region
	known := k.backingOf(ctx, dial, own.Map, func(*topology.Map) bool { return true })
	if others := home.Others(); known.Common[others[0]] || known.Common[others[1]] {
		return nil
	}
	offered := ask(ctx, dial, caller, question{})
	if !own.believes(offered) || !k.mayFollow(offered.identity) || offered.identity.Map.Version <= own.Map.Version {
		return nil
	}
	later := offered.identity.Map
	backing := k.backingOf(ctx, dial, later, func(theirs *topology.Map) bool { return theirs.Version == later.Version })
	if !slices.Contains(backing.Common[:], true) || !own.Map.Yields(home, later, backing) {
		return nil
	}
	return later
}

// MapOfUnlisted is for a running node whose configuration names a machine that its map lacks. It returns that
// machine's map if the node would take it as it starts, and otherwise nil.
func (k *Keeper) MapOfUnlisted(ctx context.Context, dial transport.DialFunc, unlisted config.Node) *topology.Map {
	own, offered := k.Current(), ask(ctx, dial, unlisted, question{})
	if !own.believes(offered) || !k.mayFollow(offered.identity) || offered.identity.Map.Version <= own.Map.Version ||
		!k.mayTake(ctx, dial, offered, []answer{{name: k.name, identity: own}}) {
		return nil
	}
	return offered.identity.Map
}

func (i *Identity) believes(other answer) bool {
	theirs := other.identity
	state, _ := i.stateOf(other.name)
	return theirs != nil && theirs.ID == i.ID && theirs.Map != nil && state != topology.Removed &&
		subtle.ConstantTimeCompare(theirs.DigestKey[:], i.DigestKey[:]) == 1
}

// backingOf asks a map's members for theirs, and counts those that are believed and have one that backs it.
func (k *Keeper) backingOf(ctx context.Context, dial transport.DialFunc, layout *topology.Map, backs func(*topology.Map) bool) topology.Backing {
	var members []config.Node
	for _, node := range k.config.Readdress(layout).Nodes {
		if node.State != topology.Removed && node.Name != k.name {
			members = append(members, config.Node{Name: node.Name, Peer: node.PeerAddress})
		}
	}
	own, backers := k.Current(), map[string]bool{}
	for _, other := range briefSurvey(ctx, dial, members) {
		backers[other.name] = own.believes(other) && backs(other.identity.Map)
	}
	return layout.Backing(func(id topology.NodeID) bool { return backers[layout.Name(id)] })
}
