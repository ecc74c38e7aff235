package command

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// ErrFollowCursor refuses a cursor that XFOLLOW did not give for the key.
var ErrFollowCursor = Errorf(Invalid, "invalid cursor; send 0, or a cursor that XFOLLOW gave for this key")

// ErrBehindCursor is from a copy that has yet to receive writes on which a cursor rests. They are usually on their way.
var ErrBehindCursor = Errorf(Behind, "this node is behind the cursor, and cannot tell which entries it has passed; retry, or ask another node")

const cursorOrigins = hlc.Regions + 1

// FollowCursor says how much of a Redis stream has been given. It is no token: nothing waits for it, so a forged one
// misleads only its sender.
type FollowCursor struct {
	// Positions has, for each region and for the strong log, the one up to which that origin's entries have been given.
	Positions [cursorOrigins]uint64
	// Reach is how much of each region's stream the positions rest on, and Epochs names the epoch that had that much.
	Reach  hlc.Vector
	Epochs [hlc.Regions]EpochTag
	// Strays is the low byte of the count of lost writes that had come back to the shard.
	Strays byte
	// Detailed is false before version.Fourth. The text then has no Strays, and no Reach beyond the positions.
	Detailed bool
	// Skipped is zero before version.Leases.
	Skipped SkippedEntries
}

// SkippedEntries has, for each origin, the position of the last entry that a cursor passed while expiry hid it, or zero.
type SkippedEntries [cursorOrigins]uint64

// origins has a bit for each origin that has such an entry.
func (s *SkippedEntries) origins() (mask byte) {
	for origin, position := range s {
		if position != 0 {
			mask |= 1 << origin
		}
	}
	return mask
}

// set gives some origins one position, and the rest none. To raise a position is safe, but can have the cursor refused needlessly.
func (s *SkippedEntries) set(origins byte, position uint64) {
	for origin := range s {
		s[origin] = position * uint64(origins>>origin&1)
	}
}

// EpochTag is enough of an epoch's name to tell it from the few others that a stream remembers.
type EpochTag [3]byte

// TagOf returns the tag of an epoch that follows so many others. In a detailed cursor it begins with that number.
func (c *FollowCursor) TagOf(epoch hlc.Timestamp, number int) EpochTag {
	if c.Detailed {
		return EpochTag{byte(number), byte(epoch >> 8), byte(epoch)}
	}
	return EpochTag{byte(epoch >> 16), byte(epoch >> 8), byte(epoch)}
}

// MayFollow reports whether the cursor's epoch in a region may come after the one with a number.
func (c *FollowCursor) MayFollow(region, number int) bool {
	return !c.Detailed || int8(c.Epochs[region][0]-byte(number)) > 0
}

// StampOf returns the time of an origin's position.
func (c *FollowCursor) StampOf(origin int) hlc.Timestamp {
	return hlc.Timestamp(c.Positions[origin] / cursorOrigins)
}

// The usual text has two bytes for a reach: a power of two, and how many steps of that size it is beyond its position.
const stepBits = 10

func (c *FollowCursor) stepOf(region int) (power int) {
	return max(0, bits.Len64(uint64(c.Reach[region]-c.StampOf(region)))-(stepBits-1))
}

// RaiseReach takes a region's reach up to its position and to a time. FitText must follow.
func (c *FollowCursor) RaiseReach(region int, to hlc.Timestamp) {
	if c.Detailed {
		c.Reach[region] = max(c.Reach[region], to, c.StampOf(region))
	} else {
		c.Reach[region] = c.StampOf(region)
	}
}

// roundedReach returns the next times that two bytes can hold. That adds under 0.4% of a reach's distance from its position.
func (c FollowCursor) roundedReach() hlc.Vector {
	for region := range c.Reach {
		c.RaiseReach(region, 0)
		reach := &c.Reach[region]
		for step := hlc.Timestamp(1) << c.stepOf(region); *reach%step != 0; step = 1 << c.stepOf(region) {
			*reach += step - *reach%step
		}
	}
	return c.Reach
}

// FitText rounds the reach up if no form of the text can hold it as it is. That is safe, but a reach
// that then passes the end of its epoch looks like a lost write.
func (c *FollowCursor) FitText() {
	if c.Fits() {
		return
	}
	c.Skipped.set(c.Skipped.origins(), slices.Max(c.Skipped[:]))
	if c.Fits() {
		return
	}
	c.Reach = c.roundedReach()
	if !c.Fits() {
		c.Skipped.set(c.Skipped.origins(), slices.Max(c.Positions[:])) // which takes no room
	}
}

// Fits reports whether some form of the text can hold the reach as it is.
func (c *FollowCursor) Fits() bool {
	return (c.Skipped.origins() == 0 && c.roundedReach() == c.Reach) || c.exactTimes() != nil
}

// cursorLayout is a form of the text. Clients keep cursors, so another form needs another first byte.
// The upper half of that has the origins of any skipped entries.
type cursorLayout struct {
	first                              byte
	positionBytes, checksumBytes, size int
}

var (
	plainLayout    = cursorLayout{first: 1, positionBytes: 8, checksumBytes: 4, size: 46}
	detailedLayout = cursorLayout{first: 2, positionBytes: 7, checksumBytes: 3, size: 48}
	exactLayout    = cursorLayout{first: 3, checksumBytes: 3, size: 48} // see exactTimes
	cursorText     = base64.RawURLEncoding.Strict()
)

// AppendText writes the cursor as clients see it. Its checksum covers the key.
func (c FollowCursor) AppendText(text, key []byte) []byte {
	layout := plainLayout
	if c.Detailed && slices.Max(c.Positions[:])>>(8*detailedLayout.positionBytes) == 0 {
		layout = detailedLayout
		c.FitText()
		if (c.Reach != c.roundedReach() || c.Skipped.origins() != 0) && c.exactTimes() != nil {
			layout = exactLayout
		}
	}
	packed := append(make([]byte, 0, 48), layout.first|c.Skipped.origins()<<4)
	for _, position := range c.Positions {
		packed = appendLowBytes(packed, position, layout.positionBytes)
	}
	for _, tag := range c.Epochs {
		packed = append(packed, tag[:]...)
	}
	if layout == detailedLayout {
		for region := range c.Reach {
			power := c.stepOf(region)
			steps := c.Reach[region]>>power - c.StampOf(region)>>power
			packed = binary.BigEndian.AppendUint16(packed, uint16(power)<<stepBits|uint16(steps))
		}
		packed = append(packed, c.Strays)
	} else if layout == exactLayout {
		packed = append(append(packed, c.exactTimes()...), c.Strays)
	}
	return cursorText.AppendEncode(text, append(packed, layout.checksum(key, packed)...))
}

// ParseFollowCursor reads what AppendText wrote for the same key, or "0".
func ParseFollowCursor(text, key []byte) (c FollowCursor, ok bool) {
	layout := plainLayout
	if c.Detailed = len(text) == cursorText.EncodedLen(detailedLayout.size); c.Detailed {
		layout = detailedLayout
	}
	if len(text) != cursorText.EncodedLen(layout.size) {
		return c, string(text) == "0"
	}
	packed, err := cursorText.AppendDecode(nil, text)
	if c.Detailed && len(packed) > 0 && packed[0]%16 == exactLayout.first {
		layout = exactLayout
	}
	if err != nil || len(packed) != layout.size || packed[0]%16 != layout.first {
		return c, false
	}
	skipped := packed[0] >> 4
	rest := packed[1:]
	take := func(count int) (number uint64) {
		for _, next := range rest[:count] {
			number = number<<8 | uint64(next)
		}
		rest = rest[count:]
		return number
	}
	for origin := range c.Positions {
		c.Positions[origin] = take(layout.positionBytes)
	}
	for region := range c.Epochs {
		c.Epochs[region], c.Reach[region] = EpochTag(rest), c.StampOf(region)
		rest = rest[len(EpochTag{}):]
	}
	if layout == detailedLayout {
		for region, reach := range c.Reach {
			beyond := hlc.Timestamp(take(2))
			power, steps := beyond>>stepBits, beyond%(1<<stepBits)
			c.Reach[region] = min((reach>>power+steps)<<power, hlc.Max)
		}
		c.Strays = byte(take(1))
	} else if layout == exactLayout {
		c.setExactTimes(rest[:exactTimesBytes], skipped)
		rest = rest[exactTimesBytes:]
		c.Strays = byte(take(1))
	}
	if layout != exactLayout {
		c.Skipped.set(skipped, slices.Max(c.Positions[:]))
	}
	return c, bytes.Equal(rest, layout.checksum(key, packed[:len(packed)-len(rest)]))
}

func (l cursorLayout) checksum(key, packed []byte) []byte {
	sum := crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, packed)
	return appendLowBytes(nil, uint64(sum), l.checksumBytes)
}

func appendLowBytes(packed []byte, number uint64, count int) []byte {
	var whole [8]byte
	binary.BigEndian.PutUint64(whole[:], number)
	return append(packed, whole[len(whole)-count:]...)
}
