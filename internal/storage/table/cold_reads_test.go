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

// One turn of the core serves every request that has come, and one entry applies thousands. Trim runs only afterwards.
func TestColdLargeKeysReadInOneTurnStayNearTheCache(t *testing.T) {
	const budget, count, size = 16 << 20, 200, 1 << 20
	store := memory.New()
	store.ShowOnlyDurable()
	space := disk.Space{Reader: store, Prefix: []byte("t")}
	written := table.Open(space, table.NewCache(budget, table.Secrets{}, nil))
	for number := range count {
		part := cell.Part{Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, make([]byte, size))}
		written.Record(fmt.Append(nil, number)).Merge([]cell.Part{part}, hlc.Vector{1})
	}
	batch := new(disk.Batch)
	store.Write(batch, written.Checkpoint(batch))
	store.Sync(1)

	keys, before := table.Open(space, table.NewCache(budget, table.Secrets{}, nil)), liveHeap()
	for number := range 2 * count {
		if keys.Record(fmt.Append(nil, number%count)).Size() != size {
			t.Fatalf("key %d is missing", number)
		}
	}
	if grown := liveHeap() - before; grown > 4*budget {
		t.Errorf("a cache of %d MiB holds %d MiB after reading %d keys", budget>>20, grown>>20, count)
	}
	runtime.KeepAlive(keys)
	runtime.KeepAlive(written)
}

// busyCore is a store whose reads all finish before the core takes any of them.
type busyCore struct {
	disk.Store
	finished []func()
}

func (s *busyCore) ReadLater(read, done func()) {
	read()
	s.finished = append(s.finished, done)
}

// coldTables returns tables that share a cache and rows, with nothing cached. Each key has one cell of a size.
func coldTables(tables, keys int, name string, size int) []*table.Table {
	_, opened := coldTablesAndCache(tables, keys, name, size)
	return opened
}

func coldTablesAndCache(tables, keys int, name string, size int) (cache *table.Cache, opened []*table.Table) {
	store := memory.New()
	store.ShowOnlyDurable()
	space := disk.Space{Reader: store, Prefix: []byte("t")}
	written := table.Open(space, table.NewCache(0, table.Secrets{}, nil))
	for number := range keys {
		part := cell.Part{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, make([]byte, size))}
		written.Record(fmt.Append(nil, number)).Merge([]cell.Part{part}, hlc.Vector{1})
	}
	batch := new(disk.Batch)
	store.Write(batch, written.Checkpoint(batch))
	store.Sync(1)
	cache = table.NewCache(16<<20, table.Secrets{}, nil)
	for range tables {
		opened = append(opened, table.Open(space, cache))
	}
	return cache, opened
}

func TestFetchesThatWaitForTheCoreAreBoundedForTheWholeNode(t *testing.T) {
	const keys, size = 50, 1 << 20
	tables := coldTables(4, keys, "", size)
	store, answered, before := new(busyCore), 0, liveHeap()
	for _, keysOf := range tables {
		for key := range keys {
			keysOf.Fetch(store, fmt.Append(nil, key), func() { answered++ })
		}
	}
	for len(store.finished) > 0 {
		if grown := liveHeap() - before; grown > 128*size {
			t.Fatalf("%d MiB are cached or wait for the core", grown>>20)
		}
		turn := store.finished
		store.finished = nil
		for _, done := range turn {
			done()
		}
	}
	if answered != len(tables)*keys || !tables[0].Knows([]byte("0")) {
		t.Errorf("%d fetches were answered, and the first key was kept: %v", answered, tables[0].Knows([]byte("0")))
	}
}

// The cache must keep each of these hashes whole until the checkpoint, whichever came first, the write or the read.
func TestSmallChangesToLargeCachedHashesBringTheCheckpointForward(t *testing.T) {
	const keys, size = 100, 100 << 10
	for _, readFirst := range []bool{true, false} {
		tables := coldTables(1, keys, table.Fields+"large", size)
		for key := range keys {
			record := tables[0].Record(fmt.Append(nil, key))
			read := func() { record.Scan(table.Fields, "g", disk.Ascending, func(cell.Part) bool { return true }) }
			if readFirst {
				read()
			}
			record.Merge([]cell.Part{{Name: table.Fields + "small", Cell: cell.Cell{}.Set(cell.Author{Stamp: 2}, nil)}}, hlc.Vector{2})
			read()
		}
		if unsaved := tables[0].Unsaved(); unsaved < keys*size/4 {
			t.Errorf("%d KiB cannot be evicted, and count as %d", keys*size>>10, unsaved>>10)
		}
	}
}

func TestOneUsersFetchesHoldUpNoOthers(t *testing.T) {
	const keys, size = 900, 200 << 10
	cold, store := coldTables(1, keys, "", size)[0], new(busyCore)
	turn := func() (reads int) {
		finished := store.finished
		store.finished = nil
		for _, done := range finished {
			done()
		}
		return len(finished)
	}
	for key := range keys {
		cold.FetchFor(store, "flooder", fmt.Append(nil, key), func() {})
	}
	answered := false
	cold.FetchFor(store, "other", []byte("missing"), func() { answered = true })
	if turn(); !answered {
		t.Error("another user's fetch waited for room behind the flood")
	}
	if reads := turn(); reads*size > 16<<20 {
		t.Errorf("the disk was given %d reads of %d KiB at once, though their size was known by then", reads, size>>10)
	}
}

func TestAUsersFetchesOfLargeValuesHoldUpNoneOfTheirLightOnes(t *testing.T) {
	const keys, size = 900, 200 << 10
	cold, store := coldTables(1, keys, "", size)[0], new(busyCore)
	light := []byte("l")
	cold.Record(light).Merge([]cell.Part{{Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, nil)}}, hlc.Vector{1})
	for key := range keys {
		cold.FetchFor(store, "", fmt.Append(nil, key), func() {})
	}
	started := len(store.finished)
	if cold.FetchFor(store, "", light, func() {}); started == keys || len(store.finished) != started+1 {
		t.Errorf("%d of the flood's fetches started, and %d of the light key's", started, len(store.finished)-started)
	}
}

func TestTheKeysThatAnEntryWaitsForOutlastOtherFetches(t *testing.T) {
	const due, keys = 2000, 12_000
	cache, opened := coldTablesAndCache(1, keys, "", 4000)
	cold, store := opened[0], &busyCore{}
	finishAll := func() {
		for ; len(store.finished) > 0; store.finished = store.finished[1:] {
			store.finished[0]()
			cache.Trim()
		}
	}
	for number := due; number < keys; number++ {
		cold.Foresee(store, fmt.Append(nil, number))
	}
	awaited := cold.Await(func() {
		for number := range due {
			cold.ExpectForeseen(store, fmt.Append(nil, number))
		}
	}, func() {})
	if awaited != due {
		t.Errorf("what was only foreseen left the entry %d fetches of %d", awaited, due)
	}
	finishAll()
	for number := due; number < keys; number++ {
		cold.Fetch(store, fmt.Append(nil, number), func() {})
		finishAll()
	}
	for number := range due {
		cold.Record(fmt.Append(nil, number))
	}
	if cache.Waits() > 0 {
		t.Errorf("the core read %d of the entry's keys", cache.Waits())
	}
}
