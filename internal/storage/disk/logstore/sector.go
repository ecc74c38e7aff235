package logstore

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"
)

const (
	// sectorBytes is the least that a disk writes. A loss of power may keep any of a write's sectors.
	sectorBytes = 512
	// blockBytes is the most that a disk rewrites in order to change one sector.
	blockBytes = 4 << 10
)

// A sector is its part of a commit's payload, and then these fields of four bytes.
const (
	payloadBytes = sectorBytes - 20
	startAt      = payloadBytes // the offset of the commit in its segment
	lengthAt     = startAt + 4  // the size of the commit's whole payload
	checksumAt   = lengthAt + 4 // of all before it
	stampAt      = checksumAt + 4
	stampCheckAt = stampAt + 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	byteOrder  = binary.LittleEndian
)

// segmentID tells one use of a file from all others.
type segmentID struct {
	salt   uint32 // the store's, so that another store's file is not taken for its own
	number uint32 // zero is for a file that has had no commits
}

// framedBytes returns how much of a segment a payload takes.
func framedBytes(payload int) int {
	const perBlock = blockBytes / sectorBytes * payloadBytes
	return (payload + perBlock - 1) / perBlock * blockBytes
}

// aligned returns memory that can be written past the kernel's cache.
func aligned(size int) []byte {
	room := make([]byte, size+blockBytes)
	return room[-uintptr(unsafe.Pointer(&room[0]))%blockBytes:][:size]
}

func (id segmentID) checksum(sector []byte, offset int) uint32 {
	return crc32.Update(id.salt^id.number, castagnoli, sector[:checksumAt]) + uint32(offset)
}

// stampCheck is never zero for number zero, since a salt is odd. So a zeroed sector has no stamp.
func (id segmentID) stampCheck(number uint32) uint32 {
	const scatter = 0x9e3779b1
	return (number + id.salt) * scatter
}

// frame fills sectors with a commit that will be written at start.
func (id segmentID) frame(sectors, payload []byte, start int) {
	rest := payload
	for at := 0; at < len(sectors); at += sectorBytes {
		sector := sectors[at : at+sectorBytes]
		taken := copy(sector[:payloadBytes], rest)
		rest = rest[taken:]
		clear(sector[taken:payloadBytes])
		byteOrder.PutUint32(sector[startAt:], uint32(start))
		byteOrder.PutUint32(sector[lengthAt:], uint32(len(payload)))
		byteOrder.PutUint32(sector[checksumAt:], id.checksum(sector, start+at))
		byteOrder.PutUint32(sector[stampAt:], id.number)
		byteOrder.PutUint32(sector[stampCheckAt:], id.stampCheck(id.number))
	}
}

// wrote reports whether a sector holds what this use of the file wrote at that offset.
func (id segmentID) wrote(sector []byte, offset int) bool {
	return !id.neverReached(sector) && byteOrder.Uint32(sector[checksumAt:]) == id.checksum(sector, offset)
}

// neverReached reports whether a sector still ends as an earlier use of the file left it.
func (id segmentID) neverReached(sector []byte) bool {
	number := byteOrder.Uint32(sector[stampAt:])
	return number < id.number && byteOrder.Uint32(sector[stampCheckAt:]) == id.stampCheck(number)
}

// commitOf returns where a sound sector's commit starts, and the size of its payload.
func commitOf(sector []byte) (start, length int) {
	return int(byteOrder.Uint32(sector[startAt:])), int(byteOrder.Uint32(sector[lengthAt:]))
}
