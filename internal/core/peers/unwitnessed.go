package peers

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// A shard on local disks serves after a power cut with no witness of the outage (witness.go). If its time stayed behind,
// a deadline that passed during the outage would take the writes made since, with every clock right. So such a node counts
// the outage by the wall clocks after all. It needs only one of those that it hears to be right, since it takes the time to lie
// between the slowest and the fastest. It leaves out those that read earlier than the disks, and so are surely wrong.
//
//   - No lifetime ends before the slowest clock says so, and only if the clocks are believed (testimony.believed).
//   - No write gets a timestamp that is over clocksAgreeWithin before the latest that any clock can mean (latestByAnyClock).
//     It waits instead (node/outage.go).
//   - The node counts only once it serves, and has had time to hear whoever is in reach.
//   - It stays unsure, so it gives the time to nobody, and takes it from the first witness.
//
// See journal/unwitnessed-outage.md.

const (
	// longestUnwitnessed is no more than a clock gains by being read in the wrong time zone.
	longestUnwitnessed = time.Hour
	// longestByOneRegion is enough for a reboot. One region's clocks often have one source, and so can all be wrong alike.
	longestByOneRegion = 10 * time.Minute
	// clocksAgreeWithin allows for hardware clocks, which count whole seconds.
	clocksAgreeWithin = 2 * time.Second
	// listenFirst lets a node connect to the other regions, and make a round trip.
	listenFirst = 2 * time.Second
	// clockSlack is how far a right clock may read from the time that a node has.
	clockSlack = sureWithin + longestLead
)

// unwitnessed is the state of countOutage.
type unwitnessed struct {
	serves bool
	// shownAt is when the clocks first showed an outage that could be counted, or zero.
	shownAt time.Duration
	// allowance is what allowForOutage has added to the latest time.
	allowance offset
}

// ServeUnwitnessed says that a shard serves here, although this node is not sure of the time.
func (p *Peers) ServeUnwitnessed() {
	node := p.lock()
	defer p.unlock()
	node.time.unwitnessed.serves = true
}

// countOutage returns the time of a node that has no witness. Behind means that some clock makes it later.
func (p *knowledge) countOutage(kept offset) (counted offset, behind bool) {
	u := &p.time.unwitnessed
	clocks := p.hearTestimony(kept - micros(clockSlack))
	if clocks.heard == 0 || len(p.pollUptimes()) > 0 || p.time.operator.known {
		return kept, false
	}
	if clocks.believed(kept) && clocks.slowest > kept {
		if u.shownAt == 0 {
			u.shownAt = p.clock.Elapsed()
		}
		if u.serves && p.clock.Since(u.shownAt) >= listenFirst {
			kept = clocks.slowest
		} else if clocks.slowest-kept > micros(clockSlack) {
			return kept, true
		}
	}
	return kept, p.latestByAnyClock()-kept > micros(clocksAgreeWithin)
}

// latestByAnyClock returns the latest that the time can be if any clock in reach is right, or this machine's is as slow as it was.
// What the machines recall is the earliest (timeBy). It leaves out what a clock had gained, though the reboot may have set it right,
// and any step since its process started, though that may have too.
func (p *knowledge) latestByAnyClock() offset {
	latest := p.vitals.wall.low + max(0, p.time.recalled.wallLag)
	for id := range p.all {
		if theirs := p.all[id].wall; theirs.known {
			latest = max(latest, theirs.low)
		}
	}
	return latest
}

// testimony is the earliest that the time can be by each machine that has been heard. Only the credible ones count towards the rest.
type testimony struct {
	heard, credible  int
	slowest, fastest offset
	abroad           bool // some are in another region
}

// hearTestimony takes a machine for credible if the time that it recalls is not before floor.
func (p *knowledge) hearTestimony(floor offset) testimony {
	t := testimony{slowest: math.MaxInt64, fastest: math.MinInt64}
	consider := func(id topology.NodeID, recalled offset) {
		if t.heard++; recalled >= floor {
			t.credible++
			t.slowest, t.fastest = min(t.slowest, recalled), max(t.fastest, recalled)
			t.abroad = t.abroad || p.cluster.Nodes[id].Region != p.cluster.Nodes[p.self].Region
		}
	}
	if p.time.recalled.saved {
		consider(p.self, p.time.recalled.timeBy(p.vitals.wall.low))
	}
	for id := range topology.NodeID(len(p.cluster.Nodes)) {
		if theirs := p.all[id].time; theirs.known {
			consider(id, theirs.low)
		}
	}
	return t
}

// believed reports whether lifetimes may end by the slowest clock. It bounds the harm if every clock is fast.
func (t testimony) believed(kept offset) bool {
	switch outage := t.slowest - kept; {
	case t.credible <= max(1, t.heard/2):
		return false
	case t.abroad:
		return outage <= micros(longestUnwitnessed)
	default:
		return outage <= micros(longestByOneRegion) && t.fastest-t.slowest <= micros(clocksAgreeWithin)
	}
}

// allowForOutage returns the latest that the time may be, given the latest that the wall clocks make it. If they read earlier
// than the disks, they say nothing of the outage. A lifetime that counted from them would lose all of it to the first witness.
func (p *knowledge) allowForOutage(kept, latest offset) offset {
	if !p.time.recalled.saved || latest >= kept-micros(clockSlack) || len(p.pollUptimes()) > 0 {
		return latest
	}
	p.time.unwitnessed.allowance = micros(longestUnwitnessed)
	return kept + p.time.unwitnessed.allowance
}
