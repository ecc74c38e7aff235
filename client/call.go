package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	// maxInFlight bounds one call's attempts at any moment: one for each holder.
	maxInFlight = 3
	// maxAttemptTimeout is the longest TIMEOUT that an attempt carries.
	maxAttemptTimeout = 2 * time.Second
	maxPause          = 200 * time.Millisecond
	// lateLimit is how long after its call's deadline an attempt may still be sent.
	lateLimit = 10 * time.Second
)

// tooLate reports whether a deadline is so long past that this process must have stood still. A write's id may have been forgotten
// meanwhile, and no node can tell how long an attempt has waited here. The wall clock counts too, since a suspension stops the other.
func tooLate(deadline time.Time) bool {
	return time.Since(deadline) > lateLimit || time.Since(deadline.Round(0)) > lateLimit
}

// request is what a call sends, the same at every attempt but for its TIMEOUT.
type request struct {
	level Level   // empty for a command that is about the cluster and not a key
	among *routes // has the nodes to ask, for such a command
	token string
	once  string // set on every write, and only on writes
	words []string
}

func (r *request) appendTo(dst []byte, timeout time.Duration) []byte {
	if r.level == "" {
		return resp.AppendCommand(dst, r.words...)
	}
	words := append(make([]string, 0, 16), string(r.level), r.token, "TIMEOUT", strconv.FormatInt(max(timeout.Milliseconds(), 1), 10))
	if r.once != "" {
		words = append(words, "ONCE", r.once)
	}
	return resp.AppendCommand(dst, append(words, r.words...)...)
}

// attempt is one sending of a request. Its connection fills in the outcome and
// delivers it to done, exactly once.
type attempt struct {
	node *node
	lane lane
	sent time.Time
	// deadline is the call's.
	deadline time.Time
	done     chan<- *attempt

	reply resp.Value
	err   *Error
	lost  bool // the node may have got the request, but its answer will never come
}

// call sees one request through all its attempts.
type call struct {
	request
	client   *Client
	lane     lane
	deadline time.Time
	// margin is kept back from each TIMEOUT so that a refusal arrives before
	// the deadline. Otherwise a write that was refused would end in doubt.
	margin time.Duration

	done     chan *attempt
	inFlight []*attempt
	tried    []*node // oldest first
	failure  *Error  // the best explanation so far
	doubt    bool    // a finished attempt may have taken effect
}

// execute returns the first successful reply to a request.
func (c *Client) execute(ctx context.Context, r request) (resp.Value, error) {
	if err := ctx.Err(); err != nil {
		return resp.Value{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	k := call{request: r, client: c, lane: laneOf(&r), done: make(chan *attempt, maxInFlight)}
	k.deadline, _ = ctx.Deadline()
	k.margin = min(time.Until(k.deadline)/8, 250*time.Millisecond)
	return k.run(ctx)
}

func (k *call) run(ctx context.Context) (resp.Value, error) {
	next := time.NewTimer(k.launch())
	defer next.Stop()
	for {
		select {
		case finished := <-k.done:
			k.inFlight = slices.DeleteFunc(k.inFlight, func(a *attempt) bool { return a == finished })
			if finished.err == nil {
				k.noteSuccess(finished)
				return finished.reply, nil
			}
			k.noteFailure(finished)
			// A read has no outcome to settle, so it need not wait for its other attempts.
			if !k.mayRetry() && (len(k.inFlight) == 0 || k.once == "" && !k.failure.passing()) {
				return resp.Value{}, k.verdict(nil)
			}
			next.Reset(k.pause())
		case <-next.C:
			if k.mayRetry() {
				k.client.suspectRoutes()
				next.Reset(k.launch())
			} else if len(k.inFlight) == 0 {
				return resp.Value{}, k.verdict(nil)
			}
		case <-ctx.Done():
			return resp.Value{}, k.verdict(ctx.Err())
		case <-k.client.ctx.Done():
			return resp.Value{}, k.verdict(ErrClosed)
		}
	}
}

func (k *call) mayRetry() bool {
	return (k.failure == nil || k.failure.passing()) && time.Until(k.deadline) > 2*k.margin && !tooLate(k.deadline)
}

// launch sends an attempt if a node is free for one, and returns how long to
// wait before sending another beside it.
func (k *call) launch() time.Duration {
	now := time.Now()
	hedge := k.client.hedgeDelay(k.lane)
	target := k.choose(now)
	if target == nil {
		return maxAttemptTimeout
	}
	// The first round is brief, since a waiting request holds up its connection.
	round := min(len(k.tried)/maxInFlight, 4)
	timeout := min(lanes[k.lane].timeout<<round, maxAttemptTimeout, k.deadline.Sub(now)-k.margin)
	a := &attempt{node: target, lane: k.lane, sent: now, deadline: k.deadline, done: k.done}
	k.inFlight, k.tried = append(k.inFlight, a), append(k.tried, target)
	target.connection(k.client, queue{k.lane, k.atHomeIn()}, now.Add(-hedge/4)).send(a, &k.request, timeout)
	return min(hedge*time.Duration(len(k.inFlight)), k.deadline.Sub(now)/3)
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

// pause is the wait after a failure: none until each holder has had a turn,
// then longer each time, with jitter so that clients do not return together.
func (k *call) pause() time.Duration {
	if len(k.tried) < maxInFlight && !k.failure.Is(ErrOverloaded) {
		return 0
	}
	longest := min(2*time.Millisecond<<min(len(k.tried), 10), maxPause)
	return longest/2 + rand.N(longest/2)
}

func (k *call) noteSuccess(winner *attempt) {
	now := time.Now()
	took := now.Sub(winner.sent)
	k.client.usual[winner.lane].observe(took, k.client.hedgeDelay(winner.lane))
	for _, loser := range k.inFlight {
		// Slowness is a node's own fault only if another did the same job much faster.
		if now.Sub(loser.sent) > 2*took {
			loser.node.avoid(now)
		}
	}
}

func (k *call) noteFailure(failed *attempt) {
	k.doubt = k.doubt || failed.lost || failed.err.Is(ErrUnknown)
	switch {
	case failed.err.Is(ErrUnavailable):
		failed.node.avoid(time.Now())
		if k.failure != nil {
			return // what a node said explains more than a broken connection
		}
	case failed.err.Is(ErrBehind):
		k.lane = patientLane
	}
	if k.failure == nil || k.failure.passing() {
		k.failure = failed.err
	}
}

// verdict is the error of a call that did not succeed. interruption is what cut it short, if anything did.
func (k *call) verdict(interruption error) error {
	failure := k.failure
	if failure == nil || failure.Is(ErrUnknown) && k.once == "" {
		failure = ErrUnavailable.saying("no node answered in time")
	}
	// A refusal speaks only for its own attempt, so it cannot lift the doubt about another.
	if k.once != "" && (k.doubt || len(k.inFlight) > 0) {
		failure = &Error{Class: ErrUnknown.Class, Once: k.once, token: failure.token,
			Message: fmt.Sprintf("the write may have taken effect; the last failure was %s %s", failure.Class, failure.Message)}
	}
	if interruption != nil {
		return fmt.Errorf("%w: %w", failure, interruption)
	}
	return failure
}
