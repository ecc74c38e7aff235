package patient

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// A read that fails this often in a row, on a disk that takes a write before each try, will not work after a restart either.
	mostReadTries     = 4
	readRetryInterval = 100 * time.Millisecond
	// probeFile is written to learn whether the rest of the disk works.
	probeFile = "probe"
)

func (p *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	var file vfs.File
	if err := p.Reread(name, func() (err error) { file, err = p.FS.Open(name, options...); return err }); err != nil {
		return nil, err
	}
	return rereadFile{file, name, p}, nil
}

// Stat, like Open, reads the file's inode, which may be in a bad sector too.
func (p *FS) Stat(name string) (info vfs.FileInfo, err error) {
	err = p.Reread(name, func() error { info, err = p.FS.Stat(name); return err })
	return info, err
}

func (p *FS) List(folder string) (names []string, err error) {
	err = p.Reread(folder, func() error { names, err = p.FS.List(folder); return err })
	return names, err
}

// Unreadable reports whether an error is the disk's, and not a fault in the request or a lack in the process.
func Unreadable(err error) bool {
	number, found := errors.AsType[syscall.Errno](err)
	return found && slices.Contains(deviceErrors, number)
}

// Reread tells a bad sector, which is damage, from a disk that fails as a whole or only for a moment, which is not.
func (p *FS) Reread(name string, attempt func() error) error {
	defer p.BeginRead().End()
	err := attempt()
	for tries := 1; err != nil && Unreadable(err); tries++ {
		if tries == mostReadTries {
			return fmt.Errorf("%w: part of %s cannot be read: %w", disk.ErrDamaged, name, err)
		}
		if time.Sleep(readRetryInterval); !p.works(p.PathJoin(p.PathDir(name), probeFile)) {
			return err
		}
		err = attempt()
	}
	return err
}

// works writes a file and reads it back. A disk that is merely full works.
func (p *FS) works(probe string) bool {
	p.probing.Lock()
	defer p.probing.Unlock()
	file, err := p.FS.Create(probe, vfs.WriteCategoryUnspecified)
	if err != nil {
		return outOfSpace(err)
	}
	defer p.FS.Remove(probe)
	defer file.Close()
	if _, err = file.Write([]byte{1}); err == nil {
		err = file.Sync()
	}
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	return err == nil || outOfSpace(err)
}

type rereadFile struct {
	vfs.File
	name  string
	files *FS
}

func (f rereadFile) Read(into []byte) (count int, err error) {
	err = f.files.Reread(f.name, func() error {
		more, err := f.File.Read(into[count:])
		count += more
		return err
	})
	return count, err
}

func (f rereadFile) ReadAt(into []byte, offset int64) (count int, err error) {
	err = f.files.Reread(f.name, func() error {
		count, err = f.File.ReadAt(into, offset)
		return err
	})
	return count, err
}
