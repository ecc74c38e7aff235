// Package patient is the file system beneath a node's stores. It turns a full disk into a slow one,
// a failed sync into the store's end, and a sector that cannot be read into damage.
package patient

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RetryInterval is how often a full disk is tried again.
const RetryInterval = 100 * time.Millisecond

// ErrNoRoom is what an expendable file gets from a full disk.
var ErrNoRoom = errors.New("there is no room on the disk")

// FS waits for space where the disk would have said that it is full.
type FS struct {
	vfs.FS
	expendable vfs.DiskWriteCategory
	logger     *slog.Logger
	fail       func(error)
	probing    sync.Mutex
	reads      openReads
	waiting    atomic.Int32
	answers    atomic.Uint64 // writes and syncs that the disk has finished, or refused for lack of space
}

// New wraps a file system, or the real one if that is nil. Fail is told of a failed sync, and must not return.
//
// Files that are created in the category expendable do not wait for space. Their writer deletes them instead,
// since they would otherwise keep the room that is needed to record what lets a store shrink.
func New(files vfs.FS, expendable vfs.DiskWriteCategory, logger *slog.Logger, fail func(error)) *FS {
	if files == nil {
		files = vfs.Default
	}
	return &FS{FS: files, expendable: expendable, logger: logger, fail: fail}
}

// Waiting reports whether anything is waiting for space.
func (p *FS) Waiting() bool { return p.waiting.Load() > 0 }

// Answers grows whenever the disk answers. It grows on a slow disk and on a full one, and not on one that hangs.
func (p *FS) Answers() uint64 { return p.answers.Load() }

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (p *FS) persist(attempt func() error) error {
	err := attempt()
	p.answers.Add(1)
	if !outOfSpace(err) {
		return err
	}
	if p.waiting.Add(1) == 1 {
		p.logger.Error("the disk is full; writes wait until space is freed", "error", err)
	}
	defer p.waiting.Add(-1)
	for outOfSpace(err) {
		time.Sleep(RetryInterval)
		err = attempt()
		p.answers.Add(1)
	}
	return err
}

// Retry repeats a step outside the stores for as long as it fails for lack of space.
func Retry(logger *slog.Logger, attempt func() error) error {
	return (&FS{logger: logger}).persist(attempt)
}

// giveUp is persist for an expendable file.
func (p *FS) giveUp(attempt func() error) error {
	err := attempt()
	if p.answers.Add(1); outOfSpace(err) {
		return ErrNoRoom
	}
	return err
}

func (p *FS) open(attempt func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := p.persist(func() (err error) { file, err = attempt(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, p, p.persist}, nil
}

func (p *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == p.expendable {
		file, err := p.FS.Create(name, category)
		if err != nil {
			return nil, p.giveUp(func() error { return err })
		}
		return patientFile{file, p, p.giveUp}, nil
	}
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *FS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, category) })
}

func (p *FS) OpenDir(name string) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p *FS) Link(old, name string) error {
	return p.persist(func() error { return p.FS.Link(old, name) })
}

func (p *FS) Rename(old, name string) error {
	return p.persist(func() error { return p.FS.Rename(old, name) })
}

func (p *FS) MkdirAll(name string, mode os.FileMode) error {
	return p.persist(func() error { return p.FS.MkdirAll(name, mode) })
}

func (p *FS) Unwrap() vfs.FS { return p.FS }

type patientFile struct {
	vfs.File
	files *FS
	try   func(attempt func() error) error
}

// Write goes on from where a partial write stopped.
func (f patientFile) Write(content []byte) (written int, err error) {
	err = f.try(func() error {
		count, err := f.File.Write(content[written:])
		written += count
		return err
	})
	return written, err
}

func (f patientFile) WriteAt(content []byte, offset int64) (written int, err error) {
	err = f.try(func() error {
		count, err := f.File.WriteAt(content[written:], offset+int64(written))
		written += count
		return err
	})
	return written, err
}

// Preallocate does nothing. Pebble would claim more than a memtable's size for
// every log file, and reusing those files already makes their syncs cheap.
func (f patientFile) Preallocate(offset, length int64) error { return nil }

func (f patientFile) Sync() error     { return f.mustSync(f.File.Sync()) }
func (f patientFile) SyncData() error { return f.mustSync(f.File.SyncData()) }

func (f patientFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	return whole, f.mustSync(err)
}

// mustSync never tries again, even for lack of space: the kernel may have
// dropped the pages that it could not write, and would report success next time.
func (f patientFile) mustSync(err error) error {
	f.files.answers.Add(1)
	if err != nil {
		f.files.fail(fmt.Errorf("syncing: %w", err))
	}
	return nil
}
