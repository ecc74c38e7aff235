package node

import "time"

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
