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

func TestOnlyATinyCollectionInAColdTableIsSavedWhole(t *testing.T) {
	const fields = 5
	for _, each := range []struct {
		valueBytes int
		cold       bool
		hotCarts   int // that are saved first, and never fetched
		wantedRows int
	}{{20, true, 0, 1 + fields}, {500, true, 0, 2}, {20, false, 0, 2}, {20, true, 10, 2}} {
		store := memory.New()
		space, cache := disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil)
		keys := table.Open(space, cache)
		set := func(key string, field int, stamp hlc.Timestamp) {
			written := cell.Cell{}.Set(cell.Author{Stamp: stamp}, make([]byte, each.valueBytes))
			keys.Record([]byte(key)).Merge([]cell.Part{{Name: fmt.Sprint(table.Fields, field), Cell: written}}, hlc.Vector{stamp})
		}
		save := func() (rows int) {
			batch := new(disk.Batch)
			saved := keys.Checkpoint(batch)
			for range batch.Changes() {
				rows++
			}
			store.Write(batch, saved)
			store.Sync(store.Unsynced())
			return rows
		}
		for field := range fields {
			set("cart", field, 1)
		}
		save()
		if each.cold {
			keys.Close()
			keys = table.Open(space, cache)
			keys.Fetch(store, []byte("cart"), func() {})
			store.Sync(1)
		}
		for hot := range each.hotCarts {
			set(fmt.Sprint("hot", hot), 0, 2)
		}
		set("cart", 0, 2)
		if rows := save() - 2*each.hotCarts; rows != each.wantedRows {
			t.Errorf("%+v: the checkpoint has %d rows", each, rows)
		}
	}
}
