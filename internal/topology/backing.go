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
func (m *Map) Abandoned(later *Map, bearer NodeID) (machines []NodeID) {
	for shard := range ShardID(min(len(m.Shards), len(later.Shards))) {
		var gone [hlc.Regions]int
		var unheard []NodeID
		stay, moved := later.Holders(shard), false
		for _, id := range m.Holders(shard) {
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

// CommonIn reports whether most of a region's usable machines have this map, and at least two.
func (m *Map) CommonIn(region hlc.Region, hasIt func(NodeID) bool) bool {
	usable := slices.DeleteFunc(m.NodesIn(region), func(id NodeID) bool { return !m.Nodes[id].Usable() })
	needed := max(2, len(usable)/2+1)
	return len(slices.DeleteFunc(usable, func(id NodeID) bool { return !hasIt(id) })) >= needed
}

// Backed reports whether a map is on enough disks for a node of some region to take it, though it abandons machines.
//
// It must be common in that region, or in both others. Every node of the present history finds the same machines abandoned by a map that was given
// up, so that map stays on the disks that brought it back. A node that has merely been away finds the present map everywhere, and needs no leader for that.
func Backed(home hlc.Region, commonIn func(hlc.Region) bool) bool {
	others := home.Others()
	return commonIn(home) || commonIn(others[0]) && commonIn(others[1])
}
