package pebblestore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// families has a head and three more rows in each, and is large enough to become a table of its own.
func families(count int) *disk.Batch {
	batch := new(disk.Batch)
	random := rand.NewChaCha8([32]byte{})
	value := make([]byte, 100)
	for family := range count {
		for _, name := range []string{"", "a", "b", "c"} {
			random.Read(value)
			batch.Put(fmt.Appendf(nil, "%07d%s", family, name), value)
		}
	}
	return batch
}

// writeLarge sets no time limit, since the race detector can make one such batch take a minute.
func (f fixture) writeLarge(t *testing.T, batch *disk.Batch) {
	t.Helper()
	select {
	case <-f.start(batch):
	case err := <-f.failed:
		t.Fatalf("the store failed: %v", err)
	}
}

func TestAColdFamilyCostsAboutOneRead(t *testing.T) {
	t.Parallel()
	const count, apart = 20_000, 100
	for _, compacted := range []bool{false, true} {
		var reads atomic.Int32
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
			}
			return nil
		}))
		store := open(t, files, "store", State)
		store.writeLarge(t, families(count))
		if compacted {
			store.writeLarge(t, families(count))
			store.compact(t.Context(), everything)
		}
		for _, first := range []int{0, apart / 2} { // the first pass also reads the index
			reads.Store(0)
			for family := first; family < count; family += apart {
				key := fmt.Sprintf("%07d", family)
				_, found := store.Get([]byte(key))
				rows := list(store, disk.Span{Start: []byte(key + "a"), End: []byte(key + "z")}, disk.Ascending, 0)
				if !found || len(rows) != 3 {
					t.Fatalf("family %d is not whole", family)
				}
			}
		}
		each := float64(reads.Load()) / (count / apart)
		t.Logf("compacted %v: %.2f reads for each", compacted, each)
		if each < 1 || each > 1.2 {
			t.Fail()
		}
		store.Close()
	}
}

func TestScansHoldUpNoSearch(t *testing.T) {
	store := open(t, vfs.NewMem(), "store", State)
	defer store.Close()
	release, searched := make(chan struct{}), make(chan struct{})
	defer close(release)
	for range 2 * direct.ThreadedAtOnce {
		disk.ScanLater(store, func() { <-release }, func() {})
	}
	store.ReadLater(func() {}, func() { close(searched) })
	store.await(t, searched)
}

func TestEveryQueuedReadEndsBeforeTheStoreCloses(t *testing.T) {
	const count = 100 * direct.ThreadedAtOnce
	store := open(t, vfs.NewMem(), "store", State)
	var ended atomic.Int32
	for range count {
		store.ReadLater(func() { store.Get([]byte("key")) }, func() { ended.Add(1) })
	}
	store.Close()
	if ended.Load() != count {
		t.Errorf("%d of %d reads ended", ended.Load(), count)
	}
}

func TestTablesAreWrittenTogetherButTakeEffectInOrder(t *testing.T) {
	secondWritten := make(chan struct{})
	noteWritten := sync.OnceFunc(func() { close(secondWritten) })
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, incomingTables[0]) {
			<-secondWritten
		} else if strings.HasSuffix(operation.Path, incomingTables[1]) && operation.Kind == errorfs.OpFileSync {
			noteWritten()
		}
		return nil
	}))
	store := open(t, files, "store", State)
	first, second := families(1000), families(1000)
	first.Put([]byte("key"), []byte("first"))
	second.Put([]byte("key"), []byte("second"))
	var firstDurable atomic.Bool
	store.Write(first, func() { firstDurable.Store(true) })
	store.await(t, store.start(second))
	value, _ := store.Get([]byte("key"))
	if !firstDurable.Load() || string(value) != "second" {
		t.Errorf("the key is %q, and the first write is durable: %v", value, firstDurable.Load())
	}
	store.Close()
}

func TestCompactionsWaitWhileNothingIsSearchedAndHurryAsTheyFallBehind(t *testing.T) {
	for _, each := range []struct {
		shape             Shape
		searches          uint64
		wanted, several   bool
		leastMiB, mostMiB int64
	}{
		{Shape{Sublevels: 10}, 0, false, false, 12, 12},
		{Shape{Sublevels: 10, DeletedBytes: 1 << 30}, 0, true, false, 12, 12},
		{Shape{Sublevels: 26}, 0, true, false, 13, 20},
		{Shape{Sublevels: 3}, 5000, true, false, 12, 12},
		{Shape{Sublevels: 12}, 5000, true, true, 300, 600},
		{Shape{Sublevels: 500}, 5000, true, true, 10_000, 1 << 40},
	} {
		p := pace{since: time.Now()}
		wanted := p.adjust(each.shape, each.searches*uint64(lastingSearches/time.Second), p.since.Add(lastingSearches))
		total := p.compaction.Load() * int64(p.compactions()) >> 20
		if wanted != each.wanted || p.hurried() != each.several || total < each.leastMiB || total > each.mostMiB {
			t.Errorf("%+v: wanted %v, %d at once, %d MiB/s", each, wanted, p.compactions(), total)
		}
	}
}
