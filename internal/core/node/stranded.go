package node

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A write is stranded if only regions that are out of reach have it. A token that names one cannot be served until
// they return, so its request is refused without waiting. This is only advice: a wrong guess costs a refusal.

// Clients stop retrying when they see the word "stranded".
var errStranded = command.Errorf(command.Behind,
	"the token names writes that are stranded in a region out of reach; wait for that to return, or go on without them with PARTIAL")

// strandedAfter outlasts a detour around a cut link, and the silence with which a lag of a second or two begins.
const strandedAfter = 3 * time.Second

var wholeReach = hlc.Vector{hlc.Never, hlc.Never, hlc.Never}

// absences follows the other regions through their outages.
type absences struct {
	// obtainable is, for each region, the time up to which its writes are here or can still be had.
	obtainable hlc.Vector
	// away is set from when a region is out of reach until its backlog has been taken in.
	away   [hlc.Regions]bool
	lostAt [hlc.Regions]time.Duration // when it was last out of reach
}

// strands reports whether a past names a stranded write.
func (a *absences) strands(past hlc.Vector) bool {
	for region, away := range a.away {
		if away && past[region] > a.obtainable[region] {
			return true
		}
	}
	return false
}

// outOfReach goes by this node's own hearing only while that works. The rest of an isolated node's region may hear everybody.
func (n *Node) outOfReach(region hlc.Region) bool {
	return n.misses(region) && !n.Peers.SeemedIsolatedWithin(strandedAfter) && n.Peers.WaitedFor(n.Cluster.NodesIn(region)...) >= strandedAfter
}

func (n *Node) tickAbsences() {
	a, now := &n.absences, n.Clock.Elapsed()
	reach := wholeReach
	for _, other := range n.region.Others() {
		a.obtainable[other] = hlc.Never
		if n.outOfReach(other) {
			a.away[other] = true
			a.lostAt[other] = now
			a.obtainable[other] = n.obtainableWithout(other)
		} else if now-a.lostAt[other] > calmAfter && n.behind(other) <= farBehind {
			a.away[other] = false
		}
		if a.away[other] {
			reach[other] = n.Frontier.Frontier()[other]
		}
	}
	if n.lane == n.shared.deal.speaker() && reach != n.Reach() {
		n.shared.reach.Store(new(reach))
	}
}

// obtainableWithout allows for what the third region has of a silent one's writes, since it passes them on.
func (n *Node) obtainableWithout(silent hlc.Region) hlc.Timestamp {
	if n.outOfReach(n.region.Third(silent)) {
		return n.Frontier.Frontier()[silent]
	}
	return n.Frontier.Abroad()[silent]
}

// Reach returns the most of a token that a PARTIAL request acts on. It has the frontier for a region that is out of
// reach or whose backlog is still arriving, and hlc.Never for the others. Any goroutine may call it at any time.
func (n *Node) Reach() hlc.Vector {
	if reach := n.shared.reach.Load(); reach != nil {
		return *reach
	}
	return wholeReach
}
