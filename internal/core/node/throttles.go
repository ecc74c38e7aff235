package node

import (
	"time"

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
	throttles []throttles // by shard
	// refusedLocal means that a throttle of weaker requests has refused one since the last tick.
	refusedLocal bool
	refusedAt    time.Duration // when one last had
	floods       uint64        // the node's count, at the last tick
	floodedUntil time.Duration
}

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

func (n *Node) throttled(shard topology.ShardID, request *command.Request) bool {
	own := n.throttleFor(shard, request)
	rationed, _ := n.Rations.Waiting()
	refused := own != nil && own.Refuses(request.Timeout, rationed, n.Clock.Elapsed())
	if refused && request.Level != command.Strong {
		n.admission.refusedLocal = true
	}
	return refused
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
