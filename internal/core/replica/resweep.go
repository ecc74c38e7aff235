package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

var errResweeping = command.Errorf(command.NoQuorum,
	"a region has been recovering, and this one is checking that it has every strong write; retry, or run tidemark status")

// fenceTimeout is long enough for a replica that hears the strong log only seconds late.
const fenceTimeout = 10 * time.Second

// droppedPatience is how long to wait for the past of what the journal has dropped. That may name writes which never left a
// region that has stopped or is cut off.
const droppedPatience = 5 * time.Second

// resweeper closes the regional machine's gaps, on its leader:
//
//  1. Fence the lost histories off in the strong log too, so that nothing from them can still be merged there.
//     Every strong write that they acknowledged is ahead of that entry.
//  2. Publish every key that the journal lists up to there.
//  3. Wait for what the journal has dropped, which is in the past of the regions that said they had it.
//     If all of those may have lost it since, or that past does not come, publish all that the agreed table has and the region lacks instead.
type resweeper struct {
	*shardLogs
	server
	publisher
	resweepProgress
}

// resweepProgress holds for one term of the regional log, and until another gap opens.
type resweepProgress struct {
	term uint64
	busy bool
	// gaps is how many had been opened at the fence, and through is the journal's end as of the fence.
	gaps             uint64
	checked, through hlc.Timestamp
	// published means that step 2 is over, and dropped is what step 3 waits for.
	published   bool
	publishedAt time.Duration
	dropped     hlc.Vector
	// orphaned means that the whole table must be published.
	orphaned bool
	table    tableSweep
}

func (s *resweeper) tick() {
	opened, anyOpen := s.regional.Gaps()
	if s.busy || !anyOpen {
		return
	}
	switch {
	case s.term != s.regionalLog.Term() || s.gaps != opened:
		s.fenceStrongLog(opened)
	case !s.Serving():
	case !s.published:
		s.republish()
	case s.orphaned:
		s.republishTable()
	case s.Frontier.Await(s.dropped) && s.Received(s.dropped):
		s.busy = true
		s.submitInBackground(sweepWork, s.regionalLog, regional.CloseGaps(s.gaps, s.dropped), func(bool) { s.busy = false })
	case s.Clock.Since(s.publishedAt) > droppedPatience:
		s.republishTable()
	}
}

func (s *resweeper) fenceStrongLog(gaps uint64) {
	term := s.regionalLog.Term()
	// In a cut, the entry by which any region put these fences there must do.
	if !s.majorityHeardWithin(refuseAfter) && s.regional.Fenced().Within(s.agreed.Fenced()) {
		s.resweepProgress = resweepProgress{term: term, gaps: gaps, through: s.agreed.Clock()}
		return
	}
	s.busy = true
	deadline := s.Clock.Elapsed() + fenceTimeout
	s.strongLog.Submit(agreed.Fence(s.regional.Fenced()), deadline, func(result consensus.ProposalResult) {
		s.busy = false
		if result == consensus.Applied {
			s.resweepProgress = resweepProgress{term: term, gaps: gaps, through: s.agreed.Clock()}
		} else {
			s.noteFailure(sweepWork, errNoStrongQuorum)
		}
	})
}

// republish starts from the head of the journal, since this region's own mark there may be from a lost history.
func (s *resweeper) republish() {
	keys, through := s.journalRound(s.checked, s.through, s.through)
	if len(keys) == 0 {
		s.published, s.dropped, s.orphaned = true, s.agreed.SweptPast(), !s.agreed.Vouched(s.regional.Whole())
		s.publishedAt = s.Clock.Elapsed()
		return
	}
	s.busy = true
	s.publishAll(keys, command.Strong, func(ok bool) {
		s.busy = false
		if ok {
			s.checked = through
		}
	})
}
