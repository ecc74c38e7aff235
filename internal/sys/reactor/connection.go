package reactor

import (
	"net"
	"sync"
	"time"
)

// mostBacklogBytes is the backlog past which a connection is not read from.
// It bounds what TLS writes by itself, in answer to a client that never reads.
const mostBacklogBytes = 256 << 10

// mostReadBytes keeps one read short, since not even the collector can interrupt it.
const mostReadBytes = 256 << 10

// Connection is an ordinary net.Conn until it is served. From then on only the
// served code may Read, and Write never blocks.
type Connection struct {
	net.Conn
	task *task
	// Screen, unless nil, makes each read of the socket once the connection is served. Only the served code may change it.
	Screen func(buffer []byte, read func([]byte) (int, error)) (int, error)
	// BeforeRead, unless nil, comes before each such read, and may give way. TLS may make any number of them for one of its own.
	BeforeRead func()
	// OnHangUp, unless nil, is called once the other end is known to have stopped sending, even if some input is unread.
	// Only Linux tells of that. It must be set before Serve, must not block, and may be called again.
	OnHangUp func()
	// BetweenRequests says that the input so far ends with a whole request. Only the served code may set it.
	BetweenRequests bool

	// These are only for the served code. input takes all the time within a read for a wait for the sender. But that
	// may be a wait for a round, so unemptied counts all the time since the socket was last found empty.
	input, unemptied inputAge

	mutex                       sync.Mutex
	socket                      socket
	readDeadline, writeDeadline time.Time
	backlog                     []byte        // written, and not yet taken by the system or by drain
	drained                     chan struct{} // nil unless drain is running
	failure                     error         // of drain; nothing may follow a gap
}

// Listener makes a Connection of all that another accepts. TLS goes on top.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Connection{Conn: accepted, socket: &portableSocket{Conn: accepted}}
	c.WaitedSince(time.Now().Add(-ageOfNew(accepted)))
	return c, nil
}

// Beneath returns the Connection that another is, or is built on. It must have come from a Listener.
func Beneath(connection net.Conn) *Connection {
	if wrapper, wraps := connection.(interface{ NetConn() net.Conn }); wraps {
		return Beneath(wrapper.NetConn())
	}
	return connection.(*Connection)
}

// Serve runs body in the reactor's rounds, and returns when it has ended. Once it
// has read roundBytes in a round, its next Read waits for the next round.
//
// Body may wait in Read. Before it waits for anything else, or works for long, it must StepAside.
func (r *Reactor) Serve(c *Connection, roundBytes int, body func()) {
	served := newTask(r, roundBytes, body)
	served.onHangUp = c.OnHangUp
	c.mutex.Lock()
	c.task, c.socket = served, r.poller.adopt(c.Conn, served)
	c.socket.SetReadDeadline(c.readDeadline)
	c.socket.SetWriteDeadline(c.writeDeadline)
	c.mutex.Unlock()
	r.Post(served.resume)
	<-served.ended
}

// StepAside moves the served code to a goroutine of its own, until its next Read or StepBack.
func (c *Connection) StepAside() { c.task.stepAside() }

// GiveWay returns in the reactor's next round.
func (c *Connection) GiveWay() { c.task.pause(untilNextRound) }

// Turns counts the times that the served code has come back into a round. Only that code may ask.
func (c *Connection) Turns() uint64 { return c.task.turns }

// Worked returns how long the served code has held up rounds, in all. Only that code may ask.
func (c *Connection) Worked() time.Duration { return c.task.timeInRounds() }

// StepBack returns in one of the reactor's rounds.
func (c *Connection) StepBack() { c.task.stepBack() }

// Read always returns in one of the reactor's rounds, once the connection is served, unless a Screen steps aside.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.task == nil {
		count, err := c.Conn.Read(buffer)
		return count, err
	}
	if c.BeforeRead != nil {
		c.BeforeRead()
	}
	if c.Screen != nil {
		return c.Screen(buffer, c.read)
	}
	return c.read(buffer)
}

func (c *Connection) read(buffer []byte) (int, error) {
	c.mutex.Lock()
	overfull := len(c.backlog) > mostBacklogBytes
	c.mutex.Unlock()
	if overfull {
		c.StepAside()
		_ = c.Drain() // the next Write meets any failure
	}
	// A sender that has nothing more at the end of a request is waiting for its replies, however large its batches are.
	// Only a look at the socket can show that, since after a short read the task sleeps even if input came long ago.
	// The look is a system call, so it is left out while there is little age to be rid of.
	if c.BetweenRequests && c.input.queued+time.Since(c.input.readAt) > time.Second && c.socket.empty() {
		c.input = inputAge{}
	}
	began := time.Now()
	c.task.slept = false
	count, err := c.socket.read(buffer)
	ended := time.Now()
	c.input.noteRead(began, ended, count, count < min(len(buffer), mostReadBytes))
	if c.task.slept {
		// The reactor alone may have stalled, so that the process has not lapsed, and with this input waiting.
		stalled := max(0, min(ended.Sub(began), ended.Sub(c.task.quietAt))-c.task.reactor.longestPark)
		c.unemptied, c.input.queued = inputAge{queued: stalled}, max(c.input.queued, stalled)
	}
	c.unemptied.noteRead(ended, ended, count, false)
	return count, err
}

// Queued returns how long the input in hand may have waited in the socket, because the served code was not reading.
func (c *Connection) Queued() time.Duration { return max(c.input.queued, c.unemptied.queued) }

// Unemptied returns how long it is since the socket was last found empty, or for less if megabytes have been read since.
func (c *Connection) Unemptied() time.Duration { return c.unemptied.queued }

// WaitedSince says that input may have been in the socket from before it was accepted. Call it before Serve.
func (c *Connection) WaitedSince(since time.Time) {
	if c.input.readAt.IsZero() || since.Before(c.input.readAt) {
		c.input.readAt = since
	}
}

// Write keeps what the system has no room for, and sends it in the background.
// The writer must then Drain before it writes much more.
func (c *Connection) Write(content []byte) (written int, err error) {
	c.mutex.Lock()
	if c.task == nil {
		c.mutex.Unlock()
		return c.Conn.Write(content)
	}
	defer c.mutex.Unlock()
	if c.failure != nil {
		return 0, c.failure
	}
	if c.drained == nil {
		if written, err = c.socket.writeNow(content); err != nil || written == len(content) {
			return written, err
		}
		c.drained = make(chan struct{})
		go c.drain()
	}
	c.backlog = append(c.backlog, content[written:]...)
	return len(content), nil
}

func (c *Connection) drain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.backlog) > 0 && c.failure == nil {
		content := c.backlog
		c.backlog = nil
		c.mutex.Unlock()
		err := c.socket.writeAll(content)
		c.mutex.Lock()
		c.failure = err
	}
	close(c.drained)
	c.backlog, c.drained = nil, nil
}

// Backlogged reports whether Drain would wait or fail.
func (c *Connection) Backlogged() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.drained != nil || c.failure != nil
}

// Drain blocks until the system has taken all that was written, or the write deadline has passed.
func (c *Connection) Drain() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if drained := c.drained; drained != nil {
		c.mutex.Unlock()
		<-drained
		c.mutex.Lock()
	}
	return c.failure
}

func (c *Connection) with(use func(socket) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return use(c.socket)
}

// Close implements net.Conn. Any backlog is lost.
func (c *Connection) Close() error { return c.with(socket.Close) }

// CloseWrite is as in net.TCPConn.
func (c *Connection) CloseWrite() error { return c.with(socket.CloseWrite) }

// SetDeadline implements net.Conn.
func (c *Connection) SetDeadline(deadline time.Time) error {
	c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Connection) SetReadDeadline(deadline time.Time) error {
	return c.with(func(s socket) error {
		c.readDeadline = deadline
		return s.SetReadDeadline(deadline)
	})
}

// SetWriteDeadline implements net.Conn.
func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	return c.with(func(s socket) error {
		c.writeDeadline = deadline
		return s.SetWriteDeadline(deadline)
	})
}
