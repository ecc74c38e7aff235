package node

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// A token's timestamps push clocks and logs forward, and nothing takes that back. Its signature is
// not left to guard them alone: a node also refuses a time that the cluster cannot have reached.

var errIncredible = command.Errorf(command.Behind,
	"the token names a time far beyond any that this region knows of; retry, or go back to where it was issued")

// latestKnown returns the latest timestamp that the cluster is known to have reached.
func (n *Node) latestKnown() hlc.Timestamp {
	return max(n.Clock.Latest(), n.Frontier.Wanted(), n.Frontier.Frontier().Latest())
}

// Reached returns this node's hybrid clock as of the latest Flush. Any goroutine may call it at any time.
func (n *Node) Reached() hlc.Timestamp { return hlc.Timestamp(n.shared.reached.Load()) }

// Credible reports whether this node can believe that its cluster has issued a past.
func (n *Node) Credible(past hlc.Vector) bool {
	if past.Latest() <= n.Clock.Latest() {
		return true
	}
	// The cluster's time follows timestamps that are far ahead, so by that each token would make room for the next.
	now := n.Clock.Reading()
	realTime := max(now.Latest.Add(-now.Lead), n.Peers.Wall())
	return past.Latest() <= hlc.LatestCredible(realTime, n.latestKnown())
}

// needsCredence reports whether a request's past must be Credible. An eventual
// read does nothing with its past, and a restore has limits of its own.
func needsCredence(request *command.Request) bool {
	eventualRead := request.Level == command.Eventual && !request.Operation.Writes()
	return !eventualRead && !request.Operation.ImportsCells()
}

// serveWhenCredible holds a request until news of its timestamps has come. It
// shares the bound on tokens that wait for the frontier, and is refused at it.
func (n *Node) serveWhenCredible(request *command.Request, done func(command.Response)) {
	c := n.begin(request, nil, done)
	c.PutOff = true
	endWait, allowed := n.mayAwaitToken(c)
	if !allowed {
		c.Fail(errIncredible)
		return
	}
	n.Counters["tokens from the future"]++
	c.Timeline.Enter(timeline.Token, n.Clock.Elapsed())
	n.arrivals.Park(&c.Call, func() *command.Error {
		// A request that went on after its deadline, as when this process has stood still, would get a new one.
		if !n.Credible(request.Past.Vector) || n.Clock.Elapsed() >= c.Deadline {
			return errIncredible
		}
		return nil
	}, func() {
		endWait()
		resumed := *request
		resumed.Timeout = max(c.Deadline-n.Clock.Elapsed(), time.Millisecond)
		n.serveSince(c.BeganAt, &resumed, c.Done)
	})
}

// learnFrontier takes a token's word for the frontier, unless it says that writes of the future are here.
func (n *Node) learnFrontier(past hlc.Vector) {
	if past.Without(n.region).Latest() <= n.latestKnown() {
		n.Frontier.Learn(past)
	}
}
