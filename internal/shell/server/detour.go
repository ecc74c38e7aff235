package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// detourTime is how long after a MOVED commands may still arrive that the client sent before it saw that reply.
// Nothing shows when it has, and a detour cannot last for good, since a client of one node never leaves.
const detourTime = time.Second

var errBehindMoved = command.Errorf(command.NoQuorum,
	"not run, because a command before it on this connection got MOVED, and may yet be sent again; retry in a second")

// detour keeps a session's commands in order once one has got MOVED. A cluster client sends that one again by itself,
// so those behind it must not run here first, even if the node is back in service. They are refused without starting.
//
// That refusal becomes a MOVED as any other does, which prolongs the detour. So no command that runs has closely followed
// one that may be resent. Once the node is back in service it stays a NOQUORUM, which no library resends, and the detour ends.
type detour struct {
	active  bool
	unsent  int           // how many replies of MOVED have yet to leave
	leaving int           // those of them that the writer has
	endsAt  time.Duration // on the server's clock
}

// consider decides whether a bare call gets MOVED. It cannot if its links have run, since they would come before it.
func (d *detour) consider(c *call) {
	if c.response.Error == nil || len(c.response.Chain) > 0 {
		return
	}
	if c.movedTo = c.pipeline.server.insteadOf(c.response.Error); c.movedTo != nil {
		d.active = true
		d.unsent++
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
	if d.active && d.unsent == 0 && c.readAt-c.queued > d.endsAt {
		d.active = false
	}
	if !d.active || c.request.Level == command.Eventual && !c.request.Operation.Writes() {
		return nil
	}
	return errBehindMoved
}
