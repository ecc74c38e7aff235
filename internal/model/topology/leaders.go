package topology

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// SharesLeader reports whether one node should lead all the shards in a region, which is so if they all have the same
// holders there. Every holder applies every write whoever leads, so spreading the leads would even out little, and each
// leader's rounds cost frames and syncs of their own (journal/one-leader.md).
//
// An earlier release would hand the leads back, so this waits for the upgrade.
func (m *Map) SharesLeader(region hlc.Region) bool {
	first := m.Shards[0].Rosters[region]
	isOutsider := func(id NodeID) bool { return !slices.Contains(first, id) }
	differs := func(shard Shard) bool { return slices.ContainsFunc(shard.Rosters[region], isOutsider) }
	return m.Gate.Active >= version.Fifth && !slices.ContainsFunc(m.Shards, differs)
}

// Succession is Holders, with each region's in the order in which they should lead.
func (m *Map) Succession(shard ShardID) []NodeID {
	ordered := m.Shards[shard]
	for region := range hlc.Region(hlc.Regions) {
		if m.SharesLeader(region) {
			ordered.Rosters[region] = m.Shards[0].Rosters[region]
		} else if roster := ordered.Rosters[region]; m.swapsFollowers(shard, region) {
			ordered.Rosters[region] = []NodeID{roster[0], roster[2], roster[1]}
		}
	}
	return ordered.holders(m.Home)
}

// swapsFollowers is true of every second shard that a node leads. They mostly have the same roster, so without this one
// neighbour would inherit them all, and have twice its share of the leads and of the clients that go by them.
// A move's heir stays last, and an earlier release would hand the leads back.
func (m *Map) swapsFollowers(shard ShardID, region hlc.Region) (swaps bool) {
	roster := m.Shards[shard].Rosters[region]
	if m.Gate.Active < version.Fifth || len(roster) != CopiesPerRegion || len(m.Shards[shard].Leaving) > 0 {
		return false
	}
	for index := range m.Shards[:shard] {
		if m.Shards[index].Rosters[region][0] == roster[0] {
			swaps = !swaps
		}
	}
	return swaps
}

// SuccessionIn lists those of a shard's Succession that are in one region.
func (m *Map) SuccessionIn(shard ShardID, region hlc.Region) []NodeID {
	return slices.DeleteFunc(m.Succession(shard), func(id NodeID) bool { return m.Nodes[id].Region != region })
}
