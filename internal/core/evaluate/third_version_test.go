package evaluate_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// No cluster runs that version any more, but its logs must replay to the same rows.
func TestAtTheThirdVersionADeadlineEndsWithTheLastField(t *testing.T) {
	for _, hasField := range []bool{false, true} {
		keys := table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
		keys.FollowRulesOf(new(version.Third))
		record, by := keys.Record([]byte("cart")), cell.Author{Stamp: 10}
		held := []cell.Part{{Cell: cell.Cell{}.Expiring(by, 100)}}
		if hasField {
			held = append(held, cell.Part{Name: table.Fields + "hat", Cell: cell.Cell{}.Set(by, []byte("1"))})
		}
		record.Merge(held, hlc.Vector{10})

		writer := evaluate.Writer{Version: version.Third}
		first, _ := writer.BeforeWrite(record, new(command.Command), evaluate.Moment{Stamp: 20})
		record.Merge(first, hlc.Vector{20})
		if pending := record.Deadline().Pending(); pending != hasField {
			t.Errorf("a key that has a field (%v) keeps its deadline (%v)", hasField, pending)
		}
	}
}
