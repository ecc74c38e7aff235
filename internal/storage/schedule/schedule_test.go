package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func allDue(x *Index) (rows []Row) {
	x.Due(Row{}, hlc.Max, func(row Row) bool {
		rows = append(rows, row)
		return true
	})
	return rows
}

func TestDueGivesTheEarliestRowsThroughCheckpointsAndRestarts(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := memory.New()
		if seed%2 == 0 {
			store.ShowOnlyDurable()
		}
		space := disk.Space{Reader: store, Prefix: []byte("x")}
		x := Open(space)
		model := btree.NewBTreeG(Row.Before)
		saving := false
		checkpoint := func() {
			batch := new(disk.Batch)
			saved := x.Checkpoint(batch)
			saving = true
			store.Write(batch, func() {
				saved()
				saving = false
			})
		}
		take := func(most int) {
			due := allDue(x)
			if len(due) > min(windowRows, model.Len()) || !slices.Equal(due, model.Items()[:len(due)]) {
				t.Fatalf("seed %d: the %d rows that are due are not the earliest of %d", seed, len(due), model.Len())
			}
			if first, found := model.Min(); found && first.At < x.Earliest() {
				t.Fatalf("seed %d: %v comes before %d", seed, first, x.Earliest())
			}
			for _, row := range due[:min(most, len(due))] {
				x.Remove(row)
				model.Delete(row)
			}
		}
		for range 150 {
			switch random.IntN(12) {
			case 0, 1:
				for range random.IntN(3 * pageRows) {
					row := Row{hlc.Timestamp(random.IntN(500)), fmt.Sprint(random.IntN(40))}
					if random.IntN(4) == 0 {
						x.Remove(row)
						model.Delete(row)
					} else {
						x.Add(row)
						model.Set(row)
					}
				}
			case 2, 3:
				if !saving {
					checkpoint()
				}
			case 4, 5, 6:
				x.ReadAhead(store)
			case 7, 8, 9:
				store.Sync(min(1, store.Unsynced()))
				take(0)
			case 10:
				take(random.IntN(2 * pageRows))
			case 11:
				store.Sync(store.Unsynced())
				checkpoint()
				store.Sync(1)
				x = Open(space)
			}
		}
		for round := 0; x.Earliest() != hlc.Never && round < 100; round++ {
			x.ReadAhead(store)
			store.Sync(store.Unsynced())
			take(windowRows)
		}
		store.Sync(store.Unsynced())
		checkpoint()
		store.Sync(1)
		if model.Len() > 0 || store.Size() > 0 {
			t.Fatalf("seed %d: %d rows never came due, and %d bytes are left", seed, model.Len(), store.Size())
		}
	}
}
