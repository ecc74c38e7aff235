package regional

import (
	"strconv"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// Only so many keys can be fetched before an entry is applied. The core would have to read the rest itself.
func TestAnEntryCountsEachKeyOfABundle(t *testing.T) {
	const bundles = mostRevealedInEntry / 2
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	var vector hlc.Vector
	for number := 1; number <= bundles; number++ {
		vector = origin.publishBundle(t, strconv.Itoa(number))
		m.Apply(Receive(origin.batchFor(m)))
	}
	m.Apply(Cover(0, vector))
	revealed, _ := strconv.Atoi(string(m.Record([]byte(bundledKeys[0])).Cell("").Value()))
	if keys := revealed * len(bundledKeys); keys < mostRevealedInEntry || keys >= mostRevealedInEntry+len(bundledKeys) {
		t.Errorf("one entry revealed %d keys", keys)
	}
}
