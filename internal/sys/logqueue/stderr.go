package logqueue

import (
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// Stderr returns a queue in front of standard error. Call it once, before anything is logged.
//
// It also keeps the runtime, which writes there directly, from being stopped by it. Otherwise a write to a
// pipe with no reader would end the process, and one to a full pipe would hold a process that has panicked
// for ever, with its ports and its locks.
func Stderr() *Queue {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return New(os.Stderr)
	}
	// Not blocking is a property of an open file, which other writers may share. Linux can open a pipe again.
	own, err := unix.Open("/dev/stderr", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		own, err = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return New(os.Stderr)
	}
	// Neither can fail on a descriptor that is open.
	_ = unix.SetNonblock(own, true)
	_ = unix.Dup2(own, unix.Stderr)
	// Unlike os.Stderr, a file made from a descriptor that does not block waits for room.
	return New(os.NewFile(uintptr(own), "stderr"))
}
