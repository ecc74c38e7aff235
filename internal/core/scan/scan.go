// Package scan owns the walks that SCAN and CHANGES make through one shard's stored keys, and through its changes.
//
// Rows are in the order of their keys, so a place among them is a key, and too
// long for SCAN's cursor. The replica keeps it as a bookmark, and the cursor has its number.
package scan

import (
	"bytes"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A step ends early at any of these, whatever its COUNT. It always examines one key.
const (
	mostExamined  = 10_000
	mostKeysBytes = 256 << 10
	mostUnsettled = 64
	maxStepCost   = 10 * time.Millisecond
)

// About how long each thing takes. A step goes by these and reads no clock, so that a simulation repeats.
const (
	rowByteCost     = time.Nanosecond
	patternByteCost = 5 * time.Nanosecond
	changeCost      = 20 * time.Nanosecond
	seekCost        = 20 * time.Microsecond // to get past a collection's elements, or other prefixes
)

// Step is the work of one SCAN command, or a part of that of CHANGES.
type Step struct {
	// Next is where the following step starts, or empty after the last key.
	Next string
	// Overdue is the time up to which deadlines are. Unsettled is the keys that match, but may not be shown as they are
	// stored. They are left to the caller, who must Add each.
	Overdue   hlc.Timestamp
	Unsettled [][]byte

	// hints says that the caller will read each key, so that one which may turn out to be missing is found at once.
	hints     bool
	pattern   []byte
	starts    [][]byte // every key that is wanted begins with one of these
	typeName  string
	budget    int64 // of keys to examine
	mostFound int
	cost      time.Duration
	found     int
	keys      []byte   // as RESP
	names     [][]byte // the same keys, for Revise
}

// NewStep copies what it needs of c, so that a step may outlast its request.
func NewStep(c *command.Command) *Step {
	s := &Step{pattern: bytes.Clone(c.Arguments[0]), typeName: string(c.Arguments[1]), mostFound: mostExamined}
	s.budget = min(max(c.Number, 1), mostExamined)
	s.starts = [][]byte{prefixes.OfPattern(s.pattern)}
	return s
}

func (s *Step) full() bool {
	return s.budget == 0 || s.found == s.mostFound || len(s.keys) >= mostKeysBytes || s.cost >= maxStepCost ||
		len(s.Unsettled) == mostUnsettled
}

// Take examines keys from a place on. It may run outside the core.
//
// It passes over, uncounted, the keys that lack the pattern's literal prefix. The user may have no right to those,
// and could otherwise count them by the steps that they take.
func (s *Step) Take(stored table.Stored, from string) {
	for again := len(s.starts) > 0; again; {
		again = false
		stored.Keys(from, func(key []byte, record *table.Record) bool {
			if next := s.skipFrom(key); next != "" {
				from, again = next, true
				return false
			}
			if s.full() {
				s.Next = table.Place(key, "")
				return false
			}
			s.budget--
			if stored.Folds() {
				s.cost += seekCost
			}
			s.examine(key, record)
			return true
		})
		if s.cost += seekCost; again && s.cost >= maxStepCost {
			s.Next = from
			return
		}
	}
}

// skipFrom returns the first place after a key at which a wanted one can be, or nothing if that key is wanted itself.
func (s *Step) skipFrom(key []byte) (next string) {
	for _, start := range s.starts {
		if bytes.HasPrefix(key, start) {
			return ""
		}
	}
	for _, start := range s.starts {
		if place := table.Place(nextWithPrefix(key, start), ""); next == "" || place < next {
			next = place
		}
	}
	return next
}

// nextWithPrefix returns the first possible key with a prefix that comes after a key without it. Keys sort by length first.
func nextWithPrefix(key, prefix []byte) []byte {
	length := len(key)
	if bytes.Compare(key, prefix) > 0 {
		length++
	}
	next := make([]byte, max(length, len(prefix)))
	copy(next, prefix)
	return next
}

func (s *Step) examine(key []byte, record *table.Record) {
	valueBytes := record.Size() - record.LiveBytes()
	s.cost += time.Duration(len(key)+valueBytes) * rowByteCost
	if record.Elements() > 0 {
		s.cost += seekCost
	}
	switch {
	case !s.hints && evaluate.Unsettled(record, s.Overdue):
		if s.matches(key) {
			s.Unsettled = append(s.Unsettled, bytes.Clone(key))
		}
	case s.wantsType(record):
		s.match(key)
	}
}

// Add decides on one of Unsettled, given its present state.
func (s *Step) Add(key []byte, record *table.Record) {
	if s.wantsType(record) {
		s.match(key)
	}
}

func (s *Step) wantsType(record *table.Record) bool {
	held := evaluate.TypeOf(record)
	return held != keytype.None && (s.typeName == "" || s.typeName == held.String())
}

func (s *Step) matches(key []byte) bool {
	matched, work := Matches(s.pattern, key)
	s.cost += time.Duration(work) * patternByteCost
	return matched
}

func (s *Step) match(key []byte) {
	if s.matches(key) {
		s.list(key)
	}
}

func (s *Step) list(key []byte) {
	s.keys = resp.AppendBulk(s.keys, key)
	s.found++
	end := len(s.keys) - len("\r\n")
	s.names = append(s.names, s.keys[end-len(key):end])
}

// Revise decides again on the keys that have been found, since a key's stored state may be some seconds old.
// Changed returns its present state, or nil if that is the stored one. It may add to Unsettled.
func (s *Step) Revise(changed func(key []byte) *table.Record) {
	found := s.names
	s.keys, s.names, s.found = make([]byte, 0, len(s.keys)), nil, 0
	for _, key := range found {
		switch record := changed(key); {
		case record != nil && evaluate.Unsettled(record, s.Overdue):
			s.Unsettled = append(s.Unsettled, key)
		case record == nil || s.wantsType(record):
			s.list(key)
		}
	}
}

// Reply returns the command's reply.
func (s *Step) Reply(next command.Cursor) []byte {
	return append(resp.AppendArray(startReply(next), s.found), s.keys...)
}

// CountReply returns the reply for command.CountOnly.
func CountReply(next command.Cursor, keys int64) []byte {
	return resp.AppendInteger(startReply(next), keys)
}

func startReply(next command.Cursor) []byte {
	return resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.FormatUint(uint64(next), 10))
}
