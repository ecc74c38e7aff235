package shop

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOutsizeThingsAreTheirShareAndWithinTheirFactors(t *testing.T) {
	const count, usual = 100_000, 1000
	s := &Shop{options: DefaultOptions()}
	s.options.Listing, s.options.OutsizePercent = Size{usual, usual}, 2
	random := rand.New(rand.NewPCG(1, 2))
	for kind, factorOf := range map[string]func(int) int{
		"listings": func(int) int { return s.options.listingSize(random).draw(random) / usual },
		"users":    s.userFactor,
	} {
		var factors []int
		for number := range count {
			if factor := factorOf(number); factor != 1 {
				factors = append(factors, factor)
			}
		}
		if len(factors) < 1800 || len(factors) > 2200 || slices.Min(factors) != leastFactor || slices.Max(factors) != mostFactor-1 {
			t.Errorf("%d %s are outsize, by %d to %d times", len(factors), kind, slices.Min(factors), slices.Max(factors))
		}
	}
}
