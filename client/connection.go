package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/login"
)

const (
	// dialTimeout allows for the four round trips of a secure login. A call meanwhile asks other nodes.
	dialTimeout = 3 * time.Second
	// A connection is given up when its node has owed a reply for silenceLimit,
	// and that attempt's TIMEOUT has been over for replyGrace.
	silenceLimit, replyGrace = 3 * time.Second, time.Second
	// Past either of these a connection refuses attempts with ErrOverloaded.
	maxWaiting     = 4096
	maxUnsentBytes = 16 << 20
	keptBytes      = 64 << 10
	// longestIdle is how long an unused connection is kept. A node refuses writes with ids on one that has been silent for
	// two minutes, and its latest request may have waited for one of those.
	longestIdle = 30 * time.Second
)

// connection pipelines attempts to a node. Sending never blocks: one goroutine
// writes whatever has gathered, and another matches replies to attempts.
type connection struct {
	address string
	ctx     context.Context
	end     context.CancelCauseFunc
	wake    chan struct{}
	socket  net.Conn // nil until dialled

	// Every call looks at these to choose a connection, so they are read without the mutex. They follow waiting.
	waitingCount atomic.Int32
	firstSent    atomic.Int64 // since opened
	opened       time.Time

	// Only the reading goroutine uses these. Being dialled counts as a reply.
	readAt, repliedAt time.Time

	// Requests and replies wake nobody while they hold mutex. That can take a system call, and others would queue up.
	mutex   sync.Mutex
	waiting []waiter
	taken   int    // this many of waiting, from the first, have gone to the writing goroutine
	unsent  []byte // the requests of the rest
	// outgrown is set while unsent is the tail of a buffer that is too large to keep.
	outgrown bool
}

type waiter struct {
	*attempt
	prefixed bool
	size     int // of its request
}

// dialer returns a socket that is ready for commands.
type dialer func(ctx context.Context, address string) (net.Conn, error)

// dial refuses a node of another region than the first that answered. An address may come to lead
// to one, where a weaker write's id is unknown, so that its repeat would count again.
func (c *Client) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := c.login.Dial(ctx, address)
	refusal, _ := errors.AsType[login.Refusal](err)
	if parseError([]byte(refusal)).Is(ErrWrongPassword) && c.region.Load() != nil {
		return nil, login.Refusal("NOAUTH the cluster no longer accepts this user and password")
	}
	if err != nil {
		return nil, err
	}
	interrupt := context.AfterFunc(ctx, func() { socket.SetDeadline(time.Now()) })
	region, err := regionAt(socket)
	if !interrupt() {
		err = ctx.Err()
	}
	if err == nil && !c.region.CompareAndSwap(nil, &region) && region != *c.region.Load() {
		err = fmt.Errorf("this address now leads to the region %s, and not to %s", region, *c.region.Load())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

func regionAt(socket net.Conn) (string, error) {
	if _, err := socket.Write(resp.AppendCommand(nil, "INFO", "server")); err != nil {
		return "", err
	}
	reply, err := resp.NewReader(socket).Read()
	if err != nil {
		return "", err
	} else if reply.Kind == resp.Error {
		return "", login.Refusal(reply.Bytes)
	}
	_, rest, _ := strings.Cut(string(reply.Bytes), "\r\nregion:")
	region, _, _ := strings.Cut(rest, "\r\n")
	return region, nil
}

func connect(ctx context.Context, dial dialer, address string) *connection {
	c := &connection{address: address, opened: time.Now(), wake: make(chan struct{}, 1)}
	c.ctx, c.end = context.WithCancelCause(ctx)
	go c.run(dial)
	return c
}

func (c *connection) ended() bool { return c.ctx.Err() != nil }

// backlog returns how many attempts are waiting, and when the first was sent.
func (c *connection) backlog() (count int, since time.Time) {
	count = int(c.waitingCount.Load())
	if count == 0 {
		return 0, since
	}
	return count, c.opened.Add(time.Duration(c.firstSent.Load()))
}

// setWaiting is called with the mutex held.
func (c *connection) setWaiting(waiting []waiter) {
	c.waiting = waiting
	if len(waiting) > 0 {
		c.firstSent.Store(int64(waiting[0].sent.Sub(c.opened)))
	}
	c.waitingCount.Store(int32(len(waiting)))
}

func (c *connection) send(a *attempt, r *request) {
	a.connection = c
	if refusal := c.enqueue(a, r); refusal != nil {
		a.err = refusal
		a.done <- a
		return
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *connection) enqueue(a *attempt, r *request) *Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ended() {
		return c.failure()
	}
	if len(c.waiting) >= maxWaiting || len(c.unsent) >= maxUnsentBytes {
		return ErrOverloaded.saying("too many requests are waiting for " + c.address)
	}
	before := len(c.unsent)
	c.unsent = r.appendTo(c.unsent, a.timeout, a.block)
	c.setWaiting(append(c.waiting, waiter{a, r.level != "", len(c.unsent) - before}))
	return nil
}

// withdraw keeps an attempt from being sent, and reports false if it is too late for that.
func (c *connection) withdraw(a *attempt) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	a.withdrawn = !a.taken
	return a.withdrawn
}

// Read reads the socket, and fails once the node has been silent for too long. To move the socket's deadline for
// each reply would cost more than the reply, so it is set early, and put off whenever it comes.
//
// A read whose deadline has passed does not look at the socket. So the last replyGrace is always a read of its own:
// after a pause of this process, that finds the replies that came meanwhile.
func (c *connection) Read(buffer []byte) (int, error) {
	for lastLook := false; ; {
		count, err := c.socket.Read(buffer)
		c.readAt = time.Now()
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		c.endIfIdle(c.readAt)
		left := c.patienceLeft(c.readAt)
		if left <= 0 && lastLook {
			return 0, err
		}
		// No attempt that comes to be first meanwhile is overdue sooner than silenceLimit.
		wait := min(left, silenceLimit) - replyGrace
		if lastLook = wait <= 0; lastLook {
			wait = replyGrace
		}
		c.socket.SetReadDeadline(c.readAt.Add(wait))
	}
}

var errNotNeeded = errors.New("the connection is no longer needed")

// endIfIdle holds the mutex, so that no attempt can be sent meanwhile and be left in doubt.
func (c *connection) endIfIdle(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiting) == 0 && now.Sub(c.repliedAt) > longestIdle {
		c.end(errNotNeeded)
	}
}

func (c *connection) patienceLeft(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiting) == 0 {
		return silenceLimit
	}
	first := c.waiting[0]
	return max(silenceLimit-now.Sub(c.repliedAt), max(silenceLimit, first.block+first.timeout+replyGrace)-now.Sub(first.sent))
}

func (c *connection) failure() *Error {
	if refusal, refused := errors.AsType[login.Refusal](context.Cause(c.ctx)); refused {
		return parseError([]byte(refusal))
	}
	failure := ErrUnavailable.saying(fmt.Sprintf("%s: %v", c.address, context.Cause(c.ctx)))
	failure.loggedOut = errors.Is(context.Cause(c.ctx), errLoggedOut)
	return failure
}

func (c *connection) run(dial dialer) {
	defer c.failWaiting()
	dialing, cancel := context.WithTimeout(c.ctx, dialTimeout)
	socket, err := dial(dialing, c.address)
	cancel()
	if err != nil {
		c.end(err)
		return
	}
	context.AfterFunc(c.ctx, func() { discard(socket) })
	c.socket = socket
	c.repliedAt = time.Now()
	socket.SetReadDeadline(c.repliedAt.Add(silenceLimit - replyGrace))
	go func() { c.end(c.writeRequests()) }()
	c.end(c.readReplies())
}

// discard closes a socket and drops what it has yet to send. The system would otherwise go on trying to deliver
// attempts that have been given up, and no node could tell how old they were.
func discard(socket net.Conn) {
	beneath := socket
	if secured, is := socket.(*tls.Conn); is {
		beneath = secured.NetConn()
	}
	if plain, is := beneath.(*net.TCPConn); is {
		_ = plain.SetLinger(0) // it fails only if the socket is already gone
	}
	socket.Close()
}

func (c *connection) writeRequests() error {
	var batch []byte
	for {
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return nil
		}
		// A write costs as much as several calls. So callers that are ready to run go first, and their requests share it.
		runtime.Gosched()
		for more := true; more; {
			var deadline time.Time
			batch, deadline, more = c.take(batch[:0])
			if err := c.write(batch, deadline); err != nil {
				return err
			}
		}
		if cap(batch) > 2*keptBytes {
			batch = nil
		}
	}
}

// take fills a batch with the next requests, drops those that were withdrawn, and returns their earliest deadline.
// It takes little at a time, so that the rest can still be withdrawn while a node is slow to read.
func (c *connection) take(batch []byte) (_ []byte, deadline time.Time, more bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next, rest := c.taken, c.unsent
	for ; next < len(c.waiting) && len(batch) < keptBytes; next++ {
		w := c.waiting[next]
		if !w.withdrawn {
			if len(batch) == 0 || w.deadline.Before(deadline) {
				deadline = w.deadline
			}
			batch = append(batch, rest[:w.size]...)
			w.taken = true
			c.waiting[c.taken] = w
			c.taken++
		}
		rest = rest[w.size:]
	}
	c.setWaiting(slices.Delete(c.waiting, c.taken, next))
	switch {
	case len(rest) > 0:
		c.unsent = rest
		c.outgrown = true
	case c.outgrown || cap(c.unsent) > keptBytes:
		c.unsent, c.outgrown = nil, false
	default:
		c.unsent = c.unsent[:0]
	}
	return batch, deadline, len(rest) > 0
}

var errTooLate = errors.New("a request waited here until long after its deadline, as if this process had been paused")

// write gives up the connection rather than send an attempt that is too late. It looks again between pieces, since a node may be slow to read.
func (c *connection) write(batch []byte, deadline time.Time) error {
	for piece := range slices.Chunk(batch, keptBytes) {
		if tooLate(deadline) {
			return errTooLate
		}
		if _, err := c.socket.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) readReplies() error {
	reader := resp.NewReader(c)
	for {
		reply, err := reader.Read()
		if err != nil {
			return err
		}
		c.repliedAt = c.readAt
		answered, err := c.match(reply)
		if err != nil {
			return err
		}
		answered.done <- answered
	}
}

// errLoggedOut ends a connection whose user was removed. The node refuses all that it then reads, even if the user is
// put back. A new connection finds out whether that has happened.
var errLoggedOut = errors.New("the node has logged this connection out")

// match gives a reply to the oldest attempt, which then waits no more.
func (c *connection) match(reply resp.Value) (*attempt, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.taken == 0 {
		return nil, fmt.Errorf("the node said, unasked: %.200s", reply)
	}
	first := c.waiting[0]
	switch {
	case reply.Kind == resp.Error:
		first.err = parseError(reply.Bytes)
		if first.err.Is(ErrNoAuth) {
			return nil, errLoggedOut
		}
	case first.prefixed && (len(reply.Elements) != 2 || len(reply.Elements[1].Bytes) == 0):
		return nil, errors.New("a reply came without a token")
	default:
		first.reply = reply
	}
	c.waiting[0] = waiter{}
	c.taken--
	c.setWaiting(c.waiting[1:])
	return first.attempt, nil
}

func (c *connection) failWaiting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, w := range c.waiting {
		w.err = c.failure()
		// NOAUTH speaks only for the oldest. A read gets it as it ends, when those behind it may have run.
		refused := index == 0 && w.err.loggedOut
		w.lost = w.taken && !refused
		w.done <- w.attempt
	}
	c.setWaiting(nil)
	c.taken, c.unsent = 0, nil
}
