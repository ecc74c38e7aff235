package memento

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func claim(descriptor, size int) ([]byte, error) {
	var file unix.Stat_t
	var system unix.Statfs_t
	switch err := errors.Join(unix.Fstat(descriptor, &file), unix.Fstatfs(descriptor, &system)); {
	case err != nil:
		return nil, err
	case system.Type != unix.TMPFS_MAGIC:
		return nil, errors.New("it is on a disk, which could be rolled back")
	case int(file.Uid) != os.Geteuid() || file.Mode&0o077 != 0:
		return nil, errors.New("another user could have written it")
	}
	if err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, ErrInUse
	} else if err != nil {
		return nil, err
	}
	// Without its pages in hand, the process would die when the file system filled.
	if err := unix.Fallocate(descriptor, 0, 0, int64(size)); err != nil {
		return nil, err
	}
	return syscall.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
