package cell_test

import (
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

func finiteScore(random *rand.Rand) float64 {
	sizes := []float64{0, 1, 3, 0.1, 0.2, random.Float64(), 1 << 53, 1e20, math.MaxFloat64, math.SmallestNonzeroFloat64}
	return sizes[random.IntN(1+random.IntN(len(sizes)))] * float64(1-2*random.IntN(2))
}

func anyScore(random *rand.Rand) float64 {
	if random.IntN(12) == 0 {
		return math.Inf(-random.IntN(2))
	}
	return finiteScore(random)
}

func sent(c cell.Cell) cell.Cell {
	r := wire.NewReader(encoded(c))
	defer r.Must()
	return cell.Decode(r)
}

// scoreHistory is history for a sorted set's member.
func scoreHistory(random *rand.Rand) []cell.Cell {
	cells := []cell.Cell{{}}
	var copies [cell.Strong + 1]cell.Cell
	var authors [cell.Strong + 1]cell.Author
	for range 40 {
		origin := random.IntN(len(copies))
		own := copies[origin]
		by := &authors[origin]
		by.Origin = cell.Origin(origin)
		by.Stamp++
		if random.IntN(10) == 0 {
			by.Epoch = by.Stamp
		}
		added, _ := own.AddScore(*by, anyScore(random))
		heard := cells[random.IntN(len(cells))]
		choices := []cell.Cell{own.SetScore(*by, anyScore(random)), own.Retract(), added, added, heard, heard}
		write := choices[random.IntN(len(choices))]
		copies[origin] = own.Merge(write)
		cells = append(cells, write, copies[origin])
	}
	return cells
}

func TestScoresFormALattice(t *testing.T) { checkLattice(t, scoreHistory) }

func TestAMergedScoreIsANumberThatFitsItsSize(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := scoreHistory(random)
		for _, c := range cells {
			merged := c.Merge(cells[random.IntN(len(cells))])
			const framing = 16
			if math.IsNaN(merged.Score()) || len(encoded(merged)) > merged.Size()+framing ||
				new(merged.Retract()).Size() > merged.Size() {
				t.Fatalf("seed %d: %+v has the score %v and the size %d", seed, merged, merged.Score(), merged.Size())
			}
		}
	}
}

func TestWritesThatSeeEachOtherRoundAsOneServerDoes(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var member cell.Cell
		want := 0.0
		for step := range 60 {
			by := cell.Author{Origin: cell.Origin(random.IntN(4)), Stamp: hlc.Timestamp(step + 1)}
			number := anyScore(random)
			var write cell.Cell
			switch random.IntN(12) {
			case 0:
				write = member.Retract()
				want = 0
			case 1:
				write = member.SetScore(by, number)
				want = number
			default:
				write, _ = member.AddScore(by, number)
				if !math.IsNaN(want + number) {
					want += number
				}
			}
			member = member.Merge(sent(write))
			if member.Score() != want {
				t.Fatalf("seed %d, step %d: the score is %v, want %v", seed, step, member.Score(), want)
			}
		}
	}
}

// scoreWrite is an assignment or an increment. Its place in a list is its time.
type scoreWrite struct {
	assigns bool
	number  float64
}

// scoreOf sums, as fractions, the last assignment and the increments that are not removed.
func scoreOf(writes []scoreWrite, removed map[int]bool) float64 {
	var assigned, added big.Rat
	for index, write := range writes {
		switch {
		case removed[index]:
		case write.assigns:
			assigned.SetFloat64(write.number)
		default:
			added.Add(&added, new(big.Rat).SetFloat64(write.number))
		}
	}
	score, _ := added.Add(&added, &assigned).Float64()
	return score
}

func TestConcurrentWritesLeaveTheExactSumOfWhatNoRemovalSaw(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var copies [cell.Strong + 1]cell.Cell
		seen := [len(copies)]map[int]bool{{}, {}, {}, {}}
		knownRemoved := [len(copies)]map[int]bool{{}, {}, {}, {}}
		answered := map[[2]float64]bool{} // each increment's exact score, and its answer
		var writes []scoreWrite
		for range 30 {
			origin := random.IntN(len(copies))
			own := copies[origin]
			by := cell.Author{Origin: cell.Origin(origin), Stamp: hlc.Timestamp(len(writes) + 1)}
			roll := random.IntN(10)
			next := scoreWrite{roll == 1, finiteScore(random)}
			if roll <= 1 {
				maps.Copy(knownRemoved[origin], seen[origin])
			}
			if roll >= 1 && roll <= 6 {
				seen[origin][len(writes)] = true
				writes = append(writes, next)
			}
			write := own.Retract()
			switch {
			case roll > 6:
				other := random.IntN(len(copies))
				write = copies[other]
				maps.Copy(seen[origin], seen[other])
				maps.Copy(knownRemoved[origin], knownRemoved[other])
			case roll > 1:
				var answer float64
				write, answer = own.AddScore(by, next.number)
				answered[[2]float64{scoreOf(only(writes, seen[origin]), knownRemoved[origin]), answer}] = true
			case next.assigns:
				write = own.SetScore(by, next.number)
			}
			copies[origin] = own.Merge(sent(write))
		}
		var merged cell.Cell
		removed := map[int]bool{}
		for _, origin := range random.Perm(len(copies)) {
			merged = merged.Merge(copies[origin])
			maps.Copy(removed, knownRemoved[origin])
		}
		if want := scoreOf(writes, removed); merged.Score() != want && !answered[[2]float64{want, merged.Score()}] {
			t.Fatalf("seed %d: the score is %v, want %v", seed, merged.Score(), want)
		}
	}
}

// only makes the writes that were not seen add nothing.
func only(writes []scoreWrite, seen map[int]bool) []scoreWrite {
	kept := make([]scoreWrite, len(writes))
	for index := range seen {
		kept[index] = writes[index]
	}
	return kept
}

func TestADamagedScoreIsRefusedOrIsANumber(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		for _, c := range scoreHistory(random) {
			damaged := encoded(c)
			damaged[random.IntN(len(damaged))] |= byte(random.Uint32())
			r := wire.NewReader(damaged)
			if decoded := cell.Decode(r); r.Err() == nil && math.IsNaN(decoded.Score()) {
				t.Fatalf("%x was accepted", damaged)
			}
		}
	}
}
