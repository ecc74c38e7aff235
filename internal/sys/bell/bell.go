// Package bell wakes a goroutine without Go's scheduler.
package bell

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bell is rung by any goroutine, and waited for by one.
type Bell struct {
	state     atomic.Uint32
	yieldedAt time.Time
}

const (
	silent = iota
	awaited
	rung
)

// Ring ends the wait, or the next.
func (b *Bell) Ring() {
	if b.state.Swap(rung) == awaited {
		unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), 129, 1)
	}
}

// Wait may return early.
func (b *Bell) Wait(limit time.Duration) {
	if now := time.Now(); now.Sub(b.yieldedAt) > 8*time.Millisecond && b.state.Load() != rung {
		b.yieldedAt = now
		runtime.Gosched()
	}
	if b.state.CompareAndSwap(silent, awaited) {
		timeout := unix.NsecToTimespec(int64(limit))
		unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), 128, awaited, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// Clear forgets earlier rings.
func (b *Bell) Clear() { b.state.Store(silent) }
