// Package call owns a request in progress: its deadline, whether it may have
// taken effect, and the conditions that it waits for.
//
// A call is answered exactly once. After an attempt of unknown outcome, it can
// fail only as UNKNOWN, so any other error means that nothing was written.
package call

import (
	"cmp"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Call is one request in progress.
type Call struct {
	*command.Request
	// Deadline is brought forward if the caller leaves, so a wait that must end before it has to read it each time.
	Deadline time.Duration
	// InDoubt is set once a write may have taken effect.
	InDoubt bool
	Done    func(command.Response)
}

// Repeatable reports whether it is safe to try again after an attempt of unknown outcome.
func (c *Call) Repeatable() bool { return !c.Operation.Writes() || len(c.Once) > 0 }

// Fail answers with an error.
func (c *Call) Fail(reason *command.Error) { c.FailAt(reason, command.Past{}) }

// FailAt is Fail for an error that tells of a key's state, and so comes with a new past for the client.
func (c *Call) FailAt(reason *command.Error, past command.Past) {
	if c.InDoubt && c.Operation.Writes() && reason.Class != command.Unknown {
		reason = command.Errorf(command.Unknown, "the write may or may not take effect (%s); retry with the same ONCE id", reason.Message)
	}
	c.Done(command.Response{Error: reason, Past: past})
}

// Answer returns the response to a request that was evaluated in region, on a state with the past seen.
func Answer(request *command.Request, reply []byte, seen command.Past, region hlc.Region) command.Response {
	past := PastAfter(request, seen, region)
	if reply[0] == '-' {
		return command.Response{Error: command.ErrorIn(reply), Past: past}
	}
	response := command.Response{Reply: reply, Past: past}
	if request.Block > 0 {
		_, response.Drained = command.NothingNew(reply)
	}
	return response
}

// PastAfter returns the past of a client whose request was evaluated in region, on a state with the past seen.
func PastAfter(request *command.Request, seen command.Past, region hlc.Region) command.Past {
	past := request.Past
	if request.NeedsPast() {
		past.Complete |= 1 << region // or the request would not have been evaluated
	}
	if seen.Complete = 1 << region; !seen.Vector.Within(past.Vector) {
		past = past.Merge(seen)
	}
	past.Era = max(past.Era, seen.Era)
	return past
}

// Obstacle returns why a call cannot go on yet, or nil if it can. The reason
// is the call's answer if its time runs out.
type Obstacle func() *command.Error

// Waitlist holds calls that cannot go on yet. The node's limit on requests bounds it.
type Waitlist struct{ waiting, spare []waiter }

type waiter struct {
	call     *Call
	obstacle Obstacle
	next     func()
	// These are for Review: when the call was first found waiting in a crowd, and when to look at it again.
	since, restUntil time.Duration
}

// Await runs next as soon as there is no obstacle, perhaps at once.
func (w *Waitlist) Await(c *Call, obstacle Obstacle, next func()) {
	if obstacle() == nil {
		next()
		return
	}
	w.Park(c, obstacle, next)
}

// Park is like Await, but does not look before the next Poll.
func (w *Waitlist) Park(c *Call, obstacle Obstacle, next func()) {
	w.waiting = append(w.waiting, waiter{call: c, obstacle: obstacle, next: next})
}

// Len returns how many calls wait.
func (w *Waitlist) Len() int { return len(w.waiting) }

// Empty reports whether nothing waits.
func (w *Waitlist) Empty() bool { return len(w.waiting) == 0 }

// Poll resumes the calls whose obstacle has gone, in order, and fails those out of time.
func (w *Waitlist) Poll(now time.Duration) { w.poll(now, false) }

// Review is Poll for calls that need not resume in order. It must be called regularly while any wait.
//
// While a region catches up, thousands wait in vain for seconds, and to look at them all whenever anything moves would
// take much of the core. So in a crowd each is left alone for a part of the time that it has waited, but not past its deadline.
func (w *Waitlist) Review(now time.Duration) {
	const crowd = 128
	w.poll(now, len(w.waiting) > crowd)
}

func (w *Waitlist) poll(now time.Duration, crowded bool) {
	const restShare, longestRest = 8, 50 * time.Millisecond
	polled := w.waiting
	w.waiting = w.spare[:0]
	for _, next := range polled {
		if crowded && now < next.restUntil {
			w.waiting = append(w.waiting, next)
			continue
		}
		if crowded {
			next.since = cmp.Or(next.since, now)
			next.restUntil = min(now+min((now-next.since)/restShare, longestRest), next.call.Deadline)
		}
		switch reason := next.obstacle(); {
		case reason == nil:
			next.next()
		case now >= next.call.Deadline:
			next.call.Fail(reason)
		default:
			w.waiting = append(w.waiting, next)
		}
	}
	clear(polled)
	w.spare = polled
}
