package command

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// ErrFollowCursor refuses a cursor that XFOLLOW did not give for the key.
var ErrFollowCursor = Errorf(Invalid, "invalid cursor; send 0, or a cursor that XFOLLOW gave for this key")

// FollowCursor has, for each region and for the strong log, the position in a thread up to which that origin's entries
// have been given. It is no token: nothing waits for it, so a forged one misleads only its sender.
type FollowCursor [hlc.Regions + 1]uint64

// Clients keep cursors, so another layout needs another first byte.
const (
	followCursorLayout = 1
	followCursorBytes  = 1 + 8*len(FollowCursor{}) + crc32.Size
)

// AppendText writes the cursor as clients see it. Its checksum covers the key.
func (c FollowCursor) AppendText(text, key []byte) []byte {
	packed := append(make([]byte, 0, followCursorBytes), followCursorLayout)
	for _, position := range c {
		packed = binary.BigEndian.AppendUint64(packed, position)
	}
	packed = binary.BigEndian.AppendUint32(packed, cursorChecksum(key, packed))
	return base64.RawURLEncoding.AppendEncode(text, packed)
}

// ParseFollowCursor reads what AppendText wrote for the same key, or "0".
func ParseFollowCursor(text, key []byte) (c FollowCursor, ok bool) {
	if len(text) != base64.RawURLEncoding.EncodedLen(followCursorBytes) {
		return c, string(text) == "0"
	}
	packed, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(packed) != followCursorBytes || packed[0] != followCursorLayout {
		return c, false
	}
	for origin := range c {
		c[origin] = binary.BigEndian.Uint64(packed[1+8*origin:])
	}
	const checked = followCursorBytes - crc32.Size
	return c, binary.BigEndian.Uint32(packed[checked:]) == cursorChecksum(key, packed[:checked])
}

func cursorChecksum(key, packed []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, packed)
}
