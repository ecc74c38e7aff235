package topology

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestOnlyShardsThatAllHaveTheSameHoldersShareALeader(t *testing.T) {
	var nodes []Node
	for region, count := range []int{3, 4, 1} {
		nodes = append(nodes, slices.Repeat([]Node{{Region: hlc.Region(region)}}, count)...)
	}
	layout := New([hlc.Regions]string{"us", "eu", "ap"}, 0, nodes, 8)
	for active, want := range map[version.Number][hlc.Regions]int{version.Fourth: {3, 4, 1}, version.Fifth: {1, 4, 1}} {
		layout.Gate = Gate{active, active}
		for region := range hlc.Region(hlc.Regions) {
			leaders := map[NodeID]bool{}
			for shard := range ShardID(len(layout.Shards)) {
				order := layout.SuccessionIn(shard, region)
				leaders[order[0]] = true
				if !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(layout.HoldersIn(shard, region)))) {
					t.Errorf("shard %d is to be led by %v, which are not its holders", shard, order)
				}
			}
			if len(leaders) != want[region] {
				t.Errorf("at version %d region %d has %d leaders, not %d", active, region, len(leaders), want[region])
			}
		}
	}
}

func TestBothFollowersInheritHalfOfALeadersShards(t *testing.T) {
	var nodes []Node
	for region := range hlc.Region(hlc.Regions) {
		nodes = append(nodes, slices.Repeat([]Node{{Region: region}}, 12)...)
	}
	layout := New([hlc.Regions]string{"us", "eu", "ap"}, 0, nodes, 120)
	for active, want := range map[version.Number]int{version.Fourth: 10, version.Fifth: 5} {
		layout.Gate = Gate{active, active}
		inherited := map[[2]NodeID]int{}
		for shard := range ShardID(len(layout.Shards)) {
			order := layout.SuccessionIn(shard, 1)
			inherited[[2]NodeID(order)]++
		}
		for pair, count := range inherited {
			if count != want {
				t.Errorf("at version %d node %d inherits %d shards from node %d, not %d", active, pair[1], count, pair[0], want)
			}
		}
	}
}
