package peers

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Channel says which part of a node a message is for.
type Channel uint8

// The channels. All but Frontier and Directory belong to a shard.
const (
	RegionalLog Channel = iota
	StrongLog
	Stream
	Forwarding
	Frontier
	Directory
	Probes
	// Bulk carries other channels' messages in fragments, from version.Sixth on. It stays within this package.
	Bulk
)

// Address is a channel of one shard.
type Address struct {
	Channel Channel
	Shard   topology.ShardID
}

// header starts every frame, but for its time and its links, which end it. A frame with no messages between is a ping.
type header struct {
	version              version.Number
	from, to             topology.NodeID
	fromBoot, toBoot     uint64 // random at each start, so that no message outlives a restart
	sequence, mapVersion uint64
	lane                 int    // the sender's; its frames keep their order only among themselves
	heard                uint64 // the receiver's latest sequence
	detoured             bool
	hearsYou             bool // the sender's frames from the receiver arrive directly
	deaf                 bool // none has arrived by any route for deafAfter
	abroad               bool // the sender is linked with another region
	hung                 bool // the sender's disk takes no writes
	catchingUp           bool // as in Peers.CatchingUp
	health               Health
	room                 Room
	rumour               hop // from version 6
	activity             activity
	sentAt               time.Duration // on the sender's monotonic clock
	echo                 time.Duration // the receiver's latest sentAt, plus the time since it arrived
	wall, clock          hlc.Timestamp
	time                 hlc.Timestamp // the cluster's; zero if the sender knows nothing of it
	unsure               bool          // the sender only recalls that time
	evidence             evidence      // only if unsure, and then just before the time
	diskDelay            time.Duration // of the sender's log, in whole milliseconds
	hearsay              hearsay
	pace                 pace    // from version 6, just after the messages
	size                 int     // of the whole frame; it is not sent
	links                nodeSet // those with which the sender is linked
}

// The lane has the rest of the activity's byte.
const activityBits = 2

// The rumour has the rest of the room's byte.
const roomBits = 6

const headerSize = 1 + 4*2 + 5*8 + 9 + 4*8 + 2 + 2*8

const timeSize = 8

// unsureBit shares the time's bytes, beyond any timestamp.
const unsureBit = 1 << 63

// seal writes the header over the start of frame, and returns that with the time and the links added.
func (h *header) seal(frame []byte) []byte {
	w := wire.Writer{Bytes: frame[:0]}
	w.Byte(byte(Format.In(h.version)))
	w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, uint16(h.from))
	w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, uint16(h.to))
	w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, uint16(min(h.diskDelay.Milliseconds(), math.MaxUint16)))
	w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, uint16(len(h.links)))
	w.Fixed(h.fromBoot)
	w.Fixed(h.toBoot)
	w.Fixed(h.sequence)
	w.Fixed(h.mapVersion)
	w.Fixed(h.heard)
	w.Bool(h.detoured)
	w.Bool(h.hearsYou)
	w.Bool(h.deaf)
	w.Bool(h.abroad)
	w.Bool(h.hung)
	w.Bool(h.catchingUp)
	w.Byte(byte(h.health))
	w.Byte(byte(h.room) | byte(h.rumour)<<roomBits)
	w.Byte(byte(h.activity) | byte(h.lane)<<activityBits)
	w.Fixed(uint64(h.sentAt))
	w.Fixed(uint64(h.echo))
	w.Stamp(h.wall)
	w.Stamp(h.clock)
	w.Fixed(h.hearsay.boot)
	w.Fixed(uint64(h.hearsay.reads))
	w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, uint16(h.hearsay.of))
	w.Bytes = frame
	if h.version >= version.Sixth {
		h.pace.encode(&w)
	}
	told := uint64(h.time)
	if h.unsure {
		h.evidence.encode(&w)
		told |= unsureBit
	}
	w.Fixed(told)
	return append(w.Bytes, h.links...)
}

// Ends returns who made a frame and whom it is for, whoever carries it. It must have a whole header.
func Ends(frame []byte) (from, to topology.NodeID) {
	return topology.NodeID(binary.BigEndian.Uint16(frame[1:])), topology.NodeID(binary.BigEndian.Uint16(frame[3:]))
}

func (p *Peers) parseFrame(frame []byte) (h header, messages []byte, err error) {
	if len(frame) < headerSize {
		return header{}, nil, wire.ErrMalformed
	}
	number, err := p.versionOf(frame)
	if err != nil {
		return header{}, nil, err
	}
	r := wire.NewReader(frame[9:])
	end := len(frame) - int(binary.BigEndian.Uint16(frame[7:]))
	h = header{
		version:   number,
		diskDelay: time.Duration(binary.BigEndian.Uint16(frame[5:])) * time.Millisecond,
		fromBoot:  r.Fixed(), toBoot: r.Fixed(), sequence: r.Fixed(), mapVersion: r.Fixed(), heard: r.Fixed(),
		detoured: r.Bool(), hearsYou: r.Bool(), deaf: r.Bool(), abroad: r.Bool(), hung: r.Bool(), catchingUp: r.Bool(),
		health: Health(r.Byte()), room: Room(r.Byte()), activity: activity(r.Byte()),
		sentAt: time.Duration(r.Fixed()), echo: time.Duration(r.Fixed()), wall: r.Stamp(), clock: r.Stamp(),
		hearsay: hearsay{boot: r.Fixed(), reads: time.Duration(r.Fixed()), of: topology.NodeID(binary.BigEndian.Uint16(frame[headerSize-2:]))},
	}
	if h.from, h.to = Ends(frame); r.Err() != nil || h.from == h.to || end < headerSize {
		return header{}, nil, wire.ErrMalformed
	}
	h.links = frame[end:]
	end -= timeSize
	r = wire.NewReader(frame[end:])
	told := r.Fixed()
	h.time, h.unsure = hlc.Timestamp(told&^unsureBit), told&unsureBit != 0
	if h.unsure && r.Err() == nil {
		end -= evidenceSize
		r = wire.NewReader(frame[end:])
		h.evidence = decodeEvidence(r)
	}
	if h.size = len(frame); number >= version.Sixth {
		end -= paceSize
		h.pace = decodePace(frame[end:])
	}
	if r.Err() != nil || h.time > hlc.Max || end < headerSize {
		return header{}, nil, wire.ErrMalformed
	}
	h.rumour = hop(h.room >> roomBits)
	h.room &= 1<<roomBits - 1
	h.lane = int(h.activity >> activityBits)
	h.activity &= 1<<activityBits - 1
	return h, frame[headerSize:end], nil
}

// A message is its address, its length and its body.
const messageHeaderSize = 1 + 2 + 4

func appendMessage(w *wire.Writer, address Address, encode func(*wire.Writer)) {
	start := len(w.Bytes)
	w.Bytes = append(binary.BigEndian.AppendUint16(append(w.Bytes, byte(address.Channel)), uint16(address.Shard)), 0, 0, 0, 0)
	encode(w)
	binary.BigEndian.PutUint32(w.Bytes[start+3:], uint32(len(w.Bytes)-start-messageHeaderSize))
}

func cutMessage(messages []byte) (address Address, body, rest []byte, ok bool) {
	if len(messages) < messageHeaderSize {
		return address, nil, nil, false
	}
	end := messageHeaderSize + int(binary.BigEndian.Uint32(messages[3:]))
	if end > len(messages) {
		return address, nil, nil, false
	}
	address = Address{Channel(messages[0]), topology.ShardID(binary.BigEndian.Uint16(messages[1:]))}
	return address, messages[messageHeaderSize:end:end], messages[end:], true
}

// window remembers which recent frames of one boot have arrived.
type window struct {
	boot   uint64
	latest uint64
	lanes  []arrivals // apart, since one lane's connection may be far behind another's

	// Once timed, its last frame that kept time was sent at sentAt on its clock, and came at heardAt on ours.
	timed           bool
	sentAt, heardAt time.Duration
}

// windowSize is how far out of order a frame may come. One later still counts as lost.
const windowSize = 4096

// admit reports whether a frame is new, and remembers it.
func (w *window) admit(lane int, sequence uint64) bool {
	for len(w.lanes) <= lane {
		w.lanes = append(w.lanes, arrivals{})
	}
	w.latest = max(w.latest, sequence)
	return w.lanes[lane].admit(sequence)
}

type arrivals struct {
	latest uint64
	seen   [windowSize / 64]uint64
}

func (w *arrivals) admit(sequence uint64) bool {
	slot := func(sequence uint64) (*uint64, uint64) { return &w.seen[sequence%windowSize/64], 1 << (sequence % 64) }
	if sequence > w.latest {
		for step := range min(sequence-w.latest, windowSize) {
			word, bit := slot(sequence - step)
			*word &^= bit
		}
		w.latest = sequence
	}
	word, bit := slot(sequence)
	if w.latest-sequence >= windowSize || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}
