// Package prefetch asks the processor for memory that will be wanted soon.
// It never waits, and changes nothing that a program can see.
package prefetch

import "unsafe"

// LineBytes is how much one request brings.
const LineBytes = 64

// Line starts to bring the memory at an address into the processor's cache.
func Line[T any](address *T) { lines(unsafe.Pointer(address), 1) }

// Bytes is Line for all of a slice.
func Bytes(content []byte) {
	if len(content) > 0 {
		lines(unsafe.Pointer(&content[0]), len(content))
	}
}

// Beyond is Bytes for the first of a slice's spare capacity. A buffer that is filled a little at a time has left the
// processor's cache since it was made, and the stores that miss then hold up the next mutex.
func Beyond(filled []byte) {
	const ahead = 4 * LineBytes
	Bytes(filled[len(filled):min(cap(filled), len(filled)+ahead)])
}
