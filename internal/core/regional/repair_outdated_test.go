package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestACopyBringsBackNoTallyThatWasCollected(t *testing.T) {
	for _, logVersion := range []version.Number{version.Third, version.Newest} {
		witness, receiver := countAfterOutdatedCopy(t, logVersion)
		expectCount(t, "1", witness, receiver)
	}
}

// Such a log must replay as it ran. `tidemark upgrade` relies on what it leaves: a count in each region, which differ.
func TestASetMendsACountThatAnEarlierVersionsCopyMadeWrong(t *testing.T) {
	for setter := range 2 {
		witness, receiver := countAfterOutdatedCopy(t, version.Purges)
		expectCount(t, "-4", witness)
		expectCount(t, "1", receiver)

		[]*Machine{witness, receiver}[setter].do(t, "SET", "count", "1")
		witness.hear(receiver)
		receiver.hear(witness)
		receiver.do(t, "INCR", "count")
		witness.hear(receiver)
		expectCount(t, "2", witness, receiver)
	}
}

func expectCount(t *testing.T, want string, machines ...*Machine) {
	t.Helper()
	for _, m := range machines {
		if count := m.Record([]byte("count")).Cell("").Value(); string(count) != want {
			t.Errorf("region %d counts %q, not %s", m.region, count, want)
		}
	}
}

// The source has the first of two deletions. A count that went on from that one would meet the second in eu.
func countAfterOutdatedCopy(t *testing.T, copiedIn version.Number) (witness, receiver *Machine) {
	source, witness, receiver := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	receiver.UseVersion(copiedIn)
	receiver.do(t, "INCR", "count")
	receiver.do(t, "DEL", "count")
	source.hear(receiver)
	receiver.do(t, "INCRBY", "count", "5")
	receiver.do(t, "DEL", "count")
	witness.hear(receiver)
	receiver.streams.queues[ap].Trim(receiver.clock) // so that it merges
	receiver.data.collect(hlc.Max, receiver.clock, 0)

	receiver.copyFrom(t, source)
	receiver.do(t, "INCR", "count")
	receiver.UseVersion(version.Newest)
	witness.hear(receiver)
	return witness, receiver
}

// ap has claimed rows of us's, which has recovered without them. Other disks of ap's may have made a claim of their own,
// and been lost before they resumed. No lineage then tells of those.
func TestRowsAheadWereKeptOnlyIfTheirOwnClaimWasCopied(t *testing.T) {
	m := servingMachine(t, ap)
	m.hear(servingMachine(t, us))
	stream := m.Position(us)
	m.repair.ahead[us] = stream.Closed + 10
	m.repair.extendReach(us, reach{last: stream.Closed + 10})
	m.Apply(Fence(us, stream.Closed))
	recovered := historyOf(1000, 2000, ending{final: true}, ending{epoch: stream.Epoch, closed: stream.Closed, final: true})

	source := m.streams.positions
	if m.RowsGivenUp(us, recovered, source) {
		t.Error("rows count as given up, though their claim was copied")
	}
	source[ap].StrayedAt++
	if !m.RowsGivenUp(us, recovered, source) {
		t.Error("rows count as kept, on the strength of another claim")
	}
}
