package reactor

import (
	"net"
	"sync"
	"time"
)

// Connection is an ordinary net.Conn until it is served. From then on only the
// served code may Read, and Write never blocks.
type Connection struct {
	net.Conn
	task *task

	mutex        sync.Mutex
	socket       socket
	readDeadline time.Time
	backlog      []byte // written, and not yet taken by the system or by Drain
	draining     bool

	drainer sync.Mutex
}

// Listener makes a Connection of all that another accepts. TLS goes on top.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Connection{Conn: accepted, socket: &portableSocket{Conn: accepted}}, nil
}

// Beneath returns the Connection that another is, or is built on. It must have come from a Listener.
func Beneath(connection net.Conn) *Connection {
	if wrapper, wraps := connection.(interface{ NetConn() net.Conn }); wraps {
		return Beneath(wrapper.NetConn())
	}
	return connection.(*Connection)
}

// Serve runs body in the reactor's rounds, and returns when it has ended.
// Body may wait in Read. Before it waits for anything else it must StepAside.
func (r *Reactor) Serve(c *Connection, body func()) {
	served := newTask(r, body)
	c.mutex.Lock()
	c.task, c.socket = served, r.poller.adopt(c.Conn, served)
	c.socket.SetReadDeadline(c.readDeadline)
	c.mutex.Unlock()
	r.Post(served.resume)
	<-served.ended
}

// StepAside moves the served code to a goroutine of its own, until its next Read.
func (c *Connection) StepAside() {
	if c.task != nil {
		c.task.stepAside()
	}
}

// Read takes one turn in each round. It first waits out any backlog, so that a
// client which never reads cannot make that grow.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.task == nil {
		return c.Conn.Read(buffer)
	}
	if c.Backlogged() {
		c.StepAside()
		if err := c.Drain(); err != nil {
			return 0, err
		}
	}
	return c.socket.read(buffer)
}

// Write keeps what the system has no room for. The writer must then Drain before it writes much more.
func (c *Connection) Write(content []byte) (written int, err error) {
	c.mutex.Lock()
	if c.task == nil {
		c.mutex.Unlock()
		return c.Conn.Write(content)
	}
	defer c.mutex.Unlock()
	if len(c.backlog) == 0 && !c.draining {
		if written, err = c.socket.writeNow(content); err != nil {
			return written, err
		}
	}
	c.backlog = append(c.backlog, content[written:]...)
	return len(content), nil
}

// Backlogged reports whether Drain would wait.
func (c *Connection) Backlogged() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.backlog) > 0 || c.draining
}

// Drain blocks until the system has taken all that was written, or the write deadline has passed.
func (c *Connection) Drain() (err error) {
	c.drainer.Lock()
	defer c.drainer.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.backlog) > 0 && err == nil {
		content, socket := c.backlog, c.socket
		c.backlog, c.draining = nil, true
		c.mutex.Unlock()
		if err = socket.writeAll(content); err != nil {
			socket.Close() // nothing may follow a gap
		}
		c.mutex.Lock()
		c.draining = false
	}
	return err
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
	return c.with(func(s socket) error { return s.SetWriteDeadline(deadline) })
}
