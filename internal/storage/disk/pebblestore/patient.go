package pebblestore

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

const (
	spaceRetryInterval = 100 * time.Millisecond
	// compactionCategory is what Pebble calls the tables that its compactions write.
	compactionCategory = "pebble-compaction"
)

// errNoRoomToCompact ends a compaction, whose output Pebble then deletes. If it waited instead it would
// keep the room that it had taken, and the logs could not record what lets the store shrink.
var errNoRoomToCompact = errors.New("a compaction has run out of room on the disk")

// patientFS waits for space where the disk would have said that it is full,
// which Pebble cannot survive but in a compaction.
type patientFS struct {
	vfs.FS
	logger  *slog.Logger
	fail    func(error)
	probing sync.Mutex
	waiting atomic.Int32
	answers atomic.Uint64 // writes and syncs that the disk has finished, or refused for lack of space
}

func newPatientFS(files vfs.FS, logger *slog.Logger, fail func(error)) *patientFS {
	if files == nil {
		files = vfs.Default
	}
	return &patientFS{FS: files, logger: logger, fail: fail}
}

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (p *patientFS) persist(attempt func() error) error {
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
		time.Sleep(spaceRetryInterval)
		err = attempt()
		p.answers.Add(1)
	}
	return err
}

// giveUp is persist for a compaction.
func (p *patientFS) giveUp(attempt func() error) error {
	err := attempt()
	if p.answers.Add(1); outOfSpace(err) {
		return errNoRoomToCompact
	}
	return err
}

func (p *patientFS) open(attempt func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := p.persist(func() (err error) { file, err = attempt(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, p, p.persist}, nil
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		file, err := p.FS.Create(name, category)
		if err != nil {
			return nil, p.giveUp(func() error { return err })
		}
		return patientFile{file, p, p.giveUp}, nil
	}
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, category) })
}

func (p *patientFS) OpenDir(name string) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p *patientFS) Link(old, name string) error {
	return p.persist(func() error { return p.FS.Link(old, name) })
}

func (p *patientFS) Rename(old, name string) error {
	return p.persist(func() error { return p.FS.Rename(old, name) })
}

func (p *patientFS) MkdirAll(name string, mode os.FileMode) error {
	return p.persist(func() error { return p.FS.MkdirAll(name, mode) })
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

type patientFile struct {
	vfs.File
	files *patientFS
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
