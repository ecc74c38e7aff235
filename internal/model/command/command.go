// Package command owns the vocabulary shared by the client front end and the
// protocol core: what a client may ask, at which level, and how it can fail.
//
// A Command that came from Parse is well formed, so the core never reports a
// syntax error.
package command

import "math"

// Limits on what one request may carry.
const (
	MaxKeyBytes   = 1 << 10 // also the limit on a cart's field names
	MaxValueBytes = 1 << 20
	MaxOnceBytes  = 64
	MaxKeys       = 1000
	// MaxCommandBytes bounds a command's arguments taken together, and so the
	// log entry that it becomes.
	MaxCommandBytes = 4 << 20
)

// Operation says what a command does. The numbers are stored in logs: add new
// ones at the end.
type Operation uint8

// The operations, with the fields of Command that each one uses.
const (
	Get Operation = iota + 1
	Exists
	Type
	HashGet     // Arguments: field
	HashGetMany // Arguments: fields
	HashGetAll
	HashLength
	ThreadRange    // First, Last, Number: most entries, or -1 for all
	ThreadRevRange // as ThreadRange; First is still the lower bound
	ThreadLength

	Set // Arguments: value
	Delete
	Increment     // Number: the change
	HashSet       // Arguments: field, value, ...
	HashDelete    // Arguments: fields
	HashIncrement // Arguments: field; Number: the change
	ThreadAdd     // Arguments: field, value, ...

	SetIfAbsent      // Arguments: value
	SetIfPresent     // Arguments: value
	SetIfEqual       // Arguments: value, expected
	DeleteIfEqual    // Arguments: expected
	IncrementBounded // Number: the change; Lower, Upper: inclusive bounds on the result

	Scan   // Key: any of the shard's; Cursor; Arguments: pattern, type or nothing; Number: keys to examine
	Import // Arguments: a cell's name, its value, ...; Number: a timestamp between earlier writes and the restore's
)

// Writes reports whether the operation can change its key.
func (o Operation) Writes() bool { return o >= Set && o != Scan }

// Replaces reports whether an unconditional write is meant to do away with what was there, and not to add to it.
func (o Operation) Replaces() bool { return o == Set || o == Delete || o == HashSet || o == HashDelete }

// Reveals reports whether the operation's reply can tell more than whether something existed.
func (o Operation) Reveals() bool {
	return !o.Replaces() && o != SetIfAbsent && o != SetIfPresent && o != ThreadAdd
}

// Conditional reports whether the operation is judged on the agreed state, and
// so exists only at the strong level.
func (o Operation) Conditional() bool { return SetIfAbsent <= o && o <= IncrementBounded }

// Command is one operation on one key. Nobody changes its bytes once it is built.
type Command struct {
	Operation Operation
	// Several marks MGET, or DEL or EXISTS of several keys, which the server
	// splits before the core sees them. The keys are Arguments, and Key is empty.
	Several      bool
	Key          []byte
	Arguments    [][]byte
	Number       int64
	Lower, Upper int64   // the least and greatest int64 when not given
	First, Last  EntryID // inclusive
	Cursor       Cursor
}

// Bounded reports whether an IncrementBounded was given a bound on the side towards which it moves.
func (c *Command) Bounded() bool {
	return c.Number < 0 && c.Lower != math.MinInt64 || c.Number > 0 && c.Upper != math.MaxInt64
}

// EntryID identifies a thread entry. Clients see it as "Milliseconds-Sequence".
type EntryID struct{ Milliseconds, Sequence uint64 }
