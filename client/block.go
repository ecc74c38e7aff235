package client

import (
	"errors"
	"sync"
	"time"
)

// Replies come in order on a connection. So an attempt with BLOCK has one to itself, and holds up no other.

// spareFor is how long such a connection is kept for the next.
const spareFor = 30 * time.Second

var errNotNeeded = errors.New("the connection is no longer needed")

// spares is a node's idle connections for attempts with BLOCK. There are no more than were lately in use at once.
type spares struct {
	mutex sync.Mutex
	idle  []spare // oldest first
}

type spare struct {
	*connection
	since time.Time
}

// take returns nil if there is none.
func (s *spares) take() *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for last := len(s.idle) - 1; last >= 0; last-- {
		newest := s.idle[last].connection
		s.idle[last] = spare{}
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
	s.idle = append(s.idle, spare{idle, time.Now()})
}

func (s *spares) closeUnused() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.idle) > 0 && time.Since(s.idle[0].since) > spareFor {
		s.idle[0].end(errNotNeeded)
		s.idle[0] = spare{}
		s.idle = s.idle[1:]
	}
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
