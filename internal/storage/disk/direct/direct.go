// Package direct reads files past the kernel's cache, and holds no thread while the disk works.
//
// A store that is many times the size of memory finds little in that cache, and pays for a fresh page at each read.
// A goroutine that waits in a system call also costs a thread's sleep and waking. Here it only parks, and the reads of
// many goroutines go to the kernel in one call. Where the kernel refuses that, each read waits on its own thread.
// See journal/direct-reads.md.
package direct

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	// Alignment suits the memory, offset and length of a direct transfer on any disk.
	Alignment = 4 << 10
	// smallSector suits the offset and length on most. Reading by it moves about half as many bytes for a block of 4 KiB.
	smallSector = 512
	// lentBytes is the size of the buffers that are reused. A larger read gets one of its own.
	lentBytes     = 32 << 10
	mostTaskBytes = 64 << 10
	// ThreadedAtOnce is how many reads are worth having under way if each holds a thread.
	ThreadedAtOnce = 16
)

// largeSectors is set once any disk has refused a read by smallSector.
var largeSectors atomic.Bool

// delay is nil unless Slow has been called.
var delay atomic.Pointer[func() time.Duration]

// Slow makes every read of the process take longer, by what extra then returns. It is for a local cluster's faults,
// which cannot reach these reads by wrapping a file.
func Slow(extra func() time.Duration) { delay.Store(&extra) }

var lentBuffers = sync.Pool{New: func() any { return new(Buffer(lentBytes)) }}

// Buffer returns memory that a direct transfer can use.
func Buffer(size int) []byte {
	room := make([]byte, size+Alignment)
	return room[-uintptr(unsafe.Pointer(&room[0]))%Alignment:][:size:size]
}

// ReadAt is that of io.ReaderAt, for a file that has been given to Bypass. Neither argument need be aligned.
func ReadAt(file uintptr, into []byte, offset int64) (count int, err error) {
	err = View(file, offset, len(into), func(content []byte) { count = copy(into, content) })
	return count, err
}

// View is ReadAt without the copy. What use gets is valid only during the call. If the file ends too soon,
// it gets what there is, and the error is io.EOF. After any other error it has not been called.
func View(file uintptr, offset int64, size int, use func(content []byte)) error {
	lent := lentBuffers.Get().(*[]byte)
	defer lentBuffers.Put(lent)
	buffer := *lent
	if most := size + 2*Alignment; most > len(buffer) {
		buffer = Buffer(most)
	}
	content, err := Fill(file, buffer, offset, size)
	if err == nil || err == io.EOF {
		use(content)
	}
	return err
}

// Fill is View into a Buffer of the caller's, which must be longer than size by twice Alignment.
func Fill(file uintptr, buffer []byte, offset int64, size int) (content []byte, err error) {
	return (*Task)(nil).Fill(file, buffer, offset, size)
}

// Fill is the function of that name for a task. It steps aside for a read that is too large to check and copy in a moment.
func (t *Task) Fill(file uintptr, buffer []byte, offset int64, size int) (content []byte, err error) {
	if size > mostTaskBytes {
		t.StepAside()
	}
	if extra := delay.Load(); extra != nil {
		if length := (*extra)(); length > 0 {
			t.StepAside()
			time.Sleep(length)
		}
	}
	sector := smallSector
	if largeSectors.Load() {
		sector = Alignment
	}
	skip := int(offset % int64(sector))
	whole := (skip + size + sector - 1) / sector * sector
	filled, err := t.readSectors(file, buffer[:whole], offset-int64(skip), sector)
	if errors.Is(err, syscall.EINVAL) && sector == smallSector {
		largeSectors.Store(true)
		return t.Fill(file, buffer, offset, size)
	} else if err != nil {
		return nil, err
	}
	if filled < skip+size {
		return buffer[skip:max(skip, filled)], io.EOF
	}
	return buffer[skip : skip+size], nil
}

// readSectors stops short only at the file's end. A read that met a bad sector may have given those before it, so it asks again.
func (t *Task) readSectors(file uintptr, into []byte, offset int64, sector int) (filled int, err error) {
	for filled < len(into) && filled%sector == 0 {
		count, err := t.read(file, into[filled:], offset+int64(filled))
		if err != nil || count == 0 {
			return filled, err
		}
		filled += count
	}
	return filled, nil
}

func readOnThread(file uintptr, into []byte, offset int64) (count int, err error) {
	for err = syscall.EINTR; err == syscall.EINTR; {
		count, err = syscall.Pread(int(file), into, offset)
	}
	return count, err
}
