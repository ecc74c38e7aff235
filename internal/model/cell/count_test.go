package cell_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Each round has an increment from every origin, none of which sees the others. Some begin with a SET that they do not see either.
func TestACountIsTheTrueSumOfItsIncrements(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		amount := func() int64 {
			return []int64{math.MaxInt64, math.MinInt64, 1, -1, int64(random.Uint64())}[random.IntN(5)]
		}
		var count cell.Cell
		want := new(big.Int)
		for stamp := hlc.Timestamp(2); stamp < 40; stamp += 2 {
			found := count
			if value := amount(); random.IntN(4) == 0 {
				count = count.Merge(found.Set(cell.Author{Stamp: stamp - 1}, strconv.AppendInt(nil, value, 10)))
				want.SetInt64(value)
			}
			for origin := range cell.Strong + 1 {
				change := amount()
				written := found.Add(cell.Author{Origin: origin, Stamp: stamp, Carries: true}, change)
				count = count.Merge(cell.Decode(wire.NewReader(encoded(written))))
				want.Add(want, big.NewInt(change))
			}
			count = cell.Decode(wire.NewReader(encoded(count)))
			if _, fits := count.Integer(); string(count.Value()) != want.String() || fits != want.IsInt64() {
				t.Fatalf("seed %d: the count is %s, and not %s", seed, count.Value(), want)
			}
		}
	}
}

func TestATotalThatWrappedInAnEarlierVersionKeepsItsCount(t *testing.T) {
	count := cell.Cell{}.Set(cell.Author{Stamp: 1}, strconv.AppendInt(nil, math.MinInt64, 10))
	count = count.Merge(count.Add(cell.Author{Stamp: 2}, math.MaxInt64))
	count = count.Merge(count.Add(cell.Author{Stamp: 3}, math.MaxInt64))
	count = count.Merge(count.Add(cell.Author{Stamp: 4, Carries: true}, 1))
	if got, fits := count.Integer(); got != math.MaxInt64 || !fits {
		t.Errorf("the count is %s", count.Value())
	}
}
