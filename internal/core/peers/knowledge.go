package peers

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// knowledge is what a node has learned of the others, and of itself, from their frames.
// The node has one, and each of its lanes reads a copy (lanes.go).
type knowledge struct {
	elsewhere atomic.Pointer[[]topology.NodeID] // see Elsewhere
	rumour    rumour

	processors atomic.Pointer[Processors]        // see SetProcessors
	quicker    atomic.Pointer[[]topology.NodeID] // see Quicker

	self    topology.NodeID
	cluster *topology.Map
	clock   *hlc.Clock
	boot    uint64

	all        []peer
	neighbours []topology.NodeID // those that are pinged
	ahead      []topology.NodeID
	silent     []topology.NodeID // at the latest tick; frames carry hearsay of them
	links      nodeSet           // the neighbours that were linked at the latest tick

	wall      hlc.Timestamp
	time      timekeeping
	health    Health
	vitals    vitals
	rest      rest
	longPause error

	bootsHeard   uint64
	firstKnownAt time.Duration
}

type peer struct {
	pingEvery    time.Duration // zero for a stranger
	metAt        time.Duration
	mapVersion   uint64
	sequence     uint64
	sentAt       time.Duration // directly
	boot         uint64
	windows      []window // of its latest boots
	met          bool     // some frame of its has been heard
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
	tethered   bool
	tetheredAt time.Duration
	wall, time bounds // of its wall clock, and of the cluster's time
	unsure     bool   // it only recalls that time
	latest     bounds // this and lead are its evidence meanwhile
	lead       wallsLead
	roundTrip  time.Duration
	diskDelay  time.Duration
	pace       pace
	traffic    traffic
	bench      bench

	// While it dozes, the times above move on without it. These do not.
	activity                activity
	spokeAt                 time.Duration
	spokeDirectly, wasAlive bool
}

// never is a time so long ago that every timer has run out.
const never = -time.Hour

func (p *knowledge) followMap() {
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
	p.chooseElectors()
	p.Work()
}

// MapVersion returns the version of the map that a node last said it has on its disk.
func (p *knowledge) MapVersion(id topology.NodeID) uint64 {
	switch {
	case id == p.self:
		return p.cluster.Version
	case int(id) >= len(p.all):
		return 0
	}
	return p.all[id].mapVersion
}

// Ahead lists the nodes that have lately said that they have a later map.
func (p *knowledge) Ahead() []topology.NodeID {
	const lately = 2 * time.Second
	p.ahead = slices.DeleteFunc(p.ahead, func(id topology.NodeID) bool {
		return p.all[id].mapVersion <= p.cluster.Version || p.clock.Since(p.all[id].spokeAt) > lately
	})
	return p.ahead
}

func (p *knowledge) noteIfAhead(id topology.NodeID) {
	if p.all[id].mapVersion > p.cluster.Version && !slices.Contains(p.ahead, id) {
		p.ahead = append(p.ahead, id)
	}
}

// MetAt returns when a node became a neighbour.
func (p *knowledge) MetAt(id topology.NodeID) time.Duration { return p.all[id].metAt }

// Name returns a node's name.
func (p *knowledge) Name(id topology.NodeID) string { return p.cluster.Name(id) }

// Self returns this node.
func (p *knowledge) Self() topology.NodeID { return p.self }

// Boot returns the number that tells this run of the node from all others.
func (p *knowledge) Boot() uint64 { return p.boot }

// BootOf returns the same of a peer, as it was last heard.
func (p *knowledge) BootOf(id topology.NodeID) uint64 { return p.all[id].boot }

// Neighbours lists the nodes that this one keeps in touch with.
func (p *knowledge) Neighbours() []topology.NodeID { return p.neighbours }

// Near reports whether a node is in this one's region.
func (p *knowledge) Near(id topology.NodeID) bool {
	return int(id) < len(p.cluster.Nodes) && p.regionOf(id) == p.regionOf(p.self)
}

// Together reports whether two nodes of the map are in one region.
func (p *knowledge) Together(a, b topology.NodeID) bool { return p.regionOf(a) == p.regionOf(b) }

func (p *knowledge) regionOf(id topology.NodeID) hlc.Region { return p.cluster.Nodes[id].Region }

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

func (o *peer) admit(h *header) bool {
	known := o.window(h.fromBoot)
	if known == nil {
		o.windows = slices.Insert(o.windows[:min(len(o.windows), bootsRemembered-1)], 0, window{boot: h.fromBoot})
		known = &o.windows[0]
	}
	return known.admit(h.lane, h.sequence)
}

// take learns what it can from a frame's header. It says whether the frame's messages are to be delivered,
// and whether its sender should be sent a frame in return.
func (p *knowledge) take(h *header) (deliver, answer bool) {
	p.longPause = cmp.Or(p.longPause, p.longPauseShownBy(h))
	other := &p.all[h.from]
	if p.longPause != nil || !other.admit(h) {
		return false, false
	}
	p.believe(h.hearsay)
	if !other.window(h.fromBoot).keepsTime(h, p.clock.Elapsed()) {
		other.boot = h.fromBoot
		return false, true // so that it learns of any time that it has missed
	}
	p.hear(h)
	if h.toBoot != p.boot || p.overdue(h.echo) || h.deaf {
		return false, true // so that it learns of this boot, of its time, and that it is heard
	}
	return true, h.mapVersion < p.cluster.Version // so that it learns of the map, even if it is no neighbour in it
}

func (p *knowledge) hear(h *header) {
	other, now := &p.all[h.from], p.clock.Elapsed()
	p.rumour.hear(h.rumour, other.pingEvery != 0 && !other.met, now)
	other.met = true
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
	other.abroad, other.catchingUp = h.abroad, h.catchingUp
	other.pace = h.pace
	other.activity, other.spokeAt, other.spokeDirectly = h.activity, now, !h.detoured && h.hearsYou
	other.mapVersion = h.mapVersion
	p.noteIfAhead(h.from)
	if h.activity == active {
		p.rest.alertedAt = now
	}
	if h.activity <= alert {
		p.rest.neededAt = now
	}
	p.clock.Observe(h.clock)
	if !h.detoured {
		// Two that rest beat too seldom for either to say that it hears the other, and a mended link would stay down.
		if now-other.directAt > 2*RestingBeat {
			p.Work()
		}
		if other.directAt = now; h.hearsYou {
			other.linkAt = now
		}
	}
	if h.toBoot == p.boot {
		p.noteKnown(h)
		other.roundTrip = now - h.echo
		other.traffic.note(other.roundTrip, h.size)
		other.hearClocks(h, now)
		// The echo stays right after a peer has stopped hearing this node, so it alone does not show an answer.
		if other.pingEvery == regionalPing && other.roundTrip < promptRoundTrip && h.hearsYou {
			p.vitals.promptAt = now
		}
	}
}
