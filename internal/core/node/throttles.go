package node

import (
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// crowd is how many requests in progress make slow answers a sign of overload. Either alone is normal: a flash sale is
// a crowd, and a slow disk is slow.
const crowd = 256

// throttles are one shard's. A flood of one kind, or at one key, then leaves the other kinds and shards their turns.
type throttles struct{ reads, writes, strong throttle.Throttle }

// admission is a lane's.
type admission struct {
	throttles []throttles   // by shard
	line      call.Waitlist // patient requests that wait for a place in those
	// refusedLocal means that a throttle of weaker requests has refused one since the last tick.
	refusedLocal bool
	refusedAt    time.Duration // when one last had
	shedAt       time.Duration // the same for any throttle
	floods       uint64        // the node's count, at the last tick
	floodedUntil time.Duration
	period       time.Duration // of the wall clock, in which the throttles last reconsidered

	tickedAt, tickGap time.Duration
	wasBusy           bool
}

// noteTick keeps the mean time between ticks over about the last second. Those of an idle lane are far apart on purpose.
func (a *admission) noteTick(now time.Duration, busy bool) {
	gap := now - a.tickedAt
	weight := min(gap.Seconds(), 1)
	if !a.wasBusy {
		gap = 0
	}
	a.tickGap += time.Duration(weight * float64(gap-a.tickGap))
	a.tickedAt = now
	a.wasBusy = busy
}

// starved goes by how long the lane waits for a turn. A slow disk or link leaves it on time.
func (a *admission) starved() bool { return a.tickGap > 4*busyTick }

func newAdmission(shards int) admission {
	all := make([]throttles, shards)
	for shard := range all {
		all[shard] = throttles{throttle.New(throttle.Local), throttle.New(throttle.Local), throttle.New(throttle.Strong)}
	}
	return admission{throttles: all}
}

// throttleFor returns nil for a request whose time says nothing of the load, since it waits for something else.
func (n *Node) throttleFor(shard topology.ShardID, request *command.Request) *throttle.Throttle {
	switch own := &n.admission.throttles[shard]; {
	case request.Fresh != 0 || request.Block > 0 || request.Operation.SpansShard() || !n.hasArrived(request):
		return nil
	case request.Operation.ImportsCells(): // a restore bounds its own, and one refusal has it send a thousand again
		return nil
	case request.Level == command.Strong:
		return &own.strong
	case request.Operation.Writes():
		return &own.writes
	default:
		return &own.reads
	}
}

func claimOf(request *command.Request) throttle.Claim {
	return throttle.Claim{User: request.User, Timeout: request.Timeout}
}

// throttled reports whether a request that has just come has no place in its throttle, which may be nil.
func (n *Node) throttled(own *throttle.Throttle, request *command.Request) bool {
	return own != nil && (n.lacksPlace(own, request) || own.Overtakes(claimOf(request)))
}

func (n *Node) lacksPlace(own *throttle.Throttle, request *command.Request) bool {
	rationed, _ := n.Rations.Waiting()
	return own.Refuses(claimOf(request), rationed, n.Clock.Elapsed())
}

// awaitPlace refuses a request that is throttled, unless it has time to wait its turn. It waits outside the throttle,
// where it makes nobody else's answer slower. Start is given a copy of it with the time that is left.
func (n *Node) awaitPlace(own *throttle.Throttle, request *command.Request, done func(command.Response), start func(*command.Request, func(command.Response))) {
	if !own.Wait(claimOf(request)) {
		done(command.Response{Error: n.shed(request)})
		return
	}
	n.Counters["requests that waited for a place"]++
	c := n.begin(request, nil, done)
	c.PutOff = true
	late := func() bool { return n.Clock.Elapsed() >= c.Deadline-throttle.UsualTimeout/2 }
	// The wait ends before the deadline, so never in the waitlist's own failure.
	n.admission.line.Park(&c.Call, func() *command.Error {
		if !late() && n.lacksPlace(own, request) {
			return errTooManyRequests
		}
		return nil
	}, func() {
		own.StopWaiting()
		if late() {
			c.Fail(n.shed(request))
			return
		}
		resumed := *request
		resumed.Timeout = c.Deadline - n.Clock.Elapsed()
		start(&resumed, c.Done)
	})
}

func (n *Node) shed(request *command.Request) *command.Error {
	n.Counters["requests shed"]++
	n.admission.shedAt = n.Clock.Elapsed()
	n.admission.refusedLocal = n.admission.refusedLocal || request.Level != command.Strong
	return errTooManyRequests
}

// showsLoad reports whether the time that a call took says how long its throttle's queue is. A large one waits for a ration,
// perhaps at another node, which says so only if it gives the call back.
func showsLoad(c *replica.Call, response *command.Response) bool {
	const largeBytes = 64 << 10
	worked := response.Error == nil || c.InDoubt
	return worked && !c.PutOff && max(c.Size(), len(response.Reply)) < largeBytes
}

// NoteFlood says that clients send more than the node can read. Any goroutine may call it at any time.
func (n *Node) NoteFlood() { n.shared.floods.Add(1) }

// Shedding reports whether the node has just refused weaker requests for their number. Any goroutine may call it at any time.
func (n *Node) Shedding() bool { return n.shared.shedding.Load() != 0 }

// tickAdmission spreads word of a flood. All of a node's throttles feed the same processors and disk, so those that
// stayed open would take whatever the others gave up, and keep the queues long.
func (n *Node) tickAdmission() {
	const lasts = time.Second
	a := &n.admission
	a.noteTick(n.Clock.Elapsed(), n.inProgress > 0)
	a.line.Poll(n.Clock.Elapsed())
	if period := n.Peers.Wall().Sub(0).Truncate(throttle.ReconsiderEvery); period != a.period {
		a.period = period
		flooded := n.pressure() == throttle.Flooded || n.Clock.Since(a.shedAt) < lasts
		for shard := range a.throttles {
			own := &a.throttles[shard]
			for _, one := range [...]*throttle.Throttle{&own.reads, &own.writes, &own.strong} {
				one.Reconsider(flooded, n.Clock.Elapsed())
			}
		}
	}
	if own := uint64(1) << n.lane; a.refusedLocal {
		a.refusedLocal = false
		a.refusedAt = n.Clock.Elapsed()
		n.shared.shedding.Or(own)
		n.NoteFlood()
	} else if n.Clock.Since(a.refusedAt) > lasts && n.shared.shedding.Load()&own != 0 {
		n.shared.shedding.And(^own)
	}
	if floods := n.shared.floods.Load(); floods != a.floods {
		a.floods = floods
		a.floodedUntil = n.Clock.Elapsed() + lasts
	}
}

func (n *Node) pressure() throttle.Pressure {
	switch {
	case n.Clock.Elapsed() < n.admission.floodedUntil:
		return throttle.Flooded
	case n.working() > crowd:
		return throttle.Crowded
	}
	return throttle.Light
}
