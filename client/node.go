package client

import (
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/security/token"
)

const (
	// maxConnections bounds the connections to one node in one queue. There is
	// one until it stalls; at the bound, requests queue on the least stalled.
	maxConnections = 8
	// A node is avoided for twice as long each time that it fails again soon after its return.
	leastAvoidance, mostAvoidance = 500 * time.Millisecond, 8 * time.Second
	probation                     = 5 * time.Second
)

// node is what the client knows of one machine.
type node struct {
	address string

	mutex        sync.Mutex
	connections  [laneCount][token.Everywhere + 1][]*connection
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

// connection returns one on which nothing has been waiting since stalledBefore, opening it if need be.
func (n *node) connection(client *Client, q queue, stalledBefore time.Time) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	open := slices.DeleteFunc(n.connections[q.lane][q.atHomeIn], (*connection).ended)
	n.connections[q.lane][q.atHomeIn] = open
	var best *connection
	var bestSince time.Time
	for _, candidate := range open {
		since, waiting := candidate.waitingSince()
		if !waiting || since.After(stalledBefore) {
			return candidate
		}
		if since.After(bestSince) {
			best, bestSince = candidate, since
		}
	}
	if len(open) < maxConnections {
		best = connect(client.ctx, client.dial, n.address)
		n.connections[q.lane][q.atHomeIn] = append(open, best)
	}
	return best
}
