package node

import (
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// An operator can tell only the processes that run, so from version.Fourth on those tell each that starts.
//
// A strike lasts until its machine is heard from, and one that outlived that could give up later writes with nobody's word. So a node
// passes a strike on only while it is a witness, which would have noticed the machine's return. All of this is in the directory's lane.
const (
	// witnessLapse is the silence of a region that ends a node's witness.
	witnessLapse = 3 * time.Second
	// A process that has started is told at each beat for some time, since frames can be lost.
	tellStrikesEvery, tellStrikesFor = 500 * time.Millisecond, 10 * time.Second
)

type witness struct {
	// heardAt is when each region was last in touch, or zero if it has since been silent for too long.
	heardAt [hlc.Regions]time.Duration
	toldAt  time.Duration
}

func (n *Node) tickStrikes() {
	if len(n.orders.witnessed) == 0 {
		n.witness = witness{}
		return
	}
	beat := n.Peers.Beat(tellStrikesEvery)
	if beat == n.witness.toldAt {
		return
	}
	n.witness.toldAt = beat
	lostTouch := n.lostTouch()
	for _, dead := range slices.Sorted(maps.Keys(n.orders.witnessed)) {
		orderedAt, stands := n.orders.witnessed[dead]
		if age := n.Clock.Since(orderedAt); lostTouch || !n.wouldHear(dead) || age > witnessLapse && n.Peers.HeardByOthers(dead) {
			n.amend(func(o *orders) { delete(o.witnessed, dead) })
		} else if stands && n.Peers.Version() >= version.Fourth {
			n.tellOfStrike(dead, age)
		}
	}
}

// lostTouch reports whether this node has just been cut off from some region, or from most of its own, or has stood still.
func (n *Node) lostTouch() (lost bool) {
	for region, at := range n.witness.heardAt {
		if at != 0 && n.Clock.Since(at) > witnessLapse {
			n.witness.heardAt[region], lost = 0, true
		}
	}
	for _, id := range n.Peers.Neighbours() {
		if n.hears(id) && !n.Peers.Near(id) {
			n.witness.heardAt[n.Cluster.Nodes[id].Region] = n.Clock.Elapsed()
		}
	}
	return lost || n.Peers.Elsewhere() != nil
}

// wouldHear is also true of a machine that has been removed, since that must first be added again.
func (n *Node) wouldHear(machine topology.NodeID) bool {
	return slices.Contains(n.Peers.Neighbours(), machine) || int(machine) < len(n.Cluster.Nodes) && n.Cluster.Nodes[machine].State == topology.Removed
}

func (n *Node) tellOfStrike(dead topology.NodeID, age time.Duration) {
	for _, id := range n.Peers.Neighbours() {
		if id == dead || !n.Peers.Alive(id) || n.Peers.KnownBy(id, n.Clock.Elapsed()-min(age, tellStrikesFor)) {
			continue
		}
		n.Peers.Send(id, peers.Address{Channel: peers.Strikes, Shard: directory.Shard}, func(w *wire.Writer) {
			w.Uint(uint64(dead))
			w.Uint(uint64(age))
			w.Bool(n.PoweredOff[dead])
		})
	}
}

// receiveStrike takes none whose machine this node may have heard since the order.
func (n *Node) receiveStrike(from topology.NodeID, body []byte) error {
	r := wire.NewReader(body)
	number, age, poweredOff := r.Uint(), time.Duration(r.Uint()), r.Bool()
	if r.Err() != nil || number >= uint64(len(n.Cluster.Nodes)) || n.Peers.Stale(from) {
		return r.Err()
	}
	dead, orderedAt := topology.NodeID(number), n.Clock.Elapsed()-age-n.Peers.RoundTrip(from)
	liftedAt, lifted := n.orders.liftedAt[dead]
	if dead == n.self || n.Struck[dead] || n.Peers.HeardSince(dead, orderedAt) || lifted && liftedAt >= orderedAt {
		return nil
	}
	n.Logger.Warn("took an operator's strike from a peer", "struck", n.Cluster.Name(dead), "powered_off", poweredOff, "from", n.Cluster.Name(from))
	n.strike(dead, poweredOff, orderedAt)
	return nil
}
