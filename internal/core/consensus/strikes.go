package consensus

import (
	"maps"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// strikes returns what this process says of its strikes, to a probe or a census.
func (h *Host) strikes() recovery.Strikes {
	if len(h.Struck) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(h.Struck))
}

// struckByAnyMember lets a proposer that missed an order act on another member's. It never lists that strike as its own,
// and so is no witness of it: the strike ends with the last process that the operator told.
func (g *Group) struckByAnyMember(machine topology.NodeID) bool {
	return g.Struck[machine] || slices.ContainsFunc(g.config.Roster, func(other topology.NodeID) bool {
		return slices.Contains(g.member.rejoin.answers[other].Strikes, machine) && g.Peers.Alive(other)
	})
}
