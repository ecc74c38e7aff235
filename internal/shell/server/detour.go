package server

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// detourTime is how long a connection is kept after its latest MOVED, so that the rest of a pipeline gets clear refusals.
// Safety does not depend on it.
const detourTime = time.Second

var errBehindMoved = command.Errorf(command.NoQuorum,
	"not run, because a command before it on this connection got MOVED, and may yet be sent again; retry on a new connection")

// detour keeps a session's commands in order once one has got MOVED. A cluster client sends that one again by itself,
// so those behind it must not run here first, even if the node is back in service. They are refused without starting.
// Nothing shows when the client has read the MOVED, so a detour ends only with its connection.
//
// That refusal becomes a MOVED as any other does, which prolongs the detour. Once the node is back in service it stays
// a NOQUORUM, which no library resends. The node then hangs up, since a client of one node would never leave by itself.
type detour struct {
	active  atomic.Bool   // never goes back to false, and may be read without the pipeline's mutex
	unsent  int           // how many replies of MOVED have yet to leave
	leaving int           // those of them that the writer has
	endsAt  time.Duration // on the server's clock
}

// consider decides whether a bare call gets MOVED. It cannot if its links have run, since they would come before it.
func (d *detour) consider(c *call) {
	if c.response.Error == nil || len(c.response.Chain) > 0 || !c.mayBeRedirected() {
		return
	}
	if c.movedTo = c.pipeline.server.insteadOf(c); c.movedTo != nil {
		d.unsent++
		if !d.active.Swap(true) {
			time.AfterFunc(detourTime, c.pipeline.endIdleDetour)
		}
	}
}

// noteLeaving is told of each call that the writer takes.
func (d *detour) noteLeaving(c *call) {
	if c.movedTo != nil {
		d.leaving++
	}
}

// noteSent is told when the socket has all that the writer took, which a slow client can put off.
func (d *detour) noteSent(started time.Time) {
	if d.leaving > 0 {
		d.unsent -= d.leaving
		d.leaving = 0
		d.endsAt = time.Since(started) + detourTime
	}
}

// divert returns a refusal if a call must not start. An eventual read may miss earlier writes
// anyway, and is what an isolated node can still answer.
func (d *detour) divert(c *call) *command.Error {
	if !d.active.Load() || (c.request.Level == command.Eventual && !c.request.Operation.Writes()) {
		return nil
	}
	return errBehindMoved
}

// spent reports whether every MOVED had left at least detourTime before a moment.
func (d *detour) spent(at time.Duration) bool { return d.unsent == 0 && at > d.endsAt }

// outlivesDetour reports whether a bare call will be refused for a MOVED that is long past, by a node that could serve it.
func (p *pipeline) outlivesDetour(c *call) bool {
	if p.session.detour.divert(c) == nil || !p.server.inService() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.detour.spent(c.readAt - c.queued)
}

// endIdleDetour closes the connection once it is unused and its node is back in service, and until then keeps looking.
// A cluster client that has left would otherwise come back to a pool of connections that each refuse it once.
func (p *pipeline) endIdleDetour() {
	p.mutex.Lock()
	ended := p.aborted
	idle := p.pending == 0 && p.session.detour.spent(time.Since(p.server.started))
	p.mutex.Unlock()
	switch {
	case ended:
	case idle && p.server.inService():
		p.abort()
	default:
		time.AfterFunc(detourTime/4, p.endIdleDetour)
	}
}

func (s *Server) inService() bool { return len(s.config.Backend.Elsewhere()) == 0 }
