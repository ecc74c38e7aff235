//go:build !linux

package patient

import "syscall"

// deviceErrors are what a read gets when the disk does not give up a block.
var deviceErrors = []syscall.Errno{syscall.EIO}
