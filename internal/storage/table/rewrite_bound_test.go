package table_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// One entry reveals a thousand of another region's writes, or more, and no checkpoint can come between them.
func TestSmallWritesThatMeetALargeValueDoNotEachCopyIt(t *testing.T) {
	const size, writes = 1 << 20, 200
	for _, name := range []string{"", table.Fields + "x"} {
		store := memory.New()
		space := disk.Space{Reader: store, Prefix: []byte("t")}
		keys := table.Open(space, table.NewCache(64<<20, table.Secrets{}, nil))
		merge := func(written cell.Cell, vector hlc.Vector) {
			keys.Record([]byte("k")).Merge([]cell.Part{{Name: name, Cell: written}}, vector)
		}
		merge(cell.Cell{}.Set(cell.Author{Stamp: 1000}, make([]byte, size)), hlc.Vector{1000})
		var theirs cell.Cell
		for stamp := hlc.Timestamp(1); stamp <= writes; stamp++ {
			theirs = theirs.Add(cell.Author{Origin: 1, Stamp: stamp}, 1)
			merge(theirs, hlc.Vector{0, stamp})
		}
		if keys.Unsaved() > 2*size {
			t.Errorf("%d increments left %d MiB waiting for a checkpoint", writes, keys.Unsaved()>>20)
		}

		batch := new(disk.Batch)
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(1)
		saved := table.Open(space, table.NewCache(0, table.Secrets{}, nil)).Record([]byte("k"))
		if got := saved.Cell(name); len(got.Value()) != size || !got.Includes(theirs) || saved.Vector() != (hlc.Vector{1000, writes}) {
			t.Errorf("the checkpoint lacks some of the writes to %q", name)
		}
	}
}
