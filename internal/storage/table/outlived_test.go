package table_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Since version 4 a merge records that the deadline is cancelled. A key that an earlier version stored has only the mark and the field.
func TestAMarkHidesNoFieldThatWasWrittenAfterItsDeadline(t *testing.T) {
	const deadline = 100
	mark := cell.Part{Cell: cell.Cell{}.Expiring(cell.Author{Stamp: 10, Origin: 1}, deadline).Deadline().Advanced(cell.Lapsed)}
	for _, rules := range []version.Number{version.Third, version.Fourth} {
		for _, written := range []hlc.Timestamp{deadline - 1, deadline + 1} {
			for _, markFirst := range []bool{false, true} {
				space := disk.Space{Reader: memory.New(), Prefix: []byte("t")}
				keys := table.Open(space, table.NewCache(1<<20, table.Secrets{}, nil))
				keys.IndexDeadlines(space.Sub('d'), 0)
				keys.FollowRulesOf(&rules)

				record := keys.Record([]byte("cart"))
				if markFirst {
					record.Merge([]cell.Part{mark}, hlc.Vector{1: 10})
				}
				field := cell.Part{Name: table.Fields + "hat", Cell: cell.Cell{}.Set(cell.Author{Stamp: written}, []byte("1"))}
				record.Merge([]cell.Part{field}, hlc.Vector{0: written})
				record.Merge([]cell.Part{mark}, hlc.Vector{1: 10})

				if gone := record.Gone(); gone != (written < deadline) {
					t.Errorf("version %d, field at %d, mark first %v: Gone is %v", rules, written, markFirst, gone)
				}
			}
		}
	}
}
