package command

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// ErrFollowCursor refuses a cursor that XFOLLOW did not give for the key.
var ErrFollowCursor = Errorf(Invalid, "invalid cursor; send 0, or a cursor that XFOLLOW gave for this key")

// FollowCursor says how much of a thread has been given. It is no token: nothing waits for it, so a forged one
// misleads only its sender.
type FollowCursor struct {
	// Positions has, for each region and for the strong log, the one up to which that origin's entries have been given.
	Positions [hlc.Regions + 1]uint64
	// Epochs names the epoch of each region's stream that its position is in.
	Epochs [hlc.Regions]EpochTag
}

// EpochTag is enough of an epoch's name to tell it from the few others that a stream remembers.
type EpochTag [3]byte

// TagOf returns an epoch's tag.
func TagOf(epoch hlc.Timestamp) EpochTag {
	return EpochTag{byte(epoch >> 16), byte(epoch >> 8), byte(epoch)}
}

// Clients keep cursors, so another layout needs another first byte.
const (
	followCursorLayout = 1
	followCursorBytes  = 1 + 8*len(FollowCursor{}.Positions) + hlc.Regions*len(EpochTag{}) + crc32.Size
)

var cursorText = base64.RawURLEncoding.Strict()

// AppendText writes the cursor as clients see it. Its checksum covers the key.
func (c FollowCursor) AppendText(text, key []byte) []byte {
	packed := append(make([]byte, 0, followCursorBytes), followCursorLayout)
	for _, position := range c.Positions {
		packed = binary.BigEndian.AppendUint64(packed, position)
	}
	for _, tag := range c.Epochs {
		packed = append(packed, tag[:]...)
	}
	packed = binary.BigEndian.AppendUint32(packed, cursorChecksum(key, packed))
	return cursorText.AppendEncode(text, packed)
}

// ParseFollowCursor reads what AppendText wrote for the same key, or "0".
func ParseFollowCursor(text, key []byte) (c FollowCursor, ok bool) {
	if len(text) != cursorText.EncodedLen(followCursorBytes) {
		return c, string(text) == "0"
	}
	packed, err := cursorText.AppendDecode(nil, text)
	if err != nil || len(packed) != followCursorBytes || packed[0] != followCursorLayout {
		return c, false
	}
	rest := packed[1:]
	for origin := range c.Positions {
		c.Positions[origin] = binary.BigEndian.Uint64(rest)
		rest = rest[8:]
	}
	for region := range c.Epochs {
		c.Epochs[region] = EpochTag(rest)
		rest = rest[len(EpochTag{}):]
	}
	const checked = followCursorBytes - crc32.Size
	return c, binary.BigEndian.Uint32(packed[checked:]) == cursorChecksum(key, packed[:checked])
}

func cursorChecksum(key, packed []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, packed)
}
