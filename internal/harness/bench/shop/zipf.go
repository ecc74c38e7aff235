package shop

import (
	"math"
	"math/rand/v2"
)

// zipf draws rank k, from 0, in proportion to (k+1)^-skew. It uses rejection
// and inversion like rand.Zipf, which does not take a skew of 1 or less.
type zipf struct {
	skew        float64
	least, most float64 // the range of area
	count       int
}

func newZipf(count int, skew float64) zipf {
	if skew == 1 {
		skew += 1e-6 // area divides by 1-skew
	}
	z := zipf{skew: skew, count: count}
	z.least, z.most = z.area(1.5)-1, z.area(float64(count)+0.5)
	return z
}

// area is the integral of x^-skew.
func (z *zipf) area(x float64) float64 { return power(x, 1-z.skew) / (1 - z.skew) }

func (z *zipf) draw(random *rand.Rand) int {
	for {
		area := z.least + random.Float64()*(z.most-z.least)
		rank := max(math.Round(power(area*(1-z.skew), 1/(1-z.skew))), 1)
		// The curve is convex, so each rank's strip is a little more than its due;
		// beyond the first ranks the excess is too small to matter.
		const exactRanks = 64
		if rank > exactRanks || area >= z.area(rank+0.5)-power(rank, -z.skew) {
			return min(int(rank), z.count) - 1
		}
	}
}

// power is math.Pow for a positive base, at half the cost.
func power(base, exponent float64) float64 { return math.Exp(exponent * math.Log(base)) }
