package reactor

import (
	"errors"
	"net"
	"time"
)

// poller is what a reactor needs of the system.
type poller interface {
	// adopt takes over a connection, and wakes the task whenever that may be readable.
	adopt(net.Conn, *task) socket
	// poll wakes the tasks whose sockets are ready, without waiting.
	poll()
	// nap sleeps, whatever happens meanwhile.
	nap(time.Duration)
	// park sleeps until a socket is ready, interrupt is called or the limit has passed. It may return sooner.
	park(limit time.Duration)
	interrupt()
	close()
}

// socket is what a connection needs of the system.
type socket interface {
	// read is for the task, and returns in one of the reactor's rounds.
	read([]byte) (int, error)
	// empty reports whether there is known to be no input at this moment.
	empty() bool
	writeNow([]byte) (int, error)
	writeAll([]byte) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	CloseWrite() error
	Close() error
}

// portablePoller holds an interrupt that is yet to be noticed.
type portablePoller chan struct{}

func (portablePoller) adopt(connection net.Conn, reader *task) socket {
	return &portableSocket{connection, reader}
}

func (portablePoller) poll()             {}
func (portablePoller) nap(time.Duration) {}
func (portablePoller) close()            {}

func (p portablePoller) park(limit time.Duration) {
	select {
	case <-p:
	case <-time.After(limit):
	}
}

func (p portablePoller) interrupt() {
	select {
	case p <- struct{}{}:
	default:
	}
}

// portableSocket does all its I/O on other goroutines than the reactor's.
type portableSocket struct {
	net.Conn
	reader *task
}

func (s *portableSocket) read(buffer []byte) (int, error) {
	s.reader.slept = true
	s.reader.stepAside()
	defer s.reader.stepBack()
	count, err := s.Read(buffer)
	s.reader.quietAt = time.Now()
	return count, err
}

func (s *portableSocket) empty() bool { return false }

func (s *portableSocket) writeNow([]byte) (int, error) { return 0, nil }

func (s *portableSocket) writeAll(content []byte) error {
	_, err := s.Write(content)
	return err
}

func (s *portableSocket) CloseWrite() error {
	if halves, can := s.Conn.(interface{ CloseWrite() error }); can {
		return halves.CloseWrite()
	}
	return errors.ErrUnsupported
}
