package table_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// tryExcerpts has fetches overlap writes, checkpoints and evictions of one large key.
func tryExcerpts(test *testing.T, write, read func(t *trial)) (hits int) {
	for seed := range uint64(4) {
		t := &trial{
			T: test, random: rand.New(rand.NewPCG(seed, 0)), names: 1000, hits: map[string]int{},
			cache: table.NewCache([]int{1, 8 << 20}[seed%2], table.Secrets{}, nil), durable: model{"k": {}},
		}
		t.reopen(memory.New())
		for range 3000 {
			write(t)
		}
		for range 700 {
			switch roll := t.random.IntN(100); {
			case roll < 15:
				for range t.random.IntN(100) {
					write(t)
				}
			case roll < 30:
				t.checkpoint()
			case roll < 55:
				t.store.Sync(t.store.Unsynced())
			default:
				read(t)
			}
			t.cache.Trim()
		}
		hits += t.hits["AvoidDisk"]
	}
	return hits
}

func TestExcerptsChangeNoAnswer(t *testing.T) {
	hits := tryExcerpts(t, func(t *trial) { t.write("k") }, func(t *trial) {
		t.compare("k")
		record := t.table.Record([]byte("k"))
		if record.AvoidDisk() {
			t.compareRecord("k", record, "AvoidDisk", t.name())
			record.FetchMissed(t.store, t.random.IntN(3), func() {})
		}
	})
	if hits == 0 {
		t.Error("no read did without the disk")
	}
}

func TestExcerptsKeepScoresInOrder(t *testing.T) {
	tryExcerpts(t, func(t *trial) { t.writeScores(1) }, func(t *trial) {
		t.compareScores()
		record := t.table.Record([]byte("k"))
		if record.AvoidDisk() {
			order := disk.Order(t.random.IntN(2) == 0)
			all := func(string, float64) bool { return true }
			record.ScanScores(command.OrdinalOf(-scores), command.OrdinalOf(scores), order, all)
			record.FetchMissed(t.store, t.random.IntN(3), func() {})
		}
	})
}
