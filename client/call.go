package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	// maxInFlight bounds one call's attempts at any moment: one for each holder.
	maxInFlight = 3
	// An attempt gets timeoutGrowth times as long as its call has taken so far. It is large because
	// an attempt that expires is wasted: its repeat must go through the log again.
	timeoutGrowth = 8
	// maxAttemptTimeout is the longest that a node lets a request wait.
	maxAttemptTimeout = time.Minute
	// These bound the mean wait before a call tries again.
	leastPause, maxPause = 4 * time.Millisecond, 200 * time.Millisecond
	// maxBudgetWait is longer, since a whole outage's calls may be waking to ask the budget.
	maxBudgetWait = 500 * time.Millisecond
)

// call sees one request through all its attempts.
type call struct {
	request
	client   *Client
	flow     *flow
	began    time.Time
	deadline time.Time
	// margin is kept back from each TIMEOUT so that a refusal arrives before
	// the deadline. Otherwise a write that was refused would end in doubt.
	margin time.Duration

	space    *workspace
	done     chan *attempt
	reply    resp.Value // once it has succeeded
	inFlight []*attempt
	tried    []*node // oldest first
	failure  *Error  // the best explanation so far
	doubt    bool    // a finished attempt may have taken effect
	// cutOff has the holders that have said that they cannot reach a majority, since any said something else.
	cutOff []*node
	// free is set if the next attempt adds no load to speak of, and so needs nothing from the budget.
	free bool
	// refusedAtOnce is set if a node's latest error was a refusal for which it did not wait.
	refusedAtOnce bool
	probe         bool // it was let through to find out whether a cut has healed
}

// execute returns the first successful reply to a request.
func (c *Client) execute(ctx context.Context, r request) (resp.Value, error) {
	if err := ctx.Err(); err != nil {
		return resp.Value{}, err
	}
	if c.ctx.Err() != nil {
		return resp.Value{}, ErrClosed
	}
	began, own := time.Now(), c.flowOf(&r)
	deadline := began.Add(r.block + c.timeout - r.spent)
	if !deadline.After(began) {
		return resp.Value{}, ErrUnavailable.saying("the call had no time left")
	}
	probe, refusal := own.admit(began)
	if refusal != nil {
		return resp.Value{}, refusal
	}
	defer own.leave()
	k := call{request: r, client: c, flow: own, began: began, deadline: deadline, free: true, probe: probe}
	if sooner, has := ctx.Deadline(); has && sooner.Before(k.deadline) {
		k.deadline = sooner
	}
	k.margin = min(k.deadline.Sub(began)/8, 250*time.Millisecond)
	k.takeWorkspace()
	defer k.releaseWorkspace()
	defer k.withdraw()
	if r.block > 0 {
		defer k.hangUp()
	}
	return k.run(ctx)
}

func (k *call) run(ctx context.Context) (resp.Value, error) {
	k.space.next.Reset(k.launch(k.choose(k.began), k.began))
	// The first wait ends well before the deadline. Most calls end with it, and are spared a context.
	ended, err := k.step(ctx)
	if ended {
		return k.reply, err
	}
	ctx, cancel := context.WithDeadline(ctx, k.deadline)
	defer cancel()
	for !ended {
		ended, err = k.step(ctx)
	}
	return k.reply, err
}

// step waits for one thing to happen, and acts on it.
func (k *call) step(ctx context.Context) (ended bool, err error) {
	select {
	case finished := <-k.done:
		return k.onFinished(finished)
	case <-k.space.next.C:
		return k.onTimer()
	case <-ctx.Done():
		return true, k.verdict(ctx.Err())
	case <-k.closed():
		return true, k.verdict(ErrClosed)
	}
}

func (k *call) onFinished(finished *attempt) (ended bool, err error) {
	k.inFlight = slices.DeleteFunc(k.inFlight, func(a *attempt) bool { return a == finished })
	if finished.block > 0 {
		finished.node.spares.put(finished.connection)
	}
	if finished.err == nil {
		k.noteSuccess(finished)
		k.reply = finished.reply
		return true, nil
	}
	k.noteFailure(finished)
	if k.client.ctx.Err() != nil {
		return true, k.verdict(ErrClosed)
	}
	// A read has no outcome to settle, so it need not wait for its other attempts.
	if !k.mayRetry() && (len(k.inFlight) == 0 || (k.once == "" && !k.failure.Passing())) {
		return true, k.verdict(nil)
	}
	k.space.next.Reset(k.pause())
	return false, nil
}

func (k *call) onTimer() (ended bool, err error) {
	if !k.mayRetry() {
		if len(k.inFlight) == 0 {
			return true, k.verdict(nil)
		}
		return false, nil
	}
	wait, refusal := k.retry(time.Now())
	if refusal != nil {
		return true, refusal
	}
	k.space.next.Reset(wait)
	return false, nil
}

// closed is the client's channel only while no attempt is in flight, since Close ends those too.
// If every call waited on that one channel, they would all contend for its lock.
func (k *call) closed() <-chan struct{} {
	if len(k.inFlight) > 0 {
		return nil
	}
	return k.client.ctx.Done()
}

func (k *call) mayRetry() bool {
	// A partial call is told so only if it came just before the node gave that region up.
	if k.failure != nil && k.failure.saysStranded() && !k.partial {
		return false
	}
	return (k.failure == nil || k.failure.Passing()) && time.Until(k.deadline) > 2*k.margin && !tooLate(k.deadline)
}

// retry sends another attempt if the flow allows one, and returns when to look again. A call that is not allowed one
// waits, since its trouble may be a failover. Only in a cut or an overload that has lasted does it get a refusal.
func (k *call) retry(now time.Time) (wait time.Duration, refusal *Error) {
	wait = jittered(min(max(now.Sub(k.began)/2, leastPause), maxBudgetWait))
	if !k.free && k.flow.isCutOff(now) {
		return wait, k.ifNothingApplied(errCutOff())
	}
	target := k.choose(now)
	if target == nil {
		return k.deadline.Sub(now), nil // every holder has an attempt, and the next to end brings the call back
	}
	if k.free || k.flow.payForRetry(now) {
		k.client.suspectRoutes()
		return k.launch(target, now), nil
	}
	if k.failure != nil && k.failure.Is(ErrOverloaded) && (k.failure.blamesKey() || k.flow.overloaded(now)) {
		return wait, k.ifNothingApplied(k.failure)
	}
	return wait, nil
}

// ifNothingApplied returns nil if an attempt may have taken effect, or may yet. Such a call
// uses the rest of its time, in which it may still learn its outcome.
func (k *call) ifNothingApplied(refusal *Error) *Error {
	if len(k.inFlight) > 0 || (k.once != "" && k.doubt) {
		return nil
	}
	return refusal
}

// launch sends an attempt, and returns how long to wait before sending another beside it.
func (k *call) launch(target *node, now time.Time) time.Duration {
	patience := k.flow.patience(now)
	brief := lanes[k.flow.lane].timeout
	timeout := brief
	if k.level != "" { // other requests wait for nothing, and carry no TIMEOUT
		timeout = max(brief, patience, timeoutGrowth*now.Sub(k.began))
	}
	timeout = min(timeout, maxAttemptTimeout, k.deadline.Sub(now)-k.margin)
	if len(k.tried) > 0 && k.past != nil {
		k.token = k.past.forRetry(k.sent)
	}
	a := k.newAttempt()
	*a = attempt{node: target, sent: now, timeout: timeout, paid: !k.free, deadline: k.deadline, done: k.done}
	k.inFlight = append(k.inFlight, a)
	k.tried = append(k.tried, target)
	k.free = false
	if k.block > 0 {
		k.sendBlocking(a)
		return min(a.block+patience, k.deadline.Sub(now))
	}
	line := queue{lane: k.flow.lane, atHomeIn: k.flow.atHomeIn, size: k.flow.size, patient: timeout > brief}
	target.connection(k.client, line, now.Add(-min(patience/4, brief))).send(a, &k.request)
	if k.hurry.time != 0 { // it has another choice to fall back on, and so need not hedge early
		return min(patience*time.Duration(len(k.inFlight)), k.deadline.Sub(now))
	}
	return min(patience*time.Duration(len(k.inFlight)), k.deadline.Sub(now)/3)
}

// choose picks the holder that this call has tried least, then one that is not
// being avoided, then the leader.
func (k *call) choose(now time.Time) (best *node) {
	if len(k.inFlight) == maxInFlight {
		return nil
	}
	var bestRank int
	for _, candidate := range k.client.routes.Load().candidates(&k.request) {
		if slices.ContainsFunc(k.inFlight, func(a *attempt) bool { return a.node == candidate }) {
			continue
		}
		rank := 0
		for _, earlier := range k.tried {
			if earlier == candidate {
				rank += 2
			}
		}
		if candidate.avoided(now) {
			rank++
		}
		if best == nil || rank < bestRank {
			best, bestRank = candidate, rank
		}
	}
	return best
}

// pause is the wait after a failure: none until each holder has had a turn, then longer each time.
func (k *call) pause() time.Duration {
	if len(k.tried) < maxInFlight && !k.failure.Is(ErrOverloaded) {
		return 0
	}
	return jittered(min(leastPause<<min(len(k.tried)-1, 10), maxPause))
}

func (k *call) noteSuccess(winner *attempt) {
	now := time.Now()
	k.flow.noteSuccess(winner, now)
	for _, loser := range k.inFlight {
		// Slowness is a node's own fault only if another did the same job much faster.
		if now.Sub(loser.sent) > 2*now.Sub(winner.sent) {
			loser.node.avoid(now)
		}
	}
	// So is a refusal, if the very next node did the job. Calls that went on asking it first would each need a retry.
	if len(k.tried) == 2 && k.refusedAtOnce && winner.node != k.tried[0] {
		k.tried[0].avoid(now)
	}
}

func (k *call) noteFailure(failed *attempt) {
	now := time.Now()
	k.doubt = k.doubt || failed.lost || failed.err.Is(ErrUnknown)
	unsent := failed.err.Is(ErrUnavailable) && !failed.lost
	k.free = (unsent || k.probe) && len(k.tried) < maxInFlight
	if failed.err.Is(ErrUnavailable) {
		failed.node.avoid(now)
		if k.failure != nil {
			return // what a node said explains more than a broken connection
		}
	} else {
		k.noteRefusal(failed, now)
	}
	if k.failure == nil || k.failure.Passing() {
		k.failure = failed.err
	}
}

// noteRefusal tells the flow what a node's error shows about the other calls.
func (k *call) noteRefusal(failed *attempt, now time.Time) {
	if failed.err.blamesKey() && k.flow.size == 0 {
		k.refusedAtOnce, k.cutOff = false, nil
		return
	}
	holders := len(k.client.routes.Load().candidates(&k.request))
	expired := failed.expired(now)
	// A node sheds a write whose log takes over a third of its TIMEOUT. A strong log does that with no overload
	// once its majority needs a machine that lags. So until attempts have most of a call's time, they ask for more.
	shed := failed.err.Is(ErrOverloaded)
	fullTime := min(k.deadline.Sub(k.began), maxAttemptTimeout)
	tooBrief := shed && k.flow.lane == strongLane && failed.timeout < fullTime*3/4
	if expired || tooBrief {
		k.flow.noteExpiry(failed, now)
	}
	if shed && !tooBrief {
		k.flow.noteOverload(failed.node, holders, now)
	}
	k.refusedAtOnce = !expired && (failed.err.Is(ErrNoQuorum) || shed)
	// A node that waited first was hoping for an election. One that is cut off knows at once.
	if expired || !failed.err.saysCutOff() {
		k.cutOff = nil
		return
	}
	if !slices.Contains(k.cutOff, failed.node) {
		k.cutOff = append(k.cutOff, failed.node)
	}
	// One holder's word is not enough, since it may be that machine alone which is cut off.
	if len(k.cutOff) > holders/2 {
		k.flow.noteCutOff(now)
		k.free = false
	}
}

// withdraw keeps the attempts that still wait in this process from being sent, and reports whether that was all of them.
func (k *call) withdraw() (all bool) {
	all = true
	for _, a := range k.inFlight {
		all = a.connection.withdraw(a) && all
	}
	return all
}

// verdict is the error of a call that did not succeed. interruption is what cut it short, if anything did.
func (k *call) verdict(interruption error) error {
	failure := k.failure
	if failure == nil || failure.Is(ErrUnknown) && k.once == "" {
		failure = ErrUnavailable.saying("no node answered in time")
	} else if failure.loggedOut {
		failure = ErrNoAuth.saying(failure.Message)
	}
	// A refusal speaks only for its own attempt, so it cannot lift the doubt about another.
	if k.once != "" && (k.doubt || !k.withdraw()) {
		failure = &Error{Class: ErrUnknown.Class, Once: k.once, token: failure.token,
			Message: fmt.Sprintf("the write may have taken effect; the last failure was %s %s", failure.Class, failure.Message)}
	}
	if interruption != nil {
		return fmt.Errorf("%w: %w", failure, interruption)
	}
	return failure
}
