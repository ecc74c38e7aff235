package sim

import (
	"testing"
	"time"
)

// The cut keeps the expired elements in the table, hidden. No read here shows what is compared.
func TestReplicasStoreTheSameRowsAndTotalsForARefilledKey(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		writer := s.visit(us)
		writer.gets(causal, "ZADD rank 1 ann 2 bo", "2")
		writer.gets(causal, "EXPIRE rank 3", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		s.Sleep(4 * time.Second)
		writer.gets(causal, "ZADD rank 3 cy", "1")
		s.compareRows()
		heal()
		s.expect(s.Counters[checkpointsCompared] >= 6 && s.Counters[tablesAudited] >= 9, "too little was checked")
	})
}
