package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"
)

var (
	errEntryID  = Errorf(Invalid, "Invalid stream ID specified as stream command argument")
	lastEntryID = EntryID{math.MaxUint64, math.MaxUint64}
)

func parseRedisStreamAdd(c *Command, words [][]byte) *Error {
	if trim := trimOptions(words); len(trim) > 0 {
		c.Operation = RedisStreamAddAndTrim
		if err := parseRedisStreamTrim(c, trim); err != nil {
			return err
		}
		words = words[len(trim):]
	}
	if len(words) < 3 {
		return errArity
	}
	var upper Keyword
	switch string(upper.Of(words[0])) {
	case "*":
	case "NOMKSTREAM", "MAXLEN", "MINID", "LIMIT":
		return unsupported("XADD", words[0], "write XADD key [MAXLEN length|MINID id] * field value")
	default:
		return Errorf(Invalid, "XADD takes only * as its id, because ids must be unique across regions")
	}
	if len(words)%2 != 1 {
		return errArity
	}
	c.Arguments = words[1:]
	if c.takeFields(c.Arguments, 2) != nil {
		return errEntryField
	}
	return nil
}

// errEntryField leaves the command whole, since a script's XADD had no such limit before version.Sixth.
var errEntryField = Errorf(Invalid, "field name is too large: the limit is %d bytes", MaxKeyBytes)

// trimOptions returns the words that XTRIM would take, if those of an XADD begin with them. There are at least three.
func trimOptions(words [][]byte) [][]byte {
	var upper Keyword
	if strategy := string(upper.Of(words[0])); strategy != "MAXLEN" && strategy != "MINID" {
		return nil
	}
	end := 2
	if string(words[1]) == "~" || string(words[1]) == "=" {
		end++
	}
	if len(words) >= end+2 && string(upper.Of(words[end])) == "LIMIT" {
		end += 2
	}
	return words[:end]
}

// AppendBytes writes the id so that ids sort as their bytes do.
func (id EntryID) AppendBytes(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.Milliseconds), id.Sequence)
}

func parseRedisStreamFollow(c *Command, words [][]byte) *Error {
	if _, ok := ParseFollowCursor(words[0], c.Key); !ok {
		return ErrFollowCursor
	}
	c.Arguments = words[:1]
	c.Number = -1
	var upper Keyword
	for options := words[1:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 {
			return ErrSyntax
		}
		err := ErrSyntax
		switch string(upper.Of(options[0])) {
		case "COUNT":
			c.Number, err = parseAtLeast(1, "COUNT", options[1])
		case "BLOCK":
			err = c.takeBlock(options[1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func parseAtLeast(least int64, option string, word []byte) (int64, *Error) {
	number, err := ParseInteger(word)
	if err == nil && number < least {
		err = Errorf(Invalid, "The %s argument must be >= %d.", option, least)
	}
	return number, err
}

func parseRedisStreamDelete(c *Command, words [][]byte) *Error {
	c.Arguments = make([][]byte, len(words))
	for index, word := range words {
		id, err := parseEntryID(word, 0)
		if err != nil {
			return err
		}
		c.Arguments[index] = id.AppendBytes(make([]byte, 0, 16))
	}
	return nil
}

// parseRedisStreamTrim reads "MAXLEN|MINID [=|~] threshold [LIMIT count]". With ~ Redis may keep more, but need not.
func parseRedisStreamTrim(c *Command, words [][]byte) *Error {
	strategy, words := words[0], words[1:]
	roughly := string(words[0]) == "~"
	if len(words) > 1 && (roughly || string(words[0]) == "=") {
		words = words[1:]
	}
	var upper Keyword
	err := ErrSyntax
	switch string(upper.Of(strategy)) {
	case "MAXLEN":
		c.First = lastEntryID
		c.Number, err = parseAtLeast(0, "MAXLEN", words[0])
	case "MINID":
		c.First, err = parseEntryID(words[0], 0)
	}
	if err != nil || len(words) == 1 {
		return err
	}
	if len(words) != 3 || string(upper.Of(words[1])) != "LIMIT" {
		return ErrSyntax
	}
	limit, err := parseAtLeast(0, "LIMIT", words[2])
	if err == nil && !roughly {
		return Errorf(Invalid, "syntax error, LIMIT cannot be used without the special ~ option")
	}
	if limit > 0 {
		c.Upper = limit
	}
	return err
}

func parseRedisStreamRange(c *Command, words [][]byte) *Error {
	return c.takeRange(words[0], words[1], words[2:])
}

func parseRedisStreamRevRange(c *Command, words [][]byte) *Error {
	return c.takeRange(words[1], words[0], words[2:])
}

func (c *Command) takeRange(first, last []byte, options [][]byte) (err *Error) {
	if c.First, err = parseFirst(first); err != nil {
		return err
	}
	if c.Last, err = parseLast(last); err != nil {
		return err
	}
	c.Number = -1
	var upper Keyword
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || string(upper.Of(options[0])) != "COUNT" {
			return ErrSyntax
		}
		count, err := ParseInteger(options[1])
		if err != nil {
			return err
		}
		c.Number = max(count, 0)
	}
	return nil
}

// parseFirst returns the least id that a lower bound admits.
func parseFirst(word []byte) (EntryID, *Error) {
	id, exclusive, err := parseBound(word, 0)
	switch {
	case err != nil || !exclusive:
		return id, err
	case id == lastEntryID:
		return id, Errorf(Invalid, "invalid start ID for the interval")
	case id.Sequence == math.MaxUint64:
		return EntryID{id.Milliseconds + 1, 0}, nil
	}
	return EntryID{id.Milliseconds, id.Sequence + 1}, nil
}

// parseLast returns the greatest id that an upper bound admits.
func parseLast(word []byte) (EntryID, *Error) {
	id, exclusive, err := parseBound(word, math.MaxUint64)
	switch {
	case err != nil || !exclusive:
		return id, err
	case id == EntryID{}:
		return id, Errorf(Invalid, "invalid end ID for the interval")
	case id.Sequence == 0:
		return EntryID{id.Milliseconds - 1, math.MaxUint64}, nil
	}
	return EntryID{id.Milliseconds, id.Sequence - 1}, nil
}

// parseBound reads "-", "+", or an id that may lack its sequence and may follow a "(".
func parseBound(word []byte, missingSequence uint64) (id EntryID, exclusive bool, _ *Error) {
	switch string(word) {
	case "-":
		return EntryID{}, false, nil
	case "+":
		return lastEntryID, false, nil
	}
	word, exclusive = bytes.CutPrefix(word, []byte("("))
	id, err := parseEntryID(word, missingSequence)
	return id, exclusive, err
}

func parseEntryID(word []byte, missingSequence uint64) (id EntryID, _ *Error) {
	milliseconds, sequence, hasSequence := bytes.Cut(word, []byte("-"))
	id.Sequence = missingSequence
	var err error
	if id.Milliseconds, err = strconv.ParseUint(string(milliseconds), 10, 64); err == nil && hasSequence {
		id.Sequence, err = strconv.ParseUint(string(sequence), 10, 64)
	}
	if err != nil {
		return EntryID{}, errEntryID
	}
	return id, nil
}
