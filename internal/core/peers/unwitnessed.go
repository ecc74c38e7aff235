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
//   - No write gets a timestamp from before its arrival, by the latest that any clock can mean (uncounted).
//     It waits instead (node/outage.go). That holds after an operator's word too, on any disks.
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
	// stampSlack is how early a timestamp may be with no wait. A read may show a key as long after its deadline.
	stampSlack = 50 * time.Millisecond
	// unbounded is longer than any request can wait.
	unbounded = 24 * time.Hour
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

// countOutage returns the time of a node that has no witness, or has only an operator's word and hears too few clocks to be sure.
func (p *knowledge) countOutage(kept offset) offset {
	if word := &p.time.word; word.clock.known {
		return max(kept, word.confirmed)
	}
	u := &p.time.unwitnessed
	clocks := p.hearTestimony(kept - micros(clockSlack))
	if len(p.pollUptimes()) > 0 || !clocks.believed(kept) || clocks.slowest <= kept {
		return kept
	}
	if u.shownAt == 0 {
		u.shownAt = p.clock.Elapsed()
	}
	if u.serves && p.clock.Since(u.shownAt) >= listenFirst {
		return clocks.slowest
	}
	return kept
}

// uncounted returns how much of an outage the time of an unsure node may leave out, given what askTime has told it.
func (p *knowledge) uncounted(kept offset, told bounds) time.Duration {
	word := &p.time.word
	var latest offset
	switch {
	case word.acceptsLoss || len(p.pollUptimes()) > 0:
		return 0
	case word.clock.known: // if most clocks were behind the cluster's time, a right one is too
		latest = p.latestBy(word.clock)
		// The word may have been slow to arrive, so it does not overrule clocks that it bears out.
		if recalled := p.pollRecalled().median(); told.known && recalled.known && recalled.low <= word.clock.low+micros(OperatorTolerance) {
			latest = max(latest, recalled.low)
		}
	case told.known || !p.anyoneRecalls():
		return 0
	default:
		if latest = p.latestByAnyClock(); latest < kept-micros(clockSlack) {
			return unbounded
		}
	}
	return time.Duration(min(max(0, latest-kept-micros(stampSlack)), micros(unbounded))) * time.Microsecond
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
