package world

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
)

const (
	clientDelay = 50 * time.Microsecond
	// answerSlack is how long after its timeout a request may still be
	// answered, over and above the host's own lateness.
	answerSlack = 15 * time.Millisecond
)

// A call is a request that a client is waiting on.
type call struct {
	boot     *boot
	lane     *lane
	caller   *process
	request  *command.Request
	response command.Response
	deadline time.Duration
	answered bool // by the node
	released bool // the caller has its outcome
}

// Call sends a request and suspends the calling process until its outcome. A
// machine that is off gives NOQUORUM, and a broken connection gives UNKNOWN.
func (m *Machine) Call(request *command.Request) command.Response {
	w := m.world
	w.Sleep(clientDelay)
	if !m.Up() {
		return command.Response{Error: command.Errorf(command.NoQuorum, "connection refused")}
	}
	if m.withdrawn() {
		return command.Response{Error: command.Errorf(command.NoQuorum, "this node's disk has hung")}
	}
	c := &call{boot: m.boot, caller: w.running, request: request}
	c.lane = c.boot.laneFor(request.Key)
	m.boot.calls = append(m.boot.calls, c)
	if m.boot.frozenUntil > w.now {
		c.giveUpLater()
	}
	w.After(0, func() { c.lane.run(c.arrive) })
	w.suspend()
	c.boot.calls = slices.DeleteFunc(c.boot.calls, func(other *call) bool { return other == c })
	return c.response
}

func (b *boot) laneFor(key []byte) *lane { return b.lanes[b.node.LaneFor(key).Lane()] }

// arrive has a pipelined read wait behind another, as on a connection. It may then find its ticket confirmed already.
func (c *call) arrive() {
	const waitsBehind = 2 * time.Millisecond
	if !c.request.InRun { // or else a script is playing the connection
		c.request.Ticket = c.boot.node.Ticket()
		c.request.JoinRun(0, c.request.Pipelined, c.boot.node)
	}
	if !c.request.Pipelined || !c.request.SeesRegion() || c.request.Operation.Writes() {
		c.serve()
		return
	}
	ahead := *c.request
	ahead.Command = command.Command{Operation: command.Exists, Key: []byte("pipelined")}
	ahead.Past = command.Past{}
	serveAhead := func() { c.boot.node.LaneFor(ahead.Key).Serve(&ahead, func(command.Response) {}) }
	if other := c.boot.laneFor(ahead.Key); other != c.lane {
		other.run(serveAhead)
	} else {
		serveAhead()
	}
	c.boot.machine.world.After(waitsBehind, func() { c.lane.run(c.serve) })
}

func (c *call) serve() {
	w := c.boot.machine.world
	c.deadline = w.now + c.request.Block + c.request.Timeout
	if response, answered := c.boot.node.TryRead(c.boot.time(), c.request, &c.boot.glanced, nil); answered {
		c.answer(response)
		return
	}
	if !node.MayBeCold(c.request) || !c.serveCold() {
		c.serveInLane(c.request)
	}
}

// serveCold does as a host does, and reports whether it has taken the call.
func (c *call) serveCold() (taken bool) {
	w := c.boot.machine.world
	_, _, read := c.boot.node.TryColdRead(c.boot.time(), c.request)
	if !read.Begun() {
		return false
	}
	beganAt, waiting := w.now, true
	w.After(node.Patience(c.request), func() {
		c.boot.run(func() {
			if waiting {
				waiting = false
				c.answer(command.Response{Error: replica.ErrSlowDisk})
			}
		})
	})
	read.Fetch(func() {
		if !waiting {
			read.Abandon()
			return
		}
		waiting = false
		if response, answered := read.Answer(c.request); answered {
			c.answer(response)
			return
		}
		rest := node.After(w.now-beganAt, c.request)
		w.After(0, func() { c.lane.run(func() { c.serveInLane(rest) }) })
	})
	return true
}

func (c *call) serveInLane(request *command.Request) {
	lent, wipe := lend(*request)
	c.lane.node.Serve(lent, func(response command.Response) {
		c.answer(response)
		wipe()
	})
	if !c.answered {
		c.watch()
	}
}

// lend returns a copy of a request to wipe once it is answered, since the server then reuses its bytes.
func lend(request command.Request) (lent *command.Request, wipe func()) {
	request.Key, request.Once, request.Arguments = bytes.Clone(request.Key), bytes.Clone(request.Once), slices.Clone(request.Arguments)
	for index, argument := range request.Arguments {
		request.Arguments[index] = bytes.Clone(argument)
	}
	return &request, func() {
		for _, word := range append(request.Arguments, request.Key, request.Once) {
			clear(word)
		}
		request = command.Request{}
	}
}

func (c *call) answer(response command.Response) {
	if c.answered {
		c.fail("request answered twice")
	}
	c.answered = true
	response.Reply = bytes.Clone(response.Reply)
	c.release(response)
}

// watch holds the node to the request's timeout, or to the end of a pause that covers it.
func (c *call) watch() {
	w := c.boot.machine.world
	due := max(c.deadline, c.lane.resumesAt()) + w.FlushDelay + answerSlack
	switch {
	case c.released:
	case due > w.now:
		w.agenda.add(due, c.watch)
	default:
		c.fail("request outlived its timeout")
		c.disconnect()
	}
}

func (c *call) giveUpLater() { c.boot.machine.world.After(c.request.Timeout, c.disconnect) }

func (c *call) disconnect() {
	c.release(command.Response{Error: command.Errorf(command.Unknown, "connection lost")})
}

func (c *call) release(response command.Response) {
	if !c.released {
		c.released, c.response = true, response
		c.boot.machine.world.wake(c.caller, clientDelay)
	}
}

func (c *call) fail(kind string) {
	m, r := c.boot.machine, c.request
	m.world.Failf(kind, "%s got %v operation %d on %q at %v, with a timeout of %v",
		m, r.Level, r.Operation, r.Key, c.deadline-r.Timeout-r.Block, r.Timeout)
}
