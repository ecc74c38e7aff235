package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

var (
	errStalledRead  = command.Errorf(command.Overloaded, "this node has stalled, perhaps on its disk; use another in its region")
	errStalledWrite = command.Errorf(command.Unknown, "this node stalled during the write, perhaps on its disk; retry at another with the same ONCE id")
	errOutwaited    = command.Errorf(command.Overloaded, "the write waited too long behind others on its connection; retry it")
	errSlept        = command.Errorf(command.Overloaded,
		"not run, because this connection has been silent for minutes, so the write may be too old for its id; retry on a new connection")
	errReadOverdue = command.Errorf(command.Overloaded, "the read's time ran out behind large replies on its connection; retry it, or pipeline fewer of those")
)

// A dropped read's turn comes only as the client takes the replies before it, and a client that is slow to do so
// should not get errors for it. So it gets at least repeatGrace. If a call before it has failed, that may be what used up
// its time, and it gets only shortGrace, which is enough for a read that has nothing to wait for.
const repeatGrace, shortGrace = time.Second, 250 * time.Millisecond

// timeRepeat cuts a dropped read's timeout to what is left of it, and reports whether there is any. Such reads run one
// at a time, so once one has failed, those that it held up get no grace, or their waits would add up. The mutex is held.
func (c *call) timeRepeat() (inTime bool) {
	p, grace := c.pipeline, repeatGrace
	if p.repeatFailedAt > c.readAt {
		grace = 0
	} else if p.failedAt > c.readAt {
		grace = shortGrace
	}
	waited := time.Since(p.server.started) - c.readAt
	left := c.request.Timeout - max(waited-c.request.Block, 0)
	if c.request.Block > 0 {
		c.request.Block = max(c.request.Block-waited, time.Millisecond)
	}
	c.repeated, c.request.Timeout = true, max(left, min(c.request.Timeout, grace))
	return c.request.Timeout > 0
}

// answerAtOnce returns the response to a read that has no time to wait for anything.
func (c *call) answerAtOnce() command.Response {
	if !c.request.Several {
		if response, answered := c.pipeline.server.config.Backend.TryRead(&c.request, time.Now(), nil); answered {
			return response
		}
	}
	return command.Response{Error: errReadOverdue}
}

// outwaited reports whether a write with an id has no time left, and otherwise cuts its timeout to what there is.
// It may have been repeated and answered elsewhere meanwhile, and must not start once that id could be forgotten.
func (c *call) outwaited(request *command.Request) bool {
	if len(request.Once) == 0 {
		return false
	}
	p := c.pipeline
	left := p.server.config.Limits.Attempt - c.queued - (time.Since(p.server.started) - c.readAt)
	if 0 < left && left < request.Timeout {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		request.Timeout = left
	}
	return left <= 0
}

func (g *gathering) outwaited(part *command.Request) bool { return g.call.outwaited(part) }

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
		if c.progress != running || now-c.readAt < c.request.Timeout+c.request.Block {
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
