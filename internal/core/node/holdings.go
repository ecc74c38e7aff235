package node

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Replica returns this node's replica of a shard, or nil. Calling its methods is an event of the shard's lane.
func (n *Node) Replica(shard topology.ShardID) *replica.Replica {
	if int(shard) >= len(n.shared.replicas) {
		return nil
	}
	return n.shared.replicas[shard].Load()
}

// ChangeMap is as in directory.Directory. Like Release, it is for the lane of the first shard.
func (n *Node) ChangeMap(change placement.Change, done func(error)) {
	n.checkOwns(directory.Shard)
	n.shared.directory.Change(change, done)
}

// TakeMap takes a later map that the host has found, and has judged as it would at a start.
func (n *Node) TakeMap(later *topology.Map) {
	n.checkOwns(directory.Shard)
	n.shared.directory.Take(later)
}

// ReleaseShard has the other regions go on without a shard's stream from one, until that has passed the present time.
func (n *Node) ReleaseShard(shard topology.ShardID, region hlc.Region, done func(error)) {
	at := max(n.Clock.Now(), n.Frontier.WantedOf(region)+1)
	n.ChangeMap(func(layout *topology.Map) error {
		layout.ReleaseShard(topology.ShardRelease{Shard: shard, Region: region, At: at})
		return nil
	}, done)
}

// openReplicas opens those that the map gives this lane, and lists all that it holds.
func (n *Node) openReplicas() error {
	n.held = nil
	clear(n.pacer.logs[:])
	all := n.Cluster.Held(n.self)
	n.holdsAny = len(all) > 0
	for _, shard := range all {
		if !n.Owns(shard) {
			continue
		}
		held := n.Replica(shard)
		if held == nil {
			n.dropLeftover(shard) // the replica starts from what that has
			var err error
			if held, err = replica.Open(&n.Host, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			n.shared.replicas[shard].Store(held)
		}
		held.FollowMap()
		n.held = append(n.held, held)
		for kind, log := range held.Logs() {
			n.pacer.logs[kind] = append(n.pacer.logs[kind], log)
		}
	}
	return nil
}

// holdings is the node as its directory sees it, from the lane of the first shard.
type holdings struct{ *Node }

func (h holdings) Register() directory.Register {
	if held := h.Replica(directory.Shard); held != nil {
		return held
	}
	return nil
}

func (h holdings) Placed() []topology.ShardID { return h.allPlaced().shards }

func (h holdings) PlacedBy() uint64 { return h.allPlaced().by }

func (h holdings) Running() bool { return !h.allPlaced().stalled }

// allPlaced leaves out what a lane has said of an earlier map, by which a shard may have made another move.
func (h holdings) allPlaced() placed {
	all := h.placement()
	for _, other := range h.shared.lanes {
		theirs := other.pulse.placed()
		if other != h.Node && theirs.mapVersion == all.mapVersion {
			all.shards = append(all.shards, theirs.shards...)
			all.by = max(all.by, theirs.by)
		}
		all.stalled = all.stalled || other != h.Node && (theirs.stalled || theirs.mapVersion != all.mapVersion)
	}
	slices.Sort(all.shards)
	return all
}

func (n *Node) placement() placed {
	own := placed{mapVersion: n.Cluster.Version}
	for _, held := range n.held {
		if held.Placed() {
			own.shards = append(own.shards, held.Shard())
		}
		for _, log := range held.Logs() {
			own.by = max(own.by, log.PlacedBy())
			own.stalled = own.stalled || !log.CaughtUp() || log.Leader() == topology.Nobody
		}
	}
	return own
}

// postedMap is a map that every lane must follow. Nobody changes it.
type postedMap struct {
	*topology.Map
	remaining atomic.Int64 // lanes that have yet to, and replicas that they are still closing
	done      func()
}

func (p *postedMap) finishOne() {
	remaining := p.remaining.Add(-1)
	if remaining == 0 {
		p.done()
	}
}

// Follow erases nothing. It is not done until what has moved away has become a leftover, in every lane.
func (h holdings) Follow(done func()) {
	if h.shared.config.OnMap != nil {
		h.shared.config.OnMap(h.Cluster.Clone())
	}
	posted := &postedMap{Map: h.Cluster.Clone(), done: done}
	posted.remaining.Store(int64(len(h.shared.lanes)))
	h.shared.refusedMap.Store(h.RefusedMap)
	h.shared.postedMap.Store(posted)
	h.followPostedMap()
	h.wakeOthers()
}

func (n *Node) followPostedMap() {
	posted := n.shared.postedMap.Load()
	if posted == n.postedMap {
		return
	}
	n.postedMap = posted
	*n.Cluster = *posted.Map
	n.Peers.FollowMap()
	n.Frontier.FollowMap()
	if err := n.openReplicas(); err != nil {
		panic(fmt.Sprintf("node: a new replica cannot start: %v", err))
	}
	for shard := range n.shards {
		if !slices.Contains(n.roster(shard), n.forwarder.leaders[shard]) {
			n.forwarder.leaders[shard] = topology.Nobody
		}
		if n.Cluster.Holds(n.self, shard) {
			continue
		}
		gone := n.shared.replicas[shard].Swap(nil)
		if gone != nil {
			gone.Close()
			n.Counters["replicas moved away"]++
			posted.remaining.Add(1)
			n.keepAsLeftover(shard, gone, posted.finishOne)
		}
	}
	posted.finishOne()
}
