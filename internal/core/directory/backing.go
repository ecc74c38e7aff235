package directory

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// backing is what a node can say for its map, beyond having it on its own disk. It says only what it hears at that moment,
// since a machine that was left out of a restore would remember all the same things as any other.
// It speaks for other regions too, since a node with an old map cannot hear the machines that were added since.
type backing struct {
	topology.Backing
	// agreedNow means that the first shard's strong log has agreed on the map since this process started, and that most of its
	// members still run with it. A map that was given up cannot come by that:
	// the log starts again only once all its members have one map.
	agreedNow bool
}

func (b *backing) flags() []*bool {
	return []*bool{&b.agreedNow, &b.Seconded, &b.Common[0], &b.Common[1], &b.Common[2]}
}

func (b backing) encode() (bits byte) {
	for place, flag := range b.flags() {
		if *flag {
			bits |= 1 << place
		}
	}
	return bits
}

func decodeBacking(bits byte) (b backing) {
	for place, flag := range b.flags() {
		*flag = bits&(1<<place) != 0
	}
	return b
}

func (d *Directory) ownBacking() backing {
	lacksIt := func(id topology.NodeID) bool {
		// A frame that was meant for an earlier process of this machine says nothing of now, nor does one that waited while this was paused.
		if id != d.Peers.Self() && (!d.Peers.KnownBy(id, d.Clock.Elapsed()) || d.Peers.Stale(id)) {
			return true
		}
		return !d.Peers.Alive(id) && !d.Peers.Dozing(id) || d.Peers.MapVersion(id) != d.layout.Version
	}
	own := backing{Backing: d.layout.Backing(func(id topology.NodeID) bool { return !lacksIt(id) })}
	if register := d.node.Register(); register != nil {
		version, _ := register.AgreedMap()
		holders := d.layout.Holders(Shard)
		seats := len(holders) - len(d.layout.Shards[Shard].Leaving)
		own.agreedNow = version == d.layout.Version && len(slices.DeleteFunc(holders, lacksIt)) > seats/2
	}
	return own
}

func (d *Directory) home() hlc.Region { return d.layout.Nodes[d.Peers.Self()].Region }

// abandonedBy returns the machines for whose sake a peer's map must be refused, if any. An operator may strike them.
func (d *Directory) abandonedBy(theirs *topology.Map, said backing) []topology.NodeID {
	for region, common := range said.Common {
		if common {
			d.commonIn[region] = theirs.Version
		}
		said.Common[region] = d.commonIn[region] == theirs.Version
	}
	// No number of disks outweighs a recovery that this node has been through, and that their map knows nothing of.
	if said.agreedNow || theirs.Knows(d.layout) && d.layout.Yields(d.home(), theirs, said.Backing) {
		return nil
	}
	return slices.DeleteFunc(d.layout.Abandoned(theirs), func(id topology.NodeID) bool { return d.Struck[id] })
}

// Unbacked returns a peer whose map this node has been refusing for some time, and the machines which that abandons, or Nobody.
func (d *Directory) Unbacked() (holder topology.NodeID, abandoned []topology.NodeID) {
	r := &d.rival
	if len(r.abandoned) > 0 && !r.alien && r.version > d.layout.Version && d.Clock.Since(r.seenAt) < rivalPatience && r.seenAt-r.firstSeenAt > rivalPatience {
		return r.holder, r.abandoned
	}
	return topology.Nobody, nil
}
