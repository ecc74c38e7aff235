package directory

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// dueForRemoval lists a region's nodes that are dismissed, and hold nothing.
func dueForRemoval(layout *topology.Map, region hlc.Region) []topology.NodeID {
	return slices.DeleteFunc(layout.NodesIn(region), func(id topology.NodeID) bool {
		return layout.Nodes[id].State != topology.Dismissed || len(layout.Held(id)) > 0
	})
}

// finishRemovals removes the nodes that are due, but only while every log of their region runs by this very map.
// A log that is blocked may be waiting for such a node's copy, whatever the map says, and takes nothing from one that is removed.
func (d *Directory) finishRemovals(next *topology.Map) (changed bool) {
	for region := range hlc.Region(hlc.Regions) {
		due := dueForRemoval(d.layout, region)
		if len(due) == 0 || !d.logsRunIn(region) {
			continue
		}
		for _, id := range due {
			changed = placement.Remove(next.Name(id))(next) == nil || changed
		}
	}
	return changed
}

// logsRunIn reports whether most of each shard's members in a region say that their logs have leaders.
func (d *Directory) logsRunIn(region hlc.Region) bool {
	return !slices.ContainsFunc(d.layout.Shards, func(shard topology.Shard) bool {
		running := 0
		for _, id := range shard.Rosters[region] {
			if heard := d.planner.reports[id]; heard.running && heard.version == d.layout.Version {
				running++
			}
		}
		return running <= len(shard.Rosters[region])/2
	})
}
