// Package peers owns a node's conversations with the other nodes.
//
// It packs all messages for one peer into one frame per flush, and delivers
// each at most once, to the boot of the peer that it was meant for. Messages
// may be lost or reordered, but none comes later than LongestDelay. When a link is down it sends through a node that is
// linked with both ends, and it takes a peer that stays deaf for one that is silent. So nothing above it has to know of
// a single cut link, or of one that works only one way.
//
// Every frame doubles as a ping, from which the package learns who is alive,
// whether this node is the slow one, and what time it really is.
package peers

import (
	"cmp"
	"slices"
	"sync/atomic"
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

// frameBytes is the size at which a frame is sent without waiting for the flush.
const frameBytes = 1 << 20

// reusedFrameBytes bounds the storage that is kept for each peer's next frame.
const reusedFrameBytes = 128 << 10

// Peers is one node's view of all the others.
type Peers struct {
	elsewhere atomic.Pointer[[]topology.NodeID] // see Elsewhere

	self    topology.NodeID
	cluster *topology.Map
	clock   *hlc.Clock
	send    func(topology.NodeID, []byte)
	boot    uint64

	all        []peer
	neighbours []topology.NodeID // those that are pinged
	ahead      []topology.NodeID
	pending    []topology.NodeID // those with a frame to send
	silent     []topology.NodeID // at the latest tick; frames carry hearsay of them
	links      nodeSet           // the neighbours that were linked at the latest tick

	wall   hlc.Timestamp
	health Health
	vitals vitals
	rest   rest
	lapse  error

	version version.Number
	newest  version.Number

	bootsHeard   uint64
	firstKnownAt time.Duration
}

type peer struct {
	pingEvery    time.Duration // zero for a stranger
	metAt        time.Duration
	mapVersion   uint64
	outbox       wire.Writer
	openedAt     time.Duration // when the outbox was
	dueAt        time.Duration
	sequence     uint64
	sentAt       time.Duration // directly
	boot         uint64
	windows      []window // of its latest boots
	overtaken    bool     // its latest message came after one that it had sent later
	late         bool     // its latest message may have been LongestStep on its way
	disconnected bool     // it has closed its connection since its latest frame
	// knownTo is its latest boot to have shown that it hears this one, which it first did at knownSince.
	knownTo    uint64
	knownSince time.Duration

	heardAt    time.Duration // by any route, and not deaf
	directAt   time.Duration
	linkAt     time.Duration // when the direct link last worked both ways
	links      nodeSet       // those with which it is linked
	deaf       bool          // it has long heard nothing of this node
	unheard    bool          // this node has long heard nothing of it
	health     Health
	catchingUp bool
	room       Room
	abroad     bool
	hung       bool
	hungAt     time.Duration // when it first said so
	wallOrigin hlc.Timestamp // its wall clock when our monotonic clock was zero
	wallTimed  bool          // the frame that gave wallOrigin gave roundTrip too
	roundTrip  time.Duration
	diskDelay  time.Duration
	spare      []byte // the last frame's storage

	// While it dozes, the times above move on without it. These do not.
	activity                activity
	spokeAt                 time.Duration
	spokeDirectly, wasAlive bool
}

// never is a time so long ago that every timer has run out.
const never = -time.Hour

// New returns the peers of self. Boot must differ at every start, and send must not keep its frame.
func New(self topology.NodeID, cluster *topology.Map, clock *hlc.Clock, boot uint64, send func(topology.NodeID, []byte)) *Peers {
	p := &Peers{self: self, cluster: cluster, clock: clock, send: send, boot: boot, version: version.Oldest, newest: version.Newest}
	p.FollowMap()
	now := clock.Elapsed()
	p.vitals = vitals{startedAt: now, promptAt: now, inTouchAt: now, unwellAt: now}
	return p
}

// FollowMap must be called whenever the map has changed.
func (p *Peers) FollowMap() {
	pings := make([]time.Duration, len(p.cluster.Nodes))
	for _, id := range p.cluster.NodesIn(p.regionOf(p.self)) {
		pings[id] = distantPing
	}
	for _, shard := range p.cluster.Held(p.self) {
		for _, id := range p.cluster.Holders(shard) {
			if pings[id] = strongPing; p.Near(id) {
				pings[id] = regionalPing
			}
		}
	}
	now := p.clock.Elapsed()
	for len(p.all) < len(pings) {
		p.all = append(p.all, peer{sentAt: now + never, heardAt: now + never, directAt: now + never})
	}
	p.neighbours = nil
	for id, every := range pings {
		other := &p.all[id]
		if other.pingEvery == 0 {
			other.metAt, other.linkAt = now, now
		}
		if other.pingEvery = every; every != 0 && topology.NodeID(id) != p.self {
			p.neighbours = append(p.neighbours, topology.NodeID(id))
		}
	}
	p.Work()
}

// MapVersion returns the version of the map that a node last said it has on its disk.
func (p *Peers) MapVersion(id topology.NodeID) uint64 {
	switch {
	case id == p.self:
		return p.cluster.Version
	case int(id) >= len(p.all):
		return 0
	}
	return p.all[id].mapVersion
}

// Ahead lists the nodes that have lately said that they have a later map.
func (p *Peers) Ahead() []topology.NodeID {
	const lately = 2 * time.Second
	p.ahead = slices.DeleteFunc(p.ahead, func(id topology.NodeID) bool {
		return p.all[id].mapVersion <= p.cluster.Version || p.clock.Since(p.all[id].spokeAt) > lately
	})
	return p.ahead
}

// MetAt returns when a node became a neighbour.
func (p *Peers) MetAt(id topology.NodeID) time.Duration { return p.all[id].metAt }

// Name returns a node's name.
func (p *Peers) Name(id topology.NodeID) string { return p.cluster.Name(id) }

// Self returns this node.
func (p *Peers) Self() topology.NodeID { return p.self }

// Boot returns the number that tells this run of the node from all others.
func (p *Peers) Boot() uint64 { return p.boot }

// Neighbours lists the nodes that this one keeps in touch with.
func (p *Peers) Neighbours() []topology.NodeID { return p.neighbours }

// Near reports whether a node is in this one's region.
func (p *Peers) Near(id topology.NodeID) bool {
	return int(id) < len(p.cluster.Nodes) && p.regionOf(id) == p.regionOf(p.self)
}

// Together reports whether two nodes of the map are in one region.
func (p *Peers) Together(a, b topology.NodeID) bool { return p.regionOf(a) == p.regionOf(b) }

func (p *Peers) regionOf(id topology.NodeID) hlc.Region { return p.cluster.Nodes[id].Region }

// Send queues a message, which encode writes, for another node.
func (p *Peers) Send(to topology.NodeID, address Address, encode func(*wire.Writer)) {
	if int(to) >= len(p.all) {
		return // it is in a later map
	}
	other := p.open(to)
	if appendMessage(&other.outbox, address, encode); len(other.outbox.Bytes) >= frameBytes {
		p.transmit(to)
	}
}

// open makes sure that a frame goes to a peer at the next flush.
func (p *Peers) open(to topology.NodeID) *peer {
	other := &p.all[to]
	if other.outbox.Bytes == nil {
		other.outbox.Bytes = append(other.spare[:0], make([]byte, headerSize)...)
		other.openedAt, p.pending = p.clock.Elapsed(), append(p.pending, to)
	}
	return other
}

// Earlier returns when Flush next has something to send, if that is before limit.
func (p *Peers) Earlier(limit time.Duration) time.Duration {
	for _, to := range p.pending {
		limit = min(limit, p.all[to].dueAt)
	}
	return limit
}

// Flush sends what is queued and due.
func (p *Peers) Flush() { p.flush(true) }

// FlushNear is Flush within the region.
func (p *Peers) FlushNear() { p.flush(false) }

func (p *Peers) flush(abroadToo bool) {
	p.pending = slices.DeleteFunc(p.pending, func(to topology.NodeID) bool {
		other := &p.all[to]
		if other.outbox.Bytes != nil && other.dueAt <= p.clock.Elapsed() && (abroadToo || p.Near(to)) {
			p.transmit(to)
		}
		return other.outbox.Bytes == nil
	})
}

func (p *Peers) transmit(to topology.NodeID) {
	other := &p.all[to]
	frame := slices.Grow(other.outbox.Bytes, len(p.links))
	if other.outbox.Bytes = nil; cap(frame) <= reusedFrameBytes {
		other.spare = frame
	}
	if p.clock.Since(other.openedAt) > LongestStep {
		frame = frame[:headerSize] // this process has stood still, and the header would pass the messages off as new
	}
	spacing := regionalSpacing
	if !p.Near(to) {
		spacing = remoteSpacing
	}
	other.dueAt = p.clock.Elapsed().Truncate(spacing) + spacing
	p.transmitVia(p.route(to), to, frame)
}

func (p *Peers) transmitVia(via, to topology.NodeID, frame []byte) {
	other, now := &p.all[to], p.clock.Elapsed()
	other.sequence++
	h := header{
		version: p.Version(),

		from: p.self, to: to, fromBoot: p.boot, toBoot: other.boot, sequence: other.sequence, mapVersion: p.cluster.Version,
		detoured: via != to, hearsYou: now-other.directAt < other.linkTimeout() || p.linkDozes(to), deaf: other.unheard, links: p.links,
		abroad: p.vitals.abroad, hung: p.vitals.hung, room: p.vitals.room, diskDelay: p.vitals.diskDelay, health: p.health, activity: p.rest.activity,
		sentAt: now, wall: p.wall, clock: p.clock.Now(), hearsay: p.hearsayIn(other.sequence), catchingUp: p.vitals.catchingUp,
	}
	if known := other.window(other.boot); known != nil {
		h.heard, h.echo = known.latest, known.reckon(now)
	}
	if via == to {
		other.sentAt = now
	}
	p.send(via, h.seal(frame))
}

// ping keeps in touch with a neighbour, over the direct link even while that
// is down, so that its return is noticed.
func (p *Peers) ping(to topology.NodeID) {
	other := &p.all[to]
	const slack = 10 * time.Millisecond // ticks are not exact
	if p.Resting() && other.sentAt >= p.Beat(0) || p.clock.Since(other.sentAt) < other.pingEvery-slack {
		return
	}
	if p.open(to); p.route(to) != to {
		p.transmitVia(to, to, make([]byte, headerSize))
	}
}

// Receive takes a frame and passes on the messages in it that are due here.
func (p *Peers) Receive(frame []byte, deliver func(from topology.NodeID, address Address, body []byte) error) error {
	h, messages, err := p.parseFrame(frame)
	if err != nil || int(max(h.from, h.to)) >= len(p.all) { // a later map may have more nodes
		return err
	}
	if h.to != p.self {
		p.send(h.to, frame)
		return nil
	}
	if p.lapse = cmp.Or(p.lapse, p.lapseShownBy(&h)); p.lapse != nil {
		return nil
	}
	if !p.all[h.from].admit(h.fromBoot, h.sequence) {
		return nil
	}
	p.believe(h.hearsay)
	if other := &p.all[h.from]; !other.window(h.fromBoot).keepsTime(&h, p.clock.Elapsed()) {
		other.boot = h.fromBoot
		p.open(h.from) // so that it learns of any time that it has missed
		return nil
	}
	if p.hear(&h); h.toBoot != p.boot || p.overdue(&h) || h.deaf {
		p.open(h.from) // so that it learns of this boot, of its time, and that it is heard
		return nil
	}
	p.RaiseVersion(h.version)
	if h.mapVersion < p.cluster.Version {
		p.open(h.from) // so that it learns of the map, even if it is no neighbour in it
	}
	if len(messages) > 0 {
		p.all[h.from].noteOrder(h.fromBoot, h.sequence)
		p.all[h.from].late = p.clock.Since(h.echo) > LongestStep
	}
	for len(messages) > 0 {
		address, body, rest, ok := cutMessage(messages)
		if !ok {
			return wire.ErrMalformed
		}
		if err := deliver(h.from, address, body); err != nil {
			return err
		}
		messages = rest
	}
	return nil
}

const bootsRemembered = 8

// window returns what is remembered of one of the peer's boots, or nil.
func (o *peer) window(boot uint64) *window {
	for index := range o.windows {
		if o.windows[index].boot == boot {
			return &o.windows[index]
		}
	}
	return nil
}

func (o *peer) admit(boot, sequence uint64) bool {
	known := o.window(boot)
	if known == nil {
		o.windows = slices.Insert(o.windows[:min(len(o.windows), bootsRemembered-1)], 0, window{boot: boot})
		known = &o.windows[0]
	}
	return known.admit(sequence)
}

// noteOrder takes a frame that has been admitted, and has messages. A bare ping overtakes nothing:
// it tries the direct link while messages go round, and so often comes first.
func (o *peer) noteOrder(boot, sequence uint64) {
	w := o.window(boot)
	o.overtaken, w.delivered = sequence < w.delivered, max(w.delivered, sequence)
}

// Overtaken reports whether the message that is being delivered comes after one that was sent later.
func (p *Peers) Overtaken(from topology.NodeID) bool { return p.all[from].overtaken }

func (p *Peers) hear(h *header) {
	other, now := &p.all[h.from], p.clock.Elapsed()
	if other.boot != h.fromBoot {
		p.bootsHeard++
	}
	other.boot, other.health, other.room, other.diskDelay = h.fromBoot, h.health, h.room, h.diskDelay
	if other.deaf, other.links = h.deaf, append(other.links[:0], h.links...); !h.deaf {
		other.heardAt = now
	}
	if h.hung && !other.hung {
		other.hungAt = now
	}
	other.hung, other.disconnected, other.unheard = h.hung, false, false
	other.wallOrigin, other.abroad, other.catchingUp = h.wall.Add(-now), h.abroad, h.catchingUp
	other.wallTimed = h.toBoot == p.boot
	other.activity, other.spokeAt, other.spokeDirectly = h.activity, now, !h.detoured && h.hearsYou
	if other.mapVersion = h.mapVersion; h.mapVersion > p.cluster.Version && !slices.Contains(p.ahead, h.from) {
		p.ahead = append(p.ahead, h.from)
	}
	if h.activity == active {
		p.rest.alertedAt = now
	}
	if h.activity <= alert {
		p.rest.neededAt = now
	}
	p.clock.Observe(h.clock)
	if !h.detoured {
		if other.directAt = now; h.hearsYou {
			other.linkAt = now
		}
	}
	if h.toBoot == p.boot {
		p.noteKnown(h)
		other.roundTrip = now - h.echo
		// The echo stays right after a peer has stopped hearing this node, so it alone does not show an answer.
		if other.pingEvery == regionalPing && other.roundTrip < promptRoundTrip && h.hearsYou {
			p.vitals.promptAt = now
		}
	}
}
