package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

const racks = 3

func node(region hlc.Region, number int) topology.Node {
	name := fmt.Sprint(region, "-", number)
	return topology.Node{Name: name, Region: region, Rack: fmt.Sprint(number % racks), ClientAddress: name, PeerAddress: name}
}

func found(perRegion, shards int) *topology.Map {
	var nodes []topology.Node
	for index := range hlc.Regions * perRegion {
		nodes = append(nodes, node(hlc.Region(index/perRegion), index%perRegion))
	}
	return topology.New([...]string{"us", "eu", "ap"}, 1, nodes, shards)
}

// settle finishes each round of moves at once, and returns how many there were in all.
func settle(t *testing.T, layout *topology.Map) (moves int) {
	for round := 0; placement.Improve(layout); round++ {
		for index := range layout.Shards {
			moves += len(layout.Shards[index].Leaving)
			layout.Shards[index].Leaving = nil
		}
		if round > 1000 || !layout.WellFormed() {
			t.Fatal("the placement never settles, or is malformed")
		}
	}
	return moves
}

// survey describes the first region.
func survey(t *testing.T, layout *topology.Map) (replicas, leads []int, pairs int) {
	held, led, paired := map[topology.NodeID]int{}, map[topology.NodeID]int{}, map[[2]topology.NodeID]bool{}
	for index, shard := range layout.Shards {
		roster := shard.Rosters[0]
		led[roster[0]]++
		for place, id := range roster {
			next := roster[(place+1)%len(roster)]
			held[id]++
			paired[[...]topology.NodeID{min(id, next), max(id, next)}] = true
			if !layout.Nodes[id].Usable() || layout.Nodes[id].Rack == layout.Nodes[next].Rack {
				t.Errorf("shard %d is on %v", index, roster)
			}
		}
	}
	return slices.Collect(maps.Values(held)), slices.Collect(maps.Values(led)), len(paired)
}

// A shard's move ends only when it has in every region, so one that waits abroad can keep an heir busy for good.
func TestAMoveThatWaitsAbroadHoldsUpNoRebuilding(t *testing.T) {
	layout := found(4, 8)
	if err := placement.Drain("1-0")(layout); err != nil {
		t.Fatal(err)
	}
	placement.Improve(layout)
	dead := layout.Find("0-0")
	layout.Nodes[dead].Dead = true
	for range 20 {
		placement.Improve(layout)
		for index := range layout.Shards {
			if shard := &layout.Shards[index]; !slices.Contains(shard.Leaving, layout.Find("1-0")) {
				shard.Leaving = nil
			}
		}
	}
	for index, shard := range layout.Shards {
		if slices.Contains(shard.Rosters[0], dead) {
			t.Errorf("shard %d still has a place on the dead machine", index)
		}
	}
}

func TestGrowthEvensOutWithFewMoves(t *testing.T) {
	for _, size := range []struct{ before, after, shards int }{{3, 6, 6}, {3, 6, 24}, {9, 12, 36}, {30, 60, 120}} {
		layout := found(size.before, size.shards)
		if moves := settle(t, layout); moves != 0 {
			t.Errorf("%+v: a new cluster needs %d moves", size, moves)
		}
		for number := size.before; number < size.after; number++ {
			if err := placement.Add(node(0, number))(layout); err != nil {
				t.Fatal(err)
			}
		}
		moves, least := settle(t, layout), 3*size.shards*(size.after-size.before)/size.after
		replicas, leads, pairs := survey(t, layout)
		if len(leads) != size.after || slices.Max(replicas) != slices.Min(replicas) || slices.Max(leads) != slices.Min(leads) || moves > least*3/2 {
			t.Errorf("%+v: %d moves, where %d would do, gave replicas %v and leads %v", size, moves, least, replicas, leads)
		}
		// Placed at random, nearly every shard would bring three pairs of its own.
		if t.Log(size, moves, least, pairs); size.after == 60 && pairs > 2*size.shards {
			t.Errorf("%d pairs of nodes share a shard", pairs)
		}
	}
}

func TestOnlyADeadNodesReplicasMove(t *testing.T) {
	layout := found(60, 120)
	layout.Nodes[7].Dead = true
	if moves := settle(t, layout); moves != 6 {
		t.Errorf("it held 6 replicas, and %d moved", moves)
	}
	survey(t, layout)
}

func TestARegionKeepsEnoughNodes(t *testing.T) {
	layout := found(4, 8)
	if placement.Remove("0-1")(layout) == nil || placement.Drain("0-1")(layout) != nil || placement.Remove("0-1")(layout) == nil {
		t.Error("a node must be drained, and only then removed")
	}
	if settle(t, layout); placement.Remove("0-1")(layout) != nil || placement.Drain("0-2")(layout) == nil {
		t.Error("the fourth node may go, and the third may not")
	}
}

// Founding is the only place that checks the number of copies.
func TestNoChangeAltersTheNumberOfCopies(t *testing.T) {
	for _, founded := range []int{1, 2, 3, 5} {
		layout, random := found(founded, 6), rand.New(rand.NewPCG(uint64(founded), 0))
		for range 2000 {
			id := random.IntN(len(layout.Nodes))
			name := layout.Nodes[id].Name
			changes := []placement.Change{
				placement.Add(node(hlc.Region(random.IntN(hlc.Regions)), random.IntN(6))), placement.Drain(name), placement.Remove(name),
				func(layout *topology.Map) error { layout.Nodes[id].Dead = !layout.Nodes[id].Dead; return nil },
			}
			_ = changes[random.IntN(len(changes))](layout) // many are refused
			placement.Improve(layout)
			layout.Shards[random.IntN(len(layout.Shards))].Leaving = nil
			for _, shard := range layout.Shards {
				for _, roster := range shard.Rosters {
					holders := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(roster))),
						func(id topology.NodeID) bool { return layout.Nodes[id].State == topology.Removed })
					if len(holders) != min(founded, topology.CopiesPerRegion) {
						t.Fatalf("a cluster founded with %d nodes to a region has the roster %v", founded, roster)
					}
				}
			}
		}
	}
}
