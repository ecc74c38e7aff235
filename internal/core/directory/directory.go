// Package directory owns a node's copy of the shard map, and how the map changes.
//
// The first shard's strong log agrees on each version. Its members pass it on, and
// every node keeps the latest that it has on its own disk, so a region that is cut
// off needs nothing from outside. A node acts on a map, and says that it has it,
// only once it is durable.
//
// That log's leader also plans the moves (planner.go). Nothing that it decides,
// or fails to, can lose a write: the logs guard their own membership.
//
// Nor can a map that is wrong. If disks have gone back to snapshots, the maps made since are given up, and yet one may return on a
// disk and have the higher number. A map only says where shards should be: the logs say when a copy may go (consensus.Leftover).
// Such a map would still stop shards while they move, so it is held back for a while, in which the leader numbers its own past it.
// One that would keep the logs from finding their copies is not taken at all, unless it has enough disks behind it (backing.go).
package directory

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Shard is the one whose strong log agrees on the map.
const Shard = topology.ShardID(0)

// rowKey is in the log's store, beyond every shard's prefix.
var rowKey = []byte("\xffmap")

const askEvery = 100 * time.Millisecond

const (
	askMessage byte = iota + 1
	mapMessage
	reportMessage
)

// Node is what a directory needs of the rest of its node.
type Node interface {
	// Register returns this node's part in the log that agrees on the map, or nil.
	Register() Register
	// Placed lists the moving shards whose logs here have no more need of those leaving.
	Placed() []topology.ShardID
	// PlacedBy returns the latest version by which a log here has been placed, if that is later than the map says, or zero.
	PlacedBy() uint64
	// Running reports whether every log here has caught up with a leader.
	Running() bool
	// Follow acts on the map, which has just changed, and then calls done, from any lane.
	Follow(done func())
}

// Register is the agreed map.
type Register interface {
	AgreedMap() (version uint64, encoded []byte)
	// OfferMap has a map agreed if none has been that is later than the one it was made from.
	OfferMap(from, version uint64, encoded []byte, deadline time.Duration, done func(agreed bool))
	// Doubted returns the term of the log's last recovery that may have lost entries, and whether it had none then.
	Doubted() (term uint64, wasEmpty bool)
	LeadsStrongLog() bool
}

// Directory keeps one map current, in place.
type Directory struct {
	*consensus.Host
	layout    *topology.Map
	node      Node
	deadAfter func() time.Duration

	changing            atomic.Bool
	refusedFloor        version.Number
	askedAt, reportedAt time.Duration
	planner             planner
	rival               rival
	// commonIn has, for each region, the version of the map that a peer last said most of its machines have.
	commonIn [hlc.Regions]uint64
}

// rival is a map with a higher number, which does not know of this node's latest recovery or of all its machines, or abandons some.
type rival struct {
	version             uint64
	firstSeenAt, seenAt time.Duration
	// holder is who last sent one, and alien means that it lists other machines, so that this node can never take it.
	holder topology.NodeID
	alien  bool
	// abandoned lists the machines for whose sake it was refused.
	abandoned []topology.NodeID
}

// rivalPatience is how long a rival is held back. The first shard's leader needs a fraction of it, if there is one.
const rivalPatience = 3 * time.Second

// Load returns the later of the map in a store and the one given. It fails if either needs a version after newest.
func Load(store disk.Reader, given *topology.Map, newest version.Number) (*topology.Map, error) {
	row, found := store.Get(rowKey)
	if floor := max(given.Gate.Floor, topology.GateOf(row).Floor); floor > newest {
		return nil, fmt.Errorf("the shard map needs version %d, and this release runs up to %d: %w", floor, newest, disk.ErrFormat)
	}
	if !found {
		return given.Clone(), nil
	}
	stored := decode(row, given)
	if stored == nil {
		return nil, errors.New("the stored shard map is unreadable, or is another cluster's")
	} else if stored.Version < given.Version {
		return given.Clone(), nil
	}
	return stored, nil
}

// decode returns nil unless encoded is a map of the same cluster as known.
func decode(encoded []byte, known *topology.Map) *topology.Map {
	decoded := topology.Decode(encoded)
	if decoded == nil || len(decoded.Shards) != len(known.Shards) || decoded.Version >= known.Version && len(decoded.Nodes) < len(known.Nodes) {
		return nil
	}
	if known.TokenKeys.Usable() && !decoded.TokenKeys.Usable() {
		return nil
	}
	return decoded
}

// New returns the directory of a node that has acted on layout. A node that its
// region has not heard from for deadAfter has its replicas rebuilt elsewhere.
func New(host *consensus.Host, layout *topology.Map, node Node, deadAfter func() time.Duration) *Directory {
	d := &Directory{Host: host, layout: layout, node: node, deadAfter: deadAfter}
	d.changing.Store(true)
	d.planner.reports = map[topology.NodeID]report{}
	host.Peers.RaiseVersion(layout.Gate.Active)
	node.Follow(d.endChange)
	return d
}

// Tick looks for a later map, and does this node's part in making the next.
func (d *Directory) Tick() {
	register := d.node.Register()
	if register != nil {
		if version, encoded := register.AgreedMap(); version > d.layout.Version {
			d.adopt(decode(encoded, d.layout))
		}
	}
	if ahead := d.Peers.Ahead(); len(ahead) > 0 && !d.changing.Load() && d.Clock.Since(d.askedAt) > askEvery {
		d.askedAt = d.Clock.Elapsed()
		d.send(ahead[d.Random.IntN(len(ahead))], askMessage, nil)
	}
	if beat := d.Peers.Beat(reportEvery); beat != d.reportedAt {
		d.reportedAt = beat
		if d.report(); register != nil && register.LeadsStrongLog() {
			d.plan(register)
		}
	}
}

func (d *Directory) send(to topology.NodeID, kind byte, body []byte) {
	d.Peers.Send(to, peers.Address{Channel: peers.Directory}, func(w *wire.Writer) {
		w.Byte(kind)
		w.Raw(body)
	})
}

// Receive handles a message from another node's directory.
func (d *Directory) Receive(from topology.NodeID, body []byte) error {
	r := wire.NewReader(body)
	switch r.Byte() {
	case askMessage:
		d.send(from, mapMessage, append([]byte{d.ownBacking().encode()}, d.layout.Encode()...))
	case mapMessage:
		if said, encoded := decodeBacking(r.Byte()), r.Rest(); !d.holdsBack(from, topology.Decode(encoded), said) {
			d.adopt(decode(encoded, d.layout))
		}
	case reportMessage:
		if theirs := decodeReport(r); r.Err() == nil {
			d.hear(from, theirs)
		}
	default:
		r.Fail()
	}
	return r.Err()
}

// holdsBack reports whether a peer's map is a rival that must wait. The wait does not start again with each new number,
// so two histories that both have a leader cannot outbid each other for ever.
func (d *Directory) holdsBack(from topology.NodeID, theirs *topology.Map, said backing) bool {
	if theirs == nil || theirs.Version <= d.layout.Version {
		return false
	}
	abandoned := d.abandonedBy(theirs, said)
	if len(abandoned) == 0 && theirs.Knows(d.layout) && sameMachines(theirs, d.layout) {
		return false
	}
	r, now := &d.rival, d.Clock.Elapsed()
	if r.version == 0 || now-r.seenAt > rivalPatience {
		d.Logger.Warn("a peer has a shard map that may be of another history; its disk, or this one, may be a snapshot", "version", theirs.Version)
		*r = rival{firstSeenAt: now}
	}
	r.version, r.seenAt = max(r.version, theirs.Version), now
	r.holder, r.alien, r.abandoned = from, !sameMachines(theirs, d.layout), abandoned
	if len(abandoned) > 0 && !r.alien && theirs.SameHoldersIn(d.home(), d.layout) {
		d.RefusedMap = theirs.Version
	}
	return now-r.firstSeenAt < rivalPatience || r.alien || len(abandoned) > 0
}

// Take adopts a map that did not come in a frame, unless this node's has since gone another way.
func (d *Directory) Take(later *topology.Map) {
	if later.Knows(d.layout) && sameMachines(later, d.layout) {
		d.adopt(decode(later.Encode(), d.layout))
	}
}

// Estranged returns a peer whose map has the higher number but can never be taken here, or Nobody.
func (d *Directory) Estranged() topology.NodeID {
	if r := &d.rival; r.alien && r.version > d.layout.Version && d.Clock.Since(r.seenAt) < rivalPatience {
		return r.holder
	}
	return topology.Nobody
}

// sameMachines reports whether a map gives every number that an earlier one uses to the same machine. A node can take no other.
func sameMachines(later, earlier *topology.Map) bool {
	same := func(a, b topology.Node) bool { return a.Name == b.Name && a.Region == b.Region }
	return len(later.Nodes) >= len(earlier.Nodes) && slices.EqualFunc(later.Nodes[:len(earlier.Nodes)], earlier.Nodes, same)
}

// BetweenMaps runs work unless a map is being taken, and takes none until that is done.
// It alone may be called from any lane.
func (d *Directory) BetweenMaps(work func(done func())) {
	began := d.changing.CompareAndSwap(false, true)
	if began {
		work(d.endChange)
	}
}

func (d *Directory) endChange() { d.changing.Store(false) }

// refuseFloor is for a node that was put back on an earlier release just as the floor rose. No version becomes active without it.
func (d *Directory) refuseFloor(floor version.Number) {
	if d.refusedFloor != floor {
		d.refusedFloor = floor
		d.Logger.Error("the cluster is being upgraded beyond this release; install the others' release", "floor", floor, "newest", d.Peers.Newest())
	}
}

// adopt takes one map at a time. Any that it passes over is found again.
func (d *Directory) adopt(next *topology.Map) {
	if d.changing.Load() || next == nil || next.Version <= d.layout.Version {
		return
	}
	if next.Gate.Floor > d.Peers.Newest() {
		d.refuseFloor(next.Gate.Floor)
		return
	}
	began := d.changing.CompareAndSwap(false, true)
	if !began {
		return
	}
	batch := new(disk.Batch)
	batch.Put(rowKey, next.Encode())
	d.Log.Write(batch, func() {
		*d.layout, d.RefusedMap = *next, 0
		d.Peers.RaiseVersion(next.Gate.Active)
		d.Logger.Info("took a new shard map", "version", next.Version)
		d.Counters["maps adopted"]++
		d.node.Follow(d.endChange)
	})
}
