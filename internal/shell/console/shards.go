package console

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/top"
)

type shardView struct {
	admin.Shard
	Rate     float64  `json:"rate"`
	Blockers []string `json:"blockers,omitempty"`
	Moves    []string `json:"moves,omitempty"`
}

// describeShards lists them in order. Only the map, which may be nil, tells of one whose every holder is silent.
func describeShards(overview *admin.Overview, layout *topology.Map, load top.View) []shardView {
	count := 0
	if layout != nil {
		count = len(layout.Shards)
	}
	leaders := map[int]admin.Shard{}
	for _, shard := range overview.Shards {
		leaders[shard.Shard] = shard
		count = max(count, shard.Shard+1)
	}
	rates := map[int]float64{}
	for _, shard := range load.Shards {
		rates[shard.Shard] = shard.Rate
	}
	blockers := overview.Blockers()
	shards := make([]shardView, count)
	for number := range shards {
		shard := shardView{Shard: leaders[number], Rate: rates[number], Blockers: blockers[number]}
		shard.Shard.Shard = number
		if layout != nil && number < len(layout.Shards) {
			shard.Moves = describeMoves(layout, topology.ShardID(number))
		}
		shards[number] = shard
	}
	return shards
}

// describeMoves goes by the order of a shard's holders: its heirs end the roster, and its leavers follow that.
func describeMoves(layout *topology.Map, shard topology.ShardID) (moves []string) {
	for region := range hlc.Region(hlc.Regions) {
		var names []string
		for _, id := range layout.HoldersIn(shard, region) {
			names = append(names, layout.Name(id))
		}
		seats := len(layout.Shards[shard].Rosters[region])
		leavers := names[seats:]
		heirs := names[max(seats-len(leavers), 0):seats]
		if len(leavers) > 0 {
			moves = append(moves, "moving from "+strings.Join(leavers, ", ")+" to "+strings.Join(heirs, ", "))
		}
	}
	return moves
}
