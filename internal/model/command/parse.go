package command

import (
	"math"
	"strconv"
	"strings"
)

// Errors that are worded as Redis words them.
var (
	ErrSyntax     = Errorf(Invalid, "syntax error")
	ErrNotInteger = Errorf(Invalid, "value is not an integer or out of range")
)

// errArity is WrongArity from a parser, which several names may share.
var errArity = Errorf(Invalid, "wrong number of arguments")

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
func (c *Command) Parse(words [][]byte) *Error { return c.ParseAs(SyntaxNamed(words[0]), words) }

// ParseAs is Parse for a caller that has looked up the first word.
func (c *Command) ParseAs(syntax *Syntax, words [][]byte) *Error {
	if syntax == nil {
		return unknownCommand(words[0])
	}
	if !FitsArity(len(words), syntax.Arity) {
		return WrongArity(syntax.Name)
	}
	if syntax.step != nil {
		return c.parseSoleStep(syntax, words)
	}
	if syntax.Operation == WriteTransaction {
		return c.parseAtomic(words[1:])
	}
	if err := checkSizes(words[1], words[2:]); err != nil {
		return err
	}
	*c = Command{Operation: syntax.Operation, Shape: syntax.Shape, Key: words[1],
		Lower: math.MinInt64, Upper: math.MaxInt64}
	if syntax.Keys == EveryWord {
		return c.takeKeys(words[1:])
	}
	if syntax.parse == nil {
		return nil
	}
	err := syntax.parse(c, words[2:])
	if err == errArity {
		return WrongArity(syntax.Name)
	}
	return err
}

func unknownCommand(name []byte) *Error {
	return Errorf(Invalid, "unknown command '%.64s'; COMMAND DOCS lists what Tidemark supports", name)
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

// takeKeys leaves a command on one key as ordinary as any other, unless its reply must be a list.
func (c *Command) takeKeys(keys [][]byte) (err *Error) {
	if len(keys) == 1 && c.Shape != ValueList {
		return nil
	}
	for _, key := range keys {
		if err := checkSizes(key, nil); err != nil {
			return err
		}
	}
	if c.Operation == GetWatch {
		*c, err = readEach(GetWatch, keys)
		return err
	}
	c.Several = true
	c.Key = nil
	c.Arguments = keys
	return nil
}
