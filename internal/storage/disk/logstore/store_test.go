package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// This one is on the real file system, so its writes are direct if that allows them.
func TestReadsViewsAndCopiesAgreeWithTheMemoryStore(t *testing.T) {
	path := filepath.Join(t.TempDir(), here)
	work := newWorkload(1)
	for round := range 4 {
		store, err := open(path, optionsOn(nil), smallLimits)
		must(t, err)
		frozen := store.Freeze()
		wasHeld := digest(work.model)
		for step := range 120 {
			commit(store, work.next())
			key := entryKey(work.random.IntN(3), work.random.Uint64N(work.ends[0]+1))
			span := disk.Span{Start: key, End: entryKey(1, work.ends[1])}
			order := disk.Order(step%2 == 0)
			got, found := store.Get(key)
			wanted, exists := work.model.Get(key)
			if found != exists || !bytes.Equal(got, wanted) || digestOf(store, span, order) != digestOf(work.model, span, order) {
				t.Fatalf("the stores differ at step %d", work.steps)
			}
			if step == 60 {
				if digest(frozen) != wasHeld {
					t.Fatal("a view has changed")
				}
				frozen.Close()
			}
		}
		if round%2 == 1 {
			path += "-copy"
			must(t, store.Copy(path))
		}
		must(t, store.Close())
	}
}

func TestACopyOfSeveralSegmentsIsWhole(t *testing.T) {
	files := vfs.NewMem()
	work := newWorkload(1)
	for key := range 5 {
		work.model.Write(putting(fmt.Sprint(key), 5<<20), nil)
		work.model.Sync(1)
	}
	must(t, folder{files, here}.create(work.model))
	store := openOn(t, files)
	defer store.Close()
	if digest(store) != digest(work.model) {
		t.Fatalf("the copy has %s, and not %s", digest(store), digest(work.model))
	}
}

func TestSeveralWritersEachSeeTheirOwnRows(t *testing.T) {
	store := openOn(t, vfs.NewMem())
	defer store.Close()
	var writers sync.WaitGroup
	for group := range 4 {
		writers.Go(func() {
			const kept = 20
			for index := uint64(kept); index < 1000; index++ {
				batch := new(disk.Batch)
				batch.Put(entryKey(group, index), entryKey(group, index))
				batch.Delete(entryKey(group, index-kept))
				commit(store, batch)
				next := max(kept, index-kept+1)
				store.Scan(disk.Prefixed([]byte{0, byte(group)}), disk.Ascending, func(_, value []byte) bool {
					next++
					return bytes.Equal(value, entryKey(group, next-1))
				})
				if next != index+1 {
					t.Errorf("log %d ends at %d, but is wrong before %d", group, index, next)
					return
				}
			}
		})
	}
	writers.Wait()
}

func TestAMoveDoesNotUndoALaterChange(t *testing.T) {
	store := openOn(t, vfs.NewMem())
	defer store.Close()
	commit(store, putting("key", 1))
	then := store.freeze()
	defer then.Close()
	read, _ := then.index.rows.Get(row{key: "key"})
	commit(store, putting("key", 2))
	store.move(write{batch: putting("key", 1), moved: []row{read}})
	value, _ := store.Get([]byte("key"))
	if len(value) != 2 {
		t.Fatal("the old value is back")
	}
}

func TestALaggingLogKeepsLittleGarbage(t *testing.T) {
	var created atomic.Int64
	store := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, segmentSuffix) {
			created.Add(1)
		}
		return nil
	})))
	defer store.Close()
	const steps, busyBytes, laggingBytes = 4000, 7000, 30
	for step := range uint64(steps) {
		batch := putting("busy", busyBytes)
		batch.Put(entryKey(0, step), make([]byte, laggingBytes))
		commit(store, batch)
		if step%20 == 0 { // in memory a commit takes no time, which leaves the background none
			await(t, "rows have been moved", func() bool {
				store.wakeMover.send()
				return store.moveDue() == 0
			})
		}
	}
	const written = steps * busyBytes
	if store.Bytes() > written/10 || created.Load() > written/10/int64(smallLimits.mostSegmentBytes) {
		t.Errorf("after %d bytes the store takes %d, and has made %d files", written, store.Bytes(), created.Load())
	}
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Prefixed([]byte{0}))
	commit(store, batch)
	await(t, "the room is given back with no further writes", func() bool {
		store.Reclaim()
		return store.Bytes() < 300<<10
	})
}

// faultyDisk fails or holds the operations that write.
type faultyDisk struct {
	full, syncsFail atomic.Bool
	hang            sync.RWMutex
	commits         atomic.Int64
}

func (d *faultyDisk) files() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(d.inject))
}

func (d *faultyDisk) inject(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	d.hang.RLock()
	defer d.hang.RUnlock()
	switch operation.Kind {
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if d.full.Load() {
			return syscall.ENOSPC
		}
	case errorfs.OpFileSyncData:
		d.commits.Add(1)
		if d.syncsFail.Load() {
			return syscall.ENOSPC
		}
	}
	return nil
}

func TestAFullDiskOnlyDelaysCommits(t *testing.T) {
	for _, size := range []int{1, 3 * smallLimits.mostSegmentBytes} { // the second needs a new file
		var faults faultyDisk
		store := openOn(t, faults.files())
		commit(store, putting("first", 1))
		faults.full.Store(true)
		var done atomic.Bool
		store.Write(putting("key", size), func() { done.Store(true) })
		await(t, "the store is out of space", store.OutOfSpace)
		_, before := store.Progress()
		await(t, "the disk has answered again", func() bool {
			_, answers := store.Progress()
			return answers > before+2
		})
		if done.Load() || store.QueuedBytes() < int64(size) {
			t.Fatal("a write to a full disk is no longer waiting")
		}
		faults.full.Store(false)
		await(t, "the write is done", func() bool { return done.Load() && !store.OutOfSpace() })
		value, _ := store.Get([]byte("key"))
		if len(value) != size {
			t.Fatalf("%d bytes came back as %d", size, len(value))
		}
		must(t, store.Close())
	}
}

func TestWritesBehindAHungCommitShareTheNext(t *testing.T) {
	var faults faultyDisk
	store := openOn(t, faults.files())
	commit(store, putting("first", 1))
	faults.hang.Lock()
	var order []int
	for number := range 50 {
		store.Write(putting("key", 1), func() { order = append(order, number) })
		await(t, "a commit is waiting", func() bool {
			waiting, _ := store.Progress()
			return waiting
		})
	}
	faults.hang.Unlock()
	must(t, store.Close())
	if faults.commits.Load() > 3 || len(order) != 50 || !slices.IsSorted(order) {
		t.Fatalf("%d commits confirmed %v", faults.commits.Load(), order)
	}
}

func TestACommitWhoseSyncFailsIsNeverConfirmed(t *testing.T) {
	var faults faultyDisk
	options := optionsOn(faults.files())
	ended := make(chan error, 2)
	options.Fail = func(err error) { ended <- err }
	store, err := open(here, options, smallLimits)
	must(t, err)
	faults.syncsFail.Store(true)
	store.Write(putting("key", 1), func() { ended <- nil })
	err = <-ended
	if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, disk.ErrDamaged) || faults.commits.Load() != 1 {
		t.Fatalf("after %d syncs the write ended with %v", faults.commits.Load(), err)
	}
}
