package main

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// runAsJob runs a command in a process group of its own, which a terminal's Ctrl-C does not reach. The kernel stops such a
// group if it asks the terminal for a password. It is then lent the terminal, as by a shell's fg, but with no Ctrl-C.
func runAsJob(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return unix.Kill(-command.Process.Pid, unix.SIGKILL) }
	if err := command.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- command.Wait() }()
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil { // there is none to lend
		return <-ended
	}
	defer terminal.Close()
	loan := terminalLoan{terminal: int(terminal.Fd()), group: command.Process.Pid}
	const lookEvery = 10 * time.Millisecond
	for looks := time.Tick(lookEvery); ; {
		select {
		case err := <-ended:
			return errors.Join(err, loan.end())
		case <-looks:
			loan.look()
		}
	}
}

// terminalLoan makes another process group a terminal's foreground for a while.
type terminalLoan struct {
	terminal, group int
	// settings are those to put back. They are nil until the loan has begun.
	settings *unix.Termios
}

// look begins the loan if the group waits for it. A program may put back settings that it read before that, so Ctrl-C is turned off each time.
// What fails is tried at the next look, or else the command runs into its timeout.
func (l *terminalLoan) look() {
	present, err := unix.IoctlGetTermios(l.terminal, unix.TCGETS)
	if err != nil {
		return // the terminal has hung up
	}
	deaf := *present
	deaf.Cc[unix.VINTR], deaf.Cc[unix.VSUSP] = 0, 0 // which is no key
	switch {
	case l.settings == nil && l.wanted() && l.hand(l.group, &deaf) == nil:
		l.settings = present
		_ = unix.Kill(-l.group, unix.SIGCONT)
	case l.settings != nil && deaf != *present:
		_ = l.hand(l.group, &deaf)
	}
}

// wanted reports whether the group has been stopped, and this process has the terminal to lend.
func (l *terminalLoan) wanted() bool {
	var leader unix.Siginfo
	stopped := unix.Waitid(unix.P_PID, l.group, &leader, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && leader.Signo != 0
	foreground, err := unix.IoctlGetUint32(l.terminal, unix.TIOCGPGRP)
	return stopped && err == nil && int(foreground) == unix.Getpgrp()
}

func (l *terminalLoan) end() error {
	if l.settings == nil {
		return nil
	}
	return l.hand(unix.Getpgrp(), l.settings)
}

// hand blocks SIGTTOU, which would stop a caller that is not in the foreground. If it were ignored, later commands would inherit that.
func (l *terminalLoan) hand(group int, settings *unix.Termios) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, before unix.Sigset_t
	blocked.Val[0] = 1 << (unix.SIGTTOU - 1)
	return errors.Join(
		unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &before),
		unix.IoctlSetTermios(l.terminal, unix.TCSETS, settings),
		unix.IoctlSetPointerInt(l.terminal, unix.TIOCSPGRP, group),
		unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil),
	)
}
