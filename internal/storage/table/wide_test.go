package table_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// sortedMembers returns the cells that fill a sorted set, whose scores are not in the order of their names, and those that empty it.
func sortedMembers(count int) (added, removed []cell.Part) {
	for member := range count {
		name := fmt.Sprintf("%s%-150.6d", table.SortedMembers, member)
		scored := cell.Cell{}.SetScore(cell.Author{Stamp: 1}, float64(member%1024))
		added, removed = append(added, cell.Part{Name: name, Cell: scored}), append(removed, cell.Part{Name: name, Cell: scored.Retract()})
	}
	return added, removed
}

func TestTheLengthOfAKeyDoesNotMultiplyItsCheckpoints(t *testing.T) {
	added, removed := sortedMembers(4096)
	memoryFor := func(key []byte) (sizes []int) {
		store := memory.New()
		open := func() *table.Table {
			return table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
		}
		for step, parts := range [][]cell.Part{added, removed} {
			keys, batch := open(), new(disk.Batch)
			for some := range slices.Chunk(parts, 1000) {
				keys.Record(key).Merge(some, hlc.Vector{1})
			}
			sizes = append(sizes, keys.Unsaved())
			store.Write(batch, keys.Checkpoint(batch))
			sizes = append(sizes, batch.Memory())
			store.Sync(1)
			saved, scores := open().Record(key), 0
			saved.ScanScores(command.OrdinalOf(0), command.OrdinalOf(1024), disk.Ascending, func(string, float64) bool { scores++; return true })
			if want := len(added) * (1 - step); scores != want || saved.Live(keytype.SortedSet) != want || len(saved.CopyElements()) != len(added) {
				t.Fatalf("a key of %d bytes was saved with %d scores, and not %d", len(key), scores, want)
			}
		}
		return sizes
	}
	short := memoryFor([]byte("top"))
	for index, long := range memoryFor(bytes.Repeat([]byte("k"), command.MaxKeyBytes)) {
		if long > short[index]*3/2 {
			t.Errorf("the longest key takes %d KiB where a short one takes %d", long>>10, short[index]>>10)
		}
	}
}

func BenchmarkEmptyingTheWidestKey(b *testing.B) {
	added, removed := sortedMembers(1 << 16)
	key := bytes.Repeat([]byte("k"), command.MaxKeyBytes)
	for b.Loop() {
		b.StopTimer()
		store, batch := memory.New(), new(disk.Batch)
		keys := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(64<<20, table.Secrets{}, nil))
		keys.Record(key).Merge(added, hlc.Vector{1})
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(1)
		keys.Peek(key)
		b.StartTimer()
		keys.Record(key).Merge(removed, hlc.Vector{2})
		keys.Checkpoint(new(disk.Batch))
	}
}
