package command

import (
	"bytes"
	"math"
	"strconv"
)

// ErrNotFloat is worded as Redis words it.
var ErrNotFloat = Errorf(Invalid, "value is not a valid float")

// ParseScore reads a score, which may be infinite.
func ParseScore(word []byte) (float64, *Error) {
	score, err := strconv.ParseFloat(string(word), 64)
	if err != nil || math.IsNaN(score) || bytes.ContainsRune(word, '_') {
		return 0, ErrNotFloat
	}
	return score, nil
}

// Ordinal numbers the scores in order, without gaps. So a bound that leaves a score out is the next ordinal.
// Ordinals are stored.
type Ordinal int64

// OrdinalOf returns a score's ordinal. Both zeros have the same.
func OrdinalOf(score float64) Ordinal {
	magnitude := Ordinal(math.Float64bits(math.Abs(score)))
	if score < 0 {
		return -magnitude
	}
	return magnitude
}

// Score is the inverse of OrdinalOf.
func (o Ordinal) Score() float64 {
	if o < 0 {
		return -math.Float64frombits(uint64(-o))
	}
	return math.Float64frombits(uint64(o))
}

// Selection is the options of a read of a sorted set's range. A Command has it in its Number.
type Selection struct {
	Reverse, WithScores bool
	// Offset is how many members to pass over, and Count the most to give. Both are from zero to Unlimited.
	Offset, Count int
}

// Unlimited is more members than any key has.
const Unlimited = 1<<selectionBits - 1

// A Selection's Number has two flags, then the offset, then the count.
const (
	reverseFlag    = 1
	withScoresFlag = 2
	selectionBits  = 30
	offsetShift    = 2
	countShift     = offsetShift + selectionBits
)

func (s Selection) number() int64 {
	number := int64(s.Offset)<<offsetShift | int64(s.Count)<<countShift
	if s.Reverse {
		number |= reverseFlag
	}
	if s.WithScores {
		number |= withScoresFlag
	}
	return number
}

// Selection returns the options of a RangeByRank, a RangeByScore or a SortedPop.
func (c *Command) Selection() Selection {
	return Selection{
		Reverse:    c.Number&reverseFlag != 0,
		WithScores: c.Number&withScoresFlag != 0,
		Offset:     int(c.Number >> offsetShift & Unlimited),
		Count:      int(c.Number >> countShift & Unlimited),
	}
}
