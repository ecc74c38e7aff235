package script

import (
	"fmt"
	"math"
	"math/bits"

	lua "github.com/yuin/gopher-lua"
)

// mathLibrary takes from package math only the functions whose results IEEE 754 fixes. power.go has the others.
func mathLibrary() *table {
	unary := func(of func(float64) float64) builtin {
		return func(r *run) int { return r.returnNumber(of(r.number(1))) }
	}
	return library(map[string]builtin{
		"abs":        unary(math.Abs),
		"ceil":       unary(math.Ceil),
		"floor":      unary(math.Floor),
		"sqrt":       unary(math.Sqrt),
		"exp":        func(r *run) int { return r.returnNumber(r.exponential(r.number(1))) },
		"log":        func(r *run) int { return r.returnNumber(r.logarithm(r.number(1), wide(1))) },
		"log10":      func(r *run) int { return r.returnNumber(r.logarithm(r.number(1), logOfTen)) },
		"pow":        func(r *run) int { return r.returnNumber(r.power(r.number(1), r.number(2))) },
		"fmod":       remainder,
		"modf":       wholeAndFraction,
		"max":        extreme(func(a, b float64) bool { return a > b }),
		"min":        extreme(func(a, b float64) bool { return a < b }),
		"random":     random,
		"randomseed": func(r *run) int { r.random = seeded(uint64(uint32(r.wrapped(1)))); return 0 },
	}, map[string]lua.LValue{"huge": lua.LNumber(math.Inf(1)), "pi": lua.LNumber(math.Pi)})
}

func remainder(r *run) int {
	dividend, divisor := r.number(1), r.number(2)
	r.step(conversionSteps(dividend) + conversionSteps(divisor))
	return r.returnNumber(math.Mod(dividend, divisor))
}

func wholeAndFraction(r *run) int {
	number := r.number(1)
	whole, fraction := math.Trunc(number), 0.0
	if whole != number {
		fraction = number - whole
	}
	return r.returns(lua.LNumber(whole), lua.LNumber(math.Copysign(fraction, number)))
}

func extreme(beats func(a, b float64) bool) builtin {
	return func(r *run) int {
		r.step(r.count() / 4)
		best := r.number(1)
		for place := 2; place <= r.count(); place++ {
			if other := r.number(place); beats(other, best) {
				best = other
			}
		}
		return r.returnNumber(best)
	}
}

// generator is POSIX's rand48, so that a script which sets a seed draws what it would in Redis.
type generator uint64

func seeded(seed uint64) generator { return generator(seed<<16 | 0x330e) }

// fraction returns a number from 0 up to, but not including, 1.
func (g *generator) fraction() float64 {
	*g = (*g*0x5deece66d + 0xb) & (1<<48 - 1)
	return float64(uint64(*g>>17)%math.MaxInt32) / math.MaxInt32
}

// wrapped returns the low 32 bits of an argument, as C's conversion to an int does. So a time in milliseconds is a good seed.
func (r *run) wrapped(place int) int {
	if !r.sixth {
		return r.integer(place)
	}
	return int(int32(truncate(r.number(place))))
}

func random(r *run) int {
	fraction := r.random.fraction()
	if r.count() == 0 {
		return r.returnNumber(fraction)
	}
	if r.count() > 2 {
		r.fail("wrong number of arguments")
	}
	lowest, highest := 1, r.wrapped(r.count())
	if r.count() == 2 {
		lowest = r.wrapped(1)
	}
	if lowest > highest {
		r.badArgument(r.count(), "interval is empty")
	}
	return r.returnInteger(lowest + int(fraction*float64(highest-lowest+1)))
}

// bitLibrary is LuaBitOp, which works on 32 bits and gives signed results.
func bitLibrary() *table {
	unary := func(of func(uint32) uint32) builtin {
		return func(r *run) int { return r.returnBits(of(r.bits(1))) }
	}
	shift := func(of func(word uint32, count int) uint32) builtin {
		return func(r *run) int { return r.returnBits(of(r.bits(1), int(r.bits(2)&31))) }
	}
	fold := func(of func(a, b uint32) uint32) builtin {
		return func(r *run) int {
			r.step(r.count() / 4)
			word := r.bits(1)
			for place := 2; place <= r.count(); place++ {
				word = of(word, r.bits(place))
			}
			return r.returnBits(word)
		}
	}
	return library(map[string]builtin{
		"tobit":   unary(func(word uint32) uint32 { return word }),
		"bnot":    unary(func(word uint32) uint32 { return ^word }),
		"bswap":   unary(bits.ReverseBytes32),
		"band":    fold(func(a, b uint32) uint32 { return a & b }),
		"bor":     fold(func(a, b uint32) uint32 { return a | b }),
		"bxor":    fold(func(a, b uint32) uint32 { return a ^ b }),
		"lshift":  shift(func(word uint32, count int) uint32 { return word << count }),
		"rshift":  shift(func(word uint32, count int) uint32 { return word >> count }),
		"arshift": shift(func(word uint32, count int) uint32 { return uint32(int32(word) >> count) }),
		"rol":     shift(bits.RotateLeft32),
		"ror":     shift(func(word uint32, count int) uint32 { return bits.RotateLeft32(word, -count) }),
		"tohex":   toHex,
	}, nil)
}

func (r *run) bits(place int) uint32 { return uint32(truncate(math.RoundToEven(r.number(place)))) }

func (r *run) returnBits(word uint32) int { return r.returnInteger(int(int32(word))) }

func toHex(r *run) int {
	r.step(4)
	format, digits := "%08x", r.integerOr(2, 8)
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	return r.returns(lua.LString(fmt.Sprintf(format, r.bits(1))[8-min(digits, 8):]))
}
