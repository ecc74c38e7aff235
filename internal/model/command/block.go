package command

import (
	"bytes"
	"time"
)

// A read that takes BLOCK has its cursor as its first argument. Its reply is an array that begins with the next cursor,
// may go on with integers, and ends with a list of what is new. core/node/block.go does the waiting.

// MaxBlock is the longest that a read may wait for something new.
const MaxBlock = time.Minute

var errBlock = Errorf(Invalid, "BLOCK must be 1 to %d milliseconds", MaxBlock.Milliseconds())

func (c *Command) takeBlock(word []byte) *Error {
	milliseconds, err := ParseInteger(word)
	if err != nil || milliseconds < 1 || milliseconds > MaxBlock.Milliseconds() {
		return errBlock
	}
	c.Block = time.Duration(milliseconds) * time.Millisecond
	return nil
}

// NothingNew reports whether the list in such a reply is empty, and if so returns the cursor.
func NothingNew(reply []byte) (cursor []byte, empty bool) {
	lineEnd := []byte("\r\n")
	_, rest, _ := bytes.Cut(reply, lineEnd) // the array's length
	_, rest, _ = bytes.Cut(rest, lineEnd)   // the cursor's
	cursor, rest, _ = bytes.Cut(rest, lineEnd)
	for len(rest) > 0 && rest[0] == ':' {
		_, rest, _ = bytes.Cut(rest, lineEnd)
	}
	return cursor, string(rest) == "*0\r\n"
}
