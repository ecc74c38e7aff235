package logstore

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// smallDisk lets no file grow while the store's files take its whole capacity.
type smallDisk struct {
	*vfs.MemFS
	capacity atomic.Int64
}

func (d *smallDisk) sizeOf(path string) int64 {
	if status, err := d.Stat(path); err == nil {
		return status.Size()
	}
	return 0
}

func (d *smallDisk) used() (total int64) {
	names, _ := d.List(here)
	for _, name := range names {
		total += d.sizeOf(d.PathJoin(here, name))
	}
	return total
}

func (d *smallDisk) inject(operation errorfs.Op) error {
	grows := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt && operation.Offset >= d.sizeOf(operation.Path)
	if grows && d.used() >= d.capacity.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func TestOldSegmentsAreFreedOnADiskWithNoFreeBlock(t *testing.T) {
	small := &smallDisk{MemFS: vfs.NewMem()}
	small.capacity.Store(math.MaxInt64)
	store := openOn(t, errorfs.Wrap(small.MemFS, errorfs.InjectorFunc(small.inject)))
	defer store.Close()
	for round := range 3 {
		small.capacity.Store(math.MaxInt64)
		for key := range 200 {
			commit(store, putting(fmt.Sprint("k", key), 3000))
		}
		await(t, "the next segments are ready", func() bool {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			return len(store.ready) == readySegments
		})
		small.capacity.Store(small.used())
		batch := new(disk.Batch)
		batch.DeleteSpan(disk.Prefixed([]byte("k")))
		commit(store, batch)
		await(t, fmt.Sprint("the room is given back in round ", round), func() bool {
			store.Reclaim()
			return small.used() < small.capacity.Load()/2 && !store.OutOfSpace()
		})
	}
}
