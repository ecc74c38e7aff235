package topology

import (
	"slices"

	"github.com/quayside/tidemark/internal/hlc"
)

// Abandoned lists the machines whose copies would be out of reach if a cluster went straight from this map to a later one, which bearer has.
//
// A log that starts again hears no machine that its map has removed, and waits for none that it calls dead. That does no harm while
// most of the machines that ran the log are still its members, or if the log has moved off them. But a later map does not show that it
// has: the map may be of a history that was given up, and those machines may have served ever since. So a machine is abandoned if the
// later map has taken a shard from it and removed it, or calls it dead, and has taken that shard from most of its holders in some region.
// The bearer counts among those, since its disk would then be of that history too.
//
// No map abandons a machine of the one that it was made from.
func (m *Map) Abandoned(later *Map, bearer NodeID) []NodeID {
	return m.abandonedAmong(later, bearer, m.Holders)
}

// abandonedAmong looks only at some of each shard's holders.
func (m *Map) abandonedAmong(later *Map, bearer NodeID, holders func(ShardID) []NodeID) (machines []NodeID) {
	for shard := range ShardID(min(len(m.Shards), len(later.Shards))) {
		var gone [hlc.Regions]int
		var unheard []NodeID
		stay, moved := later.Holders(shard), false
		for _, id := range holders(shard) {
			stays := slices.Contains(stay, id)
			if region := m.Nodes[id].Region; !stays || id == bearer {
				gone[region]++
				moved = moved || gone[region] > m.Copies(id)/2
			}
			if stays {
				continue
			}
			// A leaver that is dead is dropped by the very next map, once the move has ended.
			if int(id) >= len(later.Nodes) || later.Nodes[id].State == Removed || later.Nodes[id].Dead && !slices.Contains(m.Shards[shard].Leaving, id) {
				unheard = append(unheard, id)
			}
		}
		if moved {
			machines = append(machines, unheard...)
		}
	}
	slices.Sort(machines)
	return slices.Compact(machines)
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
// map stays on the disk that brought it back. Two are enough if none of the machines is of the node's own region, whose copies then
// stay in reach. That is all that a region can have missed while it was away, since its shards do not move without it, and any strong
// quorum that it could join has two machines abroad. To give up its own region's copies, it needs the word of that region or of both others.
// The bearer of a map that two have does not count as gone, or one missed removal would keep a node out in a cut.
func (m *Map) Yields(home hlc.Region, later *Map, backing Backing) bool {
	if others := home.Others(); backing.Common[home] || backing.Common[others[0]] && backing.Common[others[1]] {
		return true
	}
	atHome := func(shard ShardID) []NodeID { return m.HoldersIn(shard, home) }
	return backing.Seconded && len(m.abandonedAmong(later, Nobody, atHome)) == 0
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
