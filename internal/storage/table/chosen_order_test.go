package table_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A client chooses the order of its fields, and one entry of a log can hold thousands of
// narrow writes, or the collection of one wide HDEL. Both are free of any ration.
func TestTheOrderOfFieldsDoesNotDecideWhatTheyCost(t *testing.T) {
	const fields = 65000
	for name, work := range map[string]func(*table.Table, *memory.Store, []cell.Part) time.Duration{
		"narrow writes": func(keys *table.Table, _ *memory.Store, parts []cell.Part) time.Duration {
			return processorTimeOf(func() {
				for narrow := range slices.Chunk(parts, 5) {
					keys.Record([]byte("cart")).Merge(narrow, hlc.Vector{1})
				}
			})
		},
		"collecting tombstones": func(keys *table.Table, store *memory.Store, parts []cell.Part) time.Duration {
			keys.Record([]byte("cart")).Merge(parts, hlc.Vector{1})
			batch := new(disk.Batch)
			store.Write(batch, keys.Checkpoint(batch))
			store.Sync(1)
			keys.Peek([]byte("cart")) // any use now lets go of the saved elements
			return processorTimeOf(func() { keys.Record([]byte("cart")).Drop(parts...) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			var parts []cell.Part
			for field := range fields {
				tombstone := cell.Cell{}.Delete(cell.Author{Stamp: 1})
				parts = append(parts, cell.Part{Name: fmt.Sprintf("%s%06d", table.Fields, field), Cell: tombstone})
			}
			measure := func() time.Duration {
				store := memory.New()
				keys := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<30, table.Secrets{}, nil))
				return work(keys, store, parts)
			}
			ascending := measure()
			slices.Reverse(parts)
			if descending := measure(); descending > 5*ascending+200*time.Millisecond {
				t.Errorf("%d fields took %v in ascending order, and %v in descending", fields, ascending, descending)
			}
		})
	}
}

// processorTimeOf is not moved by what else the machine has to do.
func processorTimeOf(work func()) time.Duration {
	var before, after syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	work()
	syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() - before.Utime.Nano())
}

// A large row is taken from the cache at the checkpoint, and a new field of a wide hash waits there apart from the rest.
func TestALargeFieldThatComesOutOfOrderIsSavedAsItself(t *testing.T) {
	store := memory.New()
	space := disk.Space{Reader: store, Prefix: []byte("t")}
	keys := table.Open(space, table.NewCache(64<<20, table.Secrets{}, nil))
	set := func(field string, size int) {
		part := cell.Part{Name: table.Fields + field, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, make([]byte, size))}
		keys.Record([]byte("cart")).Merge([]cell.Part{part}, hlc.Vector{1})
	}
	for field := range 2000 {
		set(fmt.Sprintf("b%04d", field), 1)
	}
	set("a", 5000)
	batch := new(disk.Batch)
	store.Write(batch, keys.Checkpoint(batch))
	store.Sync(1)
	saved := table.Open(space, table.NewCache(0, table.Secrets{}, nil)).Record([]byte("cart"))
	if size := len(saved.Cell(table.Fields + "a").Value()); size != 5000 {
		t.Errorf("a field of 5000 bytes was saved with %d", size)
	}
}
