package replica

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
)

// dropRedo ends, in rounds, a redo that a log of version.Fourth has begun. It is for a leader.
func (r *Replica) dropRedo() {
	if !r.regional.Redoing() {
		return
	}
	r.Peers.Work()
	for _, origin := range r.region.Others() {
		r.Frontier.Want(origin, r.regional.Position(r.region).Epoch)
	}
	if !r.regional.MayRedo() || r.unvetted() || !r.redoPace.allows(r.Clock.Elapsed()) {
		return
	}
	r.redoPace.awaited++
	r.restAfter(&r.redoPace, dueRound{cost: evaluate.MergeCost(regional.RedoRound, 0)}, 0)
	r.submitInBackground(recoveryWork, r.regionalLog, r.regional.DropRedo(), func(bool) { r.redoPace.awaited-- })
}
