package node

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
)

// BLOCK is a loop around an ordinary read, at the client's node.
//
//  1. Set a watch on the key, and then serve the read. So no change can fall between the two.
//  2. If the reply has nothing new, keep it and sleep. The read is then not in progress: it is no load and
//     no reason to stay awake.
//  3. When the watch fires, begin again. When the time is up or the client has gone, give the reply that was kept.
//
// The watch is always at the replica that answered. If that is another node's, see block_remote.go.
// Some things change a key unseen, or end its changes: a repair, a span, a move, a lost leader. The lane looks
// for those at every resting beat, and only then reviews all its sleepers. In a calm cluster a sleeper costs no time.

// mostSleepers bounds one user's blocked reads in a lane, with the watches that it keeps for other nodes.
// The next user may have half as many, and all together twice.
const mostSleepers = 32 << 10

var errTooManyBlocked = command.Errorf(command.Overloaded,
	"this node has too many reads waiting in BLOCK; retry later or at another node")

// blocking is a lane's sleepers.
type blocking struct {
	alarms alarms
	count  int
	byUser map[string]int
	// awaited has the reads whose watches other nodes keep, by the id under which each was forwarded.
	awaited map[uint64]*blockedRead
	// kept has the watches of other nodes' reads.
	kept map[remoteName]*keptWatch
	// These are as of the latest look for trouble.
	lookedAt time.Duration
	events   uint64
}

func newBlocking() blocking {
	return blocking{byUser: map[string]int{}, awaited: map[uint64]*blockedRead{}, kept: map[remoteName]*keptWatch{}}
}

// tickBlocking has every sleeper reviewed, if any watch may have become useless.
func (n *Node) tickBlocking() {
	all, now := &n.blocking, n.Clock.Elapsed()
	beat := now.Truncate(peers.RestingBeat)
	if all.count == 0 || all.lookedAt == beat {
		return
	}
	events, calm := n.surveyWatchers()
	if !calm || events != all.events {
		all.alarms.hastenAll(now)
	}
	all.lookedAt = beat
	all.events = events
}

// surveyWatchers reports whether every replica that may have a watch for this lane is well.
// The number changes with each move, upheaval or restart.
func (n *Node) surveyWatchers() (events uint64, calm bool) {
	events = n.Cluster.Version
	calm = true
	for shard := range n.shards {
		if held := n.Replica(shard); held != nil {
			events += held.Upheavals() << 32
			calm = calm && held.KeepsUp()
		}
		for _, id := range n.roster(shard) {
			events += n.Peers.BootOf(id)
			calm = calm && (n.Peers.Alive(id) || len(n.blocking.awaited) == 0)
		}
	}
	return events, calm
}

// sleeper is what a blocked read and a watch for another node have in common.
type sleeper struct {
	node  *Node
	user  string
	shard topology.ShardID
	until time.Duration
	// alarm is set only while it sleeps, and not while its read is being served.
	alarm alarm
	watch call.Watch
	// The watch was set on this replica, which had had so many upheavals.
	held      *replica.Replica
	upheavals uint64
}

// admit makes a sleeper of a request, unless there are too many.
func (s *sleeper) admit(n *Node, request *command.Request, ring func()) bool {
	all := &n.blocking
	if all.byUser[request.User]+all.count >= 2*mostSleepers {
		n.Counters["requests shed"]++
		return false
	}
	all.count++
	all.byUser[request.User]++
	// Those that end within one tick share a Flush.
	until := (n.Clock.Elapsed() + min(request.Block, command.MaxBlock) + busyTick - 1).Truncate(busyTick)
	*s = sleeper{node: n, user: request.User, shard: n.Cluster.ShardOf(request.Key), until: until}
	s.alarm.ring = ring
	s.watch.Fire = s.wake
	return true
}

func (s *sleeper) leave() {
	all := &s.node.blocking
	all.alarms.clear(&s.alarm)
	s.node.Watches.Clear(&s.watch)
	all.count--
	all.byUser[s.user]--
	if all.byUser[s.user] == 0 {
		delete(all.byUser, s.user)
	}
}

func (s *sleeper) setWatch(request *command.Request) {
	s.held = s.node.Replica(s.shard)
	if s.held == nil {
		return
	}
	s.upheavals = s.held.Upheavals()
	if request.Operation.SpansShard() {
		s.node.Watches.SetOnShard(&s.watch, s.shard)
	} else {
		s.node.Watches.SetOnKey(&s.watch, request.Key)
	}
}

// mayHaveChanged goes by this node's replica, since the watch was set.
func (s *sleeper) mayHaveChanged() bool {
	return !s.watch.IsSet() || s.held == nil || s.held.Upheavals() != s.upheavals
}

// watching reports whether nothing has changed, and the watch would fire if anything did.
func (s *sleeper) watching() bool { return !s.mayHaveChanged() && s.held.KeepsUp() }

func (s *sleeper) sleep() { s.node.blocking.alarms.set(&s.alarm, s.until) }

func (s *sleeper) wake() { s.node.blocking.alarms.hasten(&s.alarm, s.node.Clock.Elapsed()) }

func (s *sleeper) timeIsUp() bool { return s.node.Clock.Elapsed() >= s.until }

// blockedRead is a client's read with BLOCK.
type blockedRead struct {
	sleeper
	request command.Request // with the latest cursor
	// sentCursor is the only one that the client has seen.
	sentCursor []byte
	done       func(command.Response)
	// drained is the latest response, which had nothing new.
	drained command.Response
	// remote names its watch, if another node keeps that.
	remote remoteName
	// stopListening, unless nil, ends its interest in whether the client has gone.
	stopListening func() bool
}

func (n *Node) serveBlocking(request *command.Request, done func(command.Response)) {
	b := &blockedRead{request: *request, sentCursor: request.Arguments[0], done: done}
	if !b.admit(n, request, b.review) {
		done(command.Response{Error: errTooManyBlocked})
		return
	}
	b.request.Arguments = slices.Clone(request.Arguments)
	if request.WhenCallerGone != nil {
		b.stopListening = request.WhenCallerGone(func() { n.post(b.wake) })
	}
	n.serveSince(n.Clock.Elapsed(), b.nextAttempt(), b.answered)
}

func (b *blockedRead) nextAttempt() *command.Request {
	b.forgetRemote()
	b.setWatch(&b.request)
	b.request.Block = b.until - b.node.Clock.Elapsed()
	return new(b.request)
}

func (b *blockedRead) answered(response command.Response) {
	switch {
	case response.Error != nil && response.Error.Class == command.LostPlace && b.drained.Drained:
		b.startOver()
	case !response.HasPast() && b.drained.Drained:
		b.finish(b.drained) // it is still a right answer, and the client's next call meets the trouble
	case !response.Drained:
		b.finish(response)
	default:
		b.request.Timeline.Enter(timeline.Blocked, b.node.Clock.Elapsed())
		b.drained = response
		b.drained.Reply = bytes.Clone(response.Reply) // or it would keep a whole frame
		b.request.Arguments[0], _ = command.NothingNew(b.drained.Reply)
		b.request.Fresh = 0 // the cursor has had all that this asks for, and another proof would only delay what is new
		b.sleep()
		if response.WatchID != 0 {
			b.awaitRemote(topology.NodeID(response.Watcher), response.WatchID)
		}
		if b.request.Abandoned() || (response.WatchID == 0 && b.mayHaveChanged()) {
			b.wake()
		}
	}
}

// startOver drops a cursor that was moved on during the wait. Nothing has been given since the client's own, which may still be good.
func (b *blockedRead) startOver() {
	b.request.Arguments[0] = b.sentCursor
	b.drained = command.Response{}
	b.readAgain()
}

func (b *blockedRead) review() {
	switch {
	case b.timeIsUp() || b.request.Abandoned():
		b.finish(b.drained)
	case b.watching() || b.watchedRemotely():
		b.sleep()
	default:
		b.readAgain()
	}
}

func (b *blockedRead) readAgain() {
	n := b.node
	b.request.Timeline.Enter(timeline.Queue, n.Clock.Elapsed())
	n.Counters["blocked reads woken"]++
	held := n.member(b.shard)
	if held == nil || held.KeepsUp() {
		n.serveSince(n.Clock.Elapsed(), b.nextAttempt(), b.answered)
		return
	}
	// The replica here might go on answering that nothing is new.
	c := n.begin(b.nextAttempt(), nil, b.answered)
	c.Reroute = n.reroute
	if target := n.targetFor(c, b.shard, topology.Nobody); target != topology.Nobody {
		n.forward(c, b.shard, target)
	} else {
		c.Fail(errNoReplica)
	}
}

func (b *blockedRead) finish(response command.Response) {
	b.forgetRemote()
	b.leave()
	if b.stopListening != nil {
		b.stopListening()
	}
	b.request.Timeline.Enter(timeline.Queue, b.node.Clock.Elapsed())
	b.done(response)
}
