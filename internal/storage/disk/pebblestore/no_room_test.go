package pebblestore

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func bytesOfTables(files vfs.FS, folder string) (size int64) {
	names, _ := files.List(folder)
	for _, name := range names {
		if info, err := files.Stat(filepath.Join(folder, name)); err == nil && strings.HasSuffix(name, ".sst") {
			size += info.Size()
		}
	}
	return size
}

// Exhausted regions take each other's backlogs on the strength of this.
func TestBacklogsAreFreedWithNoRoomToRewriteThem(t *testing.T) {
	t.Parallel()
	const queues, rows, rowBytes, room = 4, 240, 64 << 10, 8 << 20
	var limit atomic.Int64
	files, noise := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	store := open(t, inject(files, func(operation errorfs.Op) error {
		writes := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if writes && limit.Load() > 0 && strings.HasSuffix(operation.Path, ".sst") && bytesOfTables(files, "store") > limit.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), "store", State)
	defer store.Close()
	defer limit.Store(0)
	name := func(queue, row int) []byte { return fmt.Appendf(nil, "%dq%05d", queue, row) }
	for queue := range queues {
		batch := put(fmt.Sprint(queue, "a"), "header")
		for row := range rows {
			value := make([]byte, rowBytes)
			noise.Read(value)
			batch.Put(name(queue, row), value)
		}
		store.writeLarge(t, batch)
	}
	limit.Store(bytesOfTables(files, "store") + room)
	const step = rows / 4
	for first := 0; first < rows; first += step {
		batch := new(disk.Batch)
		for queue := range queues {
			batch.DeleteSpan(disk.Span{Start: name(queue, first), End: name(queue, first+step)})
		}
		store.writeLarge(t, batch)
		store.Reclaim()
	}
	for deadline := time.Now().Add(2 * patience); bytesOfTables(files, "store") > maxTableBytes+room; time.Sleep(10 * time.Millisecond) {
		if store.Reclaim(); time.Now().After(deadline) {
			t.Fatalf("%d bytes are still taken", bytesOfTables(files, "store"))
		}
	}
}
