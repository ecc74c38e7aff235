package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestFile  = "MANIFEST-SEGMENTS"
	manifestDraft = "manifest.new"
	segmentSuffix = ".log"
	// expendable is the category of every file that the store creates. None waits for space: see patient.New.
	expendable vfs.DiskWriteCategory = "log-segment"
	// fillBytes is the most that a commit can find ahead of it on the disk, from the filling of a new file.
	fillBytes = 128 << 10
)

// folder is a store's files.
type folder struct {
	files vfs.FS
	path  string
}

// Exists reports whether a folder has a store in it, or may have.
func Exists(files vfs.FS, path string) bool {
	_, err := files.Stat(files.PathJoin(path, manifestFile))
	return !errors.Is(err, fs.ErrNotExist)
}

func (id segmentID) name() string { return fmt.Sprintf("%010d%s", id.number, segmentSuffix) }

func segmentNumber(name string) (number uint32, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	parsed, err := strconv.ParseUint(digits, 10, 32)
	return uint32(parsed), hasSuffix && err == nil
}

func (f folder) pathOf(name string) string { return f.files.PathJoin(f.path, name) }

func (f folder) parent() folder { return folder{f.files, f.files.PathDir(f.path)} }

func (f folder) sync() error {
	opened, err := f.files.OpenDir(f.path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// open is for reading a file that the store cannot do without.
func (f folder) open(name string) (vfs.File, error) {
	// To read ahead could cache a block while a commit is being written to it.
	file, err := f.files.Open(f.pathOf(name), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("%s is missing", name)
	}
	return file, err
}

// read returns part of a file, in buffer if that has room.
func (f folder) read(name string, offset, size int, buffer []byte) ([]byte, error) {
	file, err := f.open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer = slices.Grow(buffer[:0], size)[:size]
	count, err := file.ReadAt(buffer, int64(offset))
	switch {
	case count == size:
		return buffer, nil
	case err == nil || errors.Is(err, io.EOF):
		return nil, damaged("%s has been cut short", name)
	}
	return nil, err
}

func (f folder) readAll(name string) ([]byte, error) {
	status, err := f.files.Stat(f.pathOf(name))
	if err != nil {
		return nil, err
	}
	return f.read(name, 0, int(status.Size()), nil)
}

// write makes a file whose content is durable, though its name is not yet.
func (f folder) write(name string, content []byte) error {
	file, err := f.files.Create(f.pathOf(name), expendable)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// writeBlank is write for a segment that has no commits. It leaves no file if it fails.
func (f folder) writeBlank(id segmentID, size int) error {
	path := f.pathOf(id.name())
	file, err := f.files.Create(path, expendable)
	if err != nil {
		return err
	}
	bypassCache(file, path, false)
	blank := aligned(min(size, fillBytes))
	for offset := 0; offset < size && err == nil; offset += len(blank) {
		segmentID{salt: id.salt}.frame(blank, nil, offset)
		_, err = file.WriteAt(blank[:min(len(blank), size-offset)], int64(offset))
	}
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, f.files.Remove(path))
	}
	return nil
}

func (f folder) saveManifest(m manifest) error {
	err := f.write(manifestDraft, m.encode())
	if err != nil {
		return err
	}
	err = f.sync() // the segments' names must reach the disk before the manifest's does
	if err != nil {
		return err
	}
	return f.rename(manifestDraft, manifestFile)
}

// rename is durable.
func (f folder) rename(from, to string) error {
	err := f.files.Rename(f.pathOf(from), f.pathOf(to))
	if err != nil {
		return err
	}
	return f.sync()
}

// settle makes reads of a file show what is durable. A process that was killed
// may have left a commit in the kernel's cache, and so may a sync that failed.
func (f folder) settle(name string) error {
	file, err := f.open(name)
	if err != nil {
		return err
	}
	err = file.Sync()
	dropCache(file)
	return errors.Join(err, file.Close())
}

// appender writes commits to a segment.
type appender struct {
	file        vfs.File
	synchronous bool // a write is durable when it returns
}

func (f folder) openAppender(id segmentID) (*appender, error) {
	path := f.pathOf(id.name())
	_, err := f.files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("%s is missing", id.name())
	}
	file, err := f.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &appender{file, bypassCache(file, path, true)}, nil
}

func (a *appender) writeDurably(sectors []byte, offset int) error {
	_, err := a.file.WriteAt(sectors, int64(offset))
	if err != nil || a.synchronous {
		return err
	}
	return a.file.SyncData()
}
