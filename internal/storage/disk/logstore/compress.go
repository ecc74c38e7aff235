package logstore

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// putCompressed is the action of a Put whose value is stored in S2's block format.
const putCompressed disk.Action = 0x80

// leastCompressedBytes is the size below which a value has too little that repeats.
const leastCompressedBytes = 256

// Compress lets the store compress values from now on. No release before version.Sixth can then open it.
// An entry's writes repeat most of each other's timestamps, so even one of random values shrinks by a fifth.
func (s *Store) Compress() { s.compressing.Store(true) }

// appendCompressed is appendChange, but compresses a value if that makes it smaller.
func appendCompressed(payload []byte, change disk.Change) []byte {
	if change.Action != disk.Put || len(change.Value) < leastCompressedBytes {
		return appendChange(payload, change)
	}
	start := len(payload)
	payload = appendChange(payload, disk.Change{Action: putCompressed, Key: change.Key})
	payload = slices.Grow(payload, s2.MaxEncodedLen(len(change.Value)))
	size := len(s2.Encode(payload[len(payload):cap(payload)], change.Value))
	if size >= len(change.Value) {
		return appendChange(payload[:start], change)
	}
	byteOrder.PutUint32(payload[start+valueSizeAt:], uint32(size))
	return payload[:len(payload)+size]
}

// expand returns a compressed value as it was given, in a buffer that it may reuse.
func expand(buffer, stored []byte) []byte {
	value, err := s2.Decode(buffer[:cap(buffer)], stored)
	if err != nil {
		panic("logstore: a sound row cannot be decompressed")
	}
	return value
}
