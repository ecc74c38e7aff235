package world

import (
	"bytes"
	"hash/crc32"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Network carries frames. Left alone, each link delivers all of them, and each connection's in order.
type Network struct {
	// LinkLag, if not nil, adds to the delay of particular links.
	LinkLag func(from, to *Machine) time.Duration
	// Drops, unless nil, picks frames to be lost.
	Drops func(to *Machine, frame []byte) bool
	// BytesPerSecond, unless zero, is what each link carries. A frame then holds up all that are behind it.
	BytesPerSecond int

	// Loss, Duplication and Straggling are the chances that a frame vanishes,
	// comes twice, or is overtaken by being held for up to StraggleTime.
	Loss, Duplication, Straggling float64
	StraggleTime                  time.Duration
	// Horizon is the time by which all frames sent so far will have arrived.
	Horizon time.Duration
	// HealedAt is when a cut last ended, or zero.
	HealedAt time.Duration
	// Digest sums up every frame sent, with its time and its ends.
	Digest        uint64
	Frames, Bytes uint64

	world *World
	links []link
}

// A link is one direction between two machines.
type link struct {
	cuts        int // cuts may overlap
	severed     int // how many of them also stop detours
	shut        int // how many of them only stand for the transport's refusal of a removed node
	lastArrival time.Duration
	holding     bool
	held        []sentFrame
	// lastOver is lastArrival for each connection. Frames keep their order only within one.
	lastOver map[peers.Connection]time.Duration
}

type sentFrame struct {
	over  peers.Connection
	bytes []byte
}

const (
	localDelay = 100 * time.Microsecond
	jitter     = 200 * time.Microsecond
	// resetShare is the share of lost frames that take their connection with them.
	resetShare = 0.1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newNetwork(w *World) Network {
	return Network{world: w, links: make([]link, len(w.Map.Nodes)*len(w.Map.Nodes))}
}

// Cut drops all that senders send to receivers, including what is on its way,
// until heal is called.
func (n *Network) Cut(senders, receivers []*Machine) (heal func()) {
	change := func(by int) {
		for _, from := range senders {
			for _, to := range receivers {
				if from != to {
					n.link(from, to).cuts += by
				}
			}
		}
	}
	change(+1)
	return func() { change(-1); n.HealedAt = n.world.now }
}

// Separate cuts both ways.
func (n *Network) Separate(these, those []*Machine) (heal func()) {
	healOut, healBack := n.Cut(these, those), n.Cut(those, these)
	return func() { healOut(); healBack() }
}

// Sever is Separate for a script that needs the two sides to have no way round either.
func (n *Network) Sever(these, those []*Machine) (heal func()) {
	change := func(by int) {
		for _, one := range these {
			for _, other := range those {
				n.link(one, other).severed += by
				n.link(other, one).severed += by
			}
		}
	}
	change(+1)
	mend := n.Separate(these, those)
	return func() { change(-1); mend() }
}

// ShutOut is Separate for a machine and one that its map has removed. A question still passes.
func (n *Network) ShutOut(member, removed *Machine) (heal func()) {
	change := func(by int) {
		n.link(member, removed).shut += by
		n.link(removed, member).shut += by
	}
	change(+1)
	mend := n.Separate([]*Machine{member}, []*Machine{removed})
	return func() { change(-1); mend() }
}

// IsCut reports whether a cut stops what one machine sends to another.
func (n *Network) IsCut(from, to *Machine) bool { return n.link(from, to).cuts > 0 }

// Hold keeps back what one machine sends to another, even by a detour, until release is called.
func (n *Network) Hold(from, to *Machine) (release func()) {
	link := n.link(from, to)
	link.holding = true
	return func() {
		for _, frame := range link.held {
			n.carry(from, to, frame)
		}
		link.holding, link.held = false, nil
	}
}

// SetAside is Hold for only what is sent during a spell, so that later frames overtake it.
func (n *Network) SetAside(from, to *Machine, spell func()) (release func()) {
	link := n.link(from, to)
	link.holding = true
	spell()
	aside := link.held
	link.holding, link.held = false, nil
	return func() {
		for _, frame := range aside {
			n.carry(from, to, frame)
		}
	}
}

func (n *Network) link(from, to *Machine) *link {
	return &n.links[int(from.ID)*len(n.world.Machines)+int(to.ID)]
}

func (n *Network) send(from, to *Machine, sent sentFrame) {
	frame := sent.bytes
	n.record(from, to, frame)
	if len(frame) > command.MaxFrameBytes {
		n.world.Failf("a frame is too large to send", "%v has %d bytes for %v", from, len(frame), to)
		return
	}
	if n.link(from, to).cuts > 0 || from.withdrawn() || n.Drops != nil && n.Drops(to, frame) {
		return
	}
	if n.world.Chance(n.Loss) {
		if n.world.Chance(resetShare) {
			n.disconnect(from, to)
		}
		return
	}
	link := n.link(from, to)
	if first, last := peers.Ends(frame); first == from.ID && !link.holding {
		link = n.link(from, n.world.Machines[last])
	}
	if link.severed > 0 {
		return
	}
	if link.holding {
		link.held = append(link.held, sent)
		return
	}
	if n.world.Chance(n.Duplication) {
		n.carry(from, to, sentFrame{sent.over, bytes.Clone(frame)})
	}
	n.carry(from, to, sent)
}

// disconnect tells one machine, behind the frames that are on their way, that another's connection has closed.
func (n *Network) disconnect(from, to *Machine) {
	link := n.link(from, to)
	arrival := max(link.lastArrival, n.world.now+n.delay(from.Region, to.Region)+to.Lag)
	n.world.agenda.add(arrival, func() {
		if link.cuts == 0 && !link.holding {
			to.noteDisconnection(from)
		}
	})
}

func (n *Network) record(from, to *Machine, frame []byte) {
	const prime = 1099511628211
	summary := uint64(crc32.Checksum(frame, castagnoli))<<32 | uint64(from.ID)<<16 | uint64(to.ID)
	n.Digest = ((n.Digest^summary)*prime ^ uint64(n.world.now)) * prime
	n.Frames++
	n.Bytes += uint64(len(frame))
}

func (n *Network) carry(from, to *Machine, frame sentFrame) {
	w, link := n.world, n.link(from, to)
	lag := to.Lag
	if n.LinkLag != nil {
		lag += n.LinkLag(from, to)
	}
	arrival := max(link.lastOver[frame.over], w.now+n.delay(from.Region, to.Region)+w.Between(0, jitter)+lag)
	if n.BytesPerSecond > 0 {
		arrival = max(arrival, link.lastArrival)
		arrival += time.Second * time.Duration(len(frame.bytes)) / time.Duration(n.BytesPerSecond)
	}
	if link.lastOver == nil {
		link.lastOver = map[peers.Connection]time.Duration{}
	}
	link.lastOver[frame.over] = arrival
	link.lastArrival = max(link.lastArrival, arrival)
	if w.Chance(n.Straggling) {
		arrival += w.Between(0, n.StraggleTime)
	}
	n.Horizon = max(n.Horizon, arrival)
	w.agenda.add(arrival, func() {
		if link.cuts == 0 {
			to.receive(from, frame)
		}
	})
}

func (n *Network) delay(from, to hlc.Region) time.Duration {
	switch to {
	case from:
		return localDelay
	case (from + 1) % hlc.Regions:
		return n.world.RoundTrips[from] / 2
	default:
		return n.world.RoundTrips[to] / 2
	}
}
