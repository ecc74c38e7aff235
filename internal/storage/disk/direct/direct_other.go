//go:build !linux

package direct

// Bypass reports that no file can be used past the kernel's cache.
func Bypass(uintptr) bool { return false }

// Asynchronous reports that every read holds a thread.
func Asynchronous() bool { return false }

// AtOnce returns how many reads are worth having under way.
func AtOnce() int { return ThreadedAtOnce }

var read = readOnThread
