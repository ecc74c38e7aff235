package wake

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations on a futex that is private to a process.
const futexWait, futexWake = 128, 129

// Cond is like sync.Cond for a single waiter, who keeps a thread meanwhile. Wait may return without a Signal.
type Cond struct {
	L       sync.Locker
	waiting atomic.Bool
	signals atomic.Uint32
}

// Wait lets go of L, and takes it again after a Signal.
func (c *Cond) Wait() {
	seen := c.signals.Load()
	c.waiting.Store(true)
	c.L.Unlock()
	// The kernel returns at once if there has been a signal since.
	unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&c.signals)), futexWait, uintptr(seen), 0, 0, 0)
	c.L.Lock()
}

// Signal ends the Wait that is under way, if any. It never blocks.
func (c *Cond) Signal() {
	wasWaiting := c.waiting.Swap(false)
	if wasWaiting {
		c.signals.Add(1)
		unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&c.signals)), futexWake, 1)
	}
}
