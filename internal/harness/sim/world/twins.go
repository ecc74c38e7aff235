package world

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// twins checks that the members of a log are alike at each point of it.
// Clients notice a difference only by luck, and long afterwards.
type twins struct {
	seen    map[logPoint]sighting
	summary wire.Writer
}

type logPoint struct {
	peers.Address
	region hlc.Region // zero for a strong log
	raftlog.Point
}

type sighting struct {
	on     *Machine
	digest uint64
}

type comparison struct {
	at raftlog.Point
	sighting
}

func (l *lane) compareWithTwins() {
	m, w := l.boot.machine, l.boot.machine.world
	for shard := range topology.ShardID(len(w.Map.Shards)) {
		held := l.node.Replica(shard)
		if held == nil || !l.node.Owns(shard) {
			continue
		}
		for log, region := range [...]hlc.Region{peers.RegionalLog: m.Region, peers.StrongLog: 0} {
			point := logPoint{peers.Address{Channel: peers.Channel(log), Shard: shard}, region, held.Logs()[log].Applied()}
			w.twins.summary.Bytes = w.twins.summary.Bytes[:0]
			held.Summarize(point.Channel, &w.twins.summary)
			ours := sighting{m, xxhash.Sum64(w.twins.summary.Bytes)}
			// Most flushes change nothing, and what has been compared once need not be looked up again.
			latest := &l.compared[shard][log]
			if *latest == (comparison{point.Point, ours}) {
				continue
			}
			*latest = comparison{point.Point, ours}
			if first, seen := w.twins.seen[point]; !seen {
				w.twins.seen[point] = ours
			} else if first.digest != ours.digest {
				w.Failf("replicas differ", "%v is not as %v was at %+v", m, first.on, point)
				w.halted = true
			}
		}
	}
}
