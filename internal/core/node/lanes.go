package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/arena"
)

type replicaPointer = atomic.Pointer[replica.Replica]

// shared is all that a node's lanes have between them, beside what peers and frontier keep. The package's comment has
// the rules.
type shared struct {
	// These never change after New.
	config    Config
	deal      deal
	lanes     []*Node
	directory *directory.Directory // only for its own lane, but for BetweenMaps

	replicas []replicaPointer // by shard; nil where this node has none
	disk     consensus.Disk
	totals   replica.Totals
	caches   arena.Pool

	amending   sync.Mutex
	orders     atomic.Pointer[orders]
	postedMap  atomic.Pointer[postedMap]
	refusedMap atomic.Uint64 // as in consensus.Host

	mementos  []byte // each lane works on its shards' parts
	saving    sync.Mutex
	longPause atomic.Pointer[error] // set only under saving

	confirmAll [2]wantedConfirmation // by channel

	coldReads atomic.Int32 // that wait for the disk

	reach atomic.Pointer[frontier.Reach]
	// floods counts the signs that the node is offered more than it can do.
	floods atomic.Uint64
	// shedding has a bit for each lane that has just refused weaker requests for their number.
	shedding atomic.Uint64

	stopped      atomic.Uint64 // a bit for each lane that another has found stopped
	reached      atomic.Uint64 // an hlc.Timestamp
	shownVersion atomic.Uint64 // a version.Number that is known to be active
}

// raise makes a number at least value, and reports whether it was less.
func raise(number *atomic.Uint64, value uint64) (raised bool) {
	for old := number.Load(); old < value && !raised; old = number.Load() {
		raised = number.CompareAndSwap(old, value)
	}
	return raised
}

// Lanes returns all the node's lanes. Any goroutine may call it, as it may the five that follow.
func (n *Node) Lanes() []*Node { return n.shared.lanes }

// Lane returns this one's index in Lanes.
func (n *Node) Lane() int { return n.lane }

// LaneOf returns the lane that has a shard.
func (n *Node) LaneOf(shard topology.ShardID) *Node {
	return n.shared.lanes[n.shared.deal.ofAddress(peers.Address{Shard: shard})]
}

// LaneFor returns the lane that serves a key.
func (n *Node) LaneFor(key []byte) *Node {
	if n.alone() {
		return n
	}
	return n.LaneOf(topology.ShardOf(key, len(n.shared.replicas)))
}

// Reader returns the lane that should read one of a peer's connections. Any would do, but would hand more over.
func (n *Node) Reader(from topology.NodeID, over peers.Connection) *Node {
	if over == peers.Common {
		return n.shared.lanes[int(from)%len(n.shared.lanes)]
	}
	return n.LaneOf(over.Shard())
}

// Owns reports whether a shard is this lane's.
func (n *Node) Owns(shard topology.ShardID) bool { return n.shared.deal.ofShard[shard] == n.lane }

func (n *Node) checkOwns(shard topology.ShardID) {
	invariant.Check(31, n.Owns(shard), "a lane was given the work of another's shard")
}

// shards yields the lane's shards, held or not.
func (n *Node) shards(yield func(topology.ShardID) bool) {
	for shard, lane := range n.shared.deal.ofShard {
		if lane == n.lane && !yield(topology.ShardID(shard)) {
			return
		}
	}
}

func (n *Node) alone() bool { return n.shared.config.Lanes == 1 }

func (s *shared) send(to topology.NodeID, over peers.Connection, frame []byte) {
	if !s.silent() {
		s.config.Send(to, over, frame)
	}
}

// wake has a lane told the time soon, unless that has been asked already.
func (s *shared) wake(lane int) {
	woken := &s.lanes[lane].pulse.woken
	if !woken.Load() {
		woken.Store(true)
		s.config.Wake(lane)
	}
}

func (n *Node) wakeOthers() { n.wakeThoseDueAfter(-1) }

func (n *Node) wakeThoseDueAfter(limit time.Duration) {
	for _, other := range n.shared.lanes {
		if other != n && other.pulse.due() > limit {
			n.shared.wake(other.lane)
		}
	}
}

// hearOtherLanes takes in all that they have posted. It comes before anything that may be a result of that.
func (n *Node) hearOtherLanes() {
	if n.alone() {
		return
	}
	if n.pulse.woken.Load() {
		n.pulse.woken.Store(false) // first, so that what is posted from now on wakes the lane again
	}
	n.noteRunning()
	n.Peers.Refresh()
	n.followOrders()
	n.followPostedMap()
	if !n.Owns(directory.Shard) {
		n.RefusedMap = n.shared.refusedMap.Load()
	}
	if n.Frontier.Unread() {
		n.exchangeNews()
	}
	n.confirmForOthers()
	n.shareLoad()
}

// exchangeNews wakes only the lanes that cannot leave the frontier's news until their next tick.
func (n *Node) exchangeNews() {
	if n.alone() {
		return
	}
	posted := n.Frontier.Exchange()
	if posted.ForSpeaker && n.lane != n.shared.deal.speaker() {
		n.shared.wake(n.shared.deal.speaker())
	}
	if posted.Awaited {
		n.wakeOthers()
	} else if posted.Any {
		n.wakeThoseDueAfter(n.Clock.Elapsed() + busyTick)
	}
}

func (s *shared) saveMemento(offset int, part []byte) {
	s.saving.Lock()
	defer s.saving.Unlock()
	if s.longPause.Load() == nil {
		s.keepMemento(offset, part)
	}
}

func (s *shared) keepMemento(offset int, part []byte) {
	copy(s.config.Mementos[offset:], part)
	if s.config.SaveMemento != nil {
		s.config.SaveMemento(offset, part)
	}
}

// giveUp leaves the disk unproven, as a reboot does. A process that has been away cannot tell
// whether it was paused, or resumed from a snapshot of the machine, which has the mementos too.
func (s *shared) giveUp(reason error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.longPause.Store(&reason)
	left := make([]byte, len(s.mementos))
	if s.config.LocalDisk != 0 {
		left = consensus.VoidMementos(len(left))
	}
	s.keepMemento(0, left)
}
