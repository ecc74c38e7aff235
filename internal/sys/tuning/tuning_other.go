//go:build !linux

package tuning

// Reserve leaves memory to Go's heap on this system.
func Reserve(int) (supply func(size int) []byte) { return nil }

// AvoidInterrupts does nothing on this system.
func AvoidInterrupts() {}

// CalmMonitor does nothing on this system.
func CalmMonitor() {}
