package topology_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

const home = 1

func layout(nodesPerRegion, shards int) *topology.Map {
	nodes := make([]topology.Node, nodesPerRegion*hlc.Regions)
	for id := range nodes {
		nodes[id] = topology.Node{Name: fmt.Sprint("node-", id), Region: hlc.Region(id % hlc.Regions)}
	}
	return topology.New([...]string{"us", "eu", "ap"}, home, nodes, shards)
}

func TestShardsAreSpreadEvenly(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 7, 60} {
		m, copies := layout(size, 0), min(size, topology.CopiesPerRegion)
		held, led := make([]int, len(m.Nodes)), make([]int, len(m.Nodes))
		for index, shard := range m.Shards {
			for region, roster := range shard.Rosters {
				led[roster[0]]++
				for _, id := range roster {
					if held[id]++; int(m.Nodes[id].Region) != region {
						t.Fatalf("node %d is in the roster of region %d", id, region)
					}
				}
			}
			holders := m.Holders(topology.ShardID(index))
			if m.Nodes[holders[0]].Region != home || len(slices.Compact(slices.Sorted(slices.Values(holders)))) != copies*hlc.Regions {
				t.Fatalf("with %d nodes in a region, a shard's holders are %v", size, holders)
			}
		}
		if slices.Min(held) != slices.Max(held) || slices.Min(led) != slices.Max(led) {
			t.Errorf("nodes hold %v shards and lead %v", held, led)
		}
	}
}

// Clients route by Slots and nodes by ShardOf.
func TestSlotRangesAgreeWithShardOf(t *testing.T) {
	for _, shards := range []int{1, 7, 12, 240} {
		m, next := layout(3, shards), 0
		for shard := range topology.ShardID(shards) {
			first, last := m.Slots(shard)
			if first != next {
				t.Fatalf("shard %d of %d starts at slot %d, want %d", shard, shards, first, next)
			}
			next = last + 1
		}
		if next != slot.Count {
			t.Errorf("%d shards have %d slots", shards, next)
		}
		for number := range 1 << 16 {
			key := []byte{byte(number >> 8), byte(number)} // these reach every slot
			if first, last := m.Slots(m.ShardOf(key)); slot.Of(key) < first || slot.Of(key) > last {
				t.Fatalf("slot %d is in the shard from %d to %d", slot.Of(key), first, last)
			}
		}
	}
}
