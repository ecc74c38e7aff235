package table_test

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestATableKnowsItsHeavyKeysFromTheMomentThatItIsOpened(t *testing.T) {
	const count, light, heavy = 2400, 100, 13_000
	store := memory.New()
	space := disk.Space{Reader: store}
	open := func() (*table.Table, *table.Cache) {
		cache := table.NewCache(0, table.Secrets{}, nil)
		return table.OpenListed(space.Sub('t'), space.Sub('h'), cache), cache
	}
	// Each key has one of these pairs of sizes, in two checkpoints. A size of zero is a deletion.
	sizes := [][2]int{{light, light}, {light, heavy}, {heavy, light}, {heavy, heavy}, {heavy, 0}}
	for step := range 2 {
		keys, _ := open()
		for number := range count {
			by, record := cell.Author{Stamp: hlc.Timestamp(1 + step)}, keys.Record(fmt.Append(nil, number))
			written := cell.Cell{}.Delete(by)
			if size := sizes[number%len(sizes)][step]; size > 0 {
				written = cell.Cell{}.Set(by, make([]byte, size))
			}
			record.Merge([]cell.Part{{Cell: written}}, hlc.Vector{by.Stamp})
		}
		batch := new(disk.Batch)
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(store.Unsynced())
	}
	keys, cache := open()
	for pages := range 3 { // with none of the list read, with part, and with all
		for number := range count {
			if key, size := fmt.Append(nil, number), sizes[number%len(sizes)][1]; keys.LoadsLittle(key) != (size != heavy) {
				t.Fatalf("after %d pages, key %s of %d bytes is misjudged", pages, key, size)
			}
		}
		cache.Warm(store)
		store.Sync(store.Unsynced())
	}
}
