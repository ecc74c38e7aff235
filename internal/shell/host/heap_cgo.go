//go:build cgo

package host

// With cgo, Pebble keeps its memtables and block cache outside Go's heap.
const storeHeapBytes = 0
