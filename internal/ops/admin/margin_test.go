package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// oneShard has four nodes a region, of which the first three hold the only shard.
func oneShard() (*topology.Map, reports) {
	regions := [hlc.Regions]string{"us", "eu", "ap"}
	var nodes []topology.Node
	byName := reports{}
	for region, prefix := range regions {
		for number := 1; number <= 4; number++ {
			name := fmt.Sprint(prefix, "-", number)
			part := func(leader string) status.Group {
				if leader == name {
					return status.Group{Role: "leader", Leader: leader}
				}
				return status.Group{Role: "follower", Leader: leader}
			}
			nodes = append(nodes, topology.Node{Name: name, Region: hlc.Region(region)})
			replica := status.Replica{Regional: part(prefix + "-1"), Strong: part("eu-1")}
			byName[name] = &Report{Node: status.Node{Replicas: []status.Replica{replica}}}
		}
	}
	return topology.New(regions, 1, nodes, 1), byName
}

func TestWhenAShardCanLoseANode(t *testing.T) {
	const regional = "us log of shard 0 would be left with 1 of the 2 voters that it needs, and cannot count on us-2"
	const strong = "the strong log of shard 0 would be left with 4 of the 5"
	down := func(names ...string) func(*topology.Map, reports) {
		return func(_ *topology.Map, r reports) {
			for _, name := range names {
				delete(r, name)
			}
		}
	}
	neighbour := func(change func(*Report)) func(*topology.Map, reports) {
		return func(_ *topology.Map, r reports) { change(r["us-2"]) }
	}
	withRole := func(role string) func(*topology.Map, reports) {
		return neighbour(func(r *Report) { r.Replicas[0].Regional.Role = role })
	}
	for name, example := range map[string]struct {
		arrange func(*topology.Map, reports)
		want    string
	}{
		"all is well":               {down(), ""},
		"a non-holder is down":      {down("us-4"), ""},
		"a region is away":          {down("ap-1", "ap-2", "ap-3"), ""},
		"a region and one more are": {down("ap-1", "ap-2", "ap-3", "eu-2"), strong},
		"there is no strong leader": {down("eu-1"), "the strong log of shard 0 would be left with 0"},
		"a neighbour is down":       {down("us-2"), regional},
		"it lacks its vote":         {withRole("joining"), regional},
		"it is catching up":         {withRole("catching up"), regional},
		"it has lost the leader":    {neighbour(func(r *Report) { r.Replicas[0].Regional.Leader = "" }), regional},
		"it is being repaired":      {neighbour(func(r *Report) { r.Replicas[0].Repairing = true }), regional},
		"it lags":                   {neighbour(func(r *Report) { r.Unwell = "slow" }), regional},
		"its disk is full":          {neighbour(func(r *Report) { r.DiskFull = true }), regional},
		"its disk hangs":            {neighbour(func(r *Report) { r.Disk.HungMilliseconds = 5000 }), regional},
		"it cannot hear the third":  {neighbour(func(r *Report) { r.Silent = []string{"us-3"} }), regional},
		"it hears that by a relay":  {neighbour(func(r *Report) { r.Relayed = []string{"us-3"} }), regional},
		"the shard is moving": {func(layout *topology.Map, _ reports) {
			layout.Shards[0].Leaving = []topology.NodeID{layout.Find("ap-4")}
		}, "shard 0 is moving"},
	} {
		layout, byName := oneShard()
		example.arrange(layout, byName)
		err := byName.checkCanLose(layout, layout.Find("us-1"))
		if (err == nil) != (example.want == "") || !strings.Contains(fmt.Sprint(err), example.want) {
			t.Errorf("when %s: got %v, want %q", name, err, example.want)
		}
	}
}
