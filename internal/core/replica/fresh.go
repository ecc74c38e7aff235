package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// A fresh read includes every write to its key that was acknowledged, in any region, more than its bound before it was
// sent. Timestamps cannot show that: they may be far from real time, and stand still in an idle cluster.
//
// So the read covers a proof (probe.go) as it would a token. The proof must have been asked for no more than the bound
// before the read arrived. Both moments are on this node's monotonic clock, and each reading errs to the safe side: one
// is from before the probe left, and the other from after the request came. A pause therefore only ages a proof.
//
// The proof stays out of the reply's token, which would otherwise be useless in the next cut.

var (
	errNoProof = command.Errorf(command.Behind,
		"FRESH needs recent word from all three regions, and one has given none; retry, or allow an older read")
	errProofNotCovered = command.Errorf(command.Behind,
		"this region does not yet have all the writes that FRESH asks for; retry, or allow an older read")
)

// freshEnough reports whether the key's state here is as fresh as a request asks, if it asks.
func (r *Replica) freshEnough(request *command.Request) bool {
	return request.Fresh == 0 || (request.Proof != nil && r.covers(withProofAsToken(request)))
}

func withProofAsToken(request *command.Request) *command.Request {
	return &command.Request{
		Command: command.Command{Operation: command.Exists, Key: request.Key},
		Level:   command.Causal,
		Past:    command.Past{Vector: *request.Proof},
	}
}

// serveFresh takes on a read that is not yet known to be fresh enough, or reports false if another replica should.
func (r *Replica) serveFresh(c *Call) bool {
	// The leader would get such a call in the end, and would have to wait for a proof all over again.
	if c.NeedsPast() && !r.regionalLog.Leads() && !r.covers(c.Request) {
		return false
	}
	if r.prober.renewalDue(c.Fresh, r.Clock.Elapsed()) {
		r.prober.probe()
	}
	obstacle := r.staleness(c)
	switch {
	case obstacle == nil:
		return r.Serve(c)
	case !r.fit():
		return false
	case r.Crowded(): // in a cut, these reads must leave room for those that can be answered
		c.Fail(obstacle)
		return true
	}
	r.enter(c, timeline.OtherRegions)
	r.countAwaitingProof(c)
	r.when(c, func() { r.resumeFresh(c) }, func() *command.Error {
		obstacle := r.staleness(c)
		if obstacle == errNoProof && r.missesRegion() {
			return nil
		}
		return obstacle
	})
	return true
}

func (r *Replica) resumeFresh(c *Call) {
	if c.Proof == nil {
		c.Fail(errNoProof)
		return
	}
	taken := r.Serve(c)
	if !taken {
		c.Reroute(c, errNoRegionalQuorum)
	}
}

// staleness says why a read is not yet fresh enough, if it is not, and sets about mending that.
// A read keeps its first proof, since it might never catch up with ever later ones.
func (r *Replica) staleness(c *Call) *command.Error {
	if c.Proof == nil {
		c.Proof = r.prober.oldestFor(c.Request, c.BeganAt, r.Peers.Wall().Add(-r.Clock.Since(c.BeganAt)))
		if c.Proof == nil {
			r.prober.probeFor(c.FreshSince(c.BeganAt))
			return errNoProof
		}
		r.sweepKey(withProofAsToken(c.Request), c.Deadline)
	}
	if r.freshEnough(c.Request) {
		return nil
	}
	r.Frontier.Await(*c.Proof)
	return errProofNotCovered
}

// missesRegion reports whether all of the shard's replicas in some region have been silent for too long to wait for.
func (r *Replica) missesRegion() bool {
	others := r.region.Others()
	return slices.ContainsFunc(others[:], r.silent)
}

func (r *Replica) countAwaitingProof(c *Call) {
	if c.awaitedProof {
		return
	}
	c.awaitedProof = true
	r.Counters["fresh reads that waited"]++
	r.AwaitingProofs++
	done := c.Done
	c.Done = func(response command.Response) {
		r.AwaitingProofs--
		done(response)
	}
}

// tryProof returns a proof that will do for a read outside the core. Any goroutine may call it.
// It leaves to the core a read that should cause a probe.
func (r *Replica) tryProof(now time.Duration, wall time.Time, request *command.Request) (vector hlc.Vector, ok bool) {
	oldest := r.prober.oldest.Load()
	if oldest == nil || !oldest.suits(request, now, hlc.At(wall)) {
		return vector, false
	}
	return oldest.vector, !r.prober.renewalDue(request.Fresh, now)
}
