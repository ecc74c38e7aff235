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
// But a node erases what a later map takes from it. If the whole cluster has gone back to snapshots, the maps that it had
// made since are given up, and one disk that returns with one of those must not count as later. So when the log may have
// lost entries, its leader has the present map agreed again, and numbers it by the clock.
package directory

import (
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/consensus"
	"github.com/quayside/tidemark/internal/disk"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/peers"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/wire"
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
	// Placed lists the moving shards whose logs here have no more need of those leaving,
	// and those of their leavers that were struck.
	Placed() (shards []topology.ShardID, struck []topology.NodeID)
	// SetAsideBefore reports whether a copy of the stores has all that a map would have the node erase, and if not has one made.
	SetAsideBefore(next *topology.Map) bool
	// Follow acts on the map, which has just changed, and then calls done.
	Follow(done func())
}

// Register is the agreed map.
type Register interface {
	AgreedMap() (version uint64, encoded []byte)
	// OfferMap has a map agreed if none has been that is later than the one it was made from.
	OfferMap(from, version uint64, encoded []byte, deadline time.Duration, done func(agreed bool))
	// DoubtedAt returns the log's clock as of its last bootstrap that may have lost entries, or zero.
	DoubtedAt() hlc.Timestamp
	LeadsStrongLog() bool
}

// Directory keeps one map current, in place.
type Directory struct {
	*consensus.Host
	layout    *topology.Map
	node      Node
	deadAfter time.Duration

	changing            bool
	askedAt, reportedAt time.Duration
	planner             planner
}

// Load returns the later of the map in a store and the one given.
func Load(store disk.Reader, given *topology.Map) (*topology.Map, error) {
	row, found := store.Get(rowKey)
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

// StruckMeanwhile reports whether a map that Load returned takes from a node a copy that was struck, and the map in its
// store does not. The node then had that map from its peers as it started, and has yet to set the copy aside.
func StruckMeanwhile(store disk.Reader, loaded *topology.Map, self topology.NodeID) bool {
	var known uint64
	if row, found := store.Get(rowKey); found {
		if stored := decode(row, loaded); stored != nil && int(self) < len(stored.Nodes) {
			known = stored.Nodes[self].Struck
		}
	}
	return loaded.Nodes[self].Struck > known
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
func New(host *consensus.Host, layout *topology.Map, node Node, deadAfter time.Duration) *Directory {
	d := &Directory{Host: host, layout: layout, node: node, deadAfter: deadAfter, changing: true}
	d.planner.reports = map[topology.NodeID]report{}
	node.Follow(func() { d.changing = false })
	return d
}

// Tick looks for a later map, and does this node's part in making the next.
func (d *Directory) Tick() {
	register := d.node.Register()
	if register != nil {
		if version, encoded := register.AgreedMap(); version > d.layout.Version {
			d.adopt(encoded)
		}
	}
	if ahead := d.Peers.Ahead(); len(ahead) > 0 && !d.changing && d.Clock.Since(d.askedAt) > askEvery {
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
		d.send(from, mapMessage, d.layout.Encode())
	case mapMessage:
		d.adopt(r.Rest())
	case reportMessage:
		if theirs := decodeReport(r); r.Err() == nil {
			d.hear(from, theirs)
		}
	default:
		r.Fail()
	}
	return r.Err()
}

// adopt takes one map at a time. Any that it passes over is found again.
func (d *Directory) adopt(encoded []byte) {
	if d.changing {
		return
	}
	next := decode(encoded, d.layout)
	if next == nil || next.Version <= d.layout.Version {
		return
	}
	// This map may have the node erase a copy that was struck, and that it has had no other word of.
	if self := d.Peers.Self(); next.Nodes[self].Struck > d.layout.Nodes[self].Struck && !d.node.SetAsideBefore(next) {
		return
	}
	d.changing = true
	batch := new(disk.Batch)
	batch.Put(rowKey, encoded)
	d.Log.Write(batch, func() {
		*d.layout = *next
		d.Logger.Info("took a new shard map", "version", next.Version)
		d.Counters["maps adopted"]++
		d.node.Follow(func() { d.changing = false })
	})
}
