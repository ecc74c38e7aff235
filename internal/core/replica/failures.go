package replica

import (
	"math/bits"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/model/command"
)

// The kinds of background work that have steps in several files.
const (
	collectionWork = "rounds of collection"
	sweepWork      = "rounds of sweeps"
	erasureWork    = "steps of erasures"
	recoveryWork   = "steps of recoveries"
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

// submitInBackground submits a step of some work that a later tick tries again, and reports its failure.
func (r *Replica) submitInBackground(work string, log *consensus.Group, step []byte, done func(applied bool)) {
	log.Submit(step, r.housekeepingDeadline()+consensus.TimeToCarry(len(step)), func(result consensus.ProposalResult) {
		switch {
		case result == consensus.Applied:
		case log == r.strongLog:
			r.noteFailure(work, errNoStrongQuorum)
		default:
			r.noteFailure(work, errNoRegionalQuorum)
		}
		done(result == consensus.Applied)
	})
}
