package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	spares  spares

	// Every call reads these, for all its holders. Behind a mutex they made a busy client's calls take turns.
	avoidedUntil atomic.Pointer[time.Time]
	connections  sync.Map // of []*connection, by queue; a stored slice is never changed

	mutex     sync.Mutex // is held to change any field
	avoidance time.Duration
}

func (n *node) avoided(now time.Time) bool {
	until := n.avoidedUntil.Load()
	return until != nil && now.Before(*until)
}

// avoid sends calls to the other holders first, for a while.
func (n *node) avoid(now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	until := n.avoidedUntil.Load()
	switch {
	case n.avoided(now):
		return
	case until != nil && now.Sub(*until) < probation:
		n.avoidance = min(2*n.avoidance, mostAvoidance)
	default:
		n.avoidance = leastAvoidance
	}
	n.avoidedUntil.Store(new(now.Add(n.avoidance)))
}

// connection returns one that has room, and on which nothing has been waiting since stalledBefore.
// It opens one if need be. At the bounds it returns the least stalled, or if all are full, any.
func (n *node) connection(client *Client, q queue, stalledBefore time.Time) *connection {
	if found := chooseConnection(n.connectionsOf(q), stalledBefore); found != nil {
		return found
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	open := n.connectionsOf(q)
	if found := chooseConnection(open, stalledBefore); found != nil {
		return found // another call has just opened it
	}
	open = slices.DeleteFunc(slices.Clone(open), (*connection).ended)
	if len(open) >= maxFullConnections {
		return open[rand.N(len(open))]
	}
	opened := connect(client.ctx, client.dial, n.address)
	n.connections.Store(q, append(open, opened))
	return opened
}

func (n *node) connectionsOf(q queue) []*connection {
	stored, _ := n.connections.Load(q)
	open, _ := stored.([]*connection)
	return open
}

// chooseConnection returns nil if it would be better to open another.
func chooseConnection(open []*connection, stalledBefore time.Time) *connection {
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
	if live < maxConnections {
		return nil
	}
	return best
}
