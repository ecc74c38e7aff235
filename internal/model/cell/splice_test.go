package cell_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestASpliceIsTheMerge(t *testing.T) {
	values, totals := 0, 0
	for seed := range uint64(300) {
		cells := history(rand.New(rand.NewPCG(seed, 0)))
		for _, held := range cells {
			for _, written := range cells {
				var splice cell.Splice
				before := encoded(held)
				heldReader, writtenReader := wire.NewReader(before), wire.NewReader(encoded(written))
				if !splice.Find(heldReader, writtenReader) {
					continue
				}
				merged := held.Merge(written)
				spliced := slices.Concat(before[:splice.From], splice.With, before[splice.To:])
				sized := splice.OldSize == held.Size() && splice.NewSize == merged.Size()
				readWhole := !heldReader.More() && !writtenReader.More()
				if !bytes.Equal(spliced, encoded(merged)) || held.Includes(written) || !held.Live() || !merged.Live() || !sized || !readWhole {
					t.Fatalf("seed %d: %+v and %+v give %+v", seed, held, written, splice)
				}
				if splice.From == 0 {
					values++
				} else {
					totals++
				}
			}
		}
	}
	if values < 100 || totals < 100 {
		t.Errorf("only %d values and %d totals were spliced", values, totals)
	}
}
