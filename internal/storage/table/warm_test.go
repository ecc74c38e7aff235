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

// restarted is a table that has just been opened on stored keys. Its background reads end only when it is told.
type restarted struct {
	*table.Table
	cache *table.Cache
	rows  *memory.Store
	read  *scanCounter
	store *busyCore
}

const restartedKeys, restartedValueBytes = 10_000, 200

func keyNumber(number int) []byte { return fmt.Appendf(nil, "%06d", number) }

func set(keys *table.Table, number int, stamp hlc.Timestamp) {
	part := cell.Part{Cell: cell.Cell{}.Set(cell.Author{Stamp: stamp}, make([]byte, restartedValueBytes))}
	keys.Record(keyNumber(number)).Merge([]cell.Part{part}, hlc.Vector{stamp})
}

func restart(cacheBytes int) restarted {
	r := restarted{cache: table.NewCache(cacheBytes, table.Secrets{}, nil), rows: memory.New()}
	r.read = &scanCounter{Reader: r.rows}
	r.store = &busyCore{Store: r.rows}
	space := disk.Space{Reader: r.read, Prefix: []byte("t")}
	r.Table = table.Open(space, table.NewCache(64<<20, table.Secrets{}, nil))
	for number := range restartedKeys {
		set(r.Table, number, 1)
	}
	r.save()
	r.Table = table.Open(space, r.cache)
	return r
}

func (r restarted) save() {
	batch := new(disk.Batch)
	r.rows.Write(batch, r.Checkpoint(batch))
	r.rows.Sync(r.rows.Unsynced())
}

func (r restarted) endReads() {
	for len(r.store.finished) > 0 {
		done := r.store.finished[0]
		r.store.finished = r.store.finished[1:]
		done()
	}
}

// deafStore never starts a read.
type deafStore struct{ disk.Store }

func (deafStore) ReadLater(_, _ func()) {}

func TestWarmingReadsOnlyInTheBackground(t *testing.T) {
	r := restart(64 << 20)
	before := r.read.bytes
	if !r.cache.Warm(deafStore{}) || r.read.bytes != before {
		t.Errorf("warming did not start, or read %d bytes itself", r.read.bytes-before)
	}
	r = restart(64 << 20)
	for r.cache.Warm(r.store) {
		r.endReads()
	}
	for number := range restartedKeys + 100 {
		record := r.Peek(keyNumber(number))
		if record.Missed() || (record.Size() > 0) != (number < restartedKeys) {
			t.Fatalf("key %d is not cached as it is stored", number)
		}
	}
	if r.Partial() {
		t.Error("a table that is all in memory still looks ahead")
	}
}

func TestATableIsNotReadWholeWhileItsSearchesFindTheirKeys(t *testing.T) {
	r := restart(64 << 10)
	for number := range restartedKeys {
		r.Record(keyNumber(restartedKeys - 1 - number))
		r.cache.Warm(r.store)
		r.endReads()
		r.cache.Trim()
	}
	if r.read.bytes > restartedKeys*restartedValueBytes/4 {
		t.Errorf("a cache of 64 KiB had %d KiB scanned for it", r.read.bytes>>10)
	}
}

func TestAPageThatACheckpointOvertookBringsBackNoOldValue(t *testing.T) {
	r := restart(64 << 10)
	r.cache.Warm(r.store)
	set(r.Table, 0, 2)
	r.save()
	for number := 2000; r.Cached(keyNumber(0)); number++ {
		r.Record(keyNumber(number))
		r.cache.Trim()
	}
	r.endReads()
	for number, want := range []hlc.Timestamp{2, 1} {
		got := r.Record(keyNumber(number)).Cell("").Stamp()
		if got != want {
			t.Errorf("key %d has write %d, and not %d", number, got, want)
		}
	}
}

func TestARequestsFetchDoesNotQueueBehindThoseThatAreOnlyForeseen(t *testing.T) {
	const foreseen = 3000
	r := restart(64 << 20)
	for number := range foreseen {
		r.Foresee(r.store, keyNumber(number))
	}
	ahead, served := len(r.store.finished), 0
	for _, number := range []int{foreseen - 1, foreseen} {
		r.FetchFor(r.store, "user", keyNumber(number), func() { served++ })
	}
	if ahead > 64 || len(r.store.finished) != ahead+2 || served != 0 {
		t.Fatalf("%d fetches had started before the requests', and %d after", ahead, len(r.store.finished))
	}
	r.endReads()
	if served != 2 || r.cache.Fetched() != foreseen+1 {
		t.Errorf("%d requests were served, by %d fetches", served, r.cache.Fetched())
	}
}

func TestAFetchThatALogWaitsForDoesNotQueueBehindThoseThatAreOnlyForeseen(t *testing.T) {
	const foreseen = 3000
	r := restart(64 << 20)
	for number := range foreseen {
		r.Foresee(r.store, keyNumber(number))
	}
	ahead, served := len(r.store.finished), 0
	awaited := r.Await(func() {
		r.ExpectForeseen(r.store, keyNumber(foreseen-1))
		r.ExpectForeseen(r.store, keyNumber(foreseen))
	}, func() { served++ })
	if awaited != 2 || len(r.store.finished) != ahead+2 {
		t.Fatalf("the log waits for %d fetches, of which %d have started", awaited, len(r.store.finished)-ahead)
	}
	r.endReads()
	if served != 2 || r.cache.Fetched() != foreseen+1 {
		t.Errorf("%d keys came for the log, of %d fetches", served, r.cache.Fetched())
	}
}
