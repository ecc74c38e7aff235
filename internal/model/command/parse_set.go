package command

import (
	"bytes"
	"math"
	"strings"
)

// Errors that are worded as Redis words them.
var (
	errBadBound    = Errorf(Invalid, "min or max is not a float")
	errLimitByRank = Errorf(Invalid,
		"syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
)

func checkMember(member []byte) *Error {
	if len(member) > MaxKeyBytes {
		return Errorf(Invalid, "member is too large: %d bytes, and the limit is %d", len(member), MaxKeyBytes)
	}
	return nil
}

func parseMembers(c *Command, words [][]byte) *Error {
	for _, member := range words {
		if err := checkMember(member); err != nil {
			return err
		}
	}
	c.Arguments = words
	return nil
}

func parseSortedAdd(c *Command, words [][]byte) *Error {
	conditions, words := takeConditions(words)
	if len(words) > 0 && strings.EqualFold(string(words[0]), "INCR") {
		return unsupported("ZADD", words[0], "use ZINCRBY")
	}
	switch {
	case len(words) == 0 || len(words)%2 != 0:
		return ErrSyntax
	case conditions.Has(IfAbsent | IfPresent):
		return Errorf(Invalid, "XX and NX options at the same time are not compatible")
	case conditions.Has(IfAbsent | IfGreater), conditions.Has(IfAbsent | IfLess), conditions.Has(IfGreater | IfLess):
		return Errorf(Invalid, "GT, LT, and/or NX options at the same time are not compatible")
	case conditions == CountsChanged:
		c.Operation = SortedChange
	case conditions != 0:
		c.Operation = SortedAddIf
	}
	c.Number = int64(conditions)
	for index := 0; index < len(words); index += 2 {
		if _, err := ParseScore(words[index]); err != nil {
			return err
		}
		if err := checkMember(words[index+1]); err != nil {
			return err
		}
	}
	c.Arguments = words
	return nil
}

func parseSortedIncrement(c *Command, words [][]byte) *Error {
	change, err := ParseScore(words[0])
	if err != nil {
		return err
	}
	c.Number = int64(math.Float64bits(change))
	return parseMembers(c, words[1:])
}

// parseScoreBound moves a bound inward by one ordinal if it begins with a parenthesis.
func parseScoreBound(word []byte, inward Ordinal) (int64, *Error) {
	word, exclusive := bytes.CutPrefix(word, []byte("("))
	score, err := ParseScore(word)
	if err != nil {
		return 0, errBadBound
	}
	if exclusive {
		return int64(OrdinalOf(score) + inward), nil
	}
	return int64(OrdinalOf(score)), nil
}

func (c *Command) takeScoreBounds(least, most []byte) (err *Error) {
	c.Lower, err = parseScoreBound(least, 1)
	if err == nil {
		c.Upper, err = parseScoreBound(most, -1)
	}
	return err
}

func (c *Command) takeRanks(first, last []byte) (err *Error) {
	c.Lower, err = ParseInteger(first)
	if err == nil {
		c.Upper, err = ParseInteger(last)
	}
	return err
}

func parseScoreBounds(c *Command, words [][]byte) *Error {
	return c.takeScoreBounds(words[0], words[1])
}

func parsePop(highest bool) func(*Command, [][]byte) *Error {
	return func(c *Command, words [][]byte) *Error {
		selection := Selection{Reverse: highest, WithScores: true, Count: 1}
		c.Shape = ScoredMember
		if len(words) > 1 {
			return ErrSyntax
		}
		if len(words) == 1 {
			count, err := ParseInteger(words[0])
			if err != nil || count < 0 {
				return Errorf(Invalid, "value is out of range, must be positive")
			}
			selection.Count = int(min(count, Unlimited))
			c.Shape = ScoredList
		}
		c.Number = selection.number()
		return nil
	}
}

// rangeSyntax is what a command's name says of the range that it reads.
type rangeSyntax struct {
	reverse bool
	general bool // it takes REV and BYSCORE
}

func (s rangeSyntax) parse(c *Command, words [][]byte) *Error {
	selection, limited, err := s.parseOptions(c, words[2:])
	if err != nil {
		return err
	}
	if selection.WithScores {
		c.Shape = ScoredList
	}
	c.Number = selection.number()
	switch {
	case c.Operation == RangeByRank && limited:
		return errLimitByRank
	case c.Operation == RangeByRank:
		return c.takeRanks(words[0], words[1])
	case selection.Reverse:
		return c.takeScoreBounds(words[1], words[0])
	}
	return c.takeScoreBounds(words[0], words[1])
}

func (s rangeSyntax) parseOptions(c *Command, words [][]byte) (selection Selection, limited bool, err *Error) {
	selection = Selection{Reverse: s.reverse, Count: Unlimited}
	for ; len(words) > 0 && err == nil; words = words[1:] {
		var upper Keyword
		option := string(upper.Of(words[0]))
		switch {
		case option == "WITHSCORES":
			selection.WithScores = true
		case option == "LIMIT" && len(words) > 2:
			limited, err = selection.takeLimit(words[1], words[2])
			words = words[2:]
		case option == "REV" && s.general && !selection.Reverse:
			selection.Reverse = true
		case option == "BYSCORE" && s.general && c.Operation == RangeByRank:
			c.Operation = RangeByScore
		case option == "BYLEX" && s.general:
			err = unsupported("ZRANGE", words[0], "a range is by rank or by score")
		default:
			err = ErrSyntax
		}
	}
	return selection, limited, err
}

// takeLimit follows Redis: a negative offset gives nothing, a negative count gives all, and -1 is no limit at all.
func (s *Selection) takeLimit(offsetWord, countWord []byte) (limited bool, err *Error) {
	offset, err := ParseInteger(offsetWord)
	if err != nil {
		return false, err
	}
	count, err := ParseInteger(countWord)
	s.Offset = int(min(uint64(offset), Unlimited))
	s.Count = int(min(uint64(count), Unlimited))
	return count != -1, err
}
