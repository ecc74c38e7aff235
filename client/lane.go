package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/security/token"
)

// lane groups requests that take about as long as each other. Replies come in
// order on a connection, so each lane has connections of its own.
type lane int

const (
	readLane lane = iota
	writeLane
	strongLane
	patientLane // requests that are waiting for another region's writes
	laneCount
)

var lanes = [laneCount]struct {
	leastHedge time.Duration // the soonest that a second node is asked
	timeout    time.Duration // the TIMEOUT of early attempts
}{
	readLane:    {20 * time.Millisecond, 250 * time.Millisecond},
	writeLane:   {50 * time.Millisecond, 500 * time.Millisecond},
	strongLane:  {400 * time.Millisecond, maxAttemptTimeout},
	patientLane: {time.Second, maxAttemptTimeout},
}

func laneOf(r *request) lane {
	switch {
	case r.level == Strong:
		return strongLane
	case r.once != "":
		return writeLane
	}
	return readLane
}

// queue names the connections to a node that a request may share. In a cut, a token from the far side holds up its
// connection until its attempt times out, so tokens that are at home in different regions never share one.
type queue struct {
	lane     lane
	atHomeIn uint8
}

// atHomeIn returns the regions in which a request does not wait for its token.
func (r *request) atHomeIn() uint8 {
	if r.level == Eventual && !slices.Contains([]string{"SET", "DEL", "HSET", "HDEL"}, r.words[0]) {
		return token.Everywhere
	}
	return token.AtHomeIn(r.token)
}

// hedgeDelay is how long an attempt may take before another node is asked. It
// grows when every node is slow, so that hedging does not feed an overload.
func (c *Client) hedgeDelay(l lane) time.Duration {
	return min(max(lanes[l].leastHedge, 4*time.Duration(c.usual[l].mean.Load())), maxAttemptTimeout)
}

// latency is a moving average. Racing updates may lose a sample, which does no harm.
type latency struct{ mean atomic.Int64 }

// observe counts a sample as at most ceiling, so that one stall does not put off hedging.
func (l *latency) observe(took, ceiling time.Duration) {
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(min(took, ceiling))-mean)/32)
}
