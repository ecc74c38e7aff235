package node

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A lane that is this late for its turn makes its node Unwell, and then silent. The others would otherwise keep the node
// alive to its peers, which would neither take the stopped members' votes nor recover their logs without them.
const (
	laneLateAfter    = 250 * time.Millisecond
	laneStoppedAfter = time.Second
)

const notStarted = time.Duration(math.MaxInt64)

// pulse is what a lane shows the others of itself.
type pulse struct {
	dueAt      atomic.Int64 // when it must next be flushed
	inProgress atomic.Int64
	woken      atomic.Bool
	retired    atomic.Bool

	mutex     sync.Mutex
	placement placed
}

// placed is how far some shards have moved, by one version of the map. It is as in directory.Node.
type placed struct {
	mapVersion uint64
	shards     []topology.ShardID
	by         uint64
	// stalled means that some log lacks a leader, or has not caught up.
	stalled bool
}

func (p *pulse) due() time.Duration { return time.Duration(p.dueAt.Load()) }

// laneWatch is what one lane has seen of another's lateness.
type laneWatch struct {
	dueAt   time.Duration
	lateFor time.Duration
}

func (s *shared) silent() bool { return s.stopped.Load() != 0 }

// noteStall tells the clock if this lane is late for its turn, or if the node is dropping frames because another is.
func (n *Node) noteStall() {
	if n.Clock.Since(n.pulse.due()) > laneLateAfter || n.shared.silent() {
		n.Clock.NoteStall()
	}
}

// watchLanes counts only the time for which this lane has itself been ticking, so that a pause of the whole process
// is not held against whichever lanes wake last.
func (n *Node) watchLanes() {
	now := n.Clock.Elapsed()
	passed := min(now-n.watchedAt, idleTick)
	n.watchedAt = now
	n.othersLateFor = 0
	for _, other := range n.shared.lanes {
		seen, dueAt := &n.watches[other.lane], other.pulse.due()
		if other == n || dueAt != seen.dueAt || now-dueAt <= idleTick {
			*seen = laneWatch{dueAt: dueAt}
			continue
		}
		seen.lateFor += passed
		n.othersLateFor = max(n.othersLateFor, seen.lateFor)
		n.Peers.Work() // a node that rests would tick too seldom
		if seen.lateFor > laneStoppedAfter {
			n.noteStopped(other.lane)
		}
	}
}

func (n *Node) noteStopped(lane int) {
	before := n.shared.stopped.Or(1 << lane)
	if before == 0 {
		n.Logger.Warn("a lane has stopped; this node is silent to its peers until it runs again", "lane", lane)
		n.Counters["silences for a stopped lane"]++
	}
}

// noteRunning ends the silence that this lane may have caused.
func (n *Node) noteRunning() {
	if own := uint64(1) << n.lane; n.shared.stopped.Load()&own != 0 {
		n.shared.stopped.And(^own)
	}
}

// tickLanes shows the other lanes how this one is doing. It follows the tick of Peers.
func (n *Node) tickLanes() {
	if n.alone() {
		return
	}
	n.watchLanes()
	if !n.Peers.Resting() {
		n.wakeThoseDueAfter(n.Clock.Elapsed() + idleTick)
	}
	if n.Owns(directory.Shard) {
		n.shared.refusedMap.Store(n.RefusedMap)
	}
	n.pulse.retired.Store(n.retired())
	own := n.placement()
	n.pulse.mutex.Lock()
	defer n.pulse.mutex.Unlock()
	n.pulse.placement = own
}

func (p *pulse) placed() placed {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.placement
}

// shareLoad lets a busy lane have all of the node's room for requests. The count of the others' is a turn late.
func (n *Node) shareLoad() {
	if n.pulse.inProgress.Load() != int64(n.inProgress) {
		n.pulse.inProgress.Store(int64(n.inProgress))
	}
	n.inOtherLanes = 0
	for _, other := range n.shared.lanes {
		if other != n {
			n.inOtherLanes += int(other.pulse.inProgress.Load())
		}
	}
}

// load returns the weight of the whole node's requests in progress.
func (n *Node) load() int { return n.inProgress + n.inOtherLanes }
