package host

import (
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/shell/server"
)

// mostTriedCalls bounds how long one batch, such as the keys of an MGET, holds up its client loop. Lanes make the rest take turns.
const mostTriedCalls = 128

// coldCall is a call that waits for the disk outside the lanes. Whichever of the disk and the timer comes first has the call.
type coldCall struct {
	host    *host
	call    server.Call
	read    node.ColdRead
	beganAt time.Time
	overdue *time.Timer
}

// serveCold reports whether it has taken a call, which then needs no lane. At is a time since the call arrived.
func (h *host) serveCold(call server.Call, at time.Time) (taken bool) {
	if !node.MayBeCold(call.Request) || !h.mayRead() {
		return false
	}
	if call.Postponed() {
		return true
	}
	response, answered, read := h.core.TryColdRead(h.timeForReads(at), call.Request)
	if answered {
		call.Done(response)
	}
	if !read.Begun() {
		return answered
	}
	call.Request.Timeline.Enter(timeline.Disk, h.elapsed(at))
	c := &coldCall{host: h, call: call, read: read, beganAt: at}
	c.overdue = time.AfterFunc(node.Patience(call.Request), c.giveUp)
	read.Fetch(c.finish)
	return true
}

// elapsed returns a time as timelines have it.
func (h *host) elapsed(at time.Time) time.Duration { return at.Sub(h.loop.origin) + h.slept() }

func (c *coldCall) giveUp() {
	c.call.Request.Timeline.Enter(timeline.Queue, c.host.elapsed(time.Now()))
	c.call.Done(command.Response{Error: replica.ErrSlowDisk})
}

func (c *coldCall) finish() {
	if inTime := c.overdue.Stop(); !inTime {
		c.read.Abandon()
		return
	}
	h, call := c.host, c.call
	response, answered := c.read.Answer(call.Request)
	waited := time.Since(c.beganAt)
	call.Request.Timeline.Enter(timeline.Queue, h.elapsed(c.beganAt)+waited)
	if answered {
		call.Done(response)
		return
	}
	call.Request = node.After(waited, call.Request)
	h.serveInLanes([]server.Call{call})
}
