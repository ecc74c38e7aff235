package node

import (
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A write is stranded if only regions that are out of reach have it. A token that names one cannot be served until
// they return, so its request is refused without waiting. This is only advice: a wrong guess costs a refusal.
//
// The lane that speaks for the frontier keeps the node's frontier.Reach. A node that holds no shard talks to no other
// region, so the holders tell it theirs. A node that has restarted learns in the same way of an outage that it missed.

// Clients stop retrying when they see the word "stranded".
var errStranded = command.Errorf(command.Behind,
	"the token names writes that are stranded in a region out of reach; wait for that to return, or go on without them with PARTIAL")

const (
	// strandedAfter outlasts a detour around a cut link, and the silence with which a lag of a second or two begins.
	strandedAfter = 3 * time.Second
	// Holders tell of an outage this often. They go on until no word from before its end can still be believed.
	tellAbsenceEvery, believeAbsenceFor = 100 * time.Millisecond, strandedAfter
	// After that they remind every node of the region this often, until the writes of the outage have come.
	remindEvery = time.Second
)

// absenceAddress stands in for a shard in the address of that word, which shares the frontier's channel from version.Sixth on.
const absenceAddress = 1

// absences follows the other regions through their outages.
type absences struct {
	awayUntil hlc.Vector
	// tellUntil is when the nodes that hold nothing need no more word, and toldAt the beat at which they last got it.
	tellUntil, toldAt time.Duration
	hearsay           hearsay
}

// hearsay is a holder's latest word.
type hearsay struct {
	obtainable, awayUntil hlc.Vector
	heardAt               time.Duration
}

// attendance says whether a region is away, and whether it is altogether silent. It goes by this node's own hearing
// only while that works. The rest of an isolated node's region may hear everybody.
func (n *Node) attendance(region hlc.Region) (away, silent bool) {
	if !n.holdsAny || n.Peers.SeemedIsolatedWithin(strandedAfter) {
		return false, false
	}
	var present, absent int
	for _, id := range n.Peers.Neighbours() {
		switch {
		case n.Cluster.Nodes[id].Region != region:
		case n.hears(id) || n.Peers.WaitedFor(id) < strandedAfter:
			present++
		default:
			absent++
		}
	}
	return absent >= present, present == 0
}

func (n *Node) tickAbsences() {
	if n.lane != n.shared.deal.speaker() {
		return
	}
	a, reach := &n.absences, frontier.WholeReach
	for _, other := range n.region.Others() {
		away, silent := n.attendance(other)
		if away {
			a.awayUntil[other] = n.Clock.Now()
			a.tellUntil = n.Clock.Elapsed() + believeAbsenceFor
		}
		if silent {
			reach.Obtainable[other] = n.obtainableWithout(other)
		}
	}
	if told := a.hearsay; told.heardAt != 0 && n.Clock.Since(told.heardAt) < believeAbsenceFor {
		if !n.holdsAny {
			reach.Obtainable = told.obtainable
		}
		a.awayUntil = a.awayUntil.Join(told.awayUntil)
	}
	if !a.awayUntil.Within(n.Frontier.Frontier()) || reach != frontier.WholeReach {
		reach.Frontier = n.Frontier.Frontier()
		reach.AwayUntil = a.awayUntil
	}
	if reach != *n.Reach() {
		n.shared.reach.Store(new(reach))
	}
	n.tellAbsences(reach.Obtainable)
}

// obtainableWithout allows for what the third region has of a silent one's writes, since it passes them on.
func (n *Node) obtainableWithout(silent hlc.Region) hlc.Timestamp {
	if _, thirdSilent := n.attendance(n.region.Third(silent)); thirdSilent {
		return n.Frontier.Frontier()[silent]
	}
	return n.Frontier.Abroad()[silent]
}

func (n *Node) tellAbsences(obtainable hlc.Vector) {
	a, beat := &n.absences, n.Peers.Beat(tellAbsenceEvery)
	reminding := n.Clock.Elapsed() >= a.tellUntil
	if reminding {
		if !n.holdsAny || a.awayUntil.Within(n.Frontier.Frontier()) {
			return
		}
		beat = n.Peers.Beat(remindEvery)
	}
	if beat == a.toldAt || n.Peers.Version() < version.Sixth {
		return
	}
	a.toldAt = beat
	for _, id := range n.Cluster.NodesIn(n.region) {
		if id != n.self && n.Peers.Alive(id) && (reminding || len(n.Cluster.Held(id)) == 0) {
			n.Peers.Send(id, peers.Address{Channel: peers.Frontier, Shard: absenceAddress}, func(w *wire.Writer) {
				for _, through := range obtainable { // a vector cannot hold hlc.Never
					w.Fixed(uint64(through))
				}
				w.Vector(a.awayUntil)
			})
		}
	}
}

func (n *Node) receiveAbsences(body []byte) error {
	r := wire.NewReader(body)
	told := hearsay{heardAt: n.Clock.Elapsed()}
	for region := range told.obtainable {
		told.obtainable[region] = hlc.Timestamp(r.Fixed())
	}
	told.awayUntil = r.Vector()
	if r.Err() == nil {
		n.absences.hearsay = told
	}
	return r.Err()
}

// Reach is as of the latest tick, and must not be changed. Any goroutine may call it at any time.
func (n *Node) Reach() *frontier.Reach {
	if reach := n.shared.reach.Load(); reach != nil {
		return reach
	}
	return &frontier.WholeReach
}
