package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/call"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/evaluate"
)

var errRationed = command.Errorf(command.Overloaded, "this node has too many requests for large keys waiting; retry later, or send fewer at once")

// Requests that cost less than these are quick or middling. Each size has a
// ration of its own, so that a flood of one holds up none of the others.
const (
	quickCost    = 250 * time.Microsecond // more than any read of a packed record
	middlingCost = 4 * time.Millisecond
)

const (
	mostCredit = 10 * time.Millisecond
	// mostDebt is soon enough repaid that a client who sends one request at a time is not refused.
	mostDebt = 200 * time.Millisecond
	// Past either of these, calls that would wait for a ration are OVERLOADED. They leave the node room for others.
	mostWaiting, mostWaitingBytes = 1024, 32 << 20
	// A forwarded call is given back before its sender takes it for lost, and sends it again.
	forwardedPatience = 200 * time.Millisecond
)

// ration is a share of the core's time, for requests whose cost is not negligible.
// One may start while there is any credit, and the next wait until its cost is repaid.
type ration struct {
	credit       time.Duration
	waiting      call.Waitlist
	waitingBytes int
}

// Rations is all of a node's.
type Rations [3]ration

// Repay adds to each ration, and starts the calls that it then affords. It is for each tick that
// the node runs. Ticks are missed while the core is busy, so costs that were too low correct themselves.
func (r *Rations) Repay(allowance, now time.Duration) {
	for index := range r {
		r[index].credit = min(r[index].credit+allowance, mostCredit)
		r[index].waiting.Poll(now)
	}
}

// Owing reports whether any call would be put off.
func (r *Rations) Owing() bool {
	return slices.ContainsFunc(r[:], func(one ration) bool { return !one.affords() })
}

// Waiting returns the number and size of the calls that have been put off.
func (r *Rations) Waiting() (count, size int) {
	for index := range r {
		count, size = count+r[index].waiting.Len(), size+r[index].waitingBytes
	}
	return count, size
}

// of returns nil for a negligible cost. That ration affords everything.
func (r *Rations) of(cost time.Duration) *ration {
	switch {
	case cost < evaluate.Negligible:
		return nil
	case cost < quickCost:
		return &r[0]
	case cost < middlingCost:
		return &r[1]
	}
	return &r[2]
}

func (r *ration) affords() bool { return r == nil || r.credit >= 0 }

func (r *ration) spend(cost time.Duration) {
	if r != nil {
		r.credit = max(r.credit-cost, -mostDebt)
	}
}

// putOff reports whether a call must wait for a ration. It is then served again from the start, or
// refused while it still has time left: a write that started later might end in doubt.
func (r *Replica) putOff(c *Call, share *ration) bool {
	if share.affords() {
		return false
	}
	now, giveUpAt := r.Clock.Elapsed(), c.Deadline-min(c.Timeout/2, time.Second)
	if now >= giveUpAt || share.waiting.Len() >= mostWaiting || share.waitingBytes >= mostWaitingBytes {
		r.Counters["requests shed"]++
		c.Fail(errRationed)
		return true
	}
	r.Counters["costly requests put off"]++
	c.PutOff, share.waitingBytes = true, share.waitingBytes+c.Size()
	givenBack := func() bool { return r.closed || c.Forwarded && r.Clock.Since(now) > forwardedPatience }
	// The wait ends before the deadline, so never in the waitlist's own failure.
	share.waiting.Park(&c.Call, func() *command.Error {
		if share.affords() || r.Clock.Elapsed() >= giveUpAt || givenBack() {
			return nil
		}
		return errRationed
	}, func() {
		if share.waitingBytes -= c.Size(); givenBack() || !r.Serve(c) {
			c.Reroute(c, errRationed)
		}
	})
	return true
}

// mayLoad runs use, which asks for a key. Unless that is cached, the core must read it from the disk before
// anyone knows its size. So the call waits as if it had the largest value, and pays for what it did have.
func (r *Replica) mayLoad(c *Call, cached bool, use func()) {
	share := r.Rations.of(evaluate.LoadCost(command.MaxValueBytes))
	if !cached && r.putOff(c, share) {
		return
	}
	before := r.Cache.Loaded()
	use()
	if cost := evaluate.LoadCost(r.Cache.Loaded() - before); cost >= evaluate.Negligible {
		share.spend(cost)
	}
}
