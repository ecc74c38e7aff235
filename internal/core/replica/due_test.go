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
