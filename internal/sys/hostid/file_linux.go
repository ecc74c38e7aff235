package hostid

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ofFile identifies a file or folder within its file system. That outlasts a reboot and a change of name, and a copy has another.
// Inode numbers are used again, so it includes the time of its birth, where the file system keeps that.
func ofFile(path string) (uint64, error) {
	var found unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &found); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	if found.Mask&unix.STATX_BTIME == 0 {
		found.Btime = unix.StatxTimestamp{}
	}
	return digest(fmt.Append(nil, found.Ino, found.Btime.Sec, found.Btime.Nsec)), nil
}
