//go:build !cgo

package host

// Without cgo, Pebble's memtables and block cache count against Go's memory
// limit, and would leave the collector no room.
const storeHeapBytes = 400 << 20
