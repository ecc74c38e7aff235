package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// A transaction's keys must cover each other's agreed pasts (agreed/coverage.go). On a busy key that past is always
// later than any offer, which has had to travel. Three things keep that from starving a transaction:
//
//  1. Usually the keys have had no weaker write meanwhile. The strong leader sees that in its own region's streams,
//     which are as recent as the pasts that it has admitted, and raises the coverage. A read with no entry does so itself.
//     Or else earlier transactions have merged those writes, and the log has kept their coverage (agreed/coverage_kept.go).
//  2. A transaction that still falls short waits until its region has that past, and is offered again.
//  3. It then has a turn on the keys, in which the leader admits little else that could raise their pasts (turns.go).
//
// Only the first bears on safety. See journal/transactions-in-causal-order.md.

var errUncovered = command.Errorf(command.Behind, "this transaction's keys have recent weaker writes that its region has yet to receive; retry")

// coverageOf returns that of the offers which a call takes in this event.
func (r *Replica) coverageOf(c *Call) *agreed.Coverage {
	if len(c.otherKeys) == 0 {
		return nil
	}
	shown, through := r.regional.Shown(r.closedLocally())
	coverage := &agreed.Coverage{Shown: shown, Keys: make([]agreed.CoveredKey, 0, 1+len(c.otherKeys))}
	coverage.Retry = agreed.Retry{Call: uint64(c.BeganAt), Within: c.lastAttempt() - r.Clock.Elapsed(), Repeated: c.fellShort}
	for _, key := range c.keys() {
		covered := agreed.CoveredKey{Key: key, Through: through}
		covered.Through = r.quietThrough(covered) // which also has the streams indexed from now on
		coverage.Keys = append(coverage.Keys, covered)
	}
	return coverage
}

// closedLocally returns the time up to which this replica holds every write of its own region's, or zero if it cannot be sure.
func (r *Replica) closedLocally() hlc.Timestamp {
	var past hlc.Vector
	past[r.region] = r.lease.Close(r.Clock.Now())
	if !r.Serving() || !r.standing.answersFor(past) {
		return 0
	}
	return past[r.region]
}

func (r *Replica) quietThrough(covered agreed.CoveredKey) hlc.Vector {
	if !r.Serving() {
		return covered.Through
	}
	return r.regional.QuietThrough(covered.Key, covered.Through, r.closedLocally())
}

// raisedThrough is what the leader makes of a key's coverage.
func (r *Replica) raisedThrough(covered agreed.CoveredKey) hlc.Vector {
	return r.quietThrough(r.agreed.WithKept(covered))
}

// whenShown runs next once this replica shows every write in a past.
func (r *Replica) whenShown(c *Call, past hlc.Vector, next func()) {
	r.enter(c, timeline.OtherRegions)
	r.Clock.Observe(past[r.region])
	r.when(c, next, func() *command.Error {
		if !r.Frontier.Await(past) || !r.Received(past) {
			return errDraining
		}
		if r.showsAll(past) {
			return nil
		}
		r.toCover = r.toCover.Join(past)
		r.cover()
		return errNoRegionalQuorum
	})
}

// offerOnceCovered has a transaction that fell short try again.
func (r *Replica) offerOnceCovered(c *Call, coverage *agreed.Coverage) {
	r.Counters["transactions offered again"]++
	c.fellShort = true
	var past hlc.Vector
	for _, owed := range r.agreed.Owed(coverage) {
		past.Raise(&owed)
	}
	r.whenShown(c, past, func() { r.serveAgain(c, errUncovered) })
}

// whenReadCovered runs next if a read's coverage, which no entry has judged, suffices for the agreed state as it is now.
// The region needs that past before it can answer in any case, so the wait costs nothing.
func (r *Replica) whenReadCovered(c *Call, coverage *agreed.Coverage, next func()) {
	owed := r.agreed.Owed(coverage)
	for index, covered := range coverage.Keys { // now, since the reply has nothing that is merged later
		coverage.Keys[index] = r.agreed.WithKept(covered)
	}
	shortOf := func() (past hlc.Vector) {
		for index := range coverage.Keys {
			covered := &coverage.Keys[index]
			if !coverage.Covers(*covered, owed[index]) {
				covered.Through = r.quietThrough(*covered)
			}
			if !coverage.Covers(*covered, owed[index]) {
				past.Raise(&owed[index])
			}
		}
		return past
	}
	past := shortOf()
	if past == (hlc.Vector{}) {
		next()
		return
	}
	r.whenShown(c, past, func() {
		if shortOf() == (hlc.Vector{}) {
			next()
		} else {
			r.offerOnceCovered(c, coverage)
		}
	})
}
