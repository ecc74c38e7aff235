package table_test

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A splice keeps no count, so it must leave such a write to Merge.
func TestAKeyThatAWriteBringsBackIsCounted(t *testing.T) {
	by := func(stamp hlc.Timestamp) cell.Author { return cell.Author{Stamp: stamp} }
	for name, write := range map[string]func(cell.Cell, hlc.Timestamp) cell.Cell{
		"a value":      func(held cell.Cell, stamp hlc.Timestamp) cell.Cell { return held.Set(by(stamp), []byte("v")) },
		"an increment": func(held cell.Cell, stamp hlc.Timestamp) cell.Cell { return held.Add(by(stamp), 1) },
	} {
		store, key := memory.New(), []byte("k")
		keys := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
		keys.CountKeys(disk.Space{Reader: store, Prefix: []byte("c")})
		for step, want := range []int64{1, 0, 1, 1} {
			stamp, held := hlc.Timestamp(1+step), keys.Record(key).Cell("")
			written := write(held, stamp)
			if want == 0 {
				written = held.Delete(by(stamp))
			}
			var encoded wire.Writer
			written.Encode(&encoded)
			if vector := (hlc.Vector{stamp}); !keys.Splice(key, wire.NewReader(encoded.Bytes), &vector, new(table.Effort)) {
				keys.Record(key).Merge([]cell.Part{{Cell: written}}, vector)
			}
			if got, _ := keys.Keys(); got != want {
				t.Errorf("%s: after step %d it counts %d keys", name, step, got)
			}
		}
	}
}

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
