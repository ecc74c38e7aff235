package cell

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A cell is written before a loss, then in the lost history, and then in the one that went on. The redo must leave it
// reading as a merge of the two would, had the lost increments that were repeated never been made.
func TestARedoneCellReadsAsAMergeWould(t *testing.T) {
	const lostAfter = 100
	for seed := range uint64(5000) {
		random, scored := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		step := func(c Cell, by Author, kind int, amount int64) (written Cell) {
			switch {
			case kind == 0:
				return c.Remove(by)
			case kind == 1 && scored:
				return c.SetScore(by, float64(amount))
			case kind == 1:
				return c.Set(by, []byte{'0' + byte(amount)})
			case scored:
				written, _ = c.AddScore(by, float64(amount))
				return written
			}
			return c.Add(by, amount)
		}
		write := func(c Cell, from, epoch hlc.Timestamp) Cell {
			for stamp := range hlc.Timestamp(random.IntN(4)) {
				c = c.Merge(step(c, Author{Origin(random.IntN(2)), from + stamp, epoch, false}, random.IntN(5), 1+random.Int64N(8)))
			}
			return c
		}
		base := write(Cell{}, 1, 0)
		held, lost, unrepeated := write(base, 200, 200), base, base
		var writes []LostWrite
		for index := range hlc.Timestamp(random.IntN(5)) {
			by, kind, amount := Author{Stamp: lostAfter + 1 + index}, random.IntN(5), 1+random.Int64N(8)
			written := LostWrite{Cell: step(lost, by, kind, amount), Stamp: by.Stamp, Held: held, Repeated: kind == 4}
			if lost, writes = lost.Merge(written.Cell), append(writes, written); !written.Repeated {
				unrepeated = unrepeated.Merge(step(unrepeated, by, kind, amount))
			}
		}
		var trail Trail
		for _, written := range writes {
			written.Final = lost
			trail.Note(written)
		}
		got := held
		if goal := held.WithLost(lost, 0, lostAfter, trail); trail.Owed && !held.Reaches(goal) {
			got = held.Merge(held.Reaching(goal, Author{Stamp: 300, Epoch: 300}, nil))
		}
		if want := held.Merge(unrepeated); got.Live() != want.Live() || string(got.Value()) != string(want.Value()) {
			t.Fatalf("seed %d: the cell reads %q (live: %v); want %q (%v)", seed, got.Value(), got.Live(), want.Value(), want.Live())
		}
	}
}
