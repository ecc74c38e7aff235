package command

import (
	"math"
	"strconv"
	"strings"
)

// Syntax describes a data command as Redis spells it.
type Syntax struct {
	Name string
	// Arity counts the words, name included. A negative number gives the least.
	Arity     int
	Operation Operation // options may turn it into a conditional one
	Summary   string
	// finish fills in the command from the words after the key.
	finish func(c *Command, words [][]byte) *Error
}

// Syntaxes lists every data command. It is read-only.
var Syntaxes = []Syntax{
	{"GET", 2, Get, "Read a value or a count", nil},
	{"MGET", -2, Get, "Read several values, each by itself", parseSeveral},
	{"SET", -3, Set, "Write a value; with NX, XX or IFEQ, only on that condition", parseSet},
	{"DEL", -2, Delete, "Delete keys, each by itself, and count those that existed", parseKeys},
	{"EXISTS", -2, Exists, "Count the keys that exist", parseKeys},
	{"TYPE", 2, Type, "Name a key's type", nil},
	{"SCAN", -2, Scan, "List the region's keys, a few at a time", parseScan},
	{"DELIFEQ", 3, DeleteIfEqual, "Delete a key if it has this value", parseValue},
	{"INCR", 2, Increment, "Add one to a count", parseStep(1)},
	{"DECR", 2, Increment, "Take one from a count", parseStep(-1)},
	{"INCRBY", 3, Increment, "Add to a count", parseIncrement},
	{"DECRBY", 3, Increment, "Take from a count", parseDecrement},
	{"INCREX", -2, IncrementBounded, "Change a count if it stays within bounds", parseBounded},
	{"HSET", -4, HashSet, "Write fields of a hash", parseHashSet},
	{"HGET", 3, HashGet, "Read a field of a hash", parseFields},
	{"HMGET", -3, HashGetMany, "Read several fields of a hash", parseFields},
	{"HGETALL", 2, HashGetAll, "Read a whole hash", nil},
	{"HDEL", -3, HashDelete, "Delete fields of a hash", parseFields},
	{"HINCRBY", 4, HashIncrement, "Add to a count in a hash", parseHashIncrement},
	{"HLEN", 2, HashLength, "Count the fields of a hash", nil},
	{"XADD", -5, ThreadAdd, "Add an entry to a thread", parseThreadAdd},
	{"XRANGE", -4, ThreadRange, "Read a thread's entries, oldest first", parseThreadRange},
	{"XREVRANGE", -4, ThreadRevRange, "Read a thread's entries, newest first", parseThreadRange},
	{"XLEN", 2, ThreadLength, "Count a thread's entries", nil},
}

var syntaxByName = func() map[string]*Syntax {
	byName := make(map[string]*Syntax)
	for index := range Syntaxes {
		byName[Syntaxes[index].Name] = &Syntaxes[index]
	}
	return byName
}()

// Errors that are worded as Redis words them.
var (
	ErrSyntax     = Errorf(Invalid, "syntax error")
	ErrNotInteger = Errorf(Invalid, "value is not an integer or out of range")
)

// WrongArity is the error for a command with too few or too many words.
func WrongArity(name string) *Error {
	return Errorf(Invalid, "wrong number of arguments for '%s' command", strings.ToLower(name))
}

// Parse reads a data command from its words, of which there is at least one.
// The result shares memory with them.
func Parse(words [][]byte) (Command, *Error) {
	var c Command
	err := c.Parse(words)
	return c, err
}

// Parse is the function of the same name, for a caller that reuses c.
func (c *Command) Parse(words [][]byte) *Error {
	var upper Keyword
	syntax := syntaxByName[string(upper.Of(words[0]))]
	if syntax == nil {
		return Errorf(Invalid, "unknown command '%.64s'; COMMAND DOCS lists what Tidemark supports", words[0])
	}
	if !FitsArity(len(words), syntax.Arity) {
		return WrongArity(syntax.Name)
	}
	if err := checkSizes(words[1], words[2:]); err != nil {
		return err
	}
	*c = Command{Operation: syntax.Operation, Key: words[1], Lower: math.MinInt64, Upper: math.MaxInt64}
	if syntax.finish == nil {
		return nil
	}
	return syntax.finish(c, words[2:])
}

// FitsArity reports whether a command of this arity may have count words.
func FitsArity(count, arity int) bool { return count == arity || arity < 0 && count >= -arity }

// Keyword is room for a word in upper case, so that matching one does not allocate.
type Keyword [20]byte

// Of returns word in upper case, or nothing if it is too long to be a keyword.
func (k *Keyword) Of(word []byte) []byte {
	if len(word) > len(k) {
		return nil
	}
	for index, letter := range word {
		if 'a' <= letter && letter <= 'z' {
			letter -= 'a' - 'A'
		}
		k[index] = letter
	}
	return k[:len(word)]
}

// ParseInteger accepts only the one way that Redis writes each number: no plus
// sign, no leading zero, no minus zero.
func ParseInteger(word []byte) (int64, *Error) {
	var canonical [20]byte
	if len(word) > len(canonical) {
		return 0, ErrNotInteger
	}
	number, err := strconv.ParseInt(string(word), 10, 64)
	if err != nil || string(strconv.AppendInt(canonical[:0], number, 10)) != string(word) {
		return 0, ErrNotInteger
	}
	return number, nil
}

func checkSizes(key []byte, arguments [][]byte) *Error {
	if len(key) > MaxKeyBytes {
		return Errorf(Invalid, "key is too large: %d bytes, and the limit is %d", len(key), MaxKeyBytes)
	}
	total := len(key)
	for _, argument := range arguments {
		if len(argument) > MaxValueBytes {
			return Errorf(Invalid, "value is too large: %d bytes, and the limit is %d", len(argument), MaxValueBytes)
		}
		total += len(argument)
	}
	if total > MaxCommandBytes {
		return Errorf(Invalid, "command is too large: %d bytes, and the limit is %d", total, MaxCommandBytes)
	}
	return nil
}

func unsupported(name string, option []byte, reason string) *Error {
	return Errorf(Invalid, "%s option '%s' is not supported: %s", name, option, reason)
}

// parseKeys leaves a command on one key as ordinary as any other.
func parseKeys(c *Command, words [][]byte) *Error {
	if len(words) == 0 {
		return nil
	}
	return parseSeveral(c, words)
}

func parseSeveral(c *Command, words [][]byte) *Error {
	if count := 1 + len(words); count > MaxKeys {
		return Errorf(Invalid, "too many keys: %d, and the limit is %d", count, MaxKeys)
	}
	for _, key := range words {
		if err := checkSizes(key, nil); err != nil {
			return err
		}
	}
	c.Several, c.Key, c.Arguments = true, nil, append([][]byte{c.Key}, words...)
	return nil
}

func parseValue(c *Command, words [][]byte) *Error {
	c.Arguments = words
	return nil
}

func parseSet(c *Command, words [][]byte) *Error {
	c.Arguments = words[:1:1]
	var upper Keyword
	for options := words[1:]; len(options) > 0; options = options[1:] {
		before := c.Operation
		switch string(upper.Of(options[0])) {
		case "NX":
			c.Operation = SetIfAbsent
		case "XX":
			c.Operation = SetIfPresent
		case "IFEQ":
			if len(options) < 2 {
				return ErrSyntax
			}
			options = options[1:]
			c.Operation, c.Arguments = SetIfEqual, append(c.Arguments, options[0])
		case "EX", "PX", "EXAT", "PXAT", "KEEPTTL":
			return unsupported("SET", options[0], "keys do not expire")
		case "GET", "IFNE", "IFDEQ", "IFDNE":
			return unsupported("SET", options[0], "the options are NX, XX and IFEQ")
		default:
			return ErrSyntax
		}
		if before != Set {
			return ErrSyntax
		}
	}
	return nil
}

func parseStep(change int64) func(*Command, [][]byte) *Error {
	return func(c *Command, _ [][]byte) *Error {
		c.Number = change
		return nil
	}
}

func parseIncrement(c *Command, words [][]byte) (err *Error) {
	c.Number, err = ParseInteger(words[0])
	return err
}

func parseDecrement(c *Command, words [][]byte) *Error {
	amount, err := ParseInteger(words[0])
	if amount == math.MinInt64 {
		return Errorf(Invalid, "decrement would overflow")
	}
	c.Number = -amount
	return err
}

func parseBounded(c *Command, words [][]byte) (err *Error) {
	c.Number = 1
	given := make(map[*int64]bool, 3)
	var upper Keyword
	for ; len(words) > 0; words = words[2:] {
		var target *int64
		switch string(upper.Of(words[0])) {
		case "BYINT":
			target = &c.Number
		case "LBOUND":
			target = &c.Lower
		case "UBOUND":
			target = &c.Upper
		case "BYFLOAT", "SATURATE", "EX", "PX", "EXAT", "PXAT", "PERSIST", "ENX":
			return unsupported("INCREX", words[0], "the options are BYINT, LBOUND and UBOUND")
		}
		if target == nil || given[target] || len(words) < 2 {
			return ErrSyntax
		}
		given[target] = true
		if *target, err = ParseInteger(words[1]); err != nil {
			return err
		}
	}
	if c.Lower > c.Upper {
		return Errorf(Invalid, "LBOUND can't be greater than UBOUND")
	}
	return nil
}

// takeFields makes words the arguments. Every stride'th one names a field.
func (c *Command) takeFields(words [][]byte, stride int) *Error {
	for index := 0; index < len(words); index += stride {
		if size := len(words[index]); size > MaxKeyBytes {
			return Errorf(Invalid, "field name is too large: %d bytes, and the limit is %d", size, MaxKeyBytes)
		}
	}
	c.Arguments = words
	return nil
}

func parseFields(c *Command, words [][]byte) *Error { return c.takeFields(words, 1) }

func parseHashSet(c *Command, words [][]byte) *Error {
	if len(words)%2 != 0 {
		return WrongArity("HSET")
	}
	return c.takeFields(words, 2)
}

func parseHashIncrement(c *Command, words [][]byte) *Error {
	if err := c.takeFields(words[:1], 1); err != nil {
		return err
	}
	return parseIncrement(c, words[1:])
}
