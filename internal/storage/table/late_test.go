package table

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func TestACheckpointHasFewMiddlingRowsLeftToCopy(t *testing.T) {
	const count, size = 1000, 4 << 10
	store := memory.New()
	space := disk.Space{Reader: store, Prefix: []byte("t")}
	keys := Open(space, NewCache(64<<20, Secrets{}, nil))
	for stamp := hlc.Timestamp(1); stamp <= 2*count; stamp++ {
		written := cell.Cell{}.Set(cell.Author{Stamp: stamp}, make([]byte, size))
		keys.Record(fmt.Append(nil, int(stamp%count))).Merge([]cell.Part{{Cell: written}}, hlc.Vector{stamp})
	}
	if keys.late.bytes > 2*quickBytes {
		t.Errorf("the checkpoint must copy %d KiB at once", keys.late.bytes>>10)
	}
	batch := new(disk.Batch)
	store.Write(batch, keys.Checkpoint(batch))
	store.Sync(1)
	saved := Open(space, NewCache(0, Secrets{}, nil))
	for stamp := hlc.Timestamp(count + 1); stamp <= 2*count; stamp++ {
		if saved.Record(fmt.Append(nil, int(stamp%count))).Vector() != (hlc.Vector{stamp}) {
			t.Fatalf("the checkpoint lacks write %d", stamp)
		}
	}
}
