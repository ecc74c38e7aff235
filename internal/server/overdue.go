package server

import (
	"time"

	"github.com/quayside/tidemark/internal/command"
)

var (
	errStalledRead  = command.Errorf(command.Overloaded, "this node has stalled, perhaps on its disk; use another in its region")
	errStalledWrite = command.Errorf(command.Unknown, "this node stalled during the write, perhaps on its disk; retry at another with the same ONCE id")
)

// FailOverdue answers the calls that are past their timeouts. It is for when the
// backend has stalled and cannot, and they hold up every reply behind them.
func (s *Server) FailOverdue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for p := range s.pipelines {
		p.failOverdue(time.Since(s.started))
	}
}

func (p *pipeline) failOverdue(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for c := p.head; c != nil && !p.aborted; c = c.next {
		if c.progress != running || now-c.readAt < c.request.Timeout {
			continue
		}
		reason := errStalledRead
		if c.request.Operation.Writes() {
			reason = errStalledWrite
		}
		c.abandoned = true
		p.conclude(c, command.Response{Error: reason})
	}
}
