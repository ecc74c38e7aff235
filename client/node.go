package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// maxConnections bounds the connections to one node in one queue. There is
	// one until it stalls; at the bound, requests queue on the least stalled.
	maxConnections = 8
	// A node reads no more from a connection that has this many requests unanswered. Since those behind them would
	// spend their time unseen, a queue whose connections are all full may grow to maxFullConnections.
	fullConnection, maxFullConnections = 1024, 32
	// A node is avoided for twice as long each time that it fails again soon after its return.
	leastAvoidance, mostAvoidance = 500 * time.Millisecond, 8 * time.Second
	probation                     = 5 * time.Second
)

// node is what the client knows of one machine.
type node struct {
	address string

	mutex        sync.Mutex
	connections  map[queue][]*connection
	avoidance    time.Duration
	avoidedUntil time.Time
}

func (n *node) avoided(now time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return now.Before(n.avoidedUntil)
}

// avoid sends calls to the other holders first, for a while.
func (n *node) avoid(now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case now.Before(n.avoidedUntil):
		return
	case now.Sub(n.avoidedUntil) < probation:
		n.avoidance = min(2*n.avoidance, mostAvoidance)
	default:
		n.avoidance = leastAvoidance
	}
	n.avoidedUntil = now.Add(n.avoidance)
}

// connection returns one that has room, and on which nothing has been waiting since stalledBefore.
// It opens one if need be. At the bounds it returns the least stalled, or if all are full, any.
func (n *node) connection(client *Client, q queue, stalledBefore time.Time) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	open := n.connections[q]
	var best *connection
	var bestSince time.Time
	live := 0
	for _, candidate := range open {
		if candidate.ended() {
			continue
		}
		live++
		count, since := candidate.backlog()
		if count >= fullConnection {
			continue
		}
		if count == 0 || since.After(stalledBefore) {
			return candidate
		}
		if since.After(bestSince) {
			best = candidate
			bestSince = since
		}
	}
	if best != nil && live >= maxConnections {
		return best
	}
	open = slices.DeleteFunc(open, (*connection).ended)
	if len(open) < maxFullConnections {
		best = connect(client.ctx, client.dial, n.address)
		open = append(open, best)
	} else {
		best = open[rand.N(len(open))]
	}
	if n.connections == nil {
		n.connections = map[queue][]*connection{}
	}
	n.connections[q] = open
	return best
}
