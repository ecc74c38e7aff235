package identity

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// witnesses picks a few peers at random, so that a large cluster does not keep asking all to all. It returns the others too.
func (k *Keeper) witnesses() (few, rest []config.Node) {
	const count = 8
	own := k.Current()
	peers := slices.DeleteFunc(slices.Clone(k.config.Nodes), func(node config.Node) bool {
		state, _ := own.stateOf(node.Name)
		return node.Name == k.name || state == topology.Removed
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(count, len(peers))], peers[min(count, len(peers)):]
}

// mayTake reports whether a peer's map, which lists this node, abandons no machine of the earlier ones, or is on enough disks to be taken all the same.
// Only a node that has missed a whole move, or meets one that has, or is empty and is offered a map that could abandon one, comes to ask every machine.
func (k *Keeper) mayTake(ctx context.Context, dial transport.DialFunc, offered answer, earlier []answer) bool {
	found, layout := offered.identity, offered.identity.Map
	abandoned := func(other answer) bool {
		theirs := other.identity
		return theirs != nil && theirs.ID == found.ID && theirs.Map.WellFormed() && len(theirs.Map.Abandoned(layout)) > 0
	}
	// An empty node has no map of its own to hold against this one, and would be a second disk for it. Those who
	// object may be the very machines that the map has removed, whose answers it has so far left out.
	gone := func(node topology.Node) bool { return node.State == topology.Removed || node.Dead }
	unsure := k.Current() == nil && slices.ContainsFunc(layout.Nodes, gone)
	if !slices.ContainsFunc(earlier, abandoned) && !unsure {
		return true
	}
	others := slices.DeleteFunc(slices.Clone(k.config.Nodes), func(node config.Node) bool { return node.Name == k.name })
	answers, hasIt := briefSurvey(ctx, dial, others), map[string]bool{}
	for _, other := range answers {
		if theirs := other.identity; theirs != nil && theirs.ID == found.ID && theirs.Map != nil && theirs.Map.Version == layout.Version {
			hasIt[other.name] = true
		}
	}
	backing := layout.Backing(func(id topology.NodeID) bool { return hasIt[layout.Name(id)] })
	// An objection counts even if it is slow to come.
	if unsure && !backing.Seconded && (k.noteObjectors(survey(ctx, dial, others), abandoned) > 0 || ctx.Err() != nil) {
		return false
	}
	refuses := func(other answer) bool {
		return abandoned(other) && !other.identity.Map.Yields(layout.Nodes[layout.Find(k.name)].Region, layout, backing)
	}
	if !slices.ContainsFunc(earlier, refuses) {
		return true
	}
	objectors := k.noteObjectors(answers, refuses)
	if k.Current() != nil || !slices.Contains(backing.Common[:], true) || objectors == 0 {
		return false
	}
	// An empty node has no history of its own to defend, and old disks must not keep it from a region's map. It takes two
	// whose history has gone another way. Any others that have served since are still asked by each log that starts again.
	rivals := slices.DeleteFunc(answers, func(other answer) bool { return !refuses(other) || layout.Knows(other.identity.Map) })
	return len(rivals) < 2
}

// noteObjectors returns how many of the answers object to a map.
func (k *Keeper) noteObjectors(answers []answer, objects func(answer) bool) int {
	var names []string
	for _, other := range answers {
		if objects(other) {
			names = append(names, other.name)
		}
	}
	k.objectors.Store(&names)
	return len(names)
}

// Objectors names the machines whose earlier maps last kept Await from taking the latest.
func (k *Keeper) Objectors() []string {
	if names := k.objectors.Load(); names != nil {
		return *names
	}
	return nil
}

// withoutRemoved drops the answers of the nodes that the others call removed at least as often as not. A
// removed machine may still be in the configuration, and could otherwise hand out a map and keys of its own.
func withoutRemoved(answers []answer) []answer {
	return slices.DeleteFunc(slices.Clone(answers), func(judged answer) bool {
		removed, member := 0, 0
		for _, other := range answers {
			state, listed := other.identity.stateOf(judged.name)
			switch {
			case other.name == judged.name || !listed:
			case state == topology.Removed:
				removed++
			default:
				member++
			}
		}
		return removed > 0 && removed >= member
	})
}

// commonest returns the id that most answers have, the earliest in a tie, and who has it.
func commonest(answers []answer) (id string, holders []string) {
	names := map[string][]string{}
	for _, answer := range answers {
		if answer.identity != nil {
			names[answer.identity.ID] = append(names[answer.identity.ID], answer.name)
		}
	}
	for _, answer := range answers {
		if answer.identity != nil && len(names[answer.identity.ID]) > len(holders) {
			id, holders = answer.identity.ID, names[answer.identity.ID]
		}
	}
	return id, holders
}

// latest returns the answer that has a cluster's latest map. Its identity is nil if no answer has a map.
func latest(answers []answer, id string) (found answer) {
	for _, answer := range answers {
		theirs := answer.identity
		if theirs == nil || theirs.ID != id || theirs.Map == nil {
			continue
		}
		if found.identity == nil || theirs.Map.Version > found.identity.Map.Version {
			found = answer
		}
	}
	return found
}
