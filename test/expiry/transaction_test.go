package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A transaction keeps a key's stamps in order, and looks at only a few of them. A lone command looks at every element.
func TestATransactionFindsTheSameEndsAsALoneCommand(t *testing.T) {
	type found struct {
		first, last int64
		latest      cell.Latest
	}
	find := func(record *table.Record) found {
		plain := record.Cell("")
		ends := plain.Ends(true)
		record.AddEnds(&ends)
		return found{int64(ends.First), int64(ends.Last), record.LatestAdded()}
	}
	inParts := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		m := newMix(seed)
		p := newPlay(m.kind)
		m.play(p, func() {
			for origin := range p.copies {
				held := &p.copies[origin]
				if !held.record.Leased() {
					continue
				}
				// The index is made when half of the cells have come, and must follow the rest.
				keys := table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, table.NewCache(0, table.Secrets{}, nil))
				record, cells := keys.Record([]byte("k")), held.cells()
				keys.BeginTally(new(table.Tally))
				record.Merge(cells[:len(cells)/2], held.record.Vector())
				record.LatestAdded()
				record.Merge(cells, held.record.Vector())
				got, want := find(record), find(held.record)
				if got != want {
					t.Fatalf("seed %d: a transaction in log %d finds %v, and not %v, after\n%s", seed, origin, got, want, &p.story)
				}
				if want.first < want.last {
					inParts++
				}
			}
		})
	}
	if inParts == 0 {
		t.Error("no key was in parts")
	}
	t.Log(inParts, "keys were in parts")
}
