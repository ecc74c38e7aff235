package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// JoinStatus describes a node, given the Status of each of its lanes.
func JoinStatus(lanes []status.Node) status.Node {
	whole := lanes[0]
	for _, part := range lanes[1:] {
		whole.MapVersion = min(whole.MapVersion, part.MapVersion)
		whole.ActiveVersion = min(whole.ActiveVersion, part.ActiveVersion)
		whole.EstrangedFrom = cmp.Or(whole.EstrangedFrom, part.EstrangedFrom)
		whole.UnbackedFrom = cmp.Or(whole.UnbackedFrom, part.UnbackedFrom)
		whole.Abandoned = append(whole.Abandoned, part.Abandoned...)
		whole.Ready = whole.Ready && part.Ready
		whole.Replicas = append(whole.Replicas, part.Replicas...)
		whole.Leftovers = append(whole.Leftovers, part.Leftovers...)
		whole.InProgress += part.InProgress
		whole.Blocked += part.Blocked
		for store, took := range part.SyncMicroseconds {
			whole.SyncMicroseconds[store] = max(whole.SyncMicroseconds[store], took)
		}
		for name, count := range part.Counters {
			whole.Counters[name] += count
		}
	}
	slices.SortFunc(whole.Replicas, func(a, b status.Replica) int { return cmp.Compare(a.Shard, b.Shard) })
	slices.Sort(whole.Leftovers)
	return whole
}

// Status describes the node as this lane sees it, with only its own shards.
func (n *Node) Status() status.Node {
	report := status.Node{
		Name: n.Cluster.Name(n.self), Region: n.Cluster.Regions[n.region],
		ActiveVersion: n.Peers.Version(), MapVersion: n.Cluster.Version, Ready: true, Unwell: n.Peers.Complaint(),
		Apart:              n.Peers.Hung(n.self) || n.Peers.Elsewhere() != nil,
		Lanes:              len(n.shared.lanes),
		BehindMilliseconds: map[string]int64{}, ClockErrorMilliseconds: n.Peers.ClockError().Milliseconds(),
		InProgress: n.inProgress, Blocked: n.blocking.count,
		SyncMicroseconds: map[string]int64{}, Counters: maps.Clone(n.Counters),
	}
	now := n.Clock.Reading()
	report.TimeDoubtMilliseconds = now.Latest.Sub(now.Earliest).Milliseconds()
	report.AwaitsTime = n.refusesForTime()
	report.Counters["keys read by the core"] = uint64(n.Cache.Waits())
	report.Counters["keys fetched"] = uint64(n.Cache.Fetched())
	report.Counters["reads from disk"] += n.loads.ended.Load()
	report.Counters["cold reads that needed no lane"] = n.loads.answered.Load()
	if n.Owns(directory.Shard) {
		n.describeRivalMaps(&report)
	}
	for _, store := range n.disks {
		report.SyncMicroseconds[store.name] = store.typical.Microseconds()
	}
	n.describeLinks(&report)
	for _, other := range n.region.Others() {
		report.BehindMilliseconds[n.Cluster.Regions[other]] = n.behind(other).Milliseconds()
	}
	for _, kept := range n.leftovers {
		report.Leftovers = append(report.Leftovers, int(kept.shard))
	}
	for _, held := range n.held {
		replica, ready := held.Status()
		report.Replicas, report.Ready = append(report.Replicas, replica), report.Ready && ready
	}
	return report
}

func (n *Node) describeRivalMaps(report *status.Node) {
	report.EstrangedFrom = n.Cluster.Name(n.shared.directory.Estranged())
	holder, abandoned := n.shared.directory.Unbacked()
	report.UnbackedFrom = n.Cluster.Name(holder)
	for _, id := range abandoned {
		report.Abandoned = append(report.Abandoned, n.Cluster.Name(id))
	}
}

func (n *Node) describeLinks(report *status.Node) {
	report.Linked = map[string]bool{}
	for _, id := range n.Peers.Neighbours() {
		name := n.Cluster.Name(id)
		switch {
		case !n.hears(id):
			report.Silent = append(report.Silent, name)
		case n.Peers.Detours(id) && n.Peers.Near(id):
			report.Relayed = append(report.Relayed, name)
		case n.Peers.Detours(id):
			report.RelayedAbroad = append(report.RelayedAbroad, name)
		}
		if n.Peers.Benched(id) {
			report.Benched = append(report.Benched, name)
		}
		if !n.Peers.Near(id) {
			region := n.Cluster.Regions[n.Cluster.Nodes[id].Region]
			report.Linked[region] = report.Linked[region] || n.Peers.LinkedDirectly(id)
		}
	}
}

// Locate says where one of the lane's shards lives and who leads it.
func (n *Node) Locate(shard topology.ShardID) status.Location {
	location := status.Location{Shard: int(shard)}
	for _, roster := range n.Cluster.Shards[shard].Rosters {
		for _, id := range roster {
			location.Replicas = append(location.Replicas, n.Cluster.Name(id))
		}
	}
	location.RegionalLeader = n.Cluster.Name(n.regionalLeader(shard))
	if held := n.Replica(shard); held != nil {
		_, strong := held.Leaders()
		location.StrongLeader = n.Cluster.Name(strong)
		open, _ := held.Agreed().Reservations().Counts()
		location.HasReservations = open > 0
	}
	return location
}
