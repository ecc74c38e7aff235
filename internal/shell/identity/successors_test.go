package identity

import (
	"testing"
	"testing/synctest"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestANodeTakesItsSuccessorsMapOnlyFromFormerMembers(t *testing.T) {
	type cast struct {
		late                 *Keeper
		replaced, successors []*Keeper
	}
	for name, c := range map[string]struct {
		change func(cast)
		taken  bool
	}{
		"all that it knew abroad are gone": {func(cast) {}, true},
		"the callers lack the secret": {func(c cast) {
			forged := *c.successors[0].current
			forged.DigestKey[0]++
			give(&forged, c.successors)
		}, false},
		"no region has the map":             {func(c cast) { give(nil, c.successors[1:5]) }, false},
		"a region that it knows still runs": {func(c cast) { give(c.late.current, c.replaced[:2]) }, false},
		"it has been through a recovery that the map lacks": {func(c cast) {
			c.late.current.Map.Recoveries = []uint64{7}
		}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			settings, keepers, dial := startInMemory(t, nil,
				"ap-1", "ap-2", "ap-3", "us-1", "us-2", "us-3", "eu-1", "eu-2", "eu-3", "us-4", "us-5", "us-6", "eu-4", "eu-5", "eu-6")
			caller, grown := settings.Nodes[9], settings.NewMap()
			settings.Nodes = settings.Nodes[:9]
			founded := New(settings.NewMap())
			present := later(founded, func(layout *topology.Map) {
				layout.Nodes = grown.Nodes
				for id := 3; id < 9; id++ {
					layout.Nodes[id].State = topology.Removed
				}
				for index := range layout.Shards {
					rosters := &layout.Shards[index].Rosters
					rosters[0], rosters[1] = []topology.NodeID{9, 10, 11}, []topology.NodeID{12, 13, 14}
				}
			})
			give(founded, keepers[:3])
			give(present, keepers[9:])
			c.change(cast{keepers[0], keepers[3:9], keepers[9:]})
			if got := keepers[0].MapOfSuccessors(t.Context(), dial, caller); (got != nil) != c.taken || c.taken && got.Version != present.Map.Version {
				t.Errorf("when %s, the node got %+v", name, got)
			}
		})
	}
}

func give(identity *Identity, keepers []*Keeper) {
	for _, keeper := range keepers {
		keeper.current = identity
	}
}
