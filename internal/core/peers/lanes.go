package peers

import (
	"cmp"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// Every lane of a node sends and reads frames, yet to its peers the node is one: it has one boot, one health and one
// reckoning of each clock. So there is one knowledge, which a lane locks for as long as it takes to read or write a
// header. Shards ask of it far too often for a lock, and so read their lane's copy. A copy is only ever late, as it
// would be if frames were: by refreshEvery at most, and not at all about the sender of a message being delivered.
//
// A single lane works on the node's knowledge itself, and copies nothing.

// MostLanes is as many as a frame can name.
const MostLanes = 64

const (
	refreshEvery = time.Millisecond
	// tickEvery is how often a node's timers run, in whichever lane gets there first.
	tickEvery = 5 * time.Millisecond
)

// Connection names one of a node's connections to a peer. Frames may take any, so the choice affects only speed.
type Connection int

// Common is the connection of the lanes that have none of their own.
const Common Connection = 0

// ConnectionFor returns the connection that is best read by the lane which has a shard.
func ConnectionFor(shard topology.ShardID) Connection { return Connection(shard) + 1 }

// Shard is the inverse of ConnectionFor.
func (c Connection) Shard() topology.ShardID { return topology.ShardID(c - 1) }

// shared is what a node's lanes have between them.
type shared struct {
	Config
	lanes []*Peers

	mutex      sync.Mutex
	knowledge  *knowledge
	conditions []condition // by lane
	version    version.Number
	tickedIn   time.Duration // the latest period of tickEvery to have had a tick, counted from one
}

// condition is what one lane finds of its machine. The machine's is the worst of them.
type condition struct {
	complaint        string
	hung, catchingUp bool
	room             Room
	diskDelay        time.Duration
}

func newShared(config Config) *shared {
	own := config.Lanes[0]
	if len(config.Lanes) > 1 {
		own = Lane{Map: own.Map.Clone(), Clock: new(hlc.Clock)}
		own.Clock.CatchUp(config.Lanes[0].Clock)
	}
	return &shared{Config: config, knowledge: newKnowledge(config, own), conditions: make([]condition, len(config.Lanes))}
}

func (s *shared) worstCondition() (worst condition) {
	for _, one := range s.conditions {
		worst.complaint = cmp.Or(worst.complaint, one.complaint)
		worst.hung = worst.hung || one.hung
		worst.catchingUp = worst.catchingUp || one.catchingUp
		worst.room = max(worst.room, one.room)
		worst.diskDelay = max(worst.diskDelay, one.diskDelay)
	}
	return worst
}

func (p *Peers) alone() bool { return p.knowledge == p.shared.knowledge }

// lock returns the node's knowledge, having told it what this lane has found out since it last did.
func (p *Peers) lock() *knowledge {
	s, node := p.shared, p.shared.knowledge
	s.mutex.Lock()
	if s.conditions[p.lane] != p.condition {
		s.conditions[p.lane] = p.condition
		worst := s.worstCondition()
		node.vitals.hung = worst.hung
		node.vitals.catchingUp = worst.catchingUp
		node.vitals.room = worst.room
		node.vitals.diskDelay = worst.diskDelay
	}
	if p.clock.Elapsed() >= node.clock.Elapsed() {
		node.wall = p.wall // the two clocks are read together
	}
	node.clock.CatchUp(p.clock)
	node.rest.workedAt = max(node.rest.workedAt, p.rest.workedAt)
	s.version = max(s.version, p.version)
	node.time.logsGained = s.version >= version.Sixth
	return node
}

func (p *Peers) unlock() { p.shared.mutex.Unlock() }

// copyAndUnlock brings the lane's copy up to date about this node and one peer. The lane's time may move on.
func (p *Peers) copyAndUnlock(id topology.NodeID) {
	if !p.alone() {
		p.copyOwn()
		p.copyPeer(id)
	}
	p.unlock()
}

// copyAllAndUnlock is copyAndUnlock for every peer.
func (p *Peers) copyAllAndUnlock() {
	defer p.unlock()
	if p.alone() {
		return
	}
	p.copyOwn()
	for id := range topology.NodeID(len(p.all)) {
		p.copyPeer(id)
	}
	p.refreshedAt = p.clock.Elapsed()
}

func (p *Peers) copyOwn() {
	node := p.shared.knowledge
	*p.clock = *node.clock // which has just caught up with this one
	p.wall = node.wall
	p.health = node.health
	p.vitals = node.vitals
	p.time.lead = node.time.lead
	p.rest = node.rest
	p.longPause = node.longPause
	p.bootsHeard = node.bootsHeard
	p.firstKnownAt = node.firstKnownAt
	p.version = p.shared.version
}

func (p *Peers) copyPeer(id topology.NodeID) {
	own, theirs := &p.all[id], &p.shared.knowledge.all[id]
	links := append(own.links[:0], theirs.links...)
	*own = *theirs
	own.links = links
	own.windows = nil // they are used only under the lock
	p.noteIfAhead(id)
}

// Refresh keeps the lane's copy from growing old. Call it whenever the lane's time has been set.
func (p *Peers) Refresh() {
	if !p.alone() && p.clock.Since(p.refreshedAt) >= refreshEvery {
		p.lock()
		p.copyAllAndUnlock()
	}
}

// shareMap has the node's knowledge follow this lane's map, if the lane is the first to take it.
func (p *Peers) shareMap() {
	node := p.lock()
	if p.cluster.Version > node.cluster.Version {
		node.cluster = p.cluster.Clone()
		node.followMap()
	}
	p.copyAllAndUnlock()
}

// chooseConnections gives the lane a connection of its own to each peer with which it shares a shard. So their number
// is bounded by the node's replicas, however large the cluster. A lane never changes one, which would reorder frames.
func (p *Peers) chooseConnections() {
	for _, shard := range p.cluster.Held(p.self) {
		if p.shared.LaneOf(Address{Shard: shard}) != p.lane {
			continue
		}
		for _, id := range p.cluster.Holders(shard) {
			other := &p.conversations[id]
			other.connection = cmp.Or(other.connection, ConnectionFor(shard))
		}
	}
}

// setCondition changes one field of the lane's condition, and has the node's follow at once.
func setCondition[T comparable](p *Peers, field *T, value T) {
	if *field != value {
		*field = value
		p.lock()
		p.copyAndUnlock(p.self)
	}
}
