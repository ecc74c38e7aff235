package logstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache makes a file's writes direct, and synchronous too if asked. It reports whether the file system agrees.
//
// O_DSYNC can be given only when a file is opened, and vfs.FS takes no flags. So the file is opened again, and that
// descriptor takes the first one's place. Writes still pass through whatever wraps the file.
func bypassCache(file vfs.File, path string, synchronous bool) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags := unix.O_RDWR | unix.O_CLOEXEC | unix.O_DIRECT
	if synchronous {
		flags |= unix.O_DSYNC
	}
	direct, err := unix.Open(path, flags, 0)
	if err != nil {
		return false
	}
	defer unix.Close(direct)
	return unix.Dup3(direct, int(file.Fd()), unix.O_CLOEXEC) == nil
}

func dropCache(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it fails only for a file that has no cache
}

// refusesDirectWrite reports whether a folder's file system takes direct writes, but none of this size. To open a file
// for them proves nothing, since Linux checks the size only at each write. The trial's file has no name, so it leaves no trace.
func refusesDirectWrite(folder string, size int) bool {
	trial, err := unix.Open(folder, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC|unix.O_DIRECT, 0o600)
	if err != nil {
		return false
	}
	defer unix.Close(trial)
	_, err = unix.Pwrite(trial, aligned(size), 0)
	return err == unix.EINVAL
}
