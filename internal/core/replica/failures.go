package replica

import (
	"math/bits"

	"github.com/quayside/tidemark/internal/model/command"
)

// noteFailure reports background work that has failed, since no client is told. It logs at each power of two,
// which keeps a lasting fault from filling the disk.
func (r *Replica) noteFailure(work string, reason *command.Error) {
	counter := work + " that failed"
	if r.Counters[counter]++; bits.OnesCount64(r.Counters[counter]) == 1 {
		r.Logger.Warn("background work has failed, and will be tried again",
			"work", work, "shard", r.shard, "failures", r.Counters[counter], "error", reason)
	}
}
