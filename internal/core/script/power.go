package script

import (
	"math"
	"math/big"
)

// Package math computes powers and logarithms differently on each processor, and may change them in any release.
// These use math/big, in which every operation is rounded exactly, with bits enough that the result nearly always is too.

const (
	wideBits    = 96
	seriesSteps = 600
)

var (
	logOfTwo = logNearOne(wide(2), 40)
	logOfTen = wideLog(10)
)

func wide(number float64) *big.Float { return new(big.Float).SetPrec(wideBits).SetFloat64(number) }

func narrow(number *big.Float) float64 {
	rounded, _ := number.Float64()
	return rounded
}

// logNearOne sums so many terms of 2·atanh((x-1)/(x+1)).
func logNearOne(x *big.Float, terms int) *big.Float {
	ratio := wide(0).Quo(wide(0).Sub(x, wide(1)), wide(0).Add(x, wide(1)))
	square := wide(0).Mul(ratio, ratio)
	sum, term := wide(0), wide(0)
	for index := range terms {
		sum.Add(sum, term.Quo(ratio, wide(float64(2*index+1))))
		ratio.Mul(ratio, square)
	}
	return sum.Add(sum, sum)
}

// wideLog takes a positive, finite number.
func wideLog(number float64) *big.Float {
	fraction, exponent := math.Frexp(number)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = 2*fraction, exponent-1
	}
	whole := wide(0).Mul(wide(float64(exponent)), logOfTwo)
	return whole.Add(whole, logNearOne(wide(fraction), 18))
}

func wideExponential(x *big.Float) float64 {
	doublings := math.Round(narrow(x) / math.Ln2)
	if math.Abs(doublings) > 1100 {
		return math.Max(0, math.Inf(x.Sign()))
	}
	rest := wide(0).Sub(x, wide(0).Mul(wide(doublings), logOfTwo))
	sum, term := wide(1), wide(1)
	for index := 1; index <= 20; index++ {
		term.Mul(term, rest)
		term.Quo(term, wide(float64(index)))
		sum.Add(sum, term)
	}
	return narrow(sum.SetMantExp(sum, int(doublings)))
}

// special reports whether the standard lists the results for a number, so that package math may be asked.
func special(number float64) bool { return number == 0 || math.IsInf(number, 0) || math.IsNaN(number) }

func (m *Meter) exponential(number float64) float64 {
	if special(number) {
		return math.Exp(number)
	}
	m.step(seriesSteps / 2)
	return wideExponential(wide(number))
}

func (m *Meter) logarithm(number float64, logOfBase *big.Float) float64 {
	if special(number) || number < 0 {
		return math.Log(number)
	}
	m.step(seriesSteps / 2)
	return narrow(wide(0).Quo(wideLog(number), logOfBase))
}

func (m *Meter) power(base, exponent float64) float64 {
	whole := exponent == math.Trunc(exponent)
	switch {
	case special(base), special(exponent):
		return math.Pow(base, exponent)
	case whole && math.Abs(exponent) <= 1100:
		m.step(40)
		return wholePower(base, int(exponent))
	case base < 0 && !whole:
		return math.NaN()
	}
	m.step(seriesSteps)
	size := wideExponential(wide(0).Mul(wide(exponent), wideLog(math.Abs(base))))
	if half := exponent / 2; base < 0 && half != math.Trunc(half) {
		return -size
	}
	return size
}

func wholePower(base float64, exponent int) float64 {
	result, square := wide(1), wide(base)
	for left := max(exponent, -exponent); left > 0; left /= 2 {
		if left%2 == 1 {
			result.Mul(result, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		result.Quo(wide(1), result)
	}
	return narrow(result)
}
