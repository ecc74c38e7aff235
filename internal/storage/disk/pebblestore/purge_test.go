package pebblestore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func allFiles(t *testing.T, files vfs.FS) []byte {
	var all bytes.Buffer
	names, _ := files.List("store")
	for _, name := range names {
		if file, err := files.Open("store/" + name); err == nil {
			io.Copy(&all, file)
			file.Close()
		}
	}
	return all.Bytes()
}

// Values are random, so compression leaves them as they are. They pass through logs, tables of their own, views and compactions.
func TestAPurgeLeavesOnlyTheLiveValuesInTheFiles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, noise := rand.New(rand.NewPCG(seed, 0)), rand.NewChaCha8([32]byte{byte(seed)})
		files, model := vfs.NewMem(), memory.New()
		store := open(t, files, "store", State)
		key := func() []byte { return fmt.Appendf(nil, "%07d%.*s", random.IntN(100), random.IntN(2), "a") }
		var written [][]byte
		var views []disk.View
		for range 40 {
			batch, copied := new(disk.Batch), new(disk.Batch)
			size := []int{40, 40, 20_000}[random.IntN(3)]
			for range 10 {
				value := make([]byte, size)
				noise.Read(value)
				first, second, kind := key(), key(), random.IntN(20)
				for _, each := range []*disk.Batch{batch, copied} {
					if kind == 0 {
						each.DeleteSpan(disk.Span{Start: first, End: second})
					} else if kind < 5 {
						each.Delete(first)
					} else {
						each.Put(first, value)
					}
				}
				written = append(written, value[:32])
			}
			store.writeLarge(t, batch)
			model.Write(copied, nil)
			switch random.IntN(10) {
			case 0:
				views = append(views, store.Freeze())
			case 1:
				store.compact(t.Context(), everything)
			case 2:
				store.db.Flush()
			}
		}
		for _, view := range views {
			view.Close()
		}
		if err := store.Purge(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		onDisk, live := allFiles(t, files), map[string]bool{}
		model.Scan(everything, disk.Ascending, func(_, value []byte) bool {
			live[string(value[:32])] = true
			return true
		})
		for _, value := range written {
			if !live[string(value)] && bytes.Contains(onDisk, value) {
				t.Fatalf("seed %d: a dead value is still in a file", seed)
			}
		}
		store.Close()
		store = open(t, files, "store", State)
		if !slices.Equal(list(store, everything, disk.Ascending, 0), list(model, everything, disk.Ascending, 0)) {
			t.Fatalf("seed %d: the purge changed the rows", seed)
		}
		store.Close()
	}
}

func TestAPurgeWaitsForAnEarlierViewAndEndsWithItsStore(t *testing.T) {
	const secret = "q7Zp0xW3vKd91mBt"
	files := vfs.NewMem()
	store := open(t, files, "store", State)
	store.writeLarge(t, put("key", secret))
	view := store.Freeze()
	store.writeLarge(t, put("key", "other"))
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if store.Purge(soon, 0) == nil || !bytes.Contains(allFiles(t, files), []byte(secret)) {
		t.Error("the purge did not wait for a view that has the value")
	}
	view.Close()
	if err := store.Purge(t.Context(), time.Hour); err != nil || bytes.Contains(allFiles(t, files), []byte(secret)) {
		t.Error("the value is still there:", err)
	}
	store.Freeze()
	ended := make(chan error)
	go func() { ended <- store.Purge(t.Context(), 0) }()
	store.Close()
	if <-ended == nil {
		t.Error("a purge claims to have passed an open view")
	}
}
