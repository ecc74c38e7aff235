package driver

import (
	"errors"
	"slices"
	"time"
)

const (
	leastReadBytes   = 4 << 10
	initialReadBytes = 16 << 10
	// longestIdle is as in the clients. A node closes a connection that brings a write with an id after minutes of silence.
	longestIdle = 30 * time.Second
)

// connection is a pipelined, non-blocking socket. It takes calls while it is
// still being dialled.
type connection struct {
	node   *node
	lane   Lane
	socket *socket // nil until dialled
	usedAt time.Time

	calls    []*Call // calls[answered:] await replies, oldest first
	answered int
	output   []byte
	input    []byte
}

func (c *connection) waiting() []*Call { return c.calls[c.answered:] }

func (c *connection) push(call *Call) {
	if c.answered > len(c.calls)/2 {
		c.calls, c.answered = slices.Delete(c.calls, 0, c.answered), 0
	}
	c.calls = append(c.calls, call)
	c.usedAt = call.sent
	c.output = append(c.output, call.wire...)
}

func (c *connection) pop() *Call {
	c.answered++
	return c.calls[c.answered-1]
}

// flush writes what the socket will take, and keeps the rest.
func (c *connection) flush() error {
	if len(c.output) > 0 {
		if _, err := c.socket.stream.Write(c.output); err != nil {
			return err
		}
		c.output = c.output[:0]
	}
	return c.socket.flush()
}

// fill appends what has arrived to input. The buffer grows until one read takes it all.
func (c *connection) fill() error {
	for len(c.input) < maxReplyBytes {
		if cap(c.input)-len(c.input) < leastReadBytes {
			c.input = slices.Grow(c.input, max(initialReadBytes, len(c.input)))
		}
		count, err := c.socket.stream.Read(c.input[len(c.input):cap(c.input)])
		if c.input = c.input[:len(c.input)+count]; err != nil {
			return unlessTemporary(err)
		}
	}
	return errors.New("the reply is too large")
}
