package directory

import (
	"slices"

	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/topology"
)

// backing is what a node can say for its map, beyond having it on its own disk. It says only what it hears at that moment,
// since a machine that was left out of a restore would remember all the same things as any other.
type backing byte

const (
	ownDiskOnly backing = iota
	// commonHere means that most of the machines of its region have the map.
	commonHere
	// agreedNow means that the first shard's strong log has agreed on the map since this process started, and that most of its
	// members still run with it. A map that was given up cannot come by that:
	// the log starts again only once all its members have one map.
	agreedNow
)

func (d *Directory) ownBacking() backing {
	lacksIt := func(id topology.NodeID) bool {
		return !d.Peers.Alive(id) && !d.Peers.Dozing(id) || d.Peers.MapVersion(id) != d.layout.Version
	}
	if register := d.node.Register(); register != nil {
		version, _ := register.AgreedMap()
		holders := d.layout.Holders(Shard)
		seats := len(holders) - len(d.layout.Shards[Shard].Leaving)
		if version == d.layout.Version && len(slices.DeleteFunc(holders, lacksIt)) > seats/2 {
			return agreedNow
		}
	}
	if d.layout.CommonIn(d.regionOf(d.Peers.Self()), func(id topology.NodeID) bool { return !lacksIt(id) }) {
		return commonHere
	}
	return ownDiskOnly
}

func (d *Directory) regionOf(id topology.NodeID) hlc.Region { return d.layout.Nodes[id].Region }

// abandonedBy returns the machines for whose sake a peer's map must be refused, if any. An operator may strike them.
func (d *Directory) abandonedBy(from topology.NodeID, theirs *topology.Map, said backing) []topology.NodeID {
	if said == commonHere {
		d.commonIn[d.regionOf(from)] = theirs.Version
	}
	commonIn := func(region hlc.Region) bool { return d.commonIn[region] == theirs.Version }
	// No number of disks outweighs a recovery that this node has been through, and that their map knows nothing of.
	if said == agreedNow || theirs.Knows(d.layout) && topology.Backed(d.regionOf(d.Peers.Self()), commonIn) {
		return nil
	}
	return slices.DeleteFunc(d.layout.Abandoned(theirs, from), func(id topology.NodeID) bool { return d.Struck[id] })
}

// Unbacked returns a peer whose map this node has been refusing for some time, and the machines which that abandons, or Nobody.
func (d *Directory) Unbacked() (holder topology.NodeID, abandoned []topology.NodeID) {
	r := &d.rival
	if len(r.abandoned) > 0 && !r.alien && r.version > d.layout.Version && d.Clock.Since(r.seenAt) < rivalPatience && r.seenAt-r.firstSeenAt > rivalPatience {
		return r.holder, r.abandoned
	}
	return topology.Nobody, nil
}
