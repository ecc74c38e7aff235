package runs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const (
	// folderName is that of the runs' folder, inside Pebble's.
	folderName = "runs"
	// FileSuffix ends the name of each file.
	FileSuffix = ".run"
)

// folder owns the files: it opens them within a bound, and removes those that have no users left.
type folder struct {
	files    *patient.FS
	path     string
	mostOpen int
	blocks   blockCache

	bytes                atomic.Int64 // on the disk
	memory               atomic.Int64 // of indexes and filters
	reads, threadedReads atomic.Uint64

	// removing is held while a file is removed. Whoever holds it may rely on all that are whole.
	removing sync.Mutex
	// hasUnused is signalled when a file joins unused.
	hasUnused chan struct{}

	mutex  sync.Mutex
	whole  map[uint64]*file // all that are complete, and not yet removed
	opened map[*file]struct{}
	unused []*file
}

func newFolder(files *patient.FS, store string, mostOpen, cacheBytes int) *folder {
	return &folder{
		files: files, path: files.PathJoin(store, folderName), mostOpen: mostOpen, blocks: newBlockCache(cacheBytes),
		hasUnused: make(chan struct{}, 1), whole: map[uint64]*file{}, opened: map[*file]struct{}{},
	}
}

func nameOf(number uint64) string { return fmt.Sprintf("%016x%s", number, FileSuffix) }

func (d *folder) pathOf(number uint64) string { return d.files.PathJoin(d.path, nameOf(number)) }

// add takes charge of a complete file. The caller is its first user.
func (d *folder) add(number uint64, described summary) *file {
	f := &file{summary: described, number: number, folder: d}
	f.size = f.tailOffset() + int64(len(f.tail()))
	f.users.Store(1)
	d.bytes.Add(f.size)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.whole[number] = f
	return f
}

func (d *folder) all() []*file {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.whole))
}

func (d *folder) has(f *file) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.whole[f.number] == f
}

// strays lists the files on the disk that the folder has not been given.
func (d *folder) strays() (paths []string, err error) {
	names, err := d.files.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, FileSuffix)
		number, malformed := strconv.ParseUint(digits, 16, 64)
		if ours && malformed == nil && d.whole[number] == nil {
			paths = append(paths, d.files.PathJoin(d.path, name))
		}
	}
	return paths, err
}

func syncFolder(files vfs.FS, path string) error {
	opened, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

func (d *folder) open(f *file) error {
	f.opening.Lock()
	defer f.opening.Unlock()
	if f.handle != nil {
		return nil
	}
	handle, err := d.files.Open(d.pathOf(f.number))
	if err != nil {
		return err
	}
	f.handle = handle
	f.descriptor = handle.Fd()
	f.bypasses = direct.Bypass(f.descriptor)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.makeRoom()
	d.opened[f] = struct{}{}
	return nil
}

// makeRoom closes files that have not been read lately. It passes the bound only by those that are being read now.
func (d *folder) makeRoom() {
	for range 2 {
		for f := range d.opened {
			if len(d.opened) < d.mostOpen {
				return
			}
			if !f.used.Swap(false) && f.opening.TryLock() {
				d.closeLocked(f)
				f.opening.Unlock()
			}
		}
	}
}

// closeLocked needs both the file's lock and the folder's.
func (d *folder) closeLocked(f *file) {
	if f.handle != nil {
		f.handle.Close() // it was only read
		f.handle = nil
		delete(d.opened, f)
	}
}

func (d *folder) close(f *file) {
	f.opening.Lock()
	defer f.opening.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeLocked(f)
}

func (d *folder) closeAll() {
	for _, f := range d.all() {
		d.close(f)
	}
}

// discard does no I/O, since the core may be a file's last user.
func (d *folder) discard(f *file) {
	d.mutex.Lock()
	d.unused = append(d.unused, f)
	d.mutex.Unlock()
	signal(d.hasUnused)
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// removeOne returns the size of the unused file that it has removed, or zero if there is none.
func (d *folder) removeOne() (size int64, err error) {
	d.removing.Lock()
	defer d.removing.Unlock()
	d.mutex.Lock()
	if len(d.unused) == 0 {
		d.mutex.Unlock()
		return 0, nil
	}
	f := d.unused[0]
	d.unused[0] = nil
	d.unused = d.unused[1:]
	d.mutex.Unlock()

	d.close(f)
	err = d.files.Remove(d.pathOf(f.number))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	f.shedFilter()
	if index := f.index.Swap(nil); index != nil {
		d.memory.Add(-index.memory())
	}
	d.bytes.Add(-f.size)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.whole, f.number)
	return f.size, nil
}

// Exists reports whether a store's folder has had runs.
func Exists(store string) bool {
	_, err := vfs.Default.Stat(vfs.Default.PathJoin(store, folderName))
	return !errors.Is(err, fs.ErrNotExist)
}
