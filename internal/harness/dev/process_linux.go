package dev

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from reaching a node directly, and
// has the kernel kill it with the supervisor: a paused node cannot watch its lifeline.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
