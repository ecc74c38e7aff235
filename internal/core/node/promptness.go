package node

import (
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Replies keep their order, so a read that is forwarded to a slow machine holds up all that follow it on its connection.
// One such machine would slow its whole region. So a read that any holder can serve goes round a leader that lags
// (journal/slow-holders.md). Otherwise it goes to the leader, so that only one holder caches the key.
const (
	// promptnessMemory is long enough that a machine which stalls again and again is avoided between its stalls.
	promptnessMemory = 500 * time.Millisecond
	// A node lags another if its delay is over lagFactor times the other's, plus lagMargin.
	lagFactor = 2
	lagMargin = 2 * time.Millisecond
)

// promptness estimates how soon each node of the region would answer. It goes by the frames that they exchange anyway,
// so no client's request has to find out whether a slow one has recovered.
type promptness struct {
	nodes   []delay
	notedAt time.Duration
}

// delay is a node's latest round trip, and their moving average.
type delay struct{ latest, typical time.Duration }

// note takes the present delay of each of some nodes.
func (p *promptness) note(now time.Duration, ids []topology.NodeID, measure func(topology.NodeID) time.Duration) {
	weight := min(float64(now-p.notedAt)/float64(promptnessMemory), 1)
	p.notedAt = now
	for _, id := range ids {
		for int(id) >= len(p.nodes) {
			p.nodes = append(p.nodes, delay{})
		}
		known := &p.nodes[id]
		known.latest = measure(id)
		known.typical += time.Duration(weight * float64(min(known.latest, promptnessMemory)-known.typical))
	}
}

// of believes bad news at once, and good news slowly.
func (p *promptness) of(id topology.NodeID) time.Duration {
	if int(id) >= len(p.nodes) {
		return 0
	}
	return max(p.nodes[id].latest, p.nodes[id].typical)
}

// outlasts reports whether a wait is clearly longer than a node would need.
func (p *promptness) outlasts(wait time.Duration, id topology.NodeID) bool {
	return wait > lagFactor*p.of(id)+lagMargin
}

func (n *Node) notePromptness() {
	n.forwarder.promptness.note(n.Clock.Elapsed(), n.Peers.Neighbours(), func(id topology.NodeID) time.Duration {
		if waited, asked := n.unanswered(id); asked {
			return max(waited, n.Peers.RoundTrip(id))
		}
		return n.Peers.RoundTrip(id)
	})
}

// anyHolderServes reports whether a follower can mostly answer a call by itself, with nothing kept for a later step.
func anyHolderServes(c *replica.Call) bool {
	plain := c.Step == 0 && c.Block == 0 && c.Fresh == 0 && !c.Operation.SpansShard() && c.Operation != command.RedisStreamFollow
	return plain && c.Level != command.Strong && !c.Operation.Writes()
}

// prompterThan returns the holder that should have a call in place of one that lags, or Nobody.
// A member forwards only what a follower cannot serve, so it has no choice.
func (n *Node) prompterThan(usual topology.NodeID, c *replica.Call, shard topology.ShardID) topology.NodeID {
	p, best := &n.forwarder.promptness, topology.Nobody
	if p.of(usual) <= lagMargin || !anyHolderServes(c) || n.Replica(shard) != nil {
		return best
	}
	for _, id := range n.roster(shard) {
		better := p.outlasts(p.of(usual), id) && (best == topology.Nobody || p.of(id) < p.of(best))
		if better && id != n.self && n.Peers.Health(id) != peers.Unwell && !n.ageUnknown(c, shard, id) {
			best = id
		}
	}
	return best
}

// hedgeFor returns the holder that should be asked as well, for a read that was sent to a node just before that began to lag.
// A call is repeated only once in this way, and only to a node that is clearly prompter, so a region that is slow all over gets no more work.
func (n *Node) hedgeFor(sent forwarded) topology.NodeID {
	if sent.call.InDoubt {
		return topology.Nobody
	}
	other := n.prompterThan(sent.to, sent.call, sent.shard)
	if other == topology.Nobody || !n.forwarder.promptness.outlasts(n.Clock.Since(sent.sentAt), other) {
		return topology.Nobody
	}
	return other
}
