// Package scan owns the walk that SCAN makes through one shard's stored keys.
//
// Rows are in the order of their keys, so a place among them is a key, and too
// long for a cursor. The replica keeps it as a bookmark, and the cursor has its number.
package scan

import (
	"bytes"
	"strconv"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/evaluate"
	"github.com/quayside/tidemark/internal/resp"
	"github.com/quayside/tidemark/internal/table"
)

// A step ends early at either of these, whatever its COUNT.
const (
	mostExamined  = 10_000
	mostKeysBytes = 256 << 10
)

// Step is the work of one SCAN command.
type Step struct {
	// Next is where the following step starts, or empty after the last key.
	Next string

	pattern  []byte
	typeName string
	budget   int64
	found    int
	keys     []byte // as RESP
}

// NewStep copies what it needs of c, so that a step may outlast its request.
func NewStep(c *command.Command) *Step {
	return &Step{pattern: bytes.Clone(c.Arguments[0]), typeName: string(c.Arguments[1]), budget: min(max(c.Number, 1), mostExamined)}
}

// Take examines keys from a place on. It may run outside the core.
func (s *Step) Take(stored table.Stored, from string) {
	stored.Keys(from, func(key []byte, record *table.Record) bool {
		if s.budget == 0 || len(s.keys) >= mostKeysBytes {
			s.Next = table.Place(key, "")
			return false
		}
		s.budget--
		typeName := evaluate.TypeName(record)
		if typeName != "none" && (s.typeName == "" || s.typeName == typeName) && Matches(s.pattern, key) {
			s.keys = resp.AppendBulk(s.keys, key)
			s.found++
		}
		return true
	})
}

// Reply returns the command's reply.
func (s *Step) Reply(next command.Cursor) []byte {
	reply := resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.FormatUint(uint64(next), 10))
	return append(resp.AppendArray(reply, s.found), s.keys...)
}
