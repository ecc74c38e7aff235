package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// overtake changes a key, saves that, and then uses the others until it has probably been evicted.
func (t *trial) overtake(key string) {
	t.write(key)
	for range 6 {
		t.checkpoint()
	}
	for range 30 {
		if other := keys[t.random.IntN(len(keys))]; other != key {
			t.table.Record([]byte(other))
		}
		t.cache.Trim()
	}
}

// load takes a load through its steps, with anything at all going on between them.
func (t *trial) load(key string) {
	meanwhile := func() {
		for t.random.IntN(3) > 0 {
			t.step()
		}
		if t.random.IntN(6) == 0 {
			t.overtake(key)
		}
	}
	t.table.Post()
	load := new(table.Load)
	if t.table.TryRead([]byte(key), load.Record()); !load.Record().Missed() {
		t.compareRecord(key, load.Record(), "Glance", t.name())
	}
	if !load.Wanted() {
		return
	}
	meanwhile()
	load.Read(t.store)
	meanwhile()
	t.table.Post()
	t.table.TryRead([]byte(key), load.Record())
	if !load.Record().Missed() {
		t.compareRecord(key, load.Record(), "Load", t.name())
	}
	meanwhile()
	load.Keep()
	t.compareRecord(key, t.table.Record([]byte(key)), "Record", t.name())
}

func TestALoadGivesTheKeyAsItIsWhenTheReadIsAnswered(t *testing.T) {
	for seed, size := range []struct{ names, cache int }{
		{1, 1}, {1, 1 << 10}, {3, 1 << 10}, {3, 2 << 10}, {10, 4 << 10}, {30, 8 << 10}, {30, 16 << 10}, {200, 32 << 10},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			cache := table.NewCache(size.cache, table.Secrets{}, nil)
			trial := &trial{T: t, random: rand.New(rand.NewPCG(uint64(seed), 1)), hits: map[string]int{}, names: size.names, cache: cache, durable: model{}}
			for _, key := range keys {
				trial.durable[key] = map[string]cell.Cell{}
			}
			trial.open(memory.New())
			for range 1000 {
				trial.step()
				trial.load(keys[trial.random.IntN(len(keys))])
			}
			if trial.hits["Load"] < 10 {
				t.Errorf("the reads that found their answers were %v", trial.hits)
			}
		})
	}
}

func TestALoadOfADroppedKeyHasItsDeletionInItsPast(t *testing.T) {
	store := memory.New()
	space, cache := disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(64<<10, table.Secrets{}, nil)
	keys := table.Open(space, cache)
	keys.Record([]byte("other")).Merge([]cell.Part{{Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, nil)}}, hlc.Vector{1})
	batch := new(disk.Batch)
	store.Write(batch, keys.Checkpoint(batch))
	store.Sync(1)
	keys.Close()

	keys = table.Open(space, cache)
	keys.Collected = hlc.Vector{7, 3}
	keys.Post()
	load := new(table.Load)
	keys.TryRead([]byte("dropped"), load.Record())
	load.Read(store)
	keys.TryRead([]byte("dropped"), load.Record())
	if found := load.Record(); found.Missed() || found.Vector() != keys.Collected {
		t.Errorf("the load missed: %v, and has the vector %v", found.Missed(), found.Vector())
	}
}

// lockedStore lets other goroutines read a memory store, each row or scan at a moment of its own.
type lockedStore struct {
	sync.RWMutex
	*memory.Store
}

func (s *lockedStore) Get(key []byte) ([]byte, bool) {
	defer runtime.Gosched()
	s.RLock()
	defer s.RUnlock()
	return s.Store.Get(key)
}

func (s *lockedStore) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	s.RLock()
	defer s.RUnlock()
	s.Store.Scan(span, order, visit)
}

// Each write gives all of a key's cells one number. A reader must find them alike, and no older than when it began.
func TestLoadsBesideARunningCoreAreWholeAndCurrent(t *testing.T) {
	const keyCount, readers, wanted = 200, 3, 2000
	names := []string{"", table.Fields + "a", table.Fields + "b"}
	store := &lockedStore{Store: memory.New()}
	cache := table.NewCache(16<<10, table.Secrets{}, nil)
	keys := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, cache)
	var written [keyCount]atomic.Int64
	var answered atomic.Int64
	unkept := make(chan *table.Load, 64)
	finished := func() bool { return answered.Load() >= wanted || t.Failed() }

	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(reader), 0)); !finished(); runtime.Gosched() {
				number := random.IntN(keyCount)
				key, least, load := []byte(strconv.Itoa(number)), written[number].Load(), new(table.Load)
				read := func() (stamps []int64) {
					keys.TryRead(key, load.Record())
					for _, name := range names {
						held := load.Record().Cell(name)
						stamp, _ := strconv.ParseInt(string(bytes.TrimRight(held.Value(), " ")), 10, 64)
						stamps = append(stamps, stamp)
					}
					return stamps
				}
				if read(); !load.Wanted() {
					continue
				}
				load.Read(store)
				if stamps := read(); !load.Record().Missed() {
					answered.Add(1)
					if stamps[0] < least || stamps[1] != stamps[0] || stamps[2] != stamps[0] {
						t.Errorf("key %d has %v, after the write of %d", number, stamps, least)
					}
				}
				select {
				case unkept <- load:
				default:
				}
			}
		})
	}

	random := rand.New(rand.NewPCG(1, 1))
	for stamp := hlc.Timestamp(1); !finished(); stamp++ {
		number, padding := random.IntN(keyCount), 20
		if random.IntN(8) == 0 {
			padding = 600 // which makes a large record
		}
		record := keys.Record([]byte(strconv.Itoa(number)))
		var parts []cell.Part
		for _, name := range names {
			parts = append(parts, cell.Part{Name: name, Cell: record.Cell(name).Set(cell.Author{Stamp: stamp}, fmt.Appendf(nil, "%-*d", padding, int64(stamp)))})
		}
		record.Merge(parts, hlc.Vector{stamp})
		written[number].Store(int64(stamp))
		if stamp%8 == 0 {
			store.Lock()
			if batch := new(disk.Batch); store.Unsynced() == 0 {
				store.Write(batch, keys.Checkpoint(batch))
			} else {
				store.Sync(1)
			}
			store.Unlock()
		}
		for len(unkept) > 0 {
			(<-unkept).Keep()
		}
		cache.Trim()
		keys.Post()
		runtime.Gosched()
	}
	reading.Wait()
}

func TestATableThatHasBeenWarmedAnswersNoLoadFromWhatItPostedWhileCold(t *testing.T) {
	store := memory.New()
	space, cache := disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil)
	keys := table.Open(space, cache)
	keys.Record([]byte("other")).Merge([]cell.Part{{Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, nil)}}, hlc.Vector{1})
	batch := new(disk.Batch)
	store.Write(batch, keys.Checkpoint(batch))
	store.Sync(1)
	keys.Close()

	keys = table.Open(space, cache)
	keys.Post()
	for cache.Warm(store) {
		store.Sync(store.Unsynced())
	}
	keys.Collected = hlc.Vector{7, 3}
	keys.Post()
	load := new(table.Load)
	if keys.TryRead([]byte("dropped"), load.Record()); load.Wanted() {
		load.Read(store)
		keys.TryRead([]byte("dropped"), load.Record())
	}
	if found := load.Record(); !found.Missed() && found.Vector() != keys.Collected {
		t.Errorf("a dropped key has the vector %v", found.Vector())
	}
}
