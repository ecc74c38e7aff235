package table_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A Redis stream trusts its trails to say which entries the disk lacks. Entries come here in any order, again, and
// as tombstones first. Some have ids of rank zero, and some Redis streams begin before there are trails.
func TestAColdRedisStreamMergesAsAWarmOneDoes(t *testing.T) {
	key := []byte("thread")
	for seed := range uint64(300) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), memory.New()
		logVersion := version.Third - version.Number(seed%2)
		open := func(store disk.Reader) *table.Table {
			opened := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
			opened.IndexRedisStreams(&logVersion)
			return opened
		}
		warm, cold := open(memory.New()), open(rows)
		for step := range 60 {
			position := random.Uint64N(6)*1000*table.Origins + random.Uint64N(2*table.Origins)
			entry := cell.Cell{}.Set(cell.Author{Stamp: 1}, []byte("text"))
			if random.IntN(2) == 0 {
				entry = entry.Delete(cell.Author{Stamp: 2})
			}
			part, drops := cell.Part{Name: table.NameAt(position), Cell: entry}, !entry.Live() && random.IntN(2) == 0
			for _, keys := range []*table.Table{warm, cold} {
				if drops {
					keys.Record(key).Drop(part)
				} else {
					keys.Record(key).Merge([]cell.Part{part}, hlc.Vector{2})
				}
			}
			if want, got := warm.Record(key), cold.Record(key); !got.SameElements(want) || got.Elements() != want.Elements() {
				t.Fatalf("seed %d, step %d: %d elements, and not the %d that were expected", seed, step, got.Elements(), want.Elements())
			}
			if random.IntN(2) == 0 {
				batch := new(disk.Batch)
				rows.Write(batch, cold.Checkpoint(batch))
				rows.Sync(rows.Unsynced())
				cold = open(rows)
			}
			if random.IntN(10) == 0 {
				logVersion = version.Newest
			}
		}
	}
}
