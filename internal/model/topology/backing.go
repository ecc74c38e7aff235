package topology

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// Abandoned lists the machines whose copies would be out of reach if a cluster went straight from this map to a later one.
//
// A log that starts again hears no machine that its map has removed, and seldom waits for one that it calls dead. That does no harm
// if the log has moved off the machine. But a later map does not show that it has: the map may be of a history that was given up, and
// the machine may have served ever since. So a machine is abandoned if the later map has taken a shard from it, and has removed it or calls it dead.
//
// No map abandons a machine of the one that it was made from.
func (m *Map) Abandoned(later *Map) (machines []NodeID) {
	for shard := range ShardID(min(len(m.Shards), len(later.Shards))) {
		for _, id := range m.Holders(shard) {
			if m.abandons(later, id, shard) {
				machines = append(machines, id)
			}
		}
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// abandons reports whether a later map abandons one holder of one shard.
func (m *Map) abandons(later *Map, id NodeID, shard ShardID) bool {
	if int(id) >= len(later.Nodes) {
		return true
	}
	// A leaver that is dead is dropped by the very next map, once the move has ended.
	unheard := later.Nodes[id].State == Removed || later.Nodes[id].Dead && !slices.Contains(m.Shards[shard].Leaving, id)
	return unheard && !later.Holds(id, shard)
}

// abandonsQuorumIn reports whether a later map has taken some shard from most of its holders in a region, and abandons one of those.
func (m *Map) abandonsQuorumIn(region hlc.Region, later *Map) bool {
	for shard := range ShardID(min(len(m.Shards), len(later.Shards))) {
		stay := later.HoldersIn(shard, region)
		gone := slices.DeleteFunc(slices.Clone(m.HoldersIn(shard, region)), func(id NodeID) bool { return slices.Contains(stay, id) })
		if len(gone) > len(m.Shards[shard].Rosters[region])/2 && slices.ContainsFunc(gone, func(id NodeID) bool { return m.abandons(later, id, shard) }) {
			return true
		}
	}
	return false
}

// Backing says how many disks have a map.
type Backing struct {
	// Seconded means that two machines have it at least.
	Seconded bool
	// Common is true for each region in which most of the usable machines have it, and at least two.
	Common [hlc.Regions]bool
}

// Backing counts the machines that have this map.
func (m *Map) Backing(hasIt func(NodeID) bool) (backing Backing) {
	everywhere := 0
	for region := range hlc.Region(hlc.Regions) {
		usable, backers := 0, 0
		for _, id := range m.NodesIn(region) {
			has := hasIt(id)
			if has {
				everywhere++
			}
			if m.Nodes[id].Usable() {
				if usable++; has {
					backers++
				}
			}
		}
		backing.Common[region] = backers >= max(2, usable/2+1)
	}
	backing.Seconded = everywhere >= 2
	return backing
}

// Yields reports whether a node of some region, which has this map, may take a later one though that abandons machines.
//
// One disk is never enough. Every node of the present history finds the same machines abandoned by a map that was given up, so that
// map stays on the disk that brought it back. Two are enough if every quorum that the node's own region had is still within reach.
// That covers all that a region can have missed while it was away, since its shards do not move without it, and any strong quorum that
// it could join has two machines abroad. To give up a quorum of its own region's copies, it needs the word of that region or of both others.
func (m *Map) Yields(home hlc.Region, later *Map, backing Backing) bool {
	if others := home.Others(); backing.Common[home] || backing.Common[others[0]] && backing.Common[others[1]] {
		return true
	}
	return backing.Seconded && !m.abandonsQuorumIn(home, later)
}

// SameHoldersIn reports whether two maps give every shard to the same machines of a region.
func (m *Map) SameHoldersIn(region hlc.Region, other *Map) bool {
	for shard := range ShardID(min(len(m.Shards), len(other.Shards))) {
		if !slices.Equal(m.HoldersIn(shard, region), other.HoldersIn(shard, region)) {
			return false
		}
	}
	return len(m.Shards) == len(other.Shards)
}
