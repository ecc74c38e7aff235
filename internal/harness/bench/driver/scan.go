package driver

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Bounds on one reply. A node that passes them loses its connection.
const (
	maxReplyBytes    = 64 << 20
	maxReplyElements = 1 << 20
	maxReplyDepth    = 8
)

var errIncomplete = errors.New("the rest of the reply has not arrived")

// scanner decodes RESP2 in place. Unlike resp.Reader it never blocks and makes
// no garbage: a value points into the input, and lasts until the next scan.
type scanner struct {
	elements []resp.Value
}

// scan decodes the first reply of input and returns the bytes after it.
func (s *scanner) scan(input []byte) (value resp.Value, rest []byte, err error) {
	s.elements = s.elements[:0]
	rest, err = s.value(&value, input, 0)
	return value, rest, err
}

func (s *scanner) value(into *resp.Value, input []byte, depth int) (rest []byte, err error) {
	end := bytes.IndexByte(input, '\n')
	if end < 0 {
		return nil, errIncomplete
	}
	if end < 2 || depth > maxReplyDepth {
		return nil, resp.ErrProtocol
	}
	kind, line, rest := resp.Kind(input[0]), input[1:end-1], input[end+1:]
	*into = resp.Value{Kind: kind}
	if kind == resp.Simple || kind == resp.Error {
		into.Bytes = line
		return rest, nil
	}
	number, err := strconv.ParseInt(string(line), 10, 64)
	switch {
	case err != nil:
		return nil, resp.ErrProtocol
	case kind == resp.Integer:
		into.Integer = number
		return rest, nil
	case number < 0:
		into.Kind = resp.Nil
		return rest, nil
	case kind == resp.Bulk && number <= maxReplyBytes:
		if len(rest) < int(number)+2 {
			return nil, errIncomplete
		}
		into.Bytes = rest[:number]
		return rest[number+2:], nil
	case kind == resp.Array && number <= int64(maxReplyElements-len(s.elements)):
		// If this moves the arena, the outer arrays keep their places in the old one.
		start, count := len(s.elements), int(number)
		s.elements = slices.Grow(s.elements, count)[:start+count]
		into.Elements = s.elements[start:]
		for index := 0; index < count && err == nil; index++ {
			rest, err = s.value(&into.Elements[index], rest, depth+1)
		}
		return rest, err
	}
	return nil, resp.ErrProtocol
}
