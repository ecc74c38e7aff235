package transport

import (
	"syscall"
	"unsafe"
)

// writeNow writes to a socket that never blocks. The scheduler is not told, or it
// might wake another thread to take this one's place.
func writeNow(descriptor uintptr, content []byte) (written int) {
	count, _, failure := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)))
	if failure != 0 {
		return 0
	}
	return int(count)
}
