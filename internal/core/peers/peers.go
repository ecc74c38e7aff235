// Package peers owns a node's conversations with the other nodes.
//
// It packs all messages for one peer into one frame per flush, and delivers
// each at most once, to the boot of the peer that it was meant for. Messages
// may be lost or reordered, but none comes later than LongestDelay after it left. Large ones for another region
// first wait for room on the link (bulk.go). When a link is down it sends through a node that is
// linked with both ends, and it takes a peer that stays deaf for one that is silent. So nothing above it has to know of
// a single cut link, or of one that works only one way.
//
// Every frame doubles as a ping, from which the package learns who is alive,
// whether this node is the slow one, and what time it really is.
package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// How often an otherwise quiet peer is pinged.
const (
	regionalPing = 40 * time.Millisecond  // one that shares a regional log
	strongPing   = 100 * time.Millisecond // one that shares only a strong log
	distantPing  = 250 * time.Millisecond // any other in the region
)

// Sending and receiving a frame costs far more than most of what is in it. So
// one follows another to the same peer no sooner than this, unless it is full.
const (
	regionalSpacing = 250 * time.Microsecond
	remoteSpacing   = 2 * time.Millisecond
)

// Spacing is how much further apart a busy lane lets its frames be.
type Spacing struct {
	// Unhurried is for a frame within the region that has nothing for which a causal or eventual request waits.
	// Most of its messages then leave with the next round's.
	Unhurried time.Duration
	// Remote is for all frames to other regions.
	Remote time.Duration
}

// frameBytes is the size at which a frame is sent without waiting for the flush.
const frameBytes = 1 << 20

// reusedFrameBytes bounds the storage that is kept for each peer's next frame. For bulkLasts after a larger
// frame the bound is reusedBulkBytes, since to grow into fresh memory takes several times as long as to fill it.
const (
	reusedFrameBytes, reusedBulkBytes = 128 << 10, 6 << 20
	bulkLasts                         = time.Second
)

// Peers is one lane's view of all the other nodes, and its messages to them.
type Peers struct {
	*knowledge
	shared *shared
	lane   int

	conversations []conversation    // by node
	pending       []topology.NodeID // those with a frame to send
	inbox         inbox
	spacing       Spacing

	bulky      []topology.NodeID // those for which bulk waits or is on its way
	spareBulk  []byte            // an earlier message's storage
	assemblies []assembly
	owed       []acknowledgement

	condition   condition
	refreshedAt time.Duration
	loadedAt    time.Duration // see NoteLoad

	version version.Number
	newest  version.Number
}

// conversation is what a lane keeps of one peer for itself.
type conversation struct {
	connection Connection
	outbox     wire.Writer
	openedAt   time.Duration // when the outbox was
	dueAt      time.Duration // when it may be sent
	hurriedAt  time.Duration // the same, once it has something urgent
	spare      []byte        // the last frame's storage
	bulkUntil  time.Duration // while that may be large

	bulk  bulkSender
	heard uint64 // the latest of this node's frames that it had got when it sent a message

	orders    []order // of its latest boots
	overtaken bool    // its latest message came after one that it had sent later
	late      bool    // its latest message may have been LongestStep on its way
}

// Config describes a node to New.
type Config struct {
	Self topology.NodeID
	// Boot must differ at every start.
	Boot uint64
	// Send must not keep its frame. Several lanes may call it at once.
	Send  func(to topology.NodeID, over Connection, frame []byte)
	Lanes []Lane
	// LaneOf says which lane takes the messages with an address, and must always say the same.
	// Wake is called when some wait for a lane to Collect them. A single lane needs neither.
	LaneOf func(Address) int
	Wake   func(lane int)
}

// Lane is what a lane has of its own.
type Lane struct {
	Map   *topology.Map
	Clock *hlc.Clock
}

// New returns a node's Peers, one for each lane.
func New(config Config) []*Peers {
	all := newShared(config)
	for number, lane := range config.Lanes {
		p := &Peers{knowledge: all.knowledge, shared: all, lane: number, version: version.Oldest, newest: version.Newest}
		if len(config.Lanes) > 1 {
			p.knowledge = newKnowledge(config, lane)
		}
		all.lanes = append(all.lanes, p)
		p.FollowMap()
	}
	return all.lanes
}

// None returns the Peers of a program that talks to nobody, and keeps only a version.
func None() *Peers { return &Peers{knowledge: new(knowledge)} }

func newKnowledge(config Config, lane Lane) *knowledge {
	now := lane.Clock.Elapsed()
	p := &knowledge{self: config.Self, boot: config.Boot, cluster: lane.Map, clock: lane.Clock}
	p.vitals = vitals{startedAt: now, promptAt: now, inTouchAt: now, unwellAt: now}
	p.followMap()
	return p
}

// FollowMap must be called whenever the lane's map has changed.
func (p *Peers) FollowMap() {
	p.followMap()
	p.conversations = append(p.conversations, make([]conversation, len(p.all)-len(p.conversations))...)
	if !p.alone() {
		p.shareMap()
		p.chooseConnections()
	}
}

// Send queues a message, which encode writes, for another node.
func (p *Peers) Send(to topology.NodeID, address Address, encode func(*wire.Writer)) {
	if int(to) >= len(p.all) {
		return // it is in a later map
	}
	other := p.open(to)
	if address.Channel == RegionalLog || address.Channel == Forwarding {
		other.dueAt = other.hurriedAt
	}
	if appendMessage(&other.outbox, address, encode); len(other.outbox.Bytes) >= frameBytes {
		p.transmit(to)
	}
}

// Hurry has what is queued for a peer leave at the next flush, however soon that is after the last frame.
func (p *Peers) Hurry(to topology.NodeID) {
	if int(to) < len(p.conversations) {
		p.conversations[to].dueAt = 0
	}
}

// open makes sure that a frame goes to a peer at the next flush.
func (p *Peers) open(to topology.NodeID) *conversation {
	other := &p.conversations[to]
	if other.outbox.Bytes == nil {
		other.outbox.Bytes = append(other.spare[:0], make([]byte, headerSize)...)
		other.openedAt, p.pending = p.clock.Elapsed(), append(p.pending, to)
	}
	return other
}

// SetSpacing holds from the next frame to each peer.
func (p *Peers) SetSpacing(spacing Spacing) { p.spacing = spacing }

// Earlier returns when Flush next has something to send, if that is before limit.
func (p *Peers) Earlier(limit time.Duration) time.Duration {
	for _, to := range p.pending {
		limit = min(limit, p.conversations[to].dueAt)
	}
	return limit
}

// Flush sends what is queued and due.
func (p *Peers) Flush() { p.flush(true) }

// FlushNear is Flush within the region.
func (p *Peers) FlushNear() { p.flush(false) }

func (p *Peers) flush(abroadToo bool) {
	p.pending = slices.DeleteFunc(p.pending, func(to topology.NodeID) bool {
		other := &p.conversations[to]
		if other.outbox.Bytes != nil && other.dueAt <= p.clock.Elapsed() && (abroadToo || p.Near(to)) {
			p.transmit(to)
		}
		return other.outbox.Bytes == nil
	})
}

func (p *Peers) transmit(to topology.NodeID) {
	other := &p.conversations[to]
	p.acknowledge(to)
	frame := slices.Grow(other.outbox.Bytes, paceSize+timeSize+(len(p.all)+7)/8) // for the pace, the time and the links
	other.outbox.Bytes = nil
	other.keepStorage(frame, p.clock.Elapsed())
	if p.clock.Since(other.openedAt) > LongestStep {
		frame = frame[:headerSize] // this process has stood still, and the header would pass the messages off as new
	}
	p.scheduleNext(to)
	p.transmitVia(p.route(to), to, frame)
}

func (c *conversation) keepStorage(frame []byte, now time.Duration) {
	if len(frame) > reusedFrameBytes {
		c.bulkUntil = now + bulkLasts
	}
	c.spare = nil
	if cap(frame) <= reusedFrameBytes || (cap(frame) <= reusedBulkBytes && now < c.bulkUntil) {
		c.spare = frame
	}
}

// scheduleNext says how soon another frame may follow the one that is leaving now.
func (p *Peers) scheduleNext(to topology.NodeID) {
	other, now := &p.conversations[to], p.clock.Elapsed()
	spacing, unhurried := regionalSpacing, p.spacing.Unhurried
	if !p.Near(to) {
		spacing, unhurried = max(remoteSpacing, p.spacing.Remote), 0
	}
	other.hurriedAt = now.Truncate(spacing) + spacing
	other.dueAt = max(other.hurriedAt, now+unhurried)
}

func (p *Peers) transmitVia(via, to topology.NodeID, frame []byte) {
	// These are the lane's own, since it made the messages by them.
	h := header{
		version: p.Version(), from: p.self, to: to, fromBoot: p.boot, toBoot: p.all[to].boot,
		mapVersion: p.cluster.Version, detoured: via != to, lane: p.lane,
	}
	node := p.lock()
	node.describe(&h, p.clock.Elapsed())
	frame = h.seal(frame)
	p.unlock()
	p.pass(via, frame)
}

func (p *Peers) pass(to topology.NodeID, frame []byte) {
	p.shared.Send(to, p.conversations[to].connection, frame)
}

// describe numbers a frame, and fills in what its header says of the whole node.
// The echo dates the frame's messages, so it is as of madeAt, which is the time in the lane that made them.
func (p *knowledge) describe(h *header, madeAt time.Duration) {
	other, now := &p.all[h.to], p.clock.Elapsed()
	other.sequence++
	h.sequence = other.sequence
	h.hearsYou = now-other.directAt < other.linkTimeout() || p.linkDozes(h.to)
	h.deaf = other.unheard
	h.links = p.links
	h.abroad = p.vitals.abroad
	h.hung = p.vitals.hung
	h.catchingUp = p.vitals.catchingUp
	h.room = p.vitals.room
	h.rumour = p.rumour.tell(now, h.version)
	h.diskDelay = p.vitals.diskDelay
	h.health = p.health
	h.pace = p.tellPace(other)
	h.activity = p.rest.activity
	h.sentAt = now
	h.wall = p.wall
	h.clock = p.clock.Now()
	p.tellTime(h)
	h.hearsay = p.hearsayIn(other.sequence)
	if known := other.window(h.toBoot); known != nil {
		h.heard = known.latest
		h.echo = known.reckon(madeAt)
	}
	if !h.detoured {
		other.sentAt = now
	}
}

// pingDue reports whether a neighbour has been sent nothing for too long.
func (p *knowledge) pingDue(to topology.NodeID) bool {
	const slack = 10 * time.Millisecond // ticks are not exact
	other := &p.all[to]
	if p.Resting() && other.sentAt >= p.Beat(0) {
		return false
	}
	return p.clock.Since(other.sentAt) >= other.pingEvery-slack
}

// ping keeps in touch with a neighbour, over the direct link even while that
// is down, so that its return is noticed.
func (p *Peers) ping(to topology.NodeID) {
	if p.open(to); p.route(to) != to {
		p.transmitVia(to, to, make([]byte, headerSize))
	}
}
