package reactor

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// nativeSocket is told only of changes, so it may sleep only once it has found that there is nothing to read.
type nativeSocket struct {
	poller   *epoll
	reader   *task
	writable chan struct{}
	hungUp   atomic.Bool
	emptied  bool // by the latest read

	mutex                       sync.RWMutex
	descriptor                  int // negative once closed
	readDeadline, writeDeadline time.Time
	readTimer                   *time.Timer
}

func newNativeSocket(poller *epoll, descriptor int, reader *task) *nativeSocket {
	return &nativeSocket{poller: poller, descriptor: descriptor, reader: reader, writable: make(chan struct{}, 1)}
}

func (s *nativeSocket) notice(events uint32) {
	const ending = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&ending != 0 {
		s.hungUp.Store(true)
		if s.reader.onHangUp != nil {
			s.reader.onHangUp()
		}
	}
	if events&(unix.EPOLLIN|ending) != 0 {
		s.reader.wake()
	}
	if events&(unix.EPOLLOUT|ending) != 0 {
		s.wakeWriter()
	}
}

func (s *nativeSocket) wakeWriter() {
	select {
	case s.writable <- struct{}{}:
	default:
	}
}

func (s *nativeSocket) read(buffer []byte) (count int, err error) {
	buffer = buffer[:min(len(buffer), mostReadBytes)]
	for reader := s.reader; ; {
		if s.emptied {
			reader.sleep()
		} else if reader.aside || reader.read >= reader.roundBytes {
			reader.pause(untilNextRound)
		}
		count, err = s.readNow(buffer)
		reader.read += count
		// A short read empties the socket, but for an end that came with the data.
		if s.emptied = err == unix.EAGAIN || err == nil && count < len(buffer) && !s.hungUp.Load(); err != unix.EAGAIN {
			return count, err
		}
	}
}

func (s *nativeSocket) empty() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	waiting, err := unix.IoctlGetInt(s.descriptor, unix.SIOCINQ)
	return err == nil && waiting == 0
}

func (s *nativeSocket) readNow(buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.readDeadline.IsZero() && time.Until(s.readDeadline) <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := s.transfer(unix.SYS_RECVFROM, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (s *nativeSocket) writeNow(content []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	count, err := s.transfer(unix.SYS_SENDTO, content)
	if err == unix.EAGAIN {
		return 0, nil
	}
	return count, err
}

func (s *nativeSocket) transfer(call uintptr, buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	count, _, failure := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if failure != 0 {
		return 0, failure
	}
	return int(count), nil
}

func (s *nativeSocket) writeAll(content []byte) error {
	var expired <-chan time.Time
	s.mutex.RLock()
	if !s.writeDeadline.IsZero() {
		expired = time.After(time.Until(s.writeDeadline))
	}
	s.mutex.RUnlock()
	for {
		count, err := s.writeNow(content)
		if content = content[count:]; err != nil || len(content) == 0 {
			return err
		}
		if count == 0 {
			select {
			case <-s.writable:
			case <-expired:
				return os.ErrDeadlineExceeded
			}
		}
	}
}

func (s *nativeSocket) SetReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readTimer != nil {
		s.readTimer.Stop()
	}
	if s.readDeadline, s.readTimer = deadline, nil; !deadline.IsZero() {
		s.readTimer = time.AfterFunc(time.Until(deadline), s.reader.wake)
	}
	return nil
}

func (s *nativeSocket) SetWriteDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeDeadline = deadline
	return nil
}

func (s *nativeSocket) CloseWrite() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return unix.Shutdown(s.descriptor, unix.SHUT_WR)
}

func (s *nativeSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor := s.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	s.descriptor = -1
	s.poller.forget(descriptor)
	s.notice(unix.EPOLLHUP)
	return unix.Close(descriptor)
}
