// Package prefetch asks the processor for memory that will be wanted soon.
// It never waits, and changes nothing that a program can see.
package prefetch

import "unsafe"

// LineBytes is how much one request brings.
const LineBytes = 64

// Line starts to bring the memory at an address into the processor's cache.
func Line[T any](address *T) { line(unsafe.Pointer(address)) }

// Bytes is Line for all of a slice.
func Bytes(content []byte) {
	for offset := 0; offset < len(content); offset += LineBytes {
		Line(&content[offset])
	}
}
