package node

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// failoverTime is longer than it takes to replace a leader.
	failoverTime = 750 * time.Millisecond
	// breakerTimeout is how long a breaker stays open after the latest request that it refused.
	breakerTimeout = 3 * time.Second
)

// A breaker refuses at once the requests for a shard that has no leader, after one has waited in vain for longer than
// a failover. Replies go in order, so each that waited out its timeout would hold up a whole connection's other shards.
//
// It is consulted only for a request that has nowhere to go, so it never keeps a shard that is back from serving.
type breaker struct{ openUntil time.Duration }

func (b *breaker) noteExpiry(waited, now time.Duration) {
	if waited >= failoverTime {
		b.openUntil = now + breakerTimeout
	}
}

func (b *breaker) refuses(now time.Duration) bool {
	if now >= b.openUntil {
		return false
	}
	b.openUntil = now + breakerTimeout
	return true
}

// lacksMajority reports whether all but one of a shard's holders have been silent for well over a failover.
// A survivor that led the shard goes on being named as its leader, so the breaker does not open.
func (n *Node) lacksMajority(shard topology.ShardID) bool {
	const silence = 2 * failoverTime
	var present, absent int
	for _, id := range n.roster(shard) {
		if id == n.self || n.hears(id) || n.Peers.WaitedFor(id) < silence {
			present++
		} else {
			absent++
		}
	}
	return present <= 1 && absent >= 2 && !n.limits.InSyncSets && !n.Peers.BrieflyIsolatedWithin(silence)
}

// surveyStopped asks a shard that lacks a majority only briefly, in case its survivor is the only voter, and then calls it stopped.
func (n *Node) surveyStopped(request *command.Request, done func(command.Response)) {
	const patience = 150 * time.Millisecond
	brief := *request
	brief.Timeout = min(request.Timeout, patience)
	n.serveSince(n.Clock.Elapsed(), &brief, func(response command.Response) {
		if response.Error != nil && response.Error.Class == command.NoQuorum {
			response.Error = command.ErrShardStopped
		}
		done(response)
	})
}
