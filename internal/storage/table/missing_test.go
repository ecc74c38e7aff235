package table_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestAMissingKeyHasItsPastHoweverItIsCached(t *testing.T) {
	key, collected := []byte("gone"), hlc.Vector{7, 8, 9}
	tombstone := cell.Part{Cell: cell.Cell{}.Delete(cell.Author{Stamp: 1})}
	for name, load := range map[string]func(*table.Table, *table.Cache, *memory.Store){
		"for a write": func(keys *table.Table, _ *table.Cache, _ *memory.Store) { keys.Record(key) },
		"in the background": func(keys *table.Table, _ *table.Cache, store *memory.Store) {
			keys.Fetch(store, key, func() {})
			store.Sync(store.Unsynced())
		},
		"for a read": func(keys *table.Table, cache *table.Cache, store *memory.Store) {
			for cache.Warm(store) {
				store.Sync(store.Unsynced())
			}
			keys.Peek(key)
		},
		"as its tombstone is dropped": func(keys *table.Table, _ *table.Cache, _ *memory.Store) {
			keys.Collected = hlc.Vector{}
			keys.Record(key).Merge([]cell.Part{tombstone}, hlc.Vector{1})
			keys.Collected = collected
			keys.Record(key).Drop(tombstone)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, cache, batch := memory.New(), table.NewCache(1<<20, table.Secrets{}, nil), new(disk.Batch)
			space := disk.Space{Reader: store, Prefix: []byte("t")}
			before := table.Open(space, cache)
			before.Record([]byte("a")).Merge([]cell.Part{tombstone}, hlc.Vector{1}) // so that the disk must be searched
			store.Write(batch, before.Checkpoint(batch))
			store.Sync(store.Unsynced())
			before.Close()

			keys, seen := table.Open(space, cache), new(table.Record)
			keys.Collected = collected
			load(keys, cache, store)
			if keys.TryRead(key, seen); seen.Missed() || seen.Vector() != collected {
				t.Errorf("a glance missed: %v, and found the past %v", seen.Missed(), seen.Vector())
			}
		})
	}
}
