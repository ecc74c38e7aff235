package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// DeliverFunc is given a message, and owns its body.
type DeliverFunc func(from topology.NodeID, address Address, body []byte) error

// Parcel is the messages of a frame whose header the node has taken, with all that is needed to judge their order
// and their age. Each lane judges those for itself, as it delivers its own messages.
type Parcel struct {
	From           topology.NodeID
	boot, sequence uint64
	lane           int // the sender's
	version        version.Number
	echo           time.Duration
	heard          uint64
	messages       []byte
}

// Receive takes a frame, and delivers the messages in it that are due in this lane.
// Those of the node's other lanes wait for them to Collect.
func (p *Peers) Receive(frame []byte, deliver DeliverFunc) error {
	h, messages, err := p.parseFrame(frame)
	if err != nil || int(max(h.from, h.to)) >= len(p.all) { // a later map may have more nodes
		return err
	}
	if h.to != p.self {
		p.pass(h.to, frame)
		return nil
	}
	due, answer := p.lock().take(&h)
	p.copyAndUnlock(h.from)
	if answer {
		p.open(h.from)
	}
	if !due {
		return nil
	}
	parcel := Parcel{h.from, h.fromBoot, h.sequence, h.lane, h.version, h.echo, h.heard, messages}
	p.handOver(&parcel)
	return p.unpack(&parcel, deliver)
}

func (p *Peers) unpack(parcel *Parcel, deliver DeliverFunc) error {
	p.RaiseVersion(parcel.version)
	// A bare ping overtakes nothing: it tries the direct link while messages go round, and so often comes first.
	if len(parcel.messages) == 0 {
		return nil
	}
	other := &p.conversations[parcel.From]
	other.overtaken = other.orderOf(parcel.boot).note(parcel)
	other.late = p.clock.Since(parcel.echo) > LongestStep
	other.heard = max(other.heard, parcel.heard)
	for messages := parcel.messages; len(messages) > 0; {
		address, body, rest, ok := cutMessage(messages)
		if !ok {
			return wire.ErrMalformed
		}
		messages = rest
		if !p.alone() && p.shared.LaneOf(address) != p.lane {
			continue
		}
		var err error
		if address.Channel == Bulk {
			err = p.receiveBulk(parcel, address.Shard, body, deliver)
		} else {
			err = deliver(parcel.From, address, body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Overtaken reports whether the message that is being delivered comes after one that its lane sent later.
// A shard stays in one lane for the life of a process, so that covers all of the shard's messages.
func (p *Peers) Overtaken(from topology.NodeID) bool { return p.conversations[from].overtaken }

// Late reports whether the message that is being delivered may have been sent more than LongestStep ago.
func (p *Peers) Late(from topology.NodeID) bool { return p.conversations[from].late }

// order has, for each lane of one boot of a peer, the latest of its frames whose messages this lane has had.
type order struct {
	boot   uint64
	latest []uint64
}

func (c *conversation) orderOf(boot uint64) *order {
	for index := range c.orders {
		if c.orders[index].boot == boot {
			return &c.orders[index]
		}
	}
	c.orders = slices.Insert(c.orders[:min(len(c.orders), bootsRemembered-1)], 0, order{boot: boot})
	return &c.orders[0]
}

func (o *order) note(parcel *Parcel) (overtaken bool) {
	for len(o.latest) <= parcel.lane {
		o.latest = append(o.latest, 0)
	}
	later := o.latest[parcel.lane]
	o.latest[parcel.lane] = max(o.latest[parcel.lane], parcel.sequence)
	return parcel.sequence < later
}

// mostInboxBytes bounds the frames that wait for one lane. Later ones are lost to it, as they could be on the way.
const mostInboxBytes = 32 << 20

// inbox holds the parcels that other lanes have read for this one.
type inbox struct {
	mutex   sync.Mutex
	parcels []Parcel
	bytes   atomic.Int64 // changed only under the mutex
}

func (i *inbox) add(parcel *Parcel) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.bytes.Load() < mostInboxBytes {
		i.parcels = append(i.parcels, *parcel)
		i.bytes.Add(int64(headerSize + len(parcel.messages)))
	}
}

// handOver gives a parcel to each other lane that has a message in it.
func (p *Peers) handOver(parcel *Parcel) {
	if p.alone() {
		return
	}
	var has [MostLanes]bool
	has[p.lane] = true
	for messages := parcel.messages; len(messages) > 0; {
		address, _, rest, ok := cutMessage(messages)
		if !ok {
			return // unpack reports it
		}
		messages = rest
		if lane := p.shared.LaneOf(address); !has[lane] {
			has[lane] = true
			p.shared.lanes[lane].inbox.add(parcel)
			p.shared.Wake(lane)
		}
	}
}

// HasParcels reports whether Collect would return any.
func (p *Peers) HasParcels() bool { return p.inbox.bytes.Load() > 0 }

// Collect returns the parcels that other lanes have read for this one. Each is to be given to Deliver, in order.
func (p *Peers) Collect() []Parcel {
	p.inbox.mutex.Lock()
	defer p.inbox.mutex.Unlock()
	parcels := p.inbox.parcels
	p.inbox.parcels = nil
	p.inbox.bytes.Store(0)
	return parcels
}

// Deliver delivers this lane's messages of a parcel. The lane first learns all that their frame's header said.
func (p *Peers) Deliver(parcel *Parcel, deliver DeliverFunc) error {
	p.lock()
	p.copyAndUnlock(parcel.From)
	if p.overdue(parcel.echo) {
		return nil
	}
	return p.unpack(parcel, deliver)
}
