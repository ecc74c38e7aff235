package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// The source has the first of two deletions. A count that went on from that one would meet the second in eu.
func TestACopyBringsBackNoTallyThatWasCollected(t *testing.T) {
	source, witness, receiver := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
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
	witness.hear(receiver)
	for _, m := range []*Machine{witness, receiver} {
		if count := m.Record([]byte("count")).Cell("").Value(); string(count) != "1" {
			t.Errorf("region %d counts %q, after a deletion and one increment", m.region, count)
		}
	}
}
