package replica

import (
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// placements reads where the two logs should be from the map.
func (r *Replica) placements() (regional, strong consensus.Placement) {
	shard := &r.Cluster.Shards[r.shard]
	r.holders = r.Cluster.Succession(r.shard)
	if r.SpreadLeaders {
		r.holders = r.Cluster.Holders(r.shard)
	}
	near := slices.DeleteFunc(slices.Clone(r.holders), func(id topology.NodeID) bool { return r.Cluster.Nodes[id].Region != r.region })
	regional = consensus.Placement{Roster: near, Seats: len(shard.Rosters[r.region]), Version: shard.Since}
	strong = consensus.Placement{Roster: r.holders, Seats: len(r.holders) - len(shard.Leaving), Version: shard.Since}
	for _, region := range r.region.Others() {
		regional.Abroad = append(regional.Abroad, r.Cluster.HoldersIn(r.shard, region))
	}
	for index, node := range r.Cluster.Nodes {
		// No shard moves in a region that keeps fewer copies.
		id := topology.NodeID(index)
		if r.Cluster.Copies(id) < topology.CopiesPerRegion || slices.Contains(r.holders, id) {
			continue
		}
		outsider := consensus.Outsider{Machine: id, Dead: node.Dead, Removed: node.State == topology.Removed}
		if strong.Outsiders = append(strong.Outsiders, outsider); node.Region == r.region {
			regional.Outsiders = append(regional.Outsiders, outsider)
		}
	}
	return regional, strong
}

// FollowMap is called when the map has changed.
func (r *Replica) FollowMap() {
	regional, strong := r.placements()
	r.regionalLog.Place(regional)
	r.strongLog.Place(strong)
}

// Placed reports whether the shard is moving in this region, and both logs have finished.
func (r *Replica) Placed() bool {
	return len(r.Cluster.Shards[r.shard].Leaving) > 0 && r.regionalLog.Placed() && r.strongLog.Placed()
}

// Outside reports whether the replica is moving, to this node or from it, and at present has no part in the regional log.
func (r *Replica) Outside() bool { return r.regionalLog.Outside() }

// sparesLeaver reports whether this newcomer should leave a leaver its vote in the strong log until it has the regional one.
// A strong request needs a machine with both, and beside a member that is absent or unwell the leaver may be the only one that is fit.
// A leaver that stays unwell is not spared, so the strong log never waits for a member that it needs.
func (r *Replica) sparesLeaver(leaver topology.NodeID) bool {
	unwell := func(machine topology.NodeID) bool { return r.Peers.Health(machine) == peers.Unwell }
	if !unwell(leaver) {
		r.leaverSparedUntil = r.Clock.Elapsed() + consensus.Hiccup
	}
	return !r.regionalLog.CaughtUp() && r.Clock.Elapsed() < r.leaverSparedUntil && slices.ContainsFunc(r.Cluster.Shards[r.shard].Rosters[r.region], unwell)
}

// Close ends the replica, and answers or gives back every call that it has. Those that wait for a ration go at the next tick.
func (r *Replica) Close() {
	r.closed = true
	for again := true; again; {
		r.submitPublications()
		regional, strong := r.regionalLog.Close(), r.strongLog.Close()
		again = regional || strong || !r.waitlist.Empty()
		r.waitlist.Poll(math.MaxInt64)
	}
	r.exchange.Close()
	r.regional.Close()
	r.agreed.Close()
}

// AgreedMap implements directory.Register.
func (r *Replica) AgreedMap() (version uint64, encoded []byte) {
	if !r.strongLog.CaughtUp() { // a recovery's proposer applies entries that may yet be dropped
		return 0, nil
	}
	return r.agreed.Map()
}

// Doubted implements directory.Register.
func (r *Replica) Doubted() (term uint64, wasEmpty bool) {
	return r.agreed.DoubtedIn(), r.agreed.DoubtedAt() == 0
}

// LeadsStrongLog implements directory.Register.
func (r *Replica) LeadsStrongLog() bool { return r.strongLog.Leads() }

// OfferMap implements directory.Register.
func (r *Replica) OfferMap(from, version uint64, encoded []byte, deadline time.Duration, done func(agreed bool)) {
	r.strongLog.Submit(agreed.OfferMap(from, version, encoded), deadline, func(result consensus.ProposalResult) {
		done(result == consensus.Applied && !r.agreed.Outcome().Refused)
	})
}
