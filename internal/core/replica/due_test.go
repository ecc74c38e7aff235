package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/span"
	"github.com/quayside/tidemark/internal/storage/table"
)

// promptStore does at once what is meant for the background.
type promptStore struct{ disk.Store }

func (promptStore) ReadLater(work, done func()) {
	work()
	done()
}

// To fetch a key that is nearly due is also to fold it, which here takes it out of the index that is being read.
func TestDeadlinesThatASpanRemovesMayComeDueDuringItsFold(t *testing.T) {
	space, cache := disk.Space{Reader: memory.New()}, table.NewCache(16<<20, table.Secrets{}, nil)
	keys := table.Open(space.Sub('t'), cache)
	keys.IndexDeadlines(space.Sub('d'), 0)
	var writer evaluate.Writer
	author := cell.Author{Origin: 1, Stamp: 1.8e15}
	write := func(line string) cell.Delta {
		parsed, err := command.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(err)
		}
		author.Stamp += 1000
		parts, _ := writer.Write(keys.Record(parsed.Key), &parsed, author)
		return cell.Delta{Key: parsed.Key, Parts: parts}
	}
	var merger span.Merger
	for index := range 1000 {
		set := write(fmt.Sprintf("SET k%d v EX 60", index))
		keys.Record(set.Key).Merge(set.Parts, hlc.Vector{})
		merger.Add(write(fmt.Sprintf("PERSIST k%d", index)), hlc.Vector{}, nil)
	}
	blocks, _ := merger.Finish(4 << 10)
	rows := span.New(space.Sub('m'), cache.MemoryKey())
	rows.Append(blocks, 0)
	keys.SetLayers([]*table.Layer{{Rows: rows}})

	var reader dueReader
	index := keys.Deadlines().Others
	for range 10 {
		reader.fetchAhead(promptStore{}, index, hlc.Max, keys)
	}
	if index.Earliest() != hlc.Never {
		t.Error("a key that was due has not been fetched")
	}
}

// Otherwise the core would wait for the disk once for each key that it marks.
func TestKeysThatAreNearlyDueAreFetchedBeforeTheirRound(t *testing.T) {
	store := memory.New()
	space := disk.Space{Reader: store}
	open := func() *table.Table {
		keys := table.Open(space.Sub('t'), table.NewCache(16<<20, table.Secrets{}, nil))
		keys.IndexDeadlines(space.Sub('d'), 0)
		return keys
	}
	written := open()
	var writer evaluate.Writer
	for index := range roundKeys {
		set, err := command.Parse(bytes.Fields(fmt.Appendf(nil, "SET k%d v EX 60", index)))
		if err != nil {
			t.Fatal(err)
		}
		parts, _ := writer.Write(written.Record(set.Key), &set, cell.Author{Origin: 1, Stamp: 1.8e15 + hlc.Timestamp(index)})
		written.Record(set.Key).Merge(parts, hlc.Vector{})
	}
	batch := new(disk.Batch)
	store.Write(batch, written.Checkpoint(batch))
	store.Sync(1)

	cold := open()
	var reader dueReader
	var round dueRound
	reader.fetchAhead(promptStore{store}, cold.Deadlines().Others, hlc.Max, cold)
	reader.gather(&round, hlc.Max, cold)
	before := cold.Waits()
	for _, key := range round.keys {
		cold.Record(key)
	}
	if waits := cold.Waits() - before; len(round.keys) == 0 || waits > 0 {
		t.Errorf("a round of %d keys waited for the disk %d times", len(round.keys), waits)
	}
}
