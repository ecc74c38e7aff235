package node

import (
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/table"
)

var (
	errTooManyRequests = command.Errorf(command.Overloaded, "this node has too many requests in progress; retry later")
	errDiskBehind      = command.Errorf(command.Overloaded, "this node's disk is far behind with its writes; retry later or at another node")
	errDiskFull        = command.Errorf(command.Overloaded, "this node is out of disk space; retry later or at another node")
	errNotArrived      = command.Errorf(command.Behind, "this region does not yet have all that the token names; retry, or go back to the region that issued it")
	errNoReplica       = command.Errorf(command.NoQuorum, "no replica of this key in the region can serve the request now; retry, or run tidemark status")
)

// LongestAttempt bounds the time from a write's reaching a machine to its entering a log. It may wait for a process
// that stands still, then for its turn and its timeout, and then unseen at each step.
const LongestAttempt = peers.LongestDelay + command.LongestWait + peers.MostSteps*peers.LongestStep

// TryRead answers most causal and eventual reads, from what the latest Flush left
// in memory. It is not an event: any goroutine may call it at any time, each with
// a record of its own to work in. The reply is appended to buffer.
// Now is the monotonic time, as events are told it, and must have been read after the request arrived.
func (n *Node) TryRead(now Time, request *command.Request, record *table.Record, buffer []byte) (response command.Response, answered bool) {
	if !mayTryRead(request) {
		return response, false
	}
	held := n.Replica(topology.ShardOf(request.Key, len(n.shared.replicas)))
	if held == nil || !n.knownActive(request.LeastVersion()) {
		return response, false
	}
	response, answered = held.TryRead(now.Monotonic, now.Wall, request, record, buffer)
	return response, answered && !response.Drained
}

func mayTryRead(request *command.Request) bool {
	return request.Level != command.Strong && !request.Operation.Writes() && !request.Operation.SpansShard() && request.Step == 0
}

// Ticket returns the ticket of the bare requests that have arrived by now. Any goroutine may call it at any time.
func (n *Node) Ticket() uint64 { return n.Tickets.Next() }

// Prefetch starts to load the key of a command that will come soon, if this lane holds its shard. It keeps nothing.
func (n *Node) Prefetch(user string, c *command.Command) {
	shard := n.Cluster.ShardOf(c.Key)
	n.checkOwns(shard)
	if held := n.Replica(shard); held != nil {
		held.Prefetch(user, c)
	}
}

// Serve starts a request for one of the lane's shards, and calls done exactly once: perhaps before it
// returns, otherwise from a later event. The node may keep the request until then, and its
// words for good if it KeepsBytes. done must not block or call the node.
func (n *Node) Serve(request *command.Request, done func(command.Response)) {
	request.Timeline.Enter(timeline.Queue, n.Clock.Elapsed())
	if refusal := n.checkVersion(request); refusal != nil {
		done(command.Response{Error: refusal})
		return
	}
	if request.Block > 0 {
		n.serveBlocking(request, done)
		return
	}
	if request.IsSurvey() {
		n.serveSurvey(request, done)
		return
	}
	n.serveSince(n.Clock.Elapsed(), request, done)
}

func (n *Node) serveSince(beganAt time.Duration, request *command.Request, done func(command.Response)) {
	if needsCredence(request) && !n.Credible(request.Past.Vector) {
		n.serveWhenCredible(request, done)
		return
	}
	shard := n.Cluster.ShardOf(request.Key)
	n.checkOwns(shard)
	if response, answered := n.answerAtOnce(shard, request); answered {
		done(response)
		return
	}
	own := n.throttleFor(shard, request)
	if n.throttled(own, request) {
		n.awaitPlace(own, request, done, func(resumed *command.Request, done func(command.Response)) {
			n.start(n.Clock.Elapsed(), shard, resumed, own, done)
		})
		return
	}
	n.start(beganAt, shard, request, own, done)
}

// start takes on a client's request that has been admitted.
func (n *Node) start(beganAt time.Duration, shard topology.ShardID, request *command.Request, counted *throttle.Throttle, done func(command.Response)) {
	c := n.begin(request, counted, done)
	c.Reroute, c.BeganAt = n.reroute, beganAt
	if request.InRun || request.Pipelined && request.SeesRegion() && !request.Operation.Writes() {
		n.confirmAll(c)
	}
	if n.hasArrived(request) {
		n.route(c, shard, topology.Nobody)
	} else {
		n.awaitArrival(c, func() { n.route(c, shard, topology.Nobody) })
	}
}

// hasArrived reports whether the region has as much of a request's past as that needs.
func (n *Node) hasArrived(request *command.Request) bool {
	return !request.NeedsPast() || request.Past.CompleteIn(n.region) || n.Frontier.Includes(request.Past.Vector)
}

func (n *Node) awaitArrival(c *replica.Call, next func()) {
	endWait, allowed := n.mayAwaitToken(c)
	if !allowed {
		c.Fail(errNotArrived)
		return
	}
	n.Counters["tokens that waited for the frontier"]++
	c.Timeline.Enter(timeline.Token, n.Clock.Elapsed())
	n.arrivals.Await(&c.Call, func() *command.Error {
		if !n.Frontier.Await(c.Past.Vector) && !n.Reach().Strands(c.Past.Vector) {
			return errNotArrived
		}
		return nil
	}, func() {
		endWait()
		if n.Frontier.Includes(c.Past.Vector) {
			next()
		} else {
			c.Fail(errStranded)
		}
	})
}

// answerAtOnce serves most reads, and refuses what the node has no room for.
func (n *Node) answerAtOnce(shard topology.ShardID, request *command.Request) (response command.Response, answered bool) {
	if request.Past.CompleteIn(n.region) && !n.Frontier.Includes(request.Past.Vector) {
		n.learnFrontier(request.Past.Vector)
	}
	held, writes := n.Replica(shard), request.Operation.Writes()
	if !writes {
		n.Pace.NoteClient(n.Clock.Elapsed())
	}
	if !writes && request.Level != command.Strong {
		n.Counters["weaker reads that reached a lane"]++
	}
	if held != nil && !writes && n.mayReadAtOnce(held, request) {
		if response, answered = held.Read(request); answered {
			return response, true
		}
	}
	if len(request.Chain) > 0 && n.load()+weight(request) > n.limits.Requests/2 {
		request.Chain = nil // links can wait on their connection, and must not get other requests refused
	}
	switch {
	case !n.hasRoomFor(shard, request):
		n.Counters["requests shed"]++
		return command.Response{Error: errTooManyRequests}, true
	case writes && n.orders.diskFull && n.orders.diskBehind:
		return command.Response{Error: errDiskBehind}, true
	case writes && n.orders.diskFull && !replica.RoomFor(request, n.orders.room()):
		return command.Response{Error: errDiskFull}, true
	}
	return response, false
}

func (n *Node) mayReadAtOnce(held *replica.Replica, request *command.Request) bool {
	if request.Level == command.Causal {
		pinnedElsewhere := request.Step == command.ReadPinned && request.Pin.Holder != n.self
		return !pinnedElsewhere && n.Frontier.Includes(request.Past.Vector)
	}
	return request.Level == command.Eventual
}

// serveHere gives a call to this node's replica, or says why another must have it.
func (n *Node) serveHere(c *replica.Call, shard topology.ShardID) (declined *command.Error) {
	if c.IsSurvey() && n.isLastHolder(shard) {
		c.Fail(errLastHolder)
		return nil
	}
	held := n.Replica(shard)
	if held != nil && n.awaitsTime(c, held) {
		return n.awaitTime(c, shard)
	}
	if held == nil || !held.Serve(c) {
		return errNoReplica
	}
	return nil
}

// weight counts a large request as several, so that the limit also bounds memory.
func weight(request *command.Request) int {
	return 1 + (request.Size()+request.ChainSize())/weightBytes
}

const weightBytes = 4 << 10

// working is the weight of the requests in progress, less about that of those held back on purpose.
func (n *Node) working() int {
	count, size := n.Rations.Waiting()
	return n.inProgress - n.arrivals.Len() - n.admission.line.Len() - n.AwaitingProofs - count - size/weightBytes
}

// begin counts a request as in progress until it is answered, and in a throttle unless that is nil.
func (n *Node) begin(request *command.Request, counted *throttle.Throttle, done func(command.Response)) *replica.Call {
	if request.Timeline == nil && n.shared.config.OnServed != nil {
		request.Timeline = new(timeline.Timeline)
		request.Timeline.Enter(timeline.Queue, n.Clock.Elapsed())
	}
	load, shard, claim := weight(request), n.Cluster.ShardOf(request.Key), claimOf(request)
	n.inProgress += load
	n.shares.add(shard, request, load)
	if counted != nil {
		counted.Begin(claim)
	}
	began, local := n.Clock.Elapsed(), request.Level != command.Strong && request.Operation.Writes() && n.Frontier.Includes(request.Past.Vector)
	deadline := n.Clock.Elapsed() + Patience(request)
	c := &replica.Call{Call: call.Call{Request: request, Deadline: deadline}, BeganAt: began}
	c.Done = func(response command.Response) {
		invariant.Check(11, !c.Answered, "a call was answered twice")
		c.Answered = true
		request.Timeline.Enter(timeline.Queue, n.Clock.Elapsed())
		n.inProgress -= load
		n.shares.add(shard, request, -load)
		if counted != nil {
			counted.End(claim)
			if showsLoad(c, &response) {
				counted.Starved = n.admission.starved()
				counted.Note(began, request.Timeout, n.pressure(), n.Clock.Elapsed())
			}
		}
		if local && response.Error == nil && !c.PutOff {
			n.Pace.Note(n.Clock.Since(began), n.Busy || n.working() > crowd, n.Clock.Elapsed())
		}
		done(response)
	}
	if request.CallerGone != nil && claim.Patient() {
		n.shares.patient = append(n.shares.patient, c)
	}
	return c
}

// route gives a call to the replica here, or failing that to another, but not to one that has just declined it.
func (n *Node) route(c *replica.Call, shard topology.ShardID, declined topology.NodeID) {
	if c.LateAnswer != nil {
		c.Done(*c.LateAnswer)
		return
	}
	if c.Step == command.ReadPinned {
		n.routeToPin(c, shard, declined)
		return
	}
	if n.Replica(shard) != nil && n.ageUnknown(c, shard, n.self) {
		c.Fail(errAgeUnknown)
		return
	}
	reason := n.serveHere(c, shard)
	if reason == nil {
		return
	}
	if target := n.targetFor(c, shard, declined); target != topology.Nobody {
		n.forward(c, shard, target)
		return
	}
	n.park(c, reason, topology.Nobody)
}

func (n *Node) reroute(c *replica.Call, reason *command.Error) { n.park(c, reason, topology.Nobody) }

// park routes a call again shortly: at once if a leader has appeared meanwhile.
func (n *Node) park(c *replica.Call, reason *command.Error, declined topology.NodeID) {
	const pause = 20 * time.Millisecond
	if c.Step == command.ReadPinned {
		c.Fail(command.ErrPinLost)
		return
	}
	shard := n.Cluster.ShardOf(c.Key)
	leader, parkedAt := n.leader(shard), n.Clock.Elapsed()
	if n.seemsStopped(shard) && n.breakers[shard].refuses(parkedAt) {
		n.Counters["requests refused for a stopped shard"]++
		if reason.Class == command.NoQuorum {
			reason = command.ErrShardStopped
		}
		c.Fail(reason)
		return
	}
	// A write that was forwarded at the last moment would end in doubt, only for want of time to hear it refused.
	lastChance := c.Deadline - min(c.Timeout/8, 100*time.Millisecond)
	c.Timeline.Enter(timeline.Retry, n.Clock.Elapsed())
	n.parked.Park(&c.Call, func() *command.Error {
		now := n.Clock.Elapsed()
		if now >= c.Deadline && n.seemsStopped(shard) {
			n.breakers[shard].noteExpiry(c.Timeout, now)
		}
		if now >= lastChance || (now-parkedAt < pause && n.leader(shard) == leader) {
			return reason
		}
		return nil
	}, func() { n.route(c, shard, declined) })
}

func (n *Node) leaderless(shard topology.ShardID) bool {
	leader := n.leader(shard)
	return leader == topology.Nobody || !n.Peers.Alive(leader)
}

// seemsStopped reports whether the want of a leader is the shard's own. A node that was itself cut off may hear of one at any moment.
func (n *Node) seemsStopped(shard topology.ShardID) bool {
	return n.leaderless(shard) && !n.Peers.BrieflyIsolatedWithin(failoverTime)
}
