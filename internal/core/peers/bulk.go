package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A backlog or a copy could fill a link between regions for minutes, and all else would wait behind it until it was taken for
// lost. So such messages are bulk. They wait here, and go in fragments, no faster than the link carries them
// (congestion.go). Every other message passes them. Addresses take turns, and each one's bulk stays in order.
//
// The peer acknowledges its latest fragment, and with it all earlier ones, which have arrived or never will.
// Nothing is sent again from here.

// The kinds of message on the channel Bulk. Each has its position in all that the sender's lane has sent in bulk to that peer.
const (
	fragmentMessage = iota
	// probeMessage asks for an acknowledgement, in case the last fragments or theirs were lost.
	probeMessage
	acknowledgementMessage
)

const (
	// A message of up to smallBytes is not worth an acknowledgement, and goes as any other if none waits ahead of it.
	smallBytes = 256
	// mostWaitingBytes bounds the bulk that waits for one peer. Its senders keep far below it, and later messages are lost.
	mostWaitingBytes = 64 << 20
	probeAfter       = 200 * time.Millisecond
	// An acknowledgement waits so long for a frame that is leaving anyway.
	acknowledgeAfter = 20 * time.Millisecond
)

// Shipment follows a message on its way. The zero one has passed.
type Shipment struct {
	to       topology.NodeID
	sequence uint64       // of its frame, or of a slightly earlier one of another lane's
	bulk     *bulkMessage // instead of that
}

// Waits reports whether some of the message has yet to leave. Its sender should then make no more.
func (s Shipment) Waits() bool { return s.bulk != nil && s.bulk.body != nil }

// Passed reports whether the peer has shown that the message has arrived or is lost. Until then it may only be slow.
// This is a hint, which a frame that takes another way can make true too soon.
func (p *Peers) Passed(s Shipment) bool {
	if s.bulk != nil {
		return !s.Waits() && s.bulk.end <= p.conversations[s.to].bulk.acknowledged
	}
	return s.sequence == 0 || s.sequence <= p.conversations[s.to].heard
}

// Withdraw drops what has yet to leave of a message that is of no more use. It then counts as lost.
func (p *Peers) Withdraw(s Shipment) {
	if !s.Waits() {
		return
	}
	b := &p.conversations[s.to].bulk
	b.waiting = slices.DeleteFunc(b.waiting, func(m *bulkMessage) bool { return m == s.bulk })
	b.waitingBytes -= len(s.bulk.body)
	s.bulk.body = nil
}

// Latest returns the shipment of the message that Send has just queued for a peer.
func (p *Peers) Latest(to topology.NodeID) Shipment {
	if int(to) >= len(p.all) {
		return Shipment{}
	}
	sequence := p.all[to].sequence
	if p.conversations[to].outbox.Bytes != nil {
		sequence++
	}
	return Shipment{to: to, sequence: sequence}
}

type bulkMessage struct {
	address    Address
	body       []byte // nil once it has left
	sentBytes  int
	first, end uint64 // the positions of its first and its latest fragment
}

// flight is a fragment that has yet to be acknowledged.
type flight struct {
	position uint64
	sentAt   time.Duration
}

// bulkSender is one lane's bulk for one peer. Positions count bytes.
type bulkSender struct {
	congestion
	boot               uint64 // the peer's
	waiting            []*bulkMessage
	waitingBytes       int
	sent, acknowledged uint64
	flights            []flight
	shard              topology.ShardID // of the latest fragment, by which an answer finds this lane
	movedAt            time.Duration    // when anything was last sent or acknowledged
}

func (c Channel) takesBulk() bool { return c == Stream || c == StrongLog }

// SendBulk is Send for a message that may wait for room on the link, for however long the peer is heard.
// Within a region, and before version.Sixth, it is sent at once.
func (p *Peers) SendBulk(to topology.NodeID, address Address, encode func(*wire.Writer)) Shipment {
	if int(to) >= len(p.all) || p.Near(to) || !address.Channel.takesBulk() || p.version < version.Sixth {
		p.Send(to, address, encode)
		return p.Latest(to)
	}
	b, w := p.bulkFor(to), wire.Writer{Bytes: p.spareBulk[:0]}
	encode(&w)
	if len(w.Bytes) <= smallBytes && !p.BulkWaits(to, address) {
		p.spareBulk = w.Bytes
		p.Send(to, address, func(out *wire.Writer) { out.Raw(w.Bytes) })
		return p.Latest(to)
	}
	if b.waitingBytes >= mostWaitingBytes {
		return Shipment{}
	}
	message := &bulkMessage{address: address, body: w.Bytes}
	p.spareBulk = nil
	b.waiting, b.waitingBytes = append(b.waiting, message), b.waitingBytes+len(message.body)
	if !slices.Contains(p.bulky, to) {
		p.bulky = append(p.bulky, to)
	}
	p.pump(to)
	return Shipment{to: to, bulk: message}
}

// BulkWaits reports whether any bulk with an address has yet to leave for a peer.
func (p *Peers) BulkWaits(to topology.NodeID, address Address) bool {
	return int(to) < len(p.conversations) &&
		slices.ContainsFunc(p.conversations[to].bulk.waiting, func(m *bulkMessage) bool { return m.address == address })
}

// HasMuchBulk reports whether so much waits for a peer that a sender which has no bound of its own must leave room for the others.
func (p *Peers) HasMuchBulk(to topology.NodeID) bool {
	return int(to) < len(p.conversations) && p.conversations[to].bulk.waitingBytes >= mostWaitingBytes/2
}

// bulkFor starts afresh for each boot of a peer, which has another clock and was not meant to get what waits.
func (p *Peers) bulkFor(to topology.NodeID) *bulkSender {
	b := &p.conversations[to].bulk
	if boot := p.all[to].boot; b.boot != boot || b.rate == 0 {
		b.abandon()
		b.boot, b.congestion = boot, newCongestion()
	}
	return b
}

// abandon loses all that waits or is on its way.
func (b *bulkSender) abandon() {
	for _, message := range b.waiting {
		message.body = nil
	}
	b.waiting, b.waitingBytes, b.flights, b.acknowledged = nil, 0, nil, b.sent
}

// pump sends as many fragments as the link has room for.
func (p *Peers) pump(to topology.NodeID) {
	b := p.bulkFor(to)
	for b.allows(int(b.sent-b.acknowledged), p.clock) && len(b.waiting) > 0 {
		message, most := b.waiting[0], b.fragmentBytes()
		p.sendFragment(to, message, min(len(message.body)-message.sentBytes, most))
		if len(p.conversations[to].outbox.Bytes) >= most {
			p.transmit(to)
		}
		if message.sentBytes == len(message.body) {
			if cap(message.body) <= frameBytes {
				p.spareBulk = message.body
			}
			b.waiting, b.waitingBytes = slices.Delete(b.waiting, 0, 1), b.waitingBytes-len(message.body)
			message.body = nil
		}
		b.endTurn(message.address)
		b.ranDry = len(b.waiting) == 0
	}
}

// endTurn puts an address's messages behind all the others.
func (b *bulkSender) endTurn(address Address) {
	rank := func(m *bulkMessage) int {
		if m.address == address {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(b.waiting, func(x, y *bulkMessage) int { return rank(x) - rank(y) })
}

func (p *Peers) sendFragment(to topology.NodeID, message *bulkMessage, size int) {
	b := &p.conversations[to].bulk
	b.sent += uint64(size)
	if message.end = b.sent; message.sentBytes == 0 {
		message.first = b.sent
	}
	b.shard, b.movedAt = message.address.Shard, p.clock.Elapsed()
	b.flights = append(b.flights, flight{b.sent, b.movedAt})
	b.spend(size, b.movedAt)
	p.Send(to, Address{Bulk, b.shard}, func(w *wire.Writer) {
		w.Byte(fragmentMessage)
		w.Uint(b.sent)
		w.Byte(byte(message.address.Channel))
		w.Uint(message.first)
		w.Count(len(message.body))
		w.Count(message.sentBytes)
		w.Raw(message.body[message.sentBytes:][:size])
	})
	message.sentBytes += size
}

// tickBulk goes on after a pause or a loss, and frees what is kept for peers that have long been silent.
func (p *Peers) tickBulk() {
	p.bulky = slices.DeleteFunc(p.bulky, func(to topology.NodeID) bool {
		b := p.bulkFor(to)
		if p.clock.Since(p.all[to].spokeAt) > LongestStep {
			b.abandon()
		}
		if len(b.flights) > 0 && p.clock.Since(b.movedAt) > probeAfter {
			b.sent++ // so that its acknowledgement does not pass for a fragment's
			b.movedAt = p.clock.Elapsed()
			p.Send(to, Address{Bulk, b.shard}, func(w *wire.Writer) {
				w.Byte(probeMessage)
				w.Uint(b.sent)
			})
		}
		if p.pump(to); len(b.waiting) > 0 {
			p.Work() // or the ticks would be too far apart
		}
		return len(b.flights) == 0 && len(b.waiting) == 0
	})
	for _, owed := range p.owed {
		if p.clock.Since(owed.since) >= acknowledgeAfter {
			p.open(owed.to)
		}
	}
	p.assemblies = slices.DeleteFunc(p.assemblies, func(a assembly) bool { return p.clock.Since(a.grownAt) > LongestStep })
}

func (p *Peers) onAcknowledgement(from topology.NodeID, position uint64, arrivedAt time.Duration) {
	b := p.bulkFor(from)
	if position <= b.acknowledged || position > b.sent {
		return
	}
	b.acknowledged, b.movedAt = position, p.clock.Elapsed()
	count := 0
	for ; count < len(b.flights) && b.flights[count].position <= position; count++ {
		if b.flights[count].position == position {
			b.note(arrival{b.flights[count], arrivedAt}, b.movedAt)
		}
	}
	if b.flights = slices.Delete(b.flights, 0, count); len(b.flights) == 0 {
		b.acknowledged = b.sent // only probes are left
	}
	p.pump(from)
}

// assembly is a message of which only the first fragments have come. There is one at most for each peer and address.
type assembly struct {
	from        topology.NodeID
	address     Address
	boot, first uint64
	body        []byte
	grownAt     time.Duration
}

// receiveBulk handles a message on that channel.
func (p *Peers) receiveBulk(parcel *Parcel, shard topology.ShardID, body []byte, deliver DeliverFunc) error {
	r := wire.NewReader(body)
	kind, position := r.Byte(), r.Uint()
	switch kind {
	case probeMessage:
		p.owe(parcel, shard, position)
		p.open(parcel.From)
		return r.Err()
	case acknowledgementMessage:
		if arrivedAt := time.Duration(r.Uint()); r.Err() == nil && parcel.boot == p.all[parcel.From].boot {
			p.onAcknowledgement(parcel.From, position, arrivedAt)
		}
		return r.Err()
	}
	next := assembly{from: parcel.From, address: Address{Channel(r.Byte()), shard}, boot: parcel.boot, first: r.Uint()}
	size, offset, content := r.Uint(), r.Uint(), r.Rest()
	fits := size <= command.MaxFrameBytes && offset <= size && uint64(len(content)) <= size-offset
	if r.Err() != nil || kind != fragmentMessage || !next.address.Channel.takesBulk() || !fits {
		return wire.ErrMalformed
	}
	p.owe(parcel, shard, position)
	if whole := p.assemble(next, int(size), int(offset), content); whole != nil {
		return deliver(parcel.From, next.address, whole)
	}
	return nil
}

// assemble returns the message that a fragment completes, or nil. One that lacks a fragment is lost.
func (p *Peers) assemble(next assembly, size, offset int, content []byte) (whole []byte) {
	if len(content) == size {
		return content
	}
	index := slices.IndexFunc(p.assemblies, func(a assembly) bool { return a.from == next.from && a.address == next.address })
	if offset == 0 {
		const trustedBytes = 4 << 20 // on a peer's word alone
		next.body = make([]byte, 0, min(size, trustedBytes))
		if index < 0 {
			index, p.assemblies = len(p.assemblies), append(p.assemblies, next)
		}
		p.assemblies[index] = next
	}
	if index < 0 {
		return nil
	}
	a := &p.assemblies[index]
	if a.boot != next.boot || a.first != next.first || len(a.body) != offset {
		return nil
	}
	if a.body, a.grownAt = append(a.body, content...), p.clock.Elapsed(); len(a.body) < size {
		return nil
	}
	whole = a.body
	p.assemblies = slices.Delete(p.assemblies, index, index+1)
	return whole
}

// acknowledgement is one that this lane owes to a lane of a peer.
type acknowledgement struct {
	to               topology.NodeID
	lane             int
	shard            topology.ShardID
	boot, position   uint64
	arrivedAt, since time.Duration
}

func (p *Peers) owe(parcel *Parcel, shard topology.ShardID, position uint64) {
	now := p.clock.Elapsed()
	next := acknowledgement{parcel.From, parcel.lane, shard, parcel.boot, position, now, now}
	index := slices.IndexFunc(p.owed, func(a acknowledgement) bool { return a.to == next.to && a.lane == next.lane })
	if index < 0 {
		p.owed = append(p.owed, next)
	} else {
		next.since = p.owed[index].since
		p.owed[index] = next
	}
}

// acknowledge adds to a peer's frame, which is about to leave, what is owed to the boot that it is for.
func (p *Peers) acknowledge(to topology.NodeID) {
	p.owed = slices.DeleteFunc(p.owed, func(a acknowledgement) bool {
		if a.to == to && a.boot == p.all[to].boot {
			appendMessage(&p.conversations[to].outbox, Address{Bulk, a.shard}, func(w *wire.Writer) {
				w.Byte(acknowledgementMessage)
				w.Uint(a.position)
				w.Uint(uint64(a.arrivedAt))
			})
		}
		return a.to == to
	})
}
