package backlog_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func TestAReaderAtANewPlaceWaitsForItsChunk(t *testing.T) {
	const records, size = 2000, 10 << 10
	store := memory.New()
	reader := &counted{Reader: store}
	queue := backlog.New(disk.Space{Reader: reader, Prefix: []byte("q")})
	for stamp := range hlc.Timestamp(records) {
		queue.Append(stamp+1, make([]byte, size))
	}
	for range 2 { // the second drops the chunks from memory
		batch := new(disk.Batch)
		queue.Checkpoint(batch, new(wire.Writer))
		store.Write(batch, nil)
	}
	for _, place := range []hlc.Timestamp{1500, 0, 700} {
		for tries := 0; queue.Fetching(place, size); tries++ {
			if tries > 2 {
				t.Fatalf("the reader at %d is kept out", place)
			}
			queue.ReadAhead(store)
			store.Sync(store.Unsynced())
		}
		before := reader.scans
		if queue.Read(place, func(hlc.Timestamp, []byte) bool { return false }); reader.scans > before {
			t.Errorf("the reader at %d searched the disk itself", place)
		}
	}
}
