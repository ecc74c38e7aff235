package client

import (
	"sync"
	"time"
)

// Replies come in order on a connection. So an attempt with BLOCK has one to itself, and holds up no other.

// spares is a node's idle connections for attempts with BLOCK. There are no more than were ever in use at once,
// and each ends by itself after longestIdle.
type spares struct {
	mutex sync.Mutex
	idle  []*connection // oldest first
}

// take returns nil if there is none.
func (s *spares) take() *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for last := len(s.idle) - 1; last >= 0; last-- {
		newest := s.idle[last]
		s.idle[last] = nil
		s.idle = s.idle[:last]
		if !newest.ended() {
			return newest
		}
	}
	return nil
}

func (s *spares) put(idle *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.idle) > 0 && s.idle[0].ended() {
		s.idle[0] = nil
		s.idle = s.idle[1:]
	}
	s.idle = append(s.idle, idle)
}

// sendBlocking gives an attempt what is left of the call's BLOCK.
func (k *call) sendBlocking(a *attempt) {
	a.block = max(k.block-a.sent.Sub(k.began), time.Millisecond)
	own := a.node.spares.take()
	if own == nil {
		own = connect(k.client.ctx, k.client.dial, a.node.address)
	}
	own.send(a, &k.request)
}

// hangUp tells nodes that nobody waits for the call's remaining attempts.
func (k *call) hangUp() {
	for _, a := range k.inFlight {
		a.connection.end(errNotNeeded)
	}
}
