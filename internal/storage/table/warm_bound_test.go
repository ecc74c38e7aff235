package table_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func liveHeap() int {
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	return int(heap.HeapAlloc)
}

type scanCounter struct {
	disk.Reader
	bytes int
}

func (c *scanCounter) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	c.Reader.Scan(span, order, func(key, value []byte) bool {
		c.bytes += len(value)
		return visit(key, value)
	})
}

// A node's Flush calls Warm and Trim once each. Values that are too large for the arena never fill it.
func TestWarmingLargeValuesStaysWithinTheCache(t *testing.T) {
	const budget, count, size = 16 << 20, 1500, 130 << 10
	store := memory.New()
	store.ShowOnlyDurable()
	space, cache := disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(budget, table.Secrets{}, nil)
	keys := table.Open(space, cache)
	for number := range count {
		part := cell.Part{Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, make([]byte, size))}
		keys.Record(fmt.Append(nil, number)).Merge([]cell.Part{part}, hlc.Vector{1})
		batch := new(disk.Batch)
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(1)
		cache.Trim()
	}

	cache = table.NewCache(budget, table.Secrets{}, nil)
	read := &scanCounter{Reader: store}
	keys = table.Open(disk.Space{Reader: read, Prefix: space.Prefix}, cache)
	before, most, longestStep := liveHeap(), 0, 0
	for readBefore := read.bytes; cache.Warm(store); readBefore = read.bytes {
		store.Sync(store.Unsynced())
		cache.Trim()
		most, longestStep = max(most, liveHeap()-before), max(longestStep, read.bytes-readBefore)
	}
	if read.bytes > budget || longestStep > 2<<20 {
		t.Errorf("a cache of %d MiB read %d MiB to warm, and %d MiB in one step", budget>>20, read.bytes>>20, longestStep>>20)
	}
	if most > 2*budget {
		t.Errorf("a cache of %d MiB took %d MiB to warm from %d MiB of values", budget>>20, most>>20, count*size>>20)
	}
	for number := range count {
		if keys.Record(fmt.Append(nil, number)).Size() != size {
			t.Fatalf("key %d is missing", number)
		}
		cache.Trim()
	}
}
