package pebblestore

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// The store outgrows its cache while it is being read, so files change their way of reading under their readers.
func TestSearchesAndScansGiveTheSameRowsPastTheKernelsCache(t *testing.T) {
	const count = 10_000
	folder := t.TempDir()
	store := open(t, vfs.Default, folder, State)
	store.writeLarge(t, families(count))
	all := list(store, everything, disk.Ascending, 0)
	store.Close()
	store = open(t, vfs.Default, folder, State)
	defer store.Close()
	var readers sync.WaitGroup
	for seed := range uint64(50) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for step := range 20 {
				if seed == 0 && step == 2 {
					store.searching.outgrown.Store(true)
				}
				first, length := random.IntN(count-500), 1+random.IntN(1+499*(step%2))
				span := disk.Span{Start: fmt.Appendf(nil, "%07d", first), End: fmt.Appendf(nil, "%07dz", first+length-1)}
				if !slices.Equal(list(store, span, disk.Ascending, 0), all[4*first:4*(first+length)]) {
					t.Errorf("%d families from %d are wrong", length, first)
				}
			}
		})
	}
	readers.Wait()
}

func TestAFamilyIsScannedInOneSearch(t *testing.T) {
	store := open(t, vfs.NewMem(), "store", State)
	defer store.Close()
	store.writeLarge(t, families(1000))
	later := new(disk.Batch)
	later.Delete([]byte("0000500b"))
	later.Put([]byte("0000500d"), []byte("new"))
	store.writeLarge(t, later)
	var keys []string
	disk.ScanFamily(store, disk.Span{Start: []byte("0000500"), End: []byte("0000500z")}, math.MaxInt, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	if !slices.Equal(keys, []string{"0000500", "0000500a", "0000500c", "0000500d"}) || store.Searches() != 1 {
		t.Errorf("%d searches found %q", store.Searches(), keys)
	}
}

func TestAScanPastTheKernelsCacheIsServedFromItsWindow(t *testing.T) {
	content, path := make([]byte, 100_000), filepath.Join(t.TempDir(), "1.sst")
	rand.NewChaCha8([32]byte{}).Read(content)
	os.WriteFile(path, content, 0o600)
	store := open(t, vfs.Default, t.TempDir(), State)
	defer store.Close()
	store.searching.noteSize(outgrownAt*DefaultCacheBytes + 1)
	file, err := store.files.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := file.Prefetch(1001, mostAheadBytes); err != nil || store.searching.refused.Load() {
		t.Skip("this file system has no direct reads:", err)
	}
	os.WriteFile(path, make([]byte, len(content)), 0o600) // which a table never is, but it shows where a read came from
	inside, before := make([]byte, 5000), make([]byte, 5000)
	file.ReadAt(inside, 95_000)
	file.ReadAt(before, 1000)
	if !bytes.Equal(inside, content[95_000:]) || !bytes.Equal(before, make([]byte, 5000)) {
		t.Error("the window must serve the reads that lie wholly within it, and no others")
	}
	if direct.Asynchronous() && store.ThreadedReads() > 0 {
		t.Error("a read held a thread")
	}
}
