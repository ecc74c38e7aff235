package cell

import (
	"math"
	"math/big"

	"github.com/quayside/tidemark/internal/model/wire"
)

// Every sum of up to 2⁶⁴ finite floats is a whole multiple of 2^leastExponent, and less than 2^mostExponent.
const (
	leastExponent = -1074
	mostExponent  = 1024 + 64
	exactBits     = mostExponent - leastExponent
)

// floatDigits is how many binary digits a float64 has.
const floatDigits = 53

// exact is a sum of finite floats that has never been rounded, so the order of its terms does not matter.
// The zero exact is zero.
type exact struct {
	short float64
	// long takes the place of short if no float64 is equal to the sum. It is never changed.
	long *big.Float
}

func (e exact) asLong() *big.Float {
	if e.long != nil {
		return e.long
	}
	return big.NewFloat(e.short)
}

func (e exact) plus(other exact) exact {
	switch {
	case e == exact{}:
		return other
	case other == exact{}:
		return e
	case e.long == nil && other.long == nil:
		// Taking the larger term from a rounded sum is exact, and so shows whether anything was rounded away.
		total := e.short + other.short
		if total-e.short == other.short && total-other.short == e.short {
			return exact{short: total}
		}
	}
	total := new(big.Float).SetPrec(exactBits).Add(e.asLong(), other.asLong())
	if total.MinPrec() <= floatDigits {
		if short, accuracy := total.Float64(); accuracy == big.Exact {
			return exact{short: short}
		}
	}
	return exact{long: total}
}

func (e exact) negated() exact {
	if e.long != nil {
		return exact{long: new(big.Float).Neg(e.long)}
	}
	return exact{short: -e.short}
}

// rounded returns the nearest float, which may be infinite.
func (e exact) rounded() float64 {
	if e == (exact{}) {
		return 0 // and never minus zero
	}
	if e.long == nil {
		return e.short
	}
	nearest, _ := e.long.Float64()
	return nearest
}

// longBytes returns the size of the digits of a long sum, or zero.
func (e exact) longBytes() int {
	if e.long == nil {
		return 0
	}
	return int(e.long.MinPrec()+7) / 8
}

// encode writes a long sum as an odd number, a sign and a power of two. A short one has no digits, and then its bits.
func (e exact) encode(w *wire.Writer) {
	if e.long == nil {
		w.Blob(nil)
		w.Fixed(math.Float64bits(e.short))
		return
	}
	exponent := e.long.MantExp(nil) - int(e.long.MinPrec())
	digits, _ := new(big.Float).SetMantExp(e.long, -exponent).Int(nil)
	w.Blob(digits.Bytes())
	w.Bool(digits.Sign() < 0)
	w.Int(int64(exponent))
}

func decodeExact(r *wire.Reader) exact {
	digits := r.Blob()
	if len(digits) == 0 {
		short := math.Float64frombits(r.Fixed())
		if math.IsNaN(short) || math.IsInf(short, 0) {
			r.Fail()
			return exact{}
		}
		return exact{short: short}
	}
	whole := new(big.Int).SetBytes(digits)
	negative := r.Bool()
	if negative {
		whole.Neg(whole)
	}
	exponent := r.Int()
	if exponent < leastExponent || exponent > int64(mostExponent-whole.BitLen()) {
		r.Fail()
		return exact{}
	}
	long := new(big.Float).SetInt(whole)
	return exact{long: long.SetMantExp(long, int(exponent))}
}
