package pebblestore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

func (f fixture) tableBytes() int64 { return f.db.Metrics().Total().TablesSize }

// A backlog is trimmed a little at a time, and then nothing more is written.
func TestDeletedSpansAreFreedWithNoFurtherWrites(t *testing.T) {
	const rows, rowBytes = 10, 2 << 20
	for name, restarts := range map[string]bool{"by the same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder, noise := t.TempDir(), rand.NewChaCha8([32]byte{})
			store := open(t, nil, folder, State)
			for row := range rows {
				// As in a checkpoint, each table also has rows that stay.
				batch, value := put("a mark", "kept"), make([]byte, rowBytes)
				noise.Read(value)
				batch.Put(fmt.Append(nil, "backlog ", row), value)
				batch.Put([]byte("z"), nil)
				store.await(t, store.start(batch))
			}
			for row := range rows {
				batch := new(disk.Batch)
				batch.DeleteSpan(disk.Span{Start: fmt.Append(nil, "backlog ", row), End: fmt.Appendf(nil, "backlog %c", '1'+row)})
				store.await(t, store.start(batch))
			}
			if restarts {
				store.Close()
				if store = open(t, nil, folder, State); store.Bytes() < rows*rowBytes {
					t.Errorf("a store of %d bytes says that it has %d", rows*rowBytes, store.Bytes())
				}
			}
			defer store.Close()
			store.pace.compaction.Store(100 << 10) // at which reading the tables would outlast the test's patience many times
			for deadline := time.Now().Add(patience); store.tableBytes() > rowBytes; time.Sleep(10 * time.Millisecond) {
				if store.Reclaim(); time.Now().After(deadline) {
					t.Fatalf("%d bytes are still taken", store.tableBytes())
				}
			}
			if mark, _ := store.Get([]byte("a mark")); string(mark) != "kept" {
				t.Errorf("a row that was not deleted is now %q", mark)
			}
		})
	}
}

// Each shard has a backlog for each region.
func TestManySmallDeletedSpansAreFreedToo(t *testing.T) {
	const spans, spanBytes = 10, 2 << 20
	store, noise := open(t, nil, t.TempDir(), State), rand.NewChaCha8([32]byte{})
	defer store.Close()
	deletions := new(disk.Batch)
	for span := range spans {
		batch, value := put(fmt.Sprint(span, " table"), "kept"), make([]byte, spanBytes)
		noise.Read(value)
		batch.Put(fmt.Append(nil, span, " backlog"), value)
		store.await(t, store.start(batch))
		deletions.DeleteSpan(disk.Prefixed(fmt.Append(nil, span, " backlog")))
	}
	store.await(t, store.start(deletions))
	for deadline := time.Now().Add(patience); store.tableBytes() > maxTableBytes; time.Sleep(10 * time.Millisecond) {
		if store.Reclaim(); time.Now().After(deadline) {
			t.Fatalf("%d bytes are still taken", store.tableBytes())
		}
	}
}

// If it waited for room, it would keep what it had taken from the logs, and nothing would ever free any.
func TestACompactionThatRunsOutOfRoomGivesItBack(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	var written atomic.Int32
	folder, noise := t.TempDir(), rand.NewChaCha8([32]byte{})
	store := open(t, inject(vfs.Default, func(operation errorfs.Op) error {
		writes := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if writes && full.Load() && strings.HasSuffix(operation.Path, ".sst") && written.Add(1) > 2 {
			return syscall.ENOSPC
		}
		return nil
	}), folder, State)
	for row := range 6 {
		batch, value := put("a mark", "kept"), make([]byte, 2<<20)
		noise.Read(value)
		batch.Put(fmt.Append(nil, "row ", row), value)
		store.await(t, store.start(batch))
	}
	tables := func() []string {
		store.db.TestOnlyWaitForCleaning()
		paths, _ := filepath.Glob(filepath.Join(folder, "*.sst"))
		return paths
	}
	before, ended := tables(), make(chan error, 1)
	full.Store(true)
	go func() { ended <- store.compact(t.Context(), everything) }()
	for len(ended) == 0 && !store.OutOfSpace() {
		time.Sleep(time.Millisecond)
	}
	waits := store.OutOfSpace()
	full.Store(false)
	if err := <-ended; waits || !errors.Is(err, patient.ErrNoRoom) {
		t.Fatalf("the compaction waited for room: %v, and ended with %v", waits, err)
	}
	store.await(t, store.start(put("later", "taken")))
	if after := tables(); !slices.Equal(before, after) {
		t.Errorf("the tables were %v, and are %v", before, after)
	}
	if err := store.compact(t.Context(), everything); err != nil {
		t.Errorf("with room again: %v", err)
	}
	store.Close()
}
