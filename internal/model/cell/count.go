package cell

import (
	"bytes"
	"math/big"
	"math/bits"
	"strconv"
)

// Concurrent increments can each fit in 64 bits though their sum does not, and so can one origin's running total. So totals
// are kept in 128 bits, and a reader gets the true sum. One that is out of range is then a string that no increment accepts.
// The tallies from before version.Sixth have only 64 bits, and go on wrapping round together with the value.

// wide is a signed integer of 128 bits.
type wide struct{ high, low uint64 }

func widen(number int64) wide { return wide{uint64(number >> 63), uint64(number)} }

func (a wide) plus(b wide) wide {
	low, carry := bits.Add64(a.low, b.low, 0)
	return wide{a.high + b.high + carry, low}
}

func (a wide) minus(b wide) wide {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	return wide{a.high - b.high - borrow, low}
}

// split returns the number as amount + carry × 2⁶⁴.
func (a wide) split() (amount, carry int64) {
	return int64(a.low), int64(a.high) - int64(a.low)>>63
}

func (a wide) text() []byte {
	amount, carry := a.split()
	if carry == 0 {
		return strconv.AppendInt(nil, amount, 10)
	}
	number := big.NewInt(carry)
	return number.Lsh(number, 64).Add(number, big.NewInt(amount)).Append(nil, 10)
}

// parseWide reports false for text that is no integer of 128 bits.
func parseWide(text []byte) (wide, bool) {
	const longest = 40
	if len(text) > longest {
		return wide{}, false
	}
	number, ok := new(big.Int).SetString(string(text), 10)
	if !ok {
		return wide{}, false
	}
	high := new(big.Int).Rsh(number, 64)
	low := number.Sub(number, new(big.Int).Lsh(high, 64))
	return wide{uint64(high.Int64()), low.Uint64()}, high.IsInt64()
}

func (s *sum) wide() wide { return wide{uint64(s.amount>>63 + s.carry), uint64(s.amount)} }

// counts reports whether a tally's amounts are integers, and not scores.
func (k tallyKind) counts() bool { return k == counting || k == carrying }

// count reports false if the cell's value is not an integer.
func (c *Cell) count() (total wide, ok bool) {
	var base int64
	if c.present {
		if base, ok = parseCanonical(c.value); !ok {
			return total, false
		}
	}
	for index := range c.tallies {
		if t := &c.tallies[index]; t.kind == carrying {
			total = total.plus(t.total.wide()).minus(t.reset.wide())
		} else {
			base += t.total.amount - t.reset.amount
		}
	}
	return total.plus(widen(base)), true
}

// Integer returns the cell as a count. A cell with no value counts as zero. Of one that is out of range it gives the low 64 bits, and false.
func (c Cell) Integer() (count int64, ok bool) {
	total, ok := c.count()
	count, carry := total.split()
	return count, ok && carry == 0
}

// CountBeyond returns the text of how much more one count is than another, which may be out of range. It reports false if either is no count.
func (c Cell) CountBeyond(other Cell) (text []byte, ok bool) {
	ours, isCount := c.count()
	theirs, otherIsCount := other.count()
	return ours.minus(theirs).text(), isCount && otherIsCount
}

// parseCanonical accepts only the spelling that Redis does: no plus sign, no leading zero.
func parseCanonical(text []byte) (int64, bool) {
	var buffer [20]byte
	if len(text) > len(buffer) {
		return 0, false
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	return number, err == nil && bytes.Equal(strconv.AppendInt(buffer[:0], number, 10), text)
}

// Add returns the write that adds change to the count. A set's member is a count of zero, which keeps its kind of tally in every version.
func (c Cell) Add(by Author, change int64) Cell {
	if !by.Carries || change == 0 {
		own := c.ownTally(by, counting)
		own.total = sum{stamp: by.Stamp, amount: own.total.amount + change}
		return Cell{tallies: []tally{own}}
	}
	return c.addWide(by, widen(change))
}

// AddText is Add for a change that may be out of range, as a part of a backup's count can be. It reports false if that is no integer.
func (c Cell) AddText(by Author, text []byte) (written Cell, ok bool) {
	change, ok := parseWide(text)
	if amount, carry := change.split(); carry == 0 {
		return c.Add(by, amount), ok
	}
	return c.addWide(by, change), ok && by.Carries
}

func (c Cell) addWide(by Author, change wide) Cell {
	own := c.ownTally(by, carrying)
	amount, carry := own.total.wide().plus(change).split()
	own.total = sum{stamp: by.Stamp, amount: amount, carry: carry}
	return Cell{tallies: []tally{own}}
}
