package peers

import (
	"math"
	"time"
)

// A shard on local disks serves after a power cut with no witness of the outage (witness.go). If its time stayed behind,
// a deadline that passed during the outage would take the writes made since, with every clock right. So such a node counts
// the outage by the wall clocks after all, as warily as it can:
//
//   - It does so only once it serves, and has had time to hear whoever is in reach.
//   - It goes by the slowest clock that it hears, so one right clock is enough to hold back all the fast ones.
//     It leaves out only those that read earlier than the disks, and so are surely wrong.
//   - It believes no more than longestUnwitnessed, which bounds what fast clocks can take from a lifetime.
//   - It stays unsure, so it gives the time to nobody, and takes it from the first witness.
//
// See journal/unwitnessed-outage.md.

const (
	// longestUnwitnessed is no more than a clock gains by being read in the wrong time zone.
	longestUnwitnessed = time.Hour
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

// countOutage returns the time of a node that has no witness. Pending means that it would be later, if it could be believed yet.
func (p *knowledge) countOutage(kept offset) (counted offset, pending bool) {
	u := &p.time.unwitnessed
	slowest, enough := p.slowestRecalled(kept - micros(clockSlack))
	betterKnown := len(p.pollUptimes()) > 0 || p.time.operator.known
	if !enough || betterKnown || slowest <= kept || slowest-kept > micros(longestUnwitnessed) {
		return kept, false
	}
	if u.shownAt == 0 {
		u.shownAt = p.clock.Elapsed()
	}
	if !u.serves || p.clock.Since(u.shownAt) < listenFirst {
		return kept, slowest-kept > micros(clockSlack)
	}
	return slowest, false
}

// slowestRecalled returns the earliest time that any machine recalls, of those that are not before floor.
// There are enough of them if they are several, and most of those that have been heard.
func (p *knowledge) slowestRecalled(floor offset) (slowest offset, enough bool) {
	slowest = math.MaxInt64
	var heard, credible int
	consider := func(recalled offset) {
		if heard++; recalled >= floor {
			slowest, credible = min(slowest, recalled), credible+1
		}
	}
	if p.time.recalled.saved {
		consider(p.time.recalled.timeBy(p.vitals.wall.low))
	}
	for id := range p.all {
		if theirs := p.all[id].time; theirs.known {
			consider(theirs.low)
		}
	}
	return slowest, credible > max(1, heard/2)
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
