package direct

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ringDepth is the most reads that a ring has under way. A disk's queue is usually as long, so submitting seldom waits.
	ringDepth = 256
	// refused is the result of a read that the kernel would not take. No error number is so large.
	refused = -1 << 32
)

// control is the kernel's iocb, for a read, on a little-endian machine.
type control struct {
	tag      uint64
	_        [3]uint32
	file     uint32
	buffer   uint64
	length   uint64
	offset   int64
	_        uint64
	flags    uint32
	signalTo uint32
}

// signalAtEnd is IOCB_FLAG_RESFD.
const signalAtEnd = 1

// event is the kernel's io_event.
type event struct {
	tag, _    uint64
	result, _ int64
}

// ring uses Linux's older asynchronous calls. They cost as little as io_uring, which most containers forbid.
type ring struct {
	context uintptr
	slots   [ringDepth]slot
	free    chan *slot

	mutex sync.Mutex
	// queued waits for its first reader to submit it, and spare is an empty list to take its place.
	queued, spare []*control
}

type slot struct {
	control
	into  []byte // keeps the buffer on the heap, where it cannot move
	ended chan int64
}

func newRing() (*ring, error) {
	r := &ring{free: make(chan *slot, ringDepth)}
	signal, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(signal), "ended reads")
	signals, err := file.SyscallConn()
	if err == nil {
		if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, ringDepth, uintptr(unsafe.Pointer(&r.context)), 0); errno != 0 {
			err = errno
		}
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	for index := range r.slots {
		r.slots[index].control = control{tag: uint64(index), flags: signalAtEnd, signalTo: uint32(signal)}
		r.slots[index].ended = make(chan int64, 1)
		r.free <- &r.slots[index]
	}
	// Go's poller is told of every signal, so their count need never be read.
	go signals.Read(func(uintptr) (done bool) {
		r.collect()
		return false
	})
	return r, nil
}

func (r *ring) read(file uintptr, into []byte, offset int64) (int, error) {
	own := <-r.free
	own.into = into
	own.file, own.offset = uint32(file), offset
	own.buffer, own.length = uint64(uintptr(unsafe.Pointer(&into[0]))), uint64(len(into))
	if first := r.queue(&own.control); first {
		runtime.Gosched() // so that the readers which are ready to run share the call
		r.submitQueued()
		r.collect() // the poller is seldom asked while every core is busy
	}
	result := <-own.ended
	own.into = nil
	r.free <- own
	switch {
	case result == refused:
		return readOnThread(file, into, offset)
	case result < 0:
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}

func (r *ring) queue(next *control) (first bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, next)
	return len(r.queued) == 1
}

func (r *ring) submitQueued() {
	r.mutex.Lock()
	batch := r.queued
	r.queued, r.spare = r.spare, nil
	r.mutex.Unlock()
	for rest := batch; len(rest) > 0; {
		taken, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(rest)), uintptr(unsafe.Pointer(&rest[0])))
		if errno != 0 { // the error is the first read's, which will meet it again on a thread if it is the file's
			r.slots[rest[0].tag].ended <- refused
			taken = 1
		}
		rest = rest[taken:]
	}
	r.mutex.Lock()
	r.spare = batch[:0]
	r.mutex.Unlock()
}

// collect wakes the readers whose reads have ended. It does not wait, and any goroutine may call it.
func (r *ring) collect() {
	var events [32]event
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, r.context, 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), 0, 0)
		if errno == syscall.EINTR {
			continue
		} else if errno != 0 {
			panic("direct: the kernel took reads and will not say how they ended: " + errno.Error())
		}
		for _, each := range events[:count] {
			r.slots[each.tag].ended <- each.result
		}
		if int(count) < len(events) {
			return
		}
	}
}
