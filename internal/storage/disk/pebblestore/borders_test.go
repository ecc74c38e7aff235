package pebblestore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// openWithBorders takes a key's first byte for its owner. Each owner has a queue, "q", and the rows from "z" on are shared.
func openWithBorders(t *testing.T, files vfs.FS) fixture {
	store := open(t, files, "store", State)
	store.borders.fix([]byte("z"))
	store.options.Queue = func(key []byte) int {
		if len(key) > 2 && key[1] == 'q' {
			return 2
		}
		return 0
	}
	return store
}

// checkpoint is like a log's: it changes a row on each side of its owner's queue, and a shared one.
func checkpoint(owner byte, number int, queued []byte) *disk.Batch {
	batch := put(fmt.Sprintf("%cmark", owner), fmt.Sprint(number))
	batch.Put(fmt.Appendf(nil, "%cq%04d", owner, number), queued)
	batch.Put(fmt.Appendf(nil, "%creplies", owner), fmt.Append(nil, number))
	batch.Put([]byte("zcatalog"), fmt.Append(nil, number))
	return batch
}

func TestAQueueIsWrittenOnlyOnce(t *testing.T) {
	t.Parallel()
	store := openWithBorders(t, vfs.NewMem())
	defer store.Close()
	const rounds, owners = 8, "ab"
	queued := make([]byte, leastQueuedBytes)
	rand.NewChaCha8([32]byte{}).Read(queued)
	for number := range rounds {
		for _, owner := range []byte(owners) {
			store.writeLarge(t, checkpoint(owner, number, queued))
		}
		if number == rounds/2 {
			store.compact(t.Context(), everything) // whose tables must leave the queues' ends free
		}
	}
	levels := store.db.Metrics().Levels
	if direct := levels[len(levels)-1].TableBytesIngested; direct < rounds*uint64(len(owners)*len(queued)) {
		t.Errorf("only %d bytes went straight to the last level", direct)
	}
}

func TestSharedRowsDoNotMakeTheTablesOfTwoOwnersOverlap(t *testing.T) {
	t.Parallel()
	store := openWithBorders(t, vfs.NewMem())
	defer store.Close()
	for _, owner := range []byte("abc") {
		store.writeLarge(t, checkpoint(owner, 0, make([]byte, leastQueuedBytes/2)))
	}
	tables, _ := store.tablesFrom(nil)
	for _, table := range tables {
		if first, last := table.Smallest.UserKey, table.Largest.UserKey; first[0] != last[0] {
			t.Errorf("a table reaches from %q to %q", first, last)
		}
	}
	if len(tables) == 0 {
		t.Error("there is no table")
	}
}

func TestDividedBatchesBehaveAsInTheMemoryStore(t *testing.T) {
	t.Parallel()
	store, model := openWithBorders(t, vfs.NewMem()), memory.New()
	defer store.Close()
	random, large := rand.New(rand.NewPCG(3, 4)), make([]byte, leastQueuedBytes)
	key := func() []byte {
		return fmt.Appendf(nil, "%c%c%d", "abz"[random.IntN(3)], "mqqr"[random.IntN(4)], random.IntN(3))
	}
	summary := func(reader disk.Reader) (rows []string) {
		reader.Scan(everything, disk.Ascending, func(key, value []byte) bool {
			rows = append(rows, fmt.Sprintf("%s=%.4q", key, value))
			return true
		})
		return rows
	}
	for step := range 150 {
		batch := new(disk.Batch)
		for range 1 + random.IntN(6) {
			switch value := fmt.Append(nil, step); random.IntN(6) {
			case 0:
				batch.Delete(key())
			case 1:
				batch.DeleteSpan(disk.Span{Start: key(), End: key()})
			case 2, 3:
				batch.Put(key(), append(value, large...))
			default:
				batch.Put(key(), value)
			}
		}
		model.Write(batch, nil)
		store.writeLarge(t, batch)
		if got, want := summary(store), summary(model); !slices.Equal(got, want) {
			t.Fatalf("step %d: the store has %q, and should have %q", step, got, want)
		}
	}
}

func TestAPowerCutLeavesAllOfADividedBatchOrNone(t *testing.T) {
	t.Parallel()
	type cut struct {
		left         *vfs.MemFS
		acknowledged int
	}
	var cuts []cut
	var cutting sync.Mutex
	var acknowledged atomic.Int32
	real, random := newCrashableFS(), rand.New(rand.NewPCG(1, 2))
	store := openWithBorders(t, inject(real, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && acknowledged.Load() > 0 {
			cutting.Lock()
			defer cutting.Unlock()
			count := int(acknowledged.Load())
			cuts = append(cuts, cut{real.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}), count})
		}
		return nil
	}))
	// The first large one overlaps the memtable, so that Pebble logs its tables' names. The second does not.
	for number, size := range []int{1, leastQueuedBytes, leastQueuedBytes, 1} {
		store.writeLarge(t, checkpoint('a', number, make([]byte, size)))
		acknowledged.Add(1)
	}
	store.Close()
	for number, cut := range cuts {
		survivor := open(t, cut.left, "store", State)
		count := len(list(survivor, disk.Prefixed([]byte("aq")), disk.Ascending, 0))
		for _, key := range []string{"amark", "areplies", "zcatalog"} {
			if value, _ := survivor.Get([]byte(key)); count < cut.acknowledged || string(value) != fmt.Sprint(count-1) {
				t.Errorf("cut %d: %d batches were acknowledged, %d are in the queue, and %s is %q", number, cut.acknowledged, count, key, value)
			}
		}
		survivor.Close()
		if names, _ := cut.left.List("store"); slices.ContainsFunc(names, isIncoming) {
			t.Errorf("cut %d: a table that was never ingested is left in %q", number, names)
		}
	}
}

func TestTheBorderOfAQueueThatNoLongerGrowsIsForgotten(t *testing.T) {
	var b borders
	began := time.Now()
	b.divide([]disk.Span{disk.Prefixed([]byte("aq"))}, began)
	b.divide([]disk.Span{disk.Prefixed([]byte("bq"))}, began.Add(borderLifetime))
	before := b.after([]byte("a"))
	b.divide(nil, began.Add(2*borderLifetime))
	if after := b.after([]byte("a")); string(before) != "ar" || string(after) != "br" {
		t.Errorf("the first border was %q, and then %q", before, after)
	}
}
