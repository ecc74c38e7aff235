package command

import (
	"cmp"
	"math/big"
	"math/bits"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A cursor's text has no room for seven whole times, but most of them are equal or close. So its positions and reaches,
// and those of any skipped entries, are written in ascending order, as the digits of one number: which comes next, how many bits its gap from the last
// has, and those bits but the first.
const (
	exactTimesBytes = 34
	mostGapBits     = 56
)

// exactTimes returns that number, or nil if the times are too many and too far apart.
func (c *FollowCursor) exactTimes() []byte {
	times := slices.Clone(c.Positions[:])
	for region, reach := range c.Reach {
		times = append(times, max(uint64(reach)*cursorOrigins, c.Positions[region]))
	}
	for _, position := range c.Skipped {
		if position != 0 {
			times = append(times, position)
		}
	}
	if slices.Max(times)>>mostGapBits != 0 {
		return nil
	}
	var number, term big.Int
	scale := big.NewInt(1)
	put := func(digit, radix uint64) {
		number.Add(&number, term.Mul(term.SetUint64(digit), scale))
		scale.Mul(scale, term.SetUint64(radix))
	}
	for last := uint64(0); len(times) > 0; {
		next := slices.Index(times, slices.Min(times))
		gap := times[next] - last
		length := uint64(bits.Len64(gap))
		first := uint64(1) << length / 2
		put(uint64(next), uint64(len(times)))
		put(length, mostGapBits+1)
		put(gap-first, cmp.Or(first, 1))
		last += gap
		times = slices.Delete(times, next, next+1)
	}
	if number.BitLen() > 8*exactTimesBytes {
		return nil
	}
	return number.FillBytes(make([]byte, exactTimesBytes))
}

// setExactTimes is given the origins that have skipped entries.
func (c *FollowCursor) setExactTimes(packed []byte, skipped byte) {
	var reach [hlc.Regions]uint64
	var unset []*uint64
	for origin := range c.Positions {
		unset = append(unset, &c.Positions[origin])
	}
	for region := range reach {
		unset = append(unset, &reach[region])
	}
	for origin := range c.Skipped {
		if skipped&(1<<origin) != 0 {
			unset = append(unset, &c.Skipped[origin])
		}
	}
	number := new(big.Int).SetBytes(packed)
	var divisor, digit big.Int
	take := func(radix uint64) uint64 {
		number.QuoRem(number, divisor.SetUint64(radix), &digit)
		return digit.Uint64()
	}
	for last := uint64(0); len(unset) > 0; {
		next := int(take(uint64(len(unset))))
		first := uint64(1) << take(mostGapBits+1) / 2
		last += first + take(cmp.Or(first, 1))
		*unset[next] = last
		unset = slices.Delete(unset, next, next+1)
	}
	for region := range reach {
		c.Reach[region] = min(hlc.Timestamp(reach[region]/cursorOrigins), hlc.Max)
	}
}
