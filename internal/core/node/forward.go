package node

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The kinds of forwarding message. A request is forwarded at most one hop; a
// replica that cannot serve it declines, having done nothing, and its sender tries again.
const (
	requestMessage byte = iota + 1
	responseMessage
	declineMessage
)

// forwarder is the requests that this node has passed to others in its region.
type forwarder struct {
	lastID  uint64
	pending map[uint64]forwarded
	// givenUp is the attempts that seemed lost, for as long as their calls last. One that was only slow will still answer.
	givenUp map[uint64]*replica.Call
	// leaders is who last claimed to lead each shard of which this node is no member.
	leaders []topology.NodeID
	// askedAt is, for each node, when it was first sent a request that nothing from it has followed.
	askedAt map[topology.NodeID]time.Duration
	serving int // requests that others have passed here

	promptness promptness
}

type forwarded struct {
	call   *replica.Call
	shard  topology.ShardID
	to     topology.NodeID
	sentAt time.Duration
	// diskDelay is how slow that node's disk was then.
	diskDelay time.Duration
}

func newForwarder(shardCount int) forwarder {
	return forwarder{
		pending: map[uint64]forwarded{}, givenUp: map[uint64]*replica.Call{}, askedAt: map[topology.NodeID]time.Duration{},
		leaders: slices.Repeat([]topology.NodeID{topology.Nobody}, shardCount),
	}
}

// leader returns a shard's regional leader as far as this node knows, or Nobody.
func (n *Node) leader(shard topology.ShardID) topology.NodeID {
	if held := n.member(shard); held != nil {
		leader, _ := held.Leaders()
		return leader
	}
	return n.forwarder.leaders[shard]
}

// member returns this node's replica of a shard, unless that has left the log or has yet to enter it.
// Either lasts until the move ends, which may wait for a dead machine, and meanwhile it hears from no leader.
func (n *Node) member(shard topology.ShardID) *replica.Replica {
	if held := n.Replica(shard); held != nil && !held.Outside() {
		return held
	}
	return nil
}

// targetFor passes over a process that is too new for a call, unless all are. The call is then refused at once, and not at its deadline.
func (n *Node) targetFor(c *replica.Call, shard topology.ShardID, declined topology.NodeID) topology.NodeID {
	usable := func(id topology.NodeID) bool { return id != n.self && id != declined && n.Peers.Alive(id) }
	first := n.target(shard, declined, usable)
	if first != topology.Nobody && declined == topology.Nobody {
		if other := n.prompterThan(first, c, shard); other != topology.Nobody {
			n.Counters["reads that went round a slow holder"]++
			return other
		}
	}
	if first == topology.Nobody || !n.ageUnknown(c, shard, first) {
		return first
	}
	if other := n.target(shard, declined, func(id topology.NodeID) bool { return usable(id) && !n.ageUnknown(c, shard, id) }); other != topology.Nobody {
		return other
	}
	return first
}

// target picks the leader, which can serve anything, or else any fit replica.
func (n *Node) target(shard topology.ShardID, declined topology.NodeID, usable func(topology.NodeID) bool) topology.NodeID {
	// A leader that is unwell has mostly handed over, which only a member would know. But if another has declined, it may be all that there is.
	sure := n.member(shard) != nil || declined != topology.Nobody
	roster, fallback := n.roster(shard), topology.Nobody
	if leader := n.leader(shard); leader != topology.Nobody && usable(leader) && !n.ignores(leader) && (sure || n.seemsFit(leader, roster)) {
		return leader
	}
	first := n.Random.IntN(len(roster))
	for offset := range roster {
		if id := roster[(first+offset)%len(roster)]; usable(id) {
			if fallback = id; n.seemsFit(id, roster) && !n.ignores(id) {
				return id
			}
		}
	}
	return fallback
}

// seemsFit does not take the word of a holder that trails another, since that word is as late as all its frames.
func (n *Node) seemsFit(id topology.NodeID, roster []topology.NodeID) bool {
	trails := func(other topology.NodeID) bool { return other != n.self && n.Peers.Trails(id, other) }
	return n.Peers.Health(id) != peers.Unwell && !slices.ContainsFunc(roster, trails)
}

// unanswered returns how long a node has been silent since it was sent a request.
func (n *Node) unanswered(id topology.NodeID) (waited time.Duration, asked bool) {
	askedAt, asked := n.forwarder.askedAt[id]
	return n.Clock.Since(askedAt), asked && n.Peers.Silence(id) > n.Clock.Since(askedAt)
}

// ignores is quicker than the pings to doubt a node. A write that is sent to a dead one can only end UNKNOWN.
func (n *Node) ignores(id topology.NodeID) bool {
	const patience = 100 * time.Millisecond
	waited, asked := n.unanswered(id)
	return asked && waited > patience
}

func (n *Node) sendForwarding(to topology.NodeID, shard topology.ShardID, kind byte, id uint64, encode func(*wire.Writer)) {
	n.Peers.Send(to, peers.Address{Channel: peers.Forwarding, Shard: shard}, func(w *wire.Writer) {
		w.Byte(kind)
		w.Uint(id)
		w.Uint(uint64(n.leader(shard)))
		encode(w)
	})
}

func (n *Node) forward(c *replica.Call, shard topology.ShardID, to topology.NodeID) {
	if n.Clock.Since(c.Deadline) > peers.LongestStep { // this process has stood still
		c.Fail(errNoReplica)
		return
	}
	if n.ageUnknown(c, shard, to) {
		c.Fail(errAgeUnknown)
		return
	}
	f := &n.forwarder
	if _, asked := n.unanswered(to); !asked {
		f.askedAt[to] = n.Clock.Elapsed()
	}
	f.lastID++
	f.pending[f.lastID] = forwarded{c, shard, to, n.Clock.Elapsed(), n.Peers.DurableTrip(to) - n.Peers.RoundTrip(to)}
	n.Counters["requests forwarded"]++
	if c.Timeline != nil {
		c.Timeline.Enter(timeline.Forwarded, n.Clock.Elapsed())
		c.Timeline.ForwardedTo = int32(to)
	}
	// The other node gives up first, so that a refusal has time to get back.
	request := *c.Request
	request.Timeout = max(0, c.Deadline-n.Clock.Elapsed()) * 15 / 16
	if request.NeedsPast() {
		request.Past.Complete |= 1 << n.region
	}
	n.sendForwarding(to, shard, requestMessage, f.lastID, func(w *wire.Writer) {
		w.Fixed(n.Peers.Boot())
		w.Bool(c.InDoubt)
		request.Encode(w)
		request.EncodeChain(w)
	})
}

func (n *Node) receiveForwarding(from topology.NodeID, shard topology.ShardID, body []byte) error {
	r := wire.NewReader(body)
	kind, id, leader, boot := r.Byte(), r.Uint(), topology.NodeID(r.Uint()), r.Fixed()
	if kind == requestMessage {
		inDoubt, request := r.Bool(), new(command.Request)
		request.Decode(r)
		request.DecodeChain(r)
		if r.Err() != nil || n.Cluster.ShardOf(request.Key) != shard {
			return wire.ErrMalformed
		}
		if !n.Peers.Late(from) {
			n.serveForwarded(from, boot, shard, id, request, inDoubt)
		}
		return nil
	}
	if kind == wakeMessage || kind == unwatchMessage {
		n.receiveOfWatch(kind, remoteName{from, boot, id}, shard)
		return r.Err()
	}
	var response command.Response
	response.Decode(r)
	response.DecodeChain(r)
	// An id means nothing across a restart, so a reply names the boot that asked.
	if r.Err() != nil || boot != n.Peers.Boot() {
		return r.Err()
	}
	if kind == watchingMessage {
		response.Drained = true
		response.Watcher = int32(from)
		response.WatchID = id
	}
	if c := n.forwarder.givenUp[id]; c != nil && response.Error == nil {
		n.Counters["attempts that answered late"]++
		c.LateAnswer = &command.Response{Reply: bytes.Clone(response.Reply), Past: response.Past,
			Drained: response.Drained, Watcher: response.Watcher, WatchID: response.WatchID, Coverage: response.Coverage}
	}
	sent, pending := n.forwarder.pending[id]
	if !pending {
		return nil
	}
	delete(n.forwarder.pending, id)
	if slices.Contains(n.roster(shard), leader) {
		n.forwarder.leaders[shard] = leader
	}
	n.conclude(sent, kind == declineMessage, response)
	return nil
}

func (n *Node) serveForwarded(from topology.NodeID, boot uint64, shard topology.ShardID, id uint64, request *command.Request, inDoubt bool) {
	kind := responseMessage
	watch := n.keepWatch(remoteName{from, boot, id}, request)
	reply := func(response command.Response) {
		if watch != nil {
			kind = watch.answered(response, kind)
		}
		response = response.FitForFrame()
		n.sendForwarding(from, shard, kind, id, func(w *wire.Writer) {
			w.Fixed(boot)
			response.Encode(w)
			response.EncodeChain(w)
		})
	}
	if request.Block > 0 && watch == nil {
		reply(command.Response{Error: errTooManyBlocked})
		return
	}
	if response, answered := n.answerAtOnce(shard, request); answered {
		reply(response)
		return
	}
	served := func(response command.Response) {
		if n.shared.config.OnServed != nil && request.Timeline != nil { // one that was refused at once has none
			n.shared.config.OnServed(from, request, response.Error)
		}
		reply(response)
	}
	var own *throttle.Throttle
	start := func(request *command.Request, done func(command.Response)) {
		c := n.begin(request, own, done)
		c.Forwarded = true
		c.InDoubt = inDoubt // so that no refusal from here passes for the command's own result
		c.Reroute = func(c *replica.Call, reason *command.Error) {
			kind = declineMessage
			c.Fail(reason)
		}
		n.startForwarded(c, shard)
	}
	admit := func() {
		n.forwarder.serving++
		done := func(response command.Response) {
			n.forwarder.serving--
			served(response)
		}
		if own = n.throttleFor(shard, request); n.throttled(own, request) {
			n.awaitPlace(own, request, done, start)
		} else {
			start(request, done)
		}
	}
	if !n.serveForwardedCold(request, served, admit) {
		admit()
	}
}

func (n *Node) startForwarded(c *replica.Call, shard topology.ShardID) {
	serve := func() {
		if reason := n.serveHere(c, shard); reason != nil {
			c.Reroute(c, reason)
		}
	}
	if n.hasArrived(c.Request) {
		serve()
	} else { // an earlier release forwards an eventual addition without waiting
		n.awaitArrival(c, serve)
	}
}

func (n *Node) conclude(sent forwarded, declined bool, response command.Response) {
	c, reason := sent.call, response.Error
	if reason == nil || len(response.Chain) > 0 {
		c.Done(response)
		return
	}
	c.InDoubt = c.InDoubt || reason.Class == command.Unknown
	c.PutOff = c.PutOff || (declined && replica.IsRationed(reason) && n.Replica(sent.shard) == nil)
	switch leader := n.leader(sent.shard); {
	case reason.Class == command.WrongType || reason.Class == command.Invalid:
		c.Done(response) // the command's own result, which a repeat would get too
	case !declined || c.InDoubt && !c.Repeatable():
		c.Fail(reason)
	case leader != topology.Nobody && leader != sent.to && leader != n.self && n.Clock.Elapsed() < c.Deadline && n.member(sent.shard) == nil:
		n.route(c, sent.shard, sent.to)
	default:
		n.park(c, reason, sent.to)
	}
}

// tickForwards gives up on nodes that do not answer, and on attempts that an earlier one has made needless.
func (n *Node) tickForwards() {
	n.notePromptness()
	overdue := map[uint64]forwarded{}
	for id, sent := range n.forwarder.pending {
		lost := sent.call.Repeatable() && n.seemsLost(sent)
		if lost || n.Clock.Elapsed() >= sent.call.Deadline || sent.call.LateAnswer != nil || n.hedgeFor(sent) != topology.Nobody {
			overdue[id] = sent
		}
	}
	for _, id := range slices.Sorted(maps.Keys(overdue)) {
		delete(n.forwarder.pending, id)
		sent := overdue[id]
		if late := sent.call.LateAnswer; late != nil {
			sent.call.Done(*late)
			continue
		}
		other := n.hedgeFor(sent)
		if sent.call.InDoubt = true; n.Clock.Elapsed() >= sent.call.Deadline {
			sent.call.Fail(errNoReplica)
			continue
		}
		n.listenFor(id, sent.call)
		if other != topology.Nobody {
			n.Counters["reads repeated at a prompter holder"]++
			n.forward(sent.call, sent.shard, other)
			continue
		}
		if n.forwarder.leaders[sent.shard] == sent.to {
			n.forwarder.leaders[sent.shard] = topology.Nobody
		}
		n.route(sent.call, sent.shard, sent.to)
	}
}

// listenFor lets an attempt that has been given up answer its call all the same. No guess at how long an attempt may take
// is always right, and the next would start from nothing with less time. Either's answer is as good as the other's: both fall
// within the call, and a write is repeated only with an id, by which it takes effect once.
//
// The call cannot be ended while a replica here is working on it, so the answer is kept until that gives it back or fails it.
func (n *Node) listenFor(id uint64, c *replica.Call) {
	n.forwarder.givenUp[id] = c
	done := c.Done
	c.Done = func(response command.Response) {
		delete(n.forwarder.givenUp, id)
		if response.Error != nil && c.LateAnswer != nil {
			response = *c.LateAnswer
		}
		done(response)
	}
}

func (n *Node) seemsLost(sent forwarded) bool {
	patience, waited := 250*time.Millisecond, n.Clock.Since(sent.sentAt)
	const steps = 4 // of a request, each of which may need the replica that lags most
	lag := steps * n.longestTrip(sent.shard)
	if sent.call.Level == command.Strong || sent.call.Operation.SpansShard() || sent.call.Fresh != 0 {
		patience = time.Second
		// A node soon forgets a slow write, and may do so while it is still reading this request's key from the same disk.
		if !n.Peers.Hung(sent.to) {
			lag = max(lag, steps*sent.diskDelay)
		}
	} else if leader := n.leader(sent.shard); leader != topology.Nobody && leader != sent.to && sent.call.Step != command.ReadPinned {
		patience, lag = 4*busyTick, n.Peers.RoundTrip(sent.to)
	}
	// A log may need a laggard or a slow disk that this node has never heard of, so each attempt
	// gets twice the time that the request had already taken.
	patience = max(patience, 2*(sent.sentAt-sent.call.BeganAt))
	// A node that hears everything late must not keep abandoning answers that are on their way.
	return !n.Peers.Alive(sent.to) || waited > patience+lag
}

// longestTrip returns the round trip, by way of its disk, to the slowest of a shard's replicas in this region that is alive.
func (n *Node) longestTrip(shard topology.ShardID) (longest time.Duration) {
	for _, id := range n.roster(shard) {
		if id != n.self && n.Peers.Alive(id) && !n.Peers.Hung(id) {
			longest = max(longest, n.Peers.DurableTrip(id))
		}
	}
	return longest
}
