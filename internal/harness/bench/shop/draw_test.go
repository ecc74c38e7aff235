package shop

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestZipfMatchesItsDefinition(t *testing.T) {
	const items, draws = 1000, 400_000
	for _, skew := range []float64{0, 0.9, 1, 1.2} {
		random, z := rand.New(rand.NewPCG(1, 2)), newZipf(items, skew)
		var counts, weights [items]float64
		for range draws {
			counts[z.draw(random)]++
		}
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -skew)
		}
		total := sum(weights[:])
		for rank, count := range counts {
			if want := draws * weights[rank] / total; math.Abs(count-want) > 5*math.Sqrt(want) {
				t.Errorf("skew %v drew rank %d %v times, want about %.0f", skew, rank, count, want)
			}
		}
	}
}

func TestSizesHaveTheirMedianAndLargest(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 2)), make([]int, 50_000)
	for index := range sizes {
		sizes[index] = len(stamp(nil, []byte("key"), nil, 1, Size{700, 8192}, random))
	}
	slices.Sort(sizes)
	if median, largest := sizes[len(sizes)/2], slices.Max(sizes); median < 680 || median > 720 || largest != 8192 {
		t.Errorf("the median is %d and the largest %d", median, largest)
	}
}

func TestBadMixesAreRefused(t *testing.T) {
	for _, text := range []string{"lisitng=1", "listing", "listing=-1", "all=0", "cart=1", "message=5"} {
		options := DefaultOptions()
		if options.Mix.Set(text) == nil && options.Validate() == nil {
			t.Errorf("the mix %q was accepted", text)
		}
	}
}
