package command

import "math"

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
