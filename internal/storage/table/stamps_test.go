package table

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func TestTheStampsOfATransactionFollowItsWrites(t *testing.T) {
	keys := Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, NewCache(1<<20, Secrets{}, nil))
	record := keys.Record([]byte("k"))
	keys.BeginTally(new(Tally))
	merge := func(name string, written cell.Cell, want hlc.Timestamp) {
		t.Helper()
		record.Merge([]cell.Part{{Name: Fields + name, Cell: written}}, hlc.Vector{})
		if got := record.LatestAdded()[cell.Strong]; got != want {
			t.Errorf("the latest stamp is %d, and not %d", got, want)
		}
	}
	at := func(stamp hlc.Timestamp) cell.Cell {
		return cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: stamp}, []byte("v"))
	}
	merge("a", at(10), 10)
	merge("b", at(20), 20)
	merge("c", at(20), 20)
	merge("b", at(20).Retract(), 20)
	merge("c", at(20).Retract(), 10)
}
