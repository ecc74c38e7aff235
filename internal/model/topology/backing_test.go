package topology_test

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestAMapAbandonsTheHoldersThatItPutsOutOfReach(t *testing.T) {
	type ids = []topology.NodeID
	// The first region has the machines 0, 3, 6, 9 and 12, and the first three hold the shard.
	for name, example := range map[string]struct {
		moving                      bool // the earlier map is already moving the shard off 0 and 3
		roster, removed, dead, want ids
		twoWillDo                   bool // to convince a node of that region
	}{
		"one is removed":             {roster: ids{3, 6, 9}, removed: ids{0}, want: ids{0}, twoWillDo: true},
		"one is dead":                {roster: ids{3, 6, 9}, dead: ids{0}, want: ids{0}, twoWillDo: true},
		"two are only drained":       {roster: ids{6, 9, 12}, twoWillDo: true},
		"one of those is removed":    {roster: ids{6, 9, 12}, removed: ids{3}, want: ids{3}},
		"both are dead":              {roster: ids{6, 9, 12}, dead: ids{0, 3}, want: ids{0, 3}},
		"the move off the dead ends": {moving: true, roster: ids{6, 9, 12}, dead: ids{0, 3}, twoWillDo: true},
		"the leavers are removed":    {moving: true, roster: ids{6, 9, 12}, removed: ids{0, 3}, want: ids{0, 3}},
	} {
		earlier, later := layout(5, 1), layout(5, 1)
		if later.Shards[0].Rosters[0] = example.roster; example.moving {
			earlier.Shards[0].Rosters[0], earlier.Shards[0].Leaving = example.roster, ids{0, 3}
		}
		for _, id := range example.removed {
			later.Nodes[id].State = topology.Removed
		}
		for _, id := range example.dead {
			later.Nodes[id].Dead = true
		}
		if got := earlier.Abandoned(later); !slices.Equal(got, example.want) {
			t.Errorf("when %s, the map abandons %v", name, got)
		}
		if earlier.Yields(0, later, topology.Backing{}) || earlier.Yields(0, later, topology.Backing{Seconded: true}) != example.twoWillDo {
			t.Errorf("when %s, the map takes the wrong number of disks", name)
		}
		if earlier.Yields(1, later, topology.Backing{}) || !earlier.Yields(1, later, topology.Backing{Seconded: true}) {
			t.Errorf("when %s, it does not take just two disks in another region", name)
		}
	}
}
