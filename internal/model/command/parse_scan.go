package command

import (
	"bytes"
	"strconv"

	"github.com/quayside/tidemark/internal/model/slot"
)

// Cursor is a scan's place: a slot of the shard that it has reached, and the
// number of a bookmark kept there, which is zero at the shard's start.
type Cursor uint64

// Bookmarks is how many numbers a bookmark can have. It keeps a cursor within
// 53 bits, since some clients hold it in a floating-point number.
const Bookmarks = 1 << 53 / slot.Count

// NewCursor returns the cursor with this slot and bookmark.
func NewCursor(slotNumber int, bookmark uint64) Cursor {
	return Cursor(bookmark*slot.Count + uint64(slotNumber))
}

// Slot returns the cursor's slot.
func (c Cursor) Slot() int { return int(c % slot.Count) }

// Bookmark returns the number of the cursor's bookmark.
func (c Cursor) Bookmark() uint64 { return uint64(c / slot.Count) }

// parseScan reads "SCAN cursor [MATCH pattern] [COUNT n] [TYPE type]".
func parseScan(c *Command, words [][]byte) (err *Error) {
	cursor, malformed := strconv.ParseUint(string(c.Key), 10, 64)
	if c.Cursor = Cursor(cursor); malformed != nil || c.Cursor.Bookmark() >= Bookmarks {
		return Errorf(Invalid, "invalid cursor")
	}
	c.Key, c.Number = slot.Key(c.Cursor.Slot()), 10
	pattern, typeName := []byte("*"), []byte(nil)
	for ; len(words) > 1; words = words[2:] {
		var upper Keyword
		switch value := words[1]; string(upper.Of(words[0])) {
		case "MATCH":
			pattern = value
			if err = checkPattern(pattern); err != nil {
				return err
			}
		case "TYPE":
			typeName = bytes.ToLower(value)
		case "COUNT":
			if c.Number, err = ParseInteger(value); err != nil {
				return err
			}
		default:
			return ErrSyntax
		}
	}
	if len(words) > 0 || c.Number < 1 {
		return ErrSyntax
	}
	c.Arguments = [][]byte{pattern, typeName}
	return nil
}

// CountOnly, as the Number of a SCAN at a shard's start, asks how many keys the shard has. The reply has that in place of the keys,
// unless the shard does not know. It is then that of an ordinary step. No client can send it.
const CountOnly = -1

func checkPattern(pattern []byte) *Error {
	if len(pattern) > MaxKeyBytes {
		return Errorf(Invalid, "pattern is too large: %d bytes, and the limit is %d", len(pattern), MaxKeyBytes)
	}
	return nil
}

// Pattern returns that of an operation which SpansShard.
func (c *Command) Pattern() []byte {
	if c.Operation == Changes {
		return c.Arguments[1]
	}
	return c.Arguments[0]
}
