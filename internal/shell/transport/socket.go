package transport

import (
	"net"
	"sync"
	"syscall"
	"time"
)

// promptSocket is a TCP connection whose writes can be told never to wait. TLS goes on top, and fails for good if a write
// is short, so what the kernel has no room for stays here until it is drained.
type promptSocket struct {
	net.Conn
	raw syscall.RawConn

	mutex  sync.Mutex
	prompt bool
	// unsent keeps its bytes while drain writes them, so that no later write overtakes those.
	unsent []byte
}

func newPromptSocket(connection *net.TCPConn) (net.Conn, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &promptSocket{Conn: connection, raw: raw}, nil
}

// makePrompt returns the promptSocket that a connection is built on, or nil if it has none. Its writer must drain it from then on.
func makePrompt(connection net.Conn) *promptSocket {
	switch typed := connection.(type) {
	case *promptSocket:
		typed.mutex.Lock()
		defer typed.mutex.Unlock()
		typed.prompt = true
		return typed
	case interface{ NetConn() net.Conn }:
		return makePrompt(typed.NetConn())
	}
	return nil
}

func (s *promptSocket) Write(content []byte) (int, error) {
	s.mutex.Lock()
	if !s.prompt {
		s.mutex.Unlock()
		return s.Conn.Write(content)
	}
	defer s.mutex.Unlock()
	written := 0
	if len(s.unsent) == 0 && len(content) > 0 {
		_ = s.raw.Control(func(descriptor uintptr) { written = writeNow(descriptor, content) }) // drain meets any failure
	}
	s.unsent = append(s.unsent, content[written:]...)
	return len(content), nil
}

// waiting returns the bytes that the kernel has yet to take.
func (s *promptSocket) waiting() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsent
}

// drain blocks until nothing is waiting, or for stallTimeout. Only one goroutine at a time may call it.
func (s *promptSocket) drain() error {
	for unsent := s.waiting(); len(unsent) > 0; unsent = s.waiting() {
		s.SetWriteDeadline(time.Now().Add(stallTimeout))
		if _, err := s.Conn.Write(unsent); err != nil {
			return err
		}
		s.mutex.Lock()
		s.unsent = s.unsent[:copy(s.unsent, s.unsent[len(unsent):])]
		s.mutex.Unlock()
	}
	return nil
}
