package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// registry lets the regional log keep its register in the strong log. It implements consensus.Registry.
type registry struct {
	*Replica
	// entering means that an unclean recovery is on its way. Others are dropped meanwhile, and their proposers ask again.
	entering bool
}

// Register gives nothing until the strong log has caught up, since its disk may be of an abandoned history.
func (r *registry) Register() (known recovery.Register, open bool) {
	if !r.strongLog.CaughtUp() {
		return recovery.Register{}, false
	}
	r.Clock.Observe(r.agreed.Clock()) // which keepStanding relies on
	return r.agreed.Register(r.region), r.strongLog.Leader() != topology.Nobody
}

func (r *registry) Forgotten() []topology.NodeID { return r.strongLog.GivenUp() }

func (r *registry) Enter(after uint64, next recovery.Register) {
	if r.entering || r.agreed.Register(r.region).Latest() > after {
		return
	}
	r.entering = true
	r.submitInBackground(recoveryWork, r.strongLog, agreed.Register(r.region, after, next), func(bool) { r.entering = false })
}

// answersFor reports whether no write in a past can have been stamped behind this copy's back. A member without standing may have been struck.
// If clocks were fast, any region may since have stamped writes within the times that only this copy has closed.
func (r *Replica) answersFor(past hlc.Vector) bool {
	now := r.Clock.Elapsed()
	return past == hlc.Vector{} || now < r.regionalLog.StandingUntil() || past.Latest() <= r.secured && now < r.strongLog.StandingUntil()
}

// keepStanding also lets a member that is left alone go on answering tokens. Whoever learns of an unclean recovery
// takes up the strong log's clock with it. So while the register has none that this copy has missed, no write that it
// may yet miss can be stamped within that clock. That holds unless the strong log is recovered uncleanly without this
// member too, so it takes standing there.
func (r *Replica) keepStanding() {
	const retryAfter = time.Second
	r.regionalLog.KeepStanding()
	now, latest := r.Clock.Elapsed(), r.agreed.Register(r.region).Latest()
	lapsing := r.regionalLog.StandingUntil() < now+consensus.StandingLasts/2
	if !lapsing || !r.strongLog.CaughtUp() || !r.Serving() || latest != 0 && !slices.Contains(r.regionalLog.UncleanTerms(), latest) {
		return
	}
	r.strongLog.KeepStanding()
	r.secured = r.agreed.Clock()
	if closed := r.regional.Closed().Latest(); r.secured < closed && now >= r.securingAt+retryAfter {
		r.securingAt = now
		r.Clock.Observe(closed)
		// Any entry will do, for its leader's clock has passed that of each member that has sent it a command.
		r.strongLog.Submit(agreed.Fence(hlc.Vector{}), now+retryAfter, func(consensus.ProposalResult) {})
	}
}
