package reactor

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll watches sockets that Go's runtime knows nothing of, so their traffic wakes nobody.
//
// To park, it arms a second epoll with the first and with a timer, and has the
// runtime watch that. Blocking in the kernel instead would keep the runtime's monitor busy.
type epoll struct {
	sockets, timer int
	doorbell       *os.File
	events         [256]unix.EpollEvent

	mutex   sync.Mutex
	watched map[int32]*nativeSocket
}

func newNativePoller() poller {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	doorbell, doorbellErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(socketsErr, doorbellErr, timerErr, unix.SetNonblock(doorbell, true),
		unix.EpollCtl(doorbell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}),
		unix.EpollCtl(doorbell, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	p := &epoll{sockets: sockets, timer: timer, doorbell: os.NewFile(uintptr(doorbell), "doorbell"), watched: map[int32]*nativeSocket{}}
	if err != nil || p.doorbell.SetReadDeadline(time.Time{}) != nil {
		p.close()
		return nil
	}
	return p
}

func (p *epoll) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doorbell.Close()
	unix.Close(p.timer)
	unix.Close(p.sockets)
	p.sockets = -1 // its number may be reused, and a late adopt must fail
}

func (p *epoll) adopt(connection net.Conn, reader *task) socket {
	descriptor, ok := duplicate(connection)
	if !ok {
		return &portableSocket{connection, reader}
	}
	s := newNativeSocket(p, descriptor, reader)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interest := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	if unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, descriptor, &interest) != nil {
		unix.Close(descriptor)
		return &portableSocket{connection, reader}
	}
	p.watched[interest.Fd] = s
	connection.Close()
	return s
}

// control reports whether a connection has a descriptor, and a call on that succeeded.
func control(connection net.Conn, call func(descriptor uintptr) error) bool {
	system, isSystem := connection.(syscall.Conn)
	if !isSystem {
		return false
	}
	raw, err := system.SyscallConn()
	if err != nil || raw.Control(func(descriptor uintptr) { err = call(descriptor) }) != nil {
		return false
	}
	return err == nil
}

func duplicate(connection net.Conn) (descriptor int, ok bool) {
	ok = control(connection, func(original uintptr) (err error) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return descriptor, ok
}

// ageOfNew returns how long a connection has waited to be accepted, or zero if the system does not say.
// Until something is sent, the time since the last send counts from the handshake.
func ageOfNew(connection net.Conn) (age time.Duration) {
	control(connection, func(descriptor uintptr) error {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			age = time.Duration(info.Last_data_sent) * time.Millisecond
		}
		return err
	})
	return age
}

func (p *epoll) forget(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.watched, int32(descriptor))
}

// ready and the other raw calls here never block, so the scheduler need not hear of them.
func ready(descriptor uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, failure := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if failure != 0 {
		return nil
	}
	return events[:count]
}

func (p *epoll) poll() {
	for more := true; more; {
		// Under the mutex, a closed socket's event cannot reach the next holder of its descriptor.
		p.mutex.Lock()
		events := ready(uintptr(p.sockets), p.events[:])
		for _, event := range events {
			if s := p.watched[event.Fd]; s != nil {
				s.notice(event.Events)
			}
		}
		p.mutex.Unlock()
		more = len(events) == len(p.events)
	}
}

func (p *epoll) nap(length time.Duration) {
	interval := unix.NsecToTimespec(int64(length))
	_ = unix.Nanosleep(&interval, nil) // a signal only makes it shorter
}

func (p *epoll) park(limit time.Duration) {
	if limit != Forever {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(limit))}
		unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
	armed := false
	raw, _ := p.doorbell.SyscallConn() // it fails only for no file
	err := raw.Read(func(doorbell uintptr) (rung bool) {
		if !armed {
			armed = true
			_ = unix.EpollCtl(int(doorbell), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) // both are open
		}
		return len(ready(doorbell, p.events[:2])) > 0
	})
	if err != nil {
		p.doorbell.SetReadDeadline(time.Time{})
	}
}

func (p *epoll) interrupt() { p.doorbell.SetReadDeadline(time.Unix(1, 0)) }
