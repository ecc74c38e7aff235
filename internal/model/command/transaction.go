package command

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A transaction travels as one Command, whose operation is WriteTransaction or ReadTransaction. Its Key chooses the
// shard and holds the ONCE id. Its first argument lists the watches, and each of the others is a step. Its Number is
// the least version that has all of those steps.
//
// Steps are stored parsed, so the parser is no part of the log's format. Each step and each watch names its own key,
// and all are of one slot. agreed/transaction.go says how they are run.

// MaxSteps bounds the commands of a transaction. One that names its key several times counts as so many.
const MaxSteps = 1000

// MaxKeys bounds the distinct keys of a transaction and its watches.
const MaxKeys = 128

// CrossSlot is the class of ErrCrossSlot.
const CrossSlot Class = "CROSSSLOT"

// ErrCrossSlot is worded as in Redis, since cluster clients look for it.
var ErrCrossSlot = Errorf(CrossSlot, "Keys in request don't hash to the same slot")

var (
	errTooManyKeys         = Errorf(Invalid, "a transaction and its WATCH may name only %d keys", MaxKeys)
	errTransactionTooLarge = Errorf(Invalid, "transaction is too large: the limits are %d commands, %d bytes and %d words",
		MaxSteps, MaxCommandBytes, MaxWords)
)

// Transaction is some steps that take effect together, unless a watched key has changed.
type Transaction struct {
	Watches []Watch
	steps   [][]byte
	keys    [][]byte
	sources map[string]bool // of its scripts
	size    transactionSize
	writes  bool
	least   version.Number
}

type transactionSize struct{ commands, bytes, words, sourceBytes int }

// Bytes returns about how much memory the steps take.
func (t *Transaction) Bytes() int { return t.size.bytes }

// Names reports whether a step names a key.
func (t *Transaction) Names(key []byte) bool {
	return slices.ContainsFunc(t.keys, func(named []byte) bool { return bytes.Equal(named, key) })
}

// Key returns the first that a step names, or nil.
func (t *Transaction) Key() []byte {
	if len(t.keys) == 0 {
		return nil
	}
	return t.keys[0]
}

// Add appends a copy of a step. It changes nothing if that would pass a limit.
func (t *Transaction) Add(step Step) *Error {
	encoded := step.encode()
	size := t.size
	size.commands += max(1, len(step.Commands))
	size.bytes += len(encoded)
	for _, c := range step.Commands {
		size.words += 1 + len(c.Arguments)
	}
	newSource := step.Script != nil && !t.sources[string(step.Script.Source)]
	if newSource {
		size.sourceBytes += len(step.Script.Source)
	}
	if step.Script != nil {
		size.words += len(step.Script.Arguments)
	}
	if size.sourceBytes > MaxScriptBytes {
		return errScriptsTooLarge
	}
	if size.commands > MaxSteps || size.bytes > MaxCommandBytes || size.words > MaxWords {
		return errTransactionTooLarge
	}
	t.size = size
	if newSource {
		if t.sources == nil {
			t.sources = map[string]bool{}
		}
		t.sources[string(step.Script.Source)] = true
	}
	t.steps = append(t.steps, encoded)
	t.writes = t.writes || step.Script != nil // see KeepOutOfLog
	for _, c := range step.Commands {
		if len(t.keys) == 0 || !bytes.Equal(c.Key, t.keys[len(t.keys)-1]) {
			t.keys = append(t.keys, bytes.Clone(c.Key))
		}
		t.writes = t.writes || c.Operation.Writes()
		t.least = max(t.least, c.LeastVersion())
	}
	return nil
}

// Command returns the transaction as it is sent to the core.
func (t *Transaction) Command() (Command, *Error) {
	keys := slices.Clone(t.keys)
	var watches wire.Writer
	for _, watch := range t.Watches {
		keys = append(keys, watch.Key)
		watches.Blob(watch.Key)
		watches.Blob(watch.State)
	}
	if err := CheckTogether(keys); err != nil {
		return Command{}, err
	}
	c := Command{Operation: ReadTransaction, Number: int64(t.least)}
	if t.writes {
		c.Operation = WriteTransaction
	}
	if len(keys) > 0 {
		c.Key = keys[0]
	}
	c.Arguments = append([][]byte{watches.Bytes}, t.steps...)
	return c, nil
}

// CheckTogether refuses keys that no one transaction may use. They may repeat.
func CheckTogether(keys [][]byte) *Error {
	if !inOneSlot(keys) {
		return ErrCrossSlot
	}
	var distinct [][]byte
	for _, key := range keys {
		if distinct = including(distinct, key); len(distinct) > MaxKeys {
			return errTooManyKeys
		}
	}
	return nil
}

func including(keys [][]byte, key []byte) [][]byte {
	if slices.ContainsFunc(keys, func(held []byte) bool { return bytes.Equal(held, key) }) {
		return keys
	}
	return append(keys, key)
}

// KeysNamed returns the distinct keys of some steps, in the order of their first use.
func KeysNamed(steps []Step) (keys [][]byte) {
	for _, step := range steps {
		for index := range step.Commands {
			keys = including(keys, step.Commands[index].Key)
		}
	}
	return keys
}

// KeysOf returns the distinct keys of a transaction and its watches, given its Steps. Its own Key is the first.
func (c *Command) KeysOf(steps []Step) [][]byte {
	keys := KeysNamed(steps)
	for _, watch := range c.Watches() {
		keys = including(keys, watch.Key)
	}
	return including(keys, c.Key)
}

// OtherKeys returns those of a transaction after its first, and nothing for any other command.
func (c *Command) OtherKeys() [][]byte {
	if !c.Operation.IsTransaction() {
		return nil
	}
	return c.KeysOf(c.Steps())[1:]
}

// IsTransaction reports whether the operation has steps.
func (o Operation) IsTransaction() bool { return o == WriteTransaction || o == ReadTransaction }

// Watches returns those of a transaction, and nothing for any other command.
func (c *Command) Watches() (watches []Watch) {
	if !c.Watching() {
		return nil
	}
	for r := wire.NewReader(c.Arguments[0]); r.More(); {
		watches = append(watches, Watch{Key: r.Blob(), State: r.Blob()})
	}
	return watches
}

// Watching reports whether the command is a transaction with a watch.
func (c *Command) Watching() bool { return c.Operation.IsTransaction() && len(c.Arguments[0]) > 0 }

// Identity returns the arguments by which a repeat under a ONCE id is recognized. Watches are left out, since a client
// that has lost its connection must watch again, and its first attempt may have changed the key.
func (c *Command) Identity() [][]byte {
	if c.Operation.IsTransaction() {
		return c.Arguments[1:]
	}
	return c.Arguments
}

// Steps returns those of a transaction. They share its memory.
func (c *Command) Steps() []Step {
	steps := make([]Step, max(0, len(c.Arguments)-1))
	for index := range steps {
		steps[index].decode(wire.NewReader(c.Arguments[1+index]))
	}
	return steps
}

// wellFormed reports whether Transaction.Command could have made a transaction that has been decoded.
func (c *Command) wellFormed() bool {
	if len(c.Arguments) == 0 {
		return false
	}
	var keys [][]byte
	commands := 0
	var step Step
	for _, encoded := range c.Arguments[1:] {
		stepReader := wire.NewReader(encoded)
		step.decode(stepReader)
		commands += max(1, len(step.Commands))
		if stepReader.Err() != nil || commands > MaxSteps || slices.ContainsFunc(step.Commands, c.cannotHold) {
			return false
		}
		for index := range step.Commands {
			keys = append(keys, step.Commands[index].Key)
		}
	}
	for _, watch := range c.Watches() {
		keys = append(keys, watch.Key)
	}
	if c.HasScript() && !c.Operation.Writes() { // see KeepOutOfLog
		return len(keys) == 0 && c.Number >= int64(version.Sixth)
	}
	return len(keys) == 0 || bytes.Equal(keys[0], c.Key) && CheckTogether(keys) == nil
}

func (c *Command) cannotHold(step Command) bool {
	writesInRead := step.Operation.Writes() && !c.Operation.Writes()
	watchInWrite := step.Operation == GetWatch && c.Operation.Writes()
	return writesInRead || watchInWrite || int64(step.LeastVersion()) > c.Number
}

// readEach returns the transaction that runs one read, which has no arguments, on each of some keys.
func readEach(operation Operation, keys [][]byte) (Command, *Error) {
	var t Transaction
	for _, key := range keys {
		if err := t.Add(Step{Commands: []Command{{Operation: operation, Key: key}}}); err != nil {
			return Command{}, err
		}
	}
	return t.Command()
}
