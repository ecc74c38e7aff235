package node_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func layoutOf(perRegion, shards int) *topology.Map {
	var machines []topology.Node
	for index := range hlc.Regions * perRegion {
		machines = append(machines, topology.Node{Region: hlc.Region(index / perRegion)})
	}
	return topology.New([...]string{"us", "eu", "ap"}, 0, machines, shards)
}

func startLanes(t *testing.T, config node.Config) []*node.Node {
	config.Log = memory.New()
	config.State = memory.New()
	config.Send = func(topology.NodeID, peers.Connection, []byte) {}
	config.Wake = func(int) {}
	config.Random = rand.New(rand.NewPCG(1, 1))
	config.DigestKey = keyed.Key{1}
	config.Logger = slog.New(slog.DiscardHandler)
	config.Limits = node.DefaultLimits()
	config.Limits.CacheBytes = 1 << 16
	first, err := node.New(config, node.Time{})
	if err != nil {
		t.Fatal(err)
	}
	for _, lane := range first.Lanes() {
		lane.SetTime(node.Time{})
	}
	return first.Lanes()
}

func TestALongPauseInOneLaneBlanksTheMementosForGood(t *testing.T) {
	saved := make([]byte, consensus.MementoBytes(2))
	lanes := startLanes(t, node.Config{Map: layoutOf(1, 2), Lanes: 2, Mementos: saved})
	lanes[1].SetTime(node.Time{Monotonic: peers.LongestDelay + time.Second})
	lanes[0].SaveMemento(0, []byte("what an event that was under way acknowledges"))
	if lanes[0].LongPause() == nil || !bytes.Equal(saved, make([]byte, len(saved))) {
		t.Errorf("the other lane's lapse is %v, and the mementos begin %q", lanes[0].LongPause(), saved[:20])
	}
}

func TestAWordToOneLaneHoldsInAll(t *testing.T) {
	const operatorClock, dead = hlc.Timestamp(1 << 50), 1
	lanes := startLanes(t, node.Config{Map: layoutOf(1, 2), Lanes: 2})
	told, other := lanes[0], lanes[1]
	told.StrikePoweredOff(dead)
	told.TrustDisks(operatorClock, false)
	other.SetTime(node.Time{})
	if !other.Struck[dead] || !other.PoweredOff[dead] || other.TrustedUntil[0] == 0 || other.Clock.Now() < operatorClock {
		t.Errorf("the other lane has struck %v, trusts until %v, and its clock is %d",
			other.Struck, other.TrustedUntil, other.Clock.Now())
	}
	other.LiftStrike(dead)
	told.SetTime(node.Time{})
	if told.Struck[dead] || told.PoweredOff[dead] {
		t.Error("a strike outlasts another lane's hearing the machine")
	}
}

func TestEveryNodeDealsItsShardsEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		layout := layoutOf(1+random.IntN(60), random.IntN(40))
		self := topology.NodeID(random.IntN(len(layout.Nodes)))
		lanes := startLanes(t, node.Config{Map: layout, Self: self, Lanes: 1 + random.IntN(8)})
		held := make([]int, len(lanes))
		for _, shard := range layout.Held(self) {
			held[lanes[0].LaneOf(shard).Lane()]++
		}
		if slices.Max(held) > held[len(held)-1]+1 || slices.Min(held) < held[len(held)-1] {
			t.Errorf("node %d of %d deals %v of %d shards", self, len(layout.Nodes), held, len(layout.Shards))
		}
	}
}

func TestEachLaneOfAFleetHasOneLeaderAndMatchesItsPeers(t *testing.T) {
	layout := layoutOf(12, 120)
	for most, want := range map[int]int{4: 3, 8: 6, 16: 15} {
		shardsBeside := map[topology.ShardID][]topology.ShardID{}
		for _, self := range layout.NodesIn(0) {
			count := node.UsefulLanes(most, layout, self)
			if count != want {
				t.Fatalf("with room for %d lanes, node %d takes %d and not %d", most, self, count, want)
			}
			first := startLanes(t, node.Config{Map: layout, Self: self, Lanes: count})[0]
			byLane := make([][]topology.ShardID, count)
			for _, shard := range layout.Held(self) {
				byLane[first.LaneOf(shard).Lane()] = append(byLane[first.LaneOf(shard).Lane()], shard)
			}
			for _, shards := range byLane {
				for _, shard := range shards {
					if layout.Succession(shard)[0] != layout.Succession(shards[0])[0] {
						t.Errorf("a lane of node %d has shards %v, which have several leaders", self, shards)
					}
					if other := shardsBeside[shard]; other != nil && !slices.Equal(other, shards) {
						t.Errorf("one holder has shards %v in a lane, and another %v", shards, other)
					}
					shardsBeside[shard] = shards
				}
			}
		}
	}
}

func TestANodeTakesNoLaneThatWouldNotHelp(t *testing.T) {
	for most, want := range map[int]int{0: 1, 1: 1, 2: 2, 3: 3, 5: 3, 6: 6, 1000: 6} {
		for _, perRegion := range []int{3, 60} {
			if got := node.UsefulLanes(most, layoutOf(perRegion, 0), 0); got != want {
				t.Errorf("with room for %d and %d nodes to a region it takes %d, not %d", most, perRegion, got, want)
			}
		}
	}
	grown := layoutOf(3, 0)
	grown.Nodes = append(grown.Nodes, topology.Node{})
	if got := node.UsefulLanes(8, grown, 9); got != 5 {
		t.Errorf("a new node that is to hold up to five shards takes %d lanes", got)
	}
}
