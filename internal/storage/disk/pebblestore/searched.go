package pebblestore

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// outgrownAt is how many times the size of its cache a store must be for searches to go past the kernel's. By default
// the kernel has twice as much memory as that cache, so it would then hold a quarter of the store.
const outgrownAt = 8

// searching is how a store reads its tables for anything but a compaction.
type searching struct {
	cacheBytes int64
	// outgrown stays set, since a file that has gone past the kernel's cache is not brought back.
	outgrown atomic.Bool
	// refused is set once the file system has kept a file in that cache.
	refused       atomic.Bool
	threadedReads atomic.Uint64
	ahead         readAhead
}

func (s *searching) noteSize(tableBytes int64) {
	if tableBytes > outgrownAt*s.cacheBytes {
		s.outgrown.Store(true)
	}
}

func (s *searching) atOnce() int {
	if s.outgrown.Load() && !s.refused.Load() {
		return direct.AtOnce()
	}
	return direct.ThreadedAtOnce
}

// ThreadedReads counts the reads for searches and scans that have held a thread.
func (s *Store) ThreadedReads() uint64 { return s.searching.threadedReads.Load() }

// searchedFile is a table that any number of goroutines read.
type searchedFile struct {
	vfs.File
	name      string
	patient   *patient.FS
	searching *searching

	// switching is held for reading through each read of the kernel's cache, which need not be aligned.
	switching sync.RWMutex
	asked     sync.Once
	bypassing atomic.Bool
	number    uintptr // the file's descriptor, once it is bypassing
	scanned   atomic.Bool
}

func (f *searchedFile) bypasses() bool {
	if f.searching.outgrown.Load() {
		f.asked.Do(f.bypass)
	}
	return f.bypassing.Load()
}

func (f *searchedFile) bypass() {
	f.switching.Lock()
	defer f.switching.Unlock()
	f.number = f.Fd()
	if direct.Bypass(f.number) {
		f.bypassing.Store(true)
	} else {
		f.searching.refused.Store(true)
	}
}

func (f *searchedFile) ReadAt(into []byte, offset int64) (count int, err error) {
	if !f.bypasses() {
		f.switching.RLock()
		defer f.switching.RUnlock()
	}
	if !f.bypassing.Load() {
		f.searching.threadedReads.Add(1)
		return f.File.ReadAt(into, offset)
	}
	if f.scanned.Load() && f.searching.ahead.copyOut(f, into, offset) {
		return len(into), nil
	}
	if !direct.Asynchronous() {
		f.searching.threadedReads.Add(1)
	}
	err = f.patient.Reread(f.name, func() error {
		count, err = direct.ReadAt(f.number, into, offset)
		return err
	})
	return count, err
}

// Prefetch is Pebble's word that a scan is about to read so far.
func (f *searchedFile) Prefetch(offset, length int64) error {
	if !f.bypasses() {
		return f.File.Prefetch(offset, length)
	}
	f.scanned.Store(true)
	defer f.patient.BeginRead().End()
	return f.searching.ahead.fill(f, offset, int(length))
}

const (
	// A scan needs a window in each level, and a few scans run at once. One that loses its window reads block by block until its next.
	aheadWindows = 64
	// mostAheadBytes is as far as Pebble asks.
	mostAheadBytes = 256 << 10
)

// readAhead does for scans what the kernel's cache did. Without it they would wait for the disk at every block.
type readAhead struct {
	mutex   sync.Mutex
	windows [aheadWindows]aheadWindow
	uses    uint64
	spare   sync.Pool
}

type aheadWindow struct {
	file     *searchedFile
	offset   int64
	content  []byte // within buffer
	buffer   *[]byte
	lastUsed uint64
}

func (a *readAhead) fill(file *searchedFile, offset int64, size int) error {
	buffer, found := a.spare.Get().(*[]byte)
	if !found {
		buffer = new(direct.Buffer(mostAheadBytes + 2*direct.Alignment))
	}
	content, err := direct.Fill(file.number, *buffer, offset, min(size, mostAheadBytes))
	if err != nil && err != io.EOF {
		return err // the scan's own reads will meet it again, if it is in a block that they need
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	oldest := &a.windows[0]
	for index := range a.windows {
		if a.windows[index].lastUsed < oldest.lastUsed {
			oldest = &a.windows[index]
		}
	}
	if oldest.buffer != nil {
		a.spare.Put(oldest.buffer)
	}
	a.uses++
	*oldest = aheadWindow{file, offset, content, buffer, a.uses}
	return nil
}

// copyOut reports whether a window had all that was asked for.
func (a *readAhead) copyOut(file *searchedFile, into []byte, offset int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.windows {
		window := &a.windows[index]
		start := offset - window.offset
		if window.file == file && start >= 0 && start+int64(len(into)) <= int64(len(window.content)) {
			copy(into, window.content[start:])
			a.uses++
			window.lastUsed = a.uses
			return true
		}
	}
	return false
}
