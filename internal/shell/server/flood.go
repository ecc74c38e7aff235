package server

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
)

// When clients send more than a node can read, the queue forms in their sockets, where the core cannot see it.
// It never shrinks while they keep sending, and every request waits for all of it. So in a flood a connection that has
// fallen behind is refused until it has caught up. A refusal takes a fraction of an answer's time.
//
// One client that sends as fast as it can, as to load data, looks the same but is well served by waiting. So a
// flood takes several connections, and bare commands, whose order matters and which few clients repeat, always wait.
const (
	// A flood begins when floodConnections have each had input waiting for floodAfter without a break.
	// Loaders that send a large batch and wait for it stay under that.
	floodConnections, floodAfter = 4, time.Second
	// In a flood, a connection is refused once it has had input waiting for this long.
	floodPatience = 30 * time.Millisecond
	// A flood ends when fewer than floodConnections have been behind for this long.
	floodCalm = 2 * time.Second
)

var errFlooded = command.Errorf(command.Overloaded, "this node is sent more than it can read; retry later")

// Load is the backend's part in a flood. Its methods must not wait.
type Load interface {
	// Shedding reports whether the backend has just refused weaker requests for their number.
	Shedding() bool
	// NoteFlood is called again and again while the server refuses input.
	NoteFlood()
}

// flood tells whether a server is in one. Its times are on the server's clock.
type flood struct {
	until atomic.Int64
	// behindAt is when a connection was last behind. They share these by their ids, so a few may count as one.
	behindAt [8 * floodConnections]atomic.Int64
}

// note takes a connection that has had input waiting for over floodPatience, and reports whether there is a flood.
func (f *flood) note(id int64, waited, now time.Duration) (flooded bool) {
	flooded = f.holds(now)
	if !flooded && waited < floodAfter {
		return false
	}
	f.behindAt[id%int64(len(f.behindAt))].Store(int64(now))
	if f.countBehind(now) < floodConnections {
		return flooded
	}
	f.extend(now)
	return true
}

// holds reports whether there is a flood.
func (f *flood) holds(now time.Duration) bool { return now < time.Duration(f.until.Load()) }

// extend is also for when the backend sheds load. However few the connections, their queues then only add to its own.
func (f *flood) extend(now time.Duration) { f.until.Store(int64(now + floodCalm)) }

func (f *flood) countBehind(now time.Duration) (count int) {
	for index := range f.behindAt {
		if at := time.Duration(f.behindAt[index].Load()); at != 0 && now-at < floodAfter {
			count++
		}
	}
	return count
}

// overdueInput follows the input in hand. It is for requests that name a level, and so works only once one has come.
type overdueInput struct {
	readAt time.Duration
	// waited is how long the socket had gone without being empty, or zero if there is no flood.
	waited time.Duration
}

// shedsInput reports whether the request in hand is to be refused, unless it has an unusually long timeout.
func (c *connection) shedsInput() bool {
	if c.overdue.readAt != c.readAt {
		c.overdue = overdueInput{readAt: c.readAt}
		waited := c.pipeline.beneath.Unemptied()
		if waited > floodPatience && c.server.noteBehind(c.id, waited, c.readAt) {
			c.overdue.waited = waited
		}
	}
	return c.overdue.waited != 0
}

// noteBehind is flood.note, and trades word with the backend.
func (s *Server) noteBehind(id int64, waited, now time.Duration) (flooded bool) {
	if s.config.Load == nil {
		return s.flood.note(id, waited, now)
	}
	if s.config.Load.Shedding() {
		s.flood.extend(now)
	}
	flooded = s.flood.note(id, waited, now)
	if flooded {
		s.config.Load.NoteFlood()
	}
	return flooded
}

// shed refuses a request if its input has waited for too long, at less than the cost of checking its token.
func (c *connection) shed(level command.Level, words [][]byte) *command.Error {
	if !c.shedsInput() {
		return nil
	}
	request := command.Request{Level: level}
	words, _, err := parseOptions(&request, words[2:])
	if err != nil || float64(c.overdue.waited) <= float64(floodPatience)*throttle.Patience(request.Timeout) {
		return nil
	}
	syntax := syntaxNamed(words[0])
	if syntax == nil {
		return nil
	}
	request.Operation = syntax.Operation
	c.server.config.Meter.Count(&request, c.overdue.waited, errFlooded)
	return errFlooded
}
