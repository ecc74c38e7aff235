// Package command owns the vocabulary shared by the client front end and the
// protocol core: what a client may ask, at which level, and how it can fail.
//
// A Command that came from Parse is well formed, so the core never reports a
// syntax error. table.go lists the commands, and says how to add one.
package command

import (
	"fmt"
	"math"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
)

// Limits on what one request may carry.
const (
	MaxKeyBytes   = 1 << 10 // also the limit on the names of fields, and on a set's members
	MaxValueBytes = 1 << 20
	MaxOnceBytes  = 64
	MaxWords      = 1 << 16 // not counting its level, token and options
	// MaxCommandBytes bounds a command's arguments taken together, and so the
	// log entry that it becomes.
	MaxCommandBytes = 4 << 20
)

// Command is one operation on one key. Nobody changes its bytes once it is built.
type Command struct {
	Operation Operation
	// Several marks a command on a list of keys, such as MGET, which the server
	// splits before the core sees it. The keys are Arguments, and Key is empty.
	Several bool
	// Shape is only for the server that parsed the command, and is not encoded.
	Shape Shape
	// Sole is for that server too. It marks a transaction that was sent as its one step, and has that step's reply.
	Sole bool
	// OneSlot is for that server too. It marks an MGET whose keys a transaction could have written together.
	OneSlot      bool
	Key          []byte
	Arguments    [][]byte
	Number       int64
	Lower, Upper int64   // the least and greatest int64 when not given
	First, Last  EntryID // inclusive
	Cursor       Cursor
	Lifetime     Lifetime
	Block        time.Duration // how long to wait for something new; see block.go
}

// LeastVersion returns the first version of the formats in which the command can be stored or sent to another node.
func (c *Command) LeastVersion() version.Number {
	least := version.Number(table[c.Operation].version)
	if c.Operation.IsTransaction() {
		return max(least, version.Number(c.Number))
	}
	return least
}

// CheckVersion fails unless a version has the command. It may be called after a Decode that failed.
func (c *Command) CheckVersion(active version.Number) error {
	if !c.Operation.known() || c.LeastVersion() > active {
		return fmt.Errorf("version %d has no operation %d", active, c.Operation)
	}
	if c.Operation.IsTransaction() && !c.wellFormed() {
		return fmt.Errorf("version %d has no such transaction", active)
	}
	return nil
}

// Bounded reports whether an IncrementBounded was given a bound on the side towards which it moves.
func (c *Command) Bounded() bool {
	return c.Number < 0 && c.Lower != math.MinInt64 || c.Number > 0 && c.Upper != math.MaxInt64
}

// EntryID identifies a Redis stream entry. Clients see it as "Milliseconds-Sequence".
type EntryID struct{ Milliseconds, Sequence uint64 }
