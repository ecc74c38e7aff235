package directory

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/wire"
)

// writeOff is a peer's map that does without some machines, and that this node has not taken.
//
// A log that starts again does not wait for a machine that the map has removed or calls dead. If the map was given up, that machine
// may have served since, and have the only copy of a write. No disk can show that its map was not given up. But such a map has no log
// behind it any more, and cannot get one while any of the first shard's holders refuses it. So a node takes it only once the leader of
// that log has confirmed it, or an operator has struck the machines. Meanwhile it is reported as a rival, for the leader of this
// node's own map to number that past it.
type writeOff struct {
	version             uint64
	firstSeenAt, seenAt time.Duration
	holder              topology.NodeID
	machines            []topology.NodeID
	// confirmed is the version that a leader last said its log has agreed on.
	confirmed uint64
}

// awaitsLeader reports whether a peer's map must first be confirmed, and if so asks for that.
func (d *Directory) awaitsLeader(from topology.NodeID, theirs *topology.Map) bool {
	w, now := &d.writeOff, d.Clock.Elapsed()
	if theirs == nil || theirs.Version <= d.layout.Version || theirs.Version == w.confirmed || len(theirs.Shards) != len(d.layout.Shards) {
		return false
	}
	machines := d.writtenOffBy(theirs)
	if len(machines) == 0 {
		return false
	}
	if w.version <= d.layout.Version || now-w.seenAt > rivalPatience {
		w.firstSeenAt = now
	}
	w.version, w.seenAt, w.holder, w.machines = theirs.Version, now, from, machines
	d.query(from, d.Peers.Self())
	return true
}

// writtenOffBy lists the machines that may have a copy by this node's map, and that no log would wait for by the next.
func (d *Directory) writtenOffBy(next *topology.Map) (machines []topology.NodeID) {
	for index, node := range d.layout.Nodes {
		// One that holds nothing by this map counts too, since this may itself have been given up, and have made leftovers.
		id := topology.NodeID(index)
		removed := node.State != topology.Removed && next.Nodes[id].State == topology.Removed
		if !d.Struck[id] && (removed || d.amongDeadQuorum(id, next)) {
			machines = append(machines, id)
		}
	}
	return machines
}

// amongDeadQuorum reports whether a silent machine is one of enough to have committed a write, which the next map calls dead and has taken the shard from.
// Deaths are too common to ask about each, and unlike a removed machine a dead one is heard if it runs. A node that is itself called
// dead has no part in starting a log by that map, and takes it so as to offer its own copies.
func (d *Directory) amongDeadQuorum(machine topology.NodeID, next *topology.Map) bool {
	if !next.Nodes[machine].Dead || next.Nodes[d.Peers.Self()].Dead {
		return false
	}
	return slices.ContainsFunc(d.layout.Held(machine), func(shard topology.ShardID) bool {
		holders := slices.Clone(d.layout.HoldersIn(shard, next.Nodes[machine].Region))
		unheard := slices.DeleteFunc(holders, func(id topology.NodeID) bool {
			return !next.Nodes[id].Dead || next.Holds(id, shard) || d.Peers.Alive(id)
		})
		return len(unheard) > d.layout.Copies(machine)/2 && slices.Contains(unheard, machine)
	})
}

func (d *Directory) query(to, asker topology.NodeID) {
	var w wire.Writer
	w.Uint(uint64(asker))
	d.send(to, queryMessage, w.Bytes)
}

// onQuery answers if this node leads the first shard's strong log. Otherwise it passes the query on, once:
// the asker's map may not even list the machines that now hold that log.
func (d *Directory) onQuery(from, asker topology.NodeID) {
	if register := d.node.Register(); register != nil && register.LeadsStrongLog() {
		version, _ := register.AgreedMap()
		d.confirm(from, asker, version)
	} else if from == asker {
		for _, holder := range d.layout.Holders(Shard) {
			if holder != d.Peers.Self() {
				d.query(holder, asker)
			}
		}
	}
}

// confirm takes a leader's answer one step towards the node that asked.
func (d *Directory) confirm(to, asker topology.NodeID, version uint64) {
	if to == d.Peers.Self() {
		d.writeOff.confirmed = version
	} else if int(to) < len(d.layout.Nodes) {
		var w wire.Writer
		w.Uint(uint64(asker))
		w.Uint(version)
		d.send(to, confirmationMessage, w.Bytes)
	}
}

// Unconfirmed returns a peer whose map this node has been refusing for some time, or Nobody, and the machines that it does without.
func (d *Directory) Unconfirmed() (holder topology.NodeID, writtenOff []topology.NodeID) {
	if w := &d.writeOff; w.version > d.layout.Version && d.Clock.Since(w.seenAt) < rivalPatience && w.seenAt-w.firstSeenAt > rivalPatience {
		return w.holder, w.machines
	}
	return topology.Nobody, nil
}
