package command

import "github.com/quayside/tidemark/internal/model/keytype"

// Operation says what a command does. All that is known of one, but for its meaning, is in its row in table.go.
type Operation uint8

// row describes an operation.
type row struct {
	// version is the least version of the formats that has the operation. It is zero for a number that is not in use.
	version   uint8
	keyType   keytype.Type // None if it acts on any
	flags     flags
	arguments argumentCount
	operands  operands
	// syntaxes are the commands that clients send for it.
	syntaxes []Syntax
}

// flags are an operation's properties. With none it is a read of one key, which takes the right to read.
type flags uint16

const (
	writes      flags = 1 << iota // see Writes
	conditional                   // see Conditional
	blind                         // the opposite of Reveals
	anyType                       // see Accepts
	spansShard                    // see SpansShard
	weakOnly                      // see WeakOnly
	removes                       // see Request.OnlyRemoves
)

// operands are the fields of a Command that are encoded only for the operations that use them.
type operands uint8

const (
	bounds     operands = 1 << iota // Lower and Upper
	cursor                          // Cursor
	entryRange                      // First and Last
	lifetime                        // Lifetime
	wait                            // Block
)

// argumentCount says how many Arguments a Command has: so many groups of a size, or if they repeat, one or more.
type argumentCount struct {
	size    uint8
	repeats bool
}

var (
	one   = argumentCount{size: 1}
	two   = argumentCount{size: 2}
	some  = argumentCount{size: 1, repeats: true}
	pairs = argumentCount{size: 2, repeats: true}
)

func (a argumentCount) allows(count int) bool {
	if a.repeats {
		return count > 0 && count%int(a.size) == 0
	}
	return count == int(a.size)
}

// Operations lists every operation.
func Operations() []Operation {
	var all []Operation
	for number := range table {
		if operation := Operation(number); operation.known() {
			all = append(all, operation)
		}
	}
	return all
}

func (o Operation) known() bool { return table[o].version != 0 }

func (o Operation) has(flag flags) bool { return table[o].flags&flag != 0 }

// Name returns that of the first command which has the operation, if any has.
func (o Operation) Name() string {
	if o.IsTransaction() {
		return "EXEC"
	}
	if len(table[o].syntaxes) == 0 {
		return ""
	}
	return table[o].syntaxes[0].Name
}

// Writes reports whether the operation can change its key.
func (o Operation) Writes() bool { return o.has(writes) }

// Reveals reports whether the operation's reply can tell more than whether something existed.
func (o Operation) Reveals() bool { return !o.has(blind) }

// Conditional reports whether the operation is judged on the agreed state, and
// so exists only at the strong level. Transactions, watches and RESERVED are, even if they only read.
func (o Operation) Conditional() bool { return o.has(conditional) }

// SpansShard reports whether the operation reads a shard's keys. Its own key only chooses the shard.
func (o Operation) SpansShard() bool { return o.has(spansShard) }

// WeakOnly reports whether the operation exists only at the causal and eventual levels.
func (o Operation) WeakOnly() bool { return o.has(weakOnly) }

// ImportsDeadlines reports whether the operation gives a key the deadlines that it has in a backup.
func (o Operation) ImportsDeadlines() bool { return o == ImportDeadline || o == ImportParts }

// ImportsCells reports whether the operation writes a backup's cells.
func (o Operation) ImportsCells() bool { return o == Import || o == ImportMembers }

// MembersCounted returns how many members a write names, if its reply counts those that it found or did not. A set's
// members are its value, so a user who may not read gets this in place of that reply.
func (c *Command) MembersCounted() (named int, counts bool) {
	switch c.Operation {
	case MemberAdd, MemberRemove, SortedRemove:
		return len(c.Arguments), true
	case SortedAdd:
		return len(c.Arguments) / 2, true
	}
	return 0, false
}

// KeyType returns the type that the operation belongs to, or None if it belongs to them all.
func (o Operation) KeyType() keytype.Type { return table[o].keyType }

// Accepts reports whether the operation may act on a key that now has this type. If not, it gets WRONGTYPE.
func (o Operation) Accepts(held keytype.Type) bool {
	own := o.KeyType()
	return held == own || held == keytype.None || own == keytype.None || o.has(anyType)
}
