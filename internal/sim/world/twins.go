package world

import (
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/status"
	"github.com/quayside/tidemark/internal/topology"
)

// twins checks that a region's replicas of a shard are alike at each point of
// their log. Clients notice a difference only by luck, and long afterwards.
type twins map[logPoint]sighting

type logPoint struct {
	shard  topology.ShardID
	region hlc.Region
	raftlog.Point
}

type sighting struct {
	on       *Machine
	progress status.Progress
}

func (b *boot) compareWithTwins() {
	m, w := b.machine, b.machine.world
	for shard := range topology.ShardID(len(w.Map.Shards)) {
		held := b.node.Replica(shard)
		if held == nil {
			continue
		}
		point, ours := logPoint{shard, m.Region, held.Logs()[0].Applied()}, sighting{m, held.Progress()}
		if first, seen := w.twins[point]; !seen {
			w.twins[point] = ours
		} else if first.progress != ours.progress {
			w.Failf("replicas differ", "at %+v, %v had %+v and %v has %+v", point, first.on, first.progress, m, ours.progress)
			w.halted = true
		}
	}
}
