package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// standing is a replica's right to answer tokens from the times that it has closed (see consensus/standing.go).
type standing struct {
	*shardLogs
	server
	// secured is a time within which no unclean recovery that this copy has missed can stamp a write.
	secured    hlc.Timestamp
	securingAt time.Duration // when a command last went to raise it
}

// answersFor reports whether no write in a past can have been stamped behind this copy's back. A member without standing may have been struck.
// If clocks were fast, any region may since have stamped writes within the times that only this copy has closed.
func (s *standing) answersFor(past hlc.Vector) bool {
	now := s.Clock.Elapsed()
	return past == hlc.Vector{} || now < s.regionalLog.StandingUntil() || past.Latest() <= s.secured && now < s.strongLog.StandingUntil()
}

// keep also lets a member that is left alone go on answering tokens. Whoever learns of an unclean recovery
// takes up the strong log's clock with it. So while the register has none that this copy has missed, no write that it
// may yet miss can be stamped within that clock. That holds unless the strong log is recovered uncleanly without this
// member too, so it takes standing there.
func (s *standing) keep() {
	const retryAfter = time.Second
	s.regionalLog.KeepStanding()
	now, latest := s.Clock.Elapsed(), s.agreed.Register(s.region).Latest()
	lapsing := s.regionalLog.StandingUntil() < now+consensus.StandingLasts/2
	if !lapsing || !s.strongLog.CaughtUp() || !s.Serving() || latest != 0 && !slices.Contains(s.regionalLog.UncleanTerms(), latest) {
		return
	}
	s.strongLog.KeepStanding()
	s.secured = s.agreed.Clock()
	if closed := s.regional.Closed().Latest(); s.secured < closed && now >= s.securingAt+retryAfter {
		s.securingAt = now
		s.Clock.Observe(closed)
		// Any entry will do, for its leader's clock has passed that of each member that has sent it a command.
		s.strongLog.Submit(agreed.Fence(hlc.Vector{}), now+retryAfter, func(consensus.ProposalResult) {})
	}
}
