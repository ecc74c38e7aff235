package driver

import (
	"errors"
	"io"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// socket is an ordinary connection until it has logged in, and from then on a
// non-blocking descriptor that Go's own poller does not watch. TLS can run on
// top throughout, since it takes EAGAIN from a read and a write never gives it.
type socket struct {
	net.Conn
	// stream is the socket itself, or TLS over it.
	stream io.ReadWriter

	detached   bool
	descriptor int
	unsent     []byte
	drained    bool // the last read took all there was, which saves asking again
}

func (s *socket) detach() error {
	defer s.Conn.Close()
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(original uintptr) {
		s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	err = errors.Join(closed, err)
	s.detached = err == nil
	return err
}

// release closes a detached socket, if there is one.
func (s *socket) release() {
	if s != nil {
		unix.Close(s.descriptor)
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.detached {
		return s.Conn.Read(buffer)
	}
	if s.drained {
		s.drained = false
		return 0, unix.EAGAIN
	}
	count, err := unix.Read(s.descriptor, buffer)
	if err != nil {
		return 0, err
	} else if count == 0 {
		return 0, io.EOF
	}
	s.drained = count < len(buffer)
	return count, nil
}

// Write only queues for flush, once the socket is detached.
func (s *socket) Write(content []byte) (int, error) {
	if !s.detached {
		return s.Conn.Write(content)
	}
	s.unsent = append(s.unsent, content...)
	return len(content), nil
}

// flush writes what the socket will take, and keeps the rest.
func (s *socket) flush() error {
	if len(s.unsent) == 0 {
		return nil
	}
	count, err := unix.Write(s.descriptor, s.unsent)
	if err != nil {
		return unlessTemporary(err)
	}
	s.unsent = slices.Delete(s.unsent, 0, count)
	return nil
}

func unlessTemporary(err error) error {
	if err == unix.EAGAIN || err == unix.EINTR {
		return nil
	}
	return err
}
