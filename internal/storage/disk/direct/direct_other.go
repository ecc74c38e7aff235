//go:build !linux

package direct

// Bypass reports that no file can be used past the kernel's cache.
func Bypass(uintptr) bool { return false }

// Asynchronous reports that every read holds a thread.
func Asynchronous() bool { return false }

// AtOnce returns how many reads are worth having under way.
func AtOnce() int { return ThreadedAtOnce }

// Task has no use on this system, where it is always nil.
type Task struct{}

// HasTasks reports that the system does not allow for Start.
func HasTasks() bool { return false }

// Start must not be called.
func Start(func(*Task)) { panic("direct: this system has no tasks") }

// Loops reports that no thread runs tasks.
func Loops() int { return 0 }

// StepAside does nothing.
func (*Task) StepAside() {}

func (*Task) read(file uintptr, into []byte, offset int64) (int, error) {
	return read(file, into, offset)
}

var read = readOnThread
