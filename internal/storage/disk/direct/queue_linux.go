package direct

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// refused is the result of a read that the kernel would not take. No error number is so large.
const refused = -1 << 32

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

// request is a read, and the memory that it fills.
type request struct {
	control
	into []byte // keeps the buffer on the heap, where it cannot move
}

func (r *request) aim(file uintptr, into []byte, offset int64) {
	r.into = into
	r.file, r.offset = uint32(file), offset
	r.buffer, r.length = uint64(uintptr(unsafe.Pointer(&into[0]))), uint64(len(into))
}

// outcome takes what the kernel made of a read. If it refused that, a thread does it.
func outcome(result int64, file uintptr, into []byte, offset int64) (count int, err error) {
	switch {
	case result == refused:
		return readOnThread(file, into, offset)
	case result < 0:
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}

// queue uses Linux's older asynchronous calls. They cost as little as io_uring, which most containers forbid.
type queue struct {
	context uintptr
	// signal is the descriptor for a control's signalTo.
	signal  uint32
	signals syscall.RawConn
}

// newQueue takes the most reads that will be under way.
func newQueue(depth uintptr) (*queue, error) {
	signal, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	q, file := &queue{signal: uint32(signal)}, os.NewFile(uintptr(signal), "ended reads")
	q.signals, err = file.SyscallConn()
	if err == nil {
		if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, depth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
			err = errno
		}
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return q, nil
}

// watch calls signalled after each signal, for good. Go's poller is told of them all, so their count need never be read.
func (q *queue) watch(signalled func()) {
	_ = q.signals.Read(func(uintptr) (done bool) { // the file is never closed
		signalled()
		return false
	})
}

// submit calls ended only for the reads that are refused.
func (q *queue) submit(batch []*control, ended func(tag uint64, result int64)) {
	for len(batch) > 0 {
		taken, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(batch)), uintptr(unsafe.Pointer(&batch[0])))
		if errno != 0 { // the error is the first read's, which will meet it again on a thread if it is the file's
			ended(batch[0].tag, refused)
			taken = 1
		}
		batch = batch[taken:]
	}
}

// collect calls ended for each read that has. It does not wait, and any goroutine may call it.
func (q *queue) collect(ended func(tag uint64, result int64)) {
	var events [32]event
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), 0, 0)
		if errno == syscall.EINTR {
			continue
		} else if errno != 0 {
			panic("direct: the kernel took reads and will not say how they ended: " + errno.Error())
		}
		for _, each := range events[:count] {
			ended(each.tag, each.result)
		}
		if int(count) < len(events) {
			return
		}
	}
}
