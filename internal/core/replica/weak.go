package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

var (
	errNoRegionalQuorum = command.Errorf(command.NoQuorum, "this key's replicas in the region have no working majority; retry, or run tidemark status")
	errNotReceived      = command.Errorf(command.NoQuorum, "no replica of this key that can be reached has all that the token names; retry")
	errCongested        = command.Errorf(command.Overloaded, "this key's shard has more writes than it can take; retry later")
	errAlone            = command.Errorf(command.NoQuorum, "only one of this key's replicas in the region is left, and a write needs two; retry later, or run tidemark status")
	errRepairing        = command.Errorf(command.NoQuorum, "this region is checking or repairing its copy of the key; retry, or run tidemark status")
)

// ErrSlowDisk is for a request whose time ran out while it waited for its key.
var ErrSlowDisk = command.Errorf(command.Overloaded, "this node's disk is slow; retry at another node")

// TryRead is Read for any goroutine, as of the latest Flush.
func (r *Replica) TryRead(now time.Duration, wall time.Time, request *command.Request, record *table.Record, buffer []byte) (response command.Response, answered bool) {
	if request.Operation == command.RedisStreamFollow {
		return response, false // only the core knows the streams' epochs
	}
	needed := request.Past.Vector
	if request.Level == command.Eventual {
		needed = hlc.Vector{}
	}
	if (request.Level == command.Eventual || request.Fresh != 0) && r.regional.MayTouchHole(request.Past.Vector) {
		return response, false
	}
	if request.Fresh != 0 {
		proven, ok := r.tryProof(now, wall, request)
		if !ok {
			return response, false
		}
		needed = needed.Join(proven)
	}
	var ticket uint64
	if request.SeesRegion() {
		ticket = cmp.Or(request.Ticket, math.MaxUint64)
	}
	seen, ok := r.regional.TryRead(now, request.Key, needed, ticket, record)
	if !ok || request.Past.Era > seen.Era && request.NeedsPast() || evaluate.ReadCost(record, &request.Command) >= quickCost {
		return response, false
	}
	// The lane keeps changing what is overdue, so to ask is a trip to its processor.
	if evaluate.NeedsTime(&request.Command) || (record.HasHadDeadline() && evaluate.Unsettled(record, r.tryOverdueAt(now))) {
		return response, false
	}
	return call.Answer(request, evaluate.Read(buffer, record, &request.Command), seen, r.region), !record.Missed()
}

// Read answers a causal or eventual read if it can do so at once, quickly and from memory.
func (r *Replica) Read(request *command.Request) (response command.Response, answered bool) {
	if request.Operation.SpansShard() || !r.mayRead(request) {
		return response, false
	}
	record := r.regional.Table().Peek(request.Key)
	cost := evaluate.ReadCost(record, &request.Command)
	share := r.Rations.of(request, cost)
	if cost >= quickCost || !share.affords() || evaluate.Unsettled(record, r.overdueAt(r.Clock.Elapsed())) {
		return response, false
	}
	response = r.answerOn(share, request, record)
	return response, !record.Missed() && !isBehindCursor(response)
}

func isBehindCursor(response command.Response) bool {
	return response.Error != nil && *response.Error == *command.ErrBehindCursor
}

// finishRead answers a read, unless its cursor has come faster than the writes on which that rests. It then waits for them, as a token does.
func finishRead(c *Call, response command.Response) {
	if isBehindCursor(response) {
		c.Reroute(c, command.ErrBehindCursor)
	} else {
		c.Done(response)
	}
}

// answerOn reads at a ration's expense.
func (r *Replica) answerOn(share share, request *command.Request, record *table.Record) command.Response {
	if request.Step != 0 {
		return r.answerStep(share, request, record)
	}
	return r.answer(request, r.evaluateOn(share, request, record), record.Vector())
}

func (r *Replica) evaluateOn(share share, request *command.Request, record *table.Record) []byte {
	reply := r.replyTo(&request.Command, record)
	if share.ration != nil {
		share.spend(evaluate.ReplyCost(record, &request.Command, reply))
	}
	return reply
}

func (r *Replica) replyTo(c *command.Command, record *table.Record) []byte {
	if c.Operation != command.RedisStreamFollow {
		return evaluate.ReadAt(r.expiryTime(), record, c)
	}
	r.regional.TellHistory(&r.followed)
	for _, origin := range r.region.Others() {
		r.followed.Streams[origin].Struck = r.agreed.AwaitsVetting(origin)
	}
	// With no leader, or just after a pause, nothing has told it that it is behind.
	r.followed.Stale = !r.KeepsUp() || r.regionalLog.Leaderless(0) || r.Peers.JustWoken()
	return evaluate.Follow(nil, record, c, &r.followed)
}

// answer returns the response to a request that was evaluated here, on a state with this vector.
func (r *Replica) answer(request *command.Request, reply []byte, seen hlc.Vector) command.Response {
	response := call.Answer(request, reply, command.Past{Vector: seen, Era: r.regional.Era()}, r.region)
	if !request.NeedsPast() {
		r.holes.keepHoles(request.Past.Vector, &response.Past.Vector)
	}
	return response
}

func (r *Replica) mayRead(request *command.Request) bool {
	return r.Serving() && r.confirmed(request) && r.hasEnoughFor(request) && r.freshEnough(request) && r.mayPin(request)
}

// hasEnoughFor holds an eventual read to no token, but its cursor must not pass a gap either.
func (r *Replica) hasEnoughFor(read *command.Request) bool {
	if read.Level == command.Eventual {
		return (!r.followsAcrossGap(read) || !r.gapMayHide(read)) && r.holes.obstacle(read) == nil
	}
	return r.covers(read)
}

// covers reports whether the key's state here includes every write to it in the request's token.
func (r *Replica) covers(request *command.Request) bool {
	past := request.Past.Vector
	shown := r.hasLocalWrites(past) && r.regional.Shows(request.Key, past) && !r.gapMayHide(request)
	return shown && r.standing.outlasts(request.Past.Era) && r.holes.obstacle(request) == nil
}

// showsAll reports whether every write in a past that the region still has is visible, whatever its key.
func (r *Replica) showsAll(past hlc.Vector) bool {
	return r.hasLocalWrites(past) && past.Without(r.region).Within(r.regional.Frontier())
}

func (r *Replica) hasLocalWrites(past hlc.Vector) bool {
	return r.lease.Close(past[r.region]) >= past[r.region] && r.standing.answersFor(past)
}

// serveRead waits only on the leader, which no other replica is ahead of, or on the holder of a pin.
func (r *Replica) serveRead(c *Call) bool {
	switch {
	case c.needsFitReplica && !r.fit():
		return false
	case r.mayRead(c.Request):
		r.fetchAndRead(c)
	case !r.confirmed(c.Request):
		return r.serveUnconfirmed(c)
	case c.Step == command.ReadPinned:
		r.whenCovered(c, func() { r.fetchAndRead(c) })
	case r.regionalLog.Leads() && c.Level == command.Eventual && !r.hasEnoughFor(c.Request):
		r.sweepKey(c.Request, c.Deadline)
		r.when(c, func() { r.fetchAndRead(c) }, func() *command.Error { return r.lacks(c.Request) })
	case r.regionalLog.Leads():
		r.Counters["reads that waited at the leader"]++
		r.whenCovered(c, func() { r.fetchAndRead(c) })
	default:
		return false
	}
	return true
}

// fetchAndRead lets other requests go on while the key comes from the disk, if it must.
func (r *Replica) fetchAndRead(c *Call) {
	keys := r.regional.Table()
	cost := evaluate.ReadCost(keys.Known(c.Key), &c.Command)
	if r.putOff(c, r.Rations.of(c.Request, cost)) {
		return
	}
	if response, answered := r.Read(c.Request); answered {
		c.Done(response)
	} else if (cost >= quickCost || keys.HasTail(c.Key)) && keys.Cached(c.Key) {
		r.readFetched(c)
	} else {
		r.fetch(c, keys.FetchFor, func() { r.readFetched(c) })
	}
}

// readFetched waits for the disk, for whatever the cache still lacks.
func (r *Replica) readFetched(c *Call) {
	if !r.mayRead(c.Request) {
		c.Reroute(c, errRepairing)
		return
	}
	r.mayLoad(c, r.regional.Table().LoadsLittle(c.Key), func() {
		record := r.regional.Record(c.Key)
		if evaluate.Unsettled(record, r.overdueAt(c.BeganAt)) {
			r.whenSettled(c, [][]byte{c.Key}, func() { r.readFetched(c) })
			return
		}
		if c.Step == 0 && c.fetchRounds < table.MostRounds && record.AvoidDisk() {
			r.readLarge(c, record)
			return
		}
		if share := r.Rations.of(c.Request, evaluate.ReadCost(record, &c.Command)); !r.putOff(c, share) {
			finishRead(c, r.answerOn(share, c.Request, record))
		}
	})
}

// fetch runs next once the key has been sent for. It may then still not be cached, for want of room.
func (r *Replica) fetch(c *Call, start func(disk.Store, string, []byte, func()), next func()) {
	// All who wait for a ration would otherwise set out together, fetch their keys, and come back to wait again.
	if c.PutOff {
		next()
		return
	}
	r.Counters["reads from disk"]++
	r.enter(c, timeline.Disk)
	obstacle := ErrSlowDisk
	start(r.State, c.User, c.Key, func() { obstacle, r.fetches = nil, r.fetches+1 })
	awaitDisk(r.waitlist.Await, c, func() *command.Error { return obstacle }, next)
}

// whenCovered runs next when this replica covers the call's token.
func (r *Replica) whenCovered(c *Call, next func()) {
	r.enter(c, timeline.Token)
	r.Clock.Observe(c.Past.Vector[r.region])
	r.toCover = r.toCover.Join(c.Past.Vector)
	r.sweepKey(c.Request, c.Deadline)
	var others []*command.Request
	for _, key := range c.otherKeys {
		others = append(others, onKey(c.Request, key))
		r.sweepKey(others[len(others)-1], c.Deadline)
	}
	r.when(c, next, func() *command.Error {
		obstacle := r.uncovered(c.Request)
		for _, other := range others {
			obstacle = cmp.Or(obstacle, r.uncovered(other))
		}
		return obstacle
	})
}

// uncovered says why this replica does not cover a request's token for its key, if so, and does what it can to mend that.
func (r *Replica) uncovered(request *command.Request) *command.Error {
	if r.covers(request) {
		return nil
	}
	if obstacle := r.lacks(request); obstacle != nil {
		return obstacle
	}
	r.cover()
	return errNoRegionalQuorum
}

// when runs next once there is no obstacle, unless this replica first becomes
// the wrong place to wait. The call must not have been submitted to any log.
func (r *Replica) when(c *Call, next func(), obstacle call.Obstacle) {
	var reason *command.Error
	r.waitlist.Await(&c.Call, func() *command.Error {
		if reason = errRepairing; r.Serving() {
			reason = obstacle()
		}
		if !r.Serving() || !r.fit() {
			return nil
		}
		return reason
	}, func() {
		if reason != nil {
			c.Reroute(c, reason)
		} else {
			next()
		}
	})
}

// Received reports whether this replica holds, visible or not, the other regions' writes in a past.
// What only a copy has does not count until that can serve.
func (l *shardLogs) Received(past hlc.Vector) bool {
	return past.Without(l.region).Within(l.regional.Showable())
}

// lacks says why no entry in the regional log could yet make this replica cover a token, if that is so.
func (r *Replica) lacks(request *command.Request) *command.Error {
	switch {
	case request.NeedsPast() && !r.Received(request.Past.Vector):
		return errNotReceived
	case r.gapMayHide(request):
		return errResweeping
	}
	return cmp.Or(r.holes.obstacle(request), r.unregained(request))
}

// cover gets an entry into the log that covers every token seen here so far.
func (r *Replica) cover() {
	if r.covering {
		return
	}
	r.covering = true
	const patience = 250 * time.Millisecond
	r.regionalLog.Submit(regional.Cover(r.Clock.Now(), r.toCover.Meet(r.Frontier.Frontier())), r.Clock.Elapsed()+patience,
		func(consensus.ProposalResult) { r.covering = false })
}

// serveWrite needs no cover check: the write is evaluated in the log, after
// every local write in its token and with the token's frontier applied.
func (r *Replica) serveWrite(c *Call) bool {
	if !r.fit() {
		return false
	}
	if r.regionalLog.Alone() {
		c.Fail(errAlone)
		return true
	}
	if r.lacks(c.Request) == nil {
		r.submitWrite(c)
		return true
	}
	if !r.regionalLog.Leads() && r.gapMayHide(c.Request) { // the leader may have more of the strong log
		return false
	}
	r.sweepKey(c.Request, c.Deadline)
	r.enter(c, timeline.Token)
	r.when(c, func() { r.submitWrite(c) }, func() *command.Error { return r.lacks(c.Request) })
	return true
}

// submitWrite first learns the size of the key. Taken for empty, any number of large keys would pass the rations.
func (r *Replica) submitWrite(c *Call) {
	keys := r.regional.Table()
	if c.Operation.ImportsCells() || keys.Knows(c.Key) {
		r.submitSizedWrite(c, r.toPrice(&c.Command))
		return
	}
	r.fetch(c, keys.FetchForWrite, func() {
		r.when(c, func() {
			r.mayLoad(c, r.regional.Table().LoadsLittle(c.Key), func() { r.submitSizedWrite(c, r.regional.Record(c.Key)) })
		}, func() *command.Error { return nil })
	})
}

// toPrice returns as much of a known key as it takes to price a write.
func (r *Replica) toPrice(c *command.Command) *table.Record {
	if evaluate.CountsRange(c) {
		return r.regional.Record(c.Key)
	}
	return r.regional.Table().Known(c.Key)
}

// sendAgain is for a call whose entry had no room left for it, and so did nothing with it.
func (r *Replica) sendAgain(c *Call) {
	r.Counters["commands left to a later entry"]++
	c.Reroute(c, errCongested)
}

func (r *Replica) submitSizedWrite(c *Call, held *table.Record) {
	cost := evaluate.WriteCost(&c.Command) + evaluate.HeldCost(held, &c.Command)
	share := r.Rations.of(c.Request, cost)
	if r.putOff(c, share) {
		return
	}
	share.spend(cost)
	if r.CheckWrite != nil {
		if refusal := r.CheckWrite(c.Request); refusal != nil {
			c.Fail(refusal)
			return
		}
	}
	deadline := r.attemptDeadline(c, r.regionalLog, 10*regionalHeartbeat)
	write := regional.Write(c.Request, r.Peers.Version())
	write = regional.WithHeard(write, r.listener.heardForWrite(c, held), r.Peers.Version())
	write, chained := r.withLinks(c, write)
	if opened, anyOpen := r.regional.Gaps(); anyOpen && r.Serving() && !r.gapMayHide(c.Request) {
		write = regional.AcrossGaps(opened, write)
	}
	r.enter(c, timeline.RegionalLog)
	if c.Bare {
		r.regionalLog.Press()
	}
	r.regionalLog.Submit(write, deadline, func(result consensus.ProposalResult) {
		switch outcome := r.regional.Outcome(); {
		case result != consensus.Applied:
			retry(c, result, errNoRegionalQuorum)
		case r.regionalLog.Alone(): // it was submitted before the other voter was lost, and may be on this disk only
			retry(c, consensus.InDoubt, errAlone)
		case outcome.Unheard != 0:
			r.serveWhenHeard(c, outcome.Unheard)
		case outcome.Deferred:
			r.sendWriteAgain(c)
		case outcome.Crowded:
			r.awaitCollection(c)
		case outcome.Refused:
			c.Reroute(c, errRepairing)
		default:
			response := r.answer(c.Request, outcome.Reply, outcome.Vector)
			if chained {
				response.Chain = r.answerLinks(c, response.Past)
			}
			c.Done(response)
		}
	})
}

// attemptDeadline leaves a call that may be repeated time for another attempt. An attempt that has been given up
// answers nobody when it commits. So each gets twice the time that the call has taken, or a slow log would outlast them all.
func (r *Replica) attemptDeadline(c *Call, log *consensus.Group, patience time.Duration) time.Duration {
	if c.Repeatable() && !c.Forwarded { // for which the node that waits decides
		return min(c.Deadline, r.Clock.Elapsed()+max(patience+log.Slowness(), 2*r.Clock.Since(c.BeganAt)))
	}
	return c.Deadline
}

// retry deals with a submission that was not seen to be applied.
func retry(c *Call, result consensus.ProposalResult, reason *command.Error) {
	if c.InDoubt = c.InDoubt || result == consensus.InDoubt; c.InDoubt && !c.Repeatable() {
		c.Fail(reason)
	} else {
		c.Reroute(c, reason)
	}
}
