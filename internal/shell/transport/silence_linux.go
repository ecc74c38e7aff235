package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// silenceTimeout is how long sent bytes may go unacknowledged. Without it the
// kernel's retries grow minutes apart, and a healed link stays idle that long.
const silenceTimeout = 2 * time.Second

func limitSilence(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(descriptor uintptr) {
		refused = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	if errors.Is(refused, unix.ENOPROTOOPT) {
		return err // some sandboxes lack the option; the write deadline remains
	}
	return errors.Join(err, refused)
}
