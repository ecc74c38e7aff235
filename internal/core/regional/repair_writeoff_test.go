package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The batch was accepted, perhaps by an earlier leader, before the write-off. The account that follows that would not cover it.
func TestAWriteOffStopsABatchThatWasOnItsWayIntoTheLog(t *testing.T) {
	struck, m := servingMachine(t, ap), servingMachine(t, us)
	struck.increment(t, "n", hlc.Vector{})
	batch, _ := struck.ReadBatch(ap, m.Position(ap), 0, struck.Position(ap).Closed, 1<<10)
	m.Apply(WriteOff(WriteOffs{ap: 7}))
	if m.Apply(Receive(batch)); m.LastWrite(ap) != 0 {
		t.Error("the batch was taken")
	}
	batch.WrittenOff = 7
	if m.Apply(Receive(batch)); m.LastWrite(ap) == 0 {
		t.Error("a batch that was accepted afterwards was refused")
	}
}

// A member that has yet to hear of the unclean recovery could otherwise publish a lost write behind the vetting's back.
func TestARegionThatWasWrittenOffPublishesOnlyFromAStateThatKnowsOfThat(t *testing.T) {
	m := servingMachine(t, ap)
	publishes := func(writtenOff uint64) bool {
		written := cell.Cell{}.Add(cell.Author{Origin: cell.Strong, Stamp: 1}, 1)
		m.Apply(Publication{Delta: cell.Delta{Key: []byte("n"), Parts: []cell.Part{{Cell: written}}}, Basis: Basis{WrittenOff: writtenOff}}.Encode())
		return !m.Outcome().Refused
	}
	if m.Apply(WriteOff(WriteOffs{ap: 7})); publishes(0) || publishes(7) {
		t.Error("it published before it had been vetted")
	}
	m.Apply(Vet(7))
	if m = m.restarted(t); publishes(0) || !publishes(7) {
		t.Error("once vetted, it must publish from the present state, and from no other")
	}
}
