package table_test

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestAnOldTableIsCountedOnceWhileItChanges(t *testing.T) {
	const oldKeys = 20_000
	store, cache, rules := memory.New(), table.NewCache(1, table.Secrets{}, nil), version.Fourth
	open := func() *table.Table {
		opened := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, cache)
		opened.FollowRulesOf(&rules)
		opened.CountKeys(disk.Space{Reader: store, Prefix: []byte("c")})
		return opened
	}
	keys, added := open(), int64(0)
	addAndSave := func(count int) {
		for range count {
			added++
			written := cell.Cell{}.Set(cell.Author{Stamp: hlc.Timestamp(added)}, []byte("v"))
			keys.Record(fmt.Append(nil, added)).Merge([]cell.Part{{Cell: written}}, hlc.Vector{hlc.Timestamp(added)})
		}
		batch := new(disk.Batch)
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(store.Unsynced())
	}
	addAndSave(oldKeys)
	keys.Close()
	keys = open()
	if _, known := keys.Keys(); known {
		t.Fatal("a count was saved that an earlier release would not keep up")
	}
	addAndSave(3)
	rules = version.Fifth
	steps := 0
	for ; cache.Warm(store); steps++ {
		addAndSave(2)
	}
	for range 2 {
		if got, known := keys.Keys(); !known || got != added || steps < 2 {
			t.Fatalf("after %d steps it counts %d keys of %d; known: %v", steps, got, added, known)
		}
		addAndSave(0)
		keys.Close()
		keys = open()
	}
}
