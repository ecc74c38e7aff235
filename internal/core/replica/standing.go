package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// standing is a replica's right to answer tokens from the times that it has closed (see consensus/standing.go).
type standing struct {
	*shardLogs
	server
	// secured is a time within which no unclean recovery that this copy has missed can stamp a write.
	secured    hlc.Timestamp
	securingAt time.Duration // when a command last went to raise it
	// eraAskedAt is when the logs were last read for the sake of an era.
	eraAskedAt time.Duration
}

// outlasts reports whether this copy is known not to have been given up as an era began, and otherwise sets out to show that.
// The lease runs on this machine's clocks, which a hypervisor can stop. A read that begins after the token has come needs none.
func (s *standing) outlasts(era command.Era) bool {
	const askEvery = 100 * time.Millisecond
	if era == 0 || era <= s.regional.Era() {
		return true
	}
	if now := s.Clock.Elapsed(); s.eraAskedAt == 0 || now >= s.eraAskedAt+askEvery {
		s.eraAskedAt = now
		s.regionalLog.ReadNow(now+consensus.StandingLasts, func(ok bool) {
			if ok {
				s.regional.Outlast(era)
			}
		})
		s.strongLog.Read(now+consensus.StandingLasts, func(ok bool) {
			if ok && s.missedNoUncleanRecovery() {
				s.regional.Outlast(era)
			}
		})
	}
	return false
}

// missedNoUncleanRecovery goes by the register as it is here.
func (s *standing) missedNoUncleanRecovery() bool {
	latest := s.agreed.Register(s.region).Latest()
	return latest == 0 || slices.Contains(s.regionalLog.UncleanTerms(), latest)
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
	now := s.Clock.Elapsed()
	lapsing := s.regionalLog.StandingUntil() < now+consensus.StandingLasts/2
	if !lapsing || !s.strongLog.CaughtUp() || !s.Serving() || !s.missedNoUncleanRecovery() {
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
