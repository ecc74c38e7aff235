package replica

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
)

// redoDropper ends, in rounds, a redo that a log of version.Fourth has begun. It runs on the regional leader.
type redoDropper struct {
	*shardLogs
	pace roundPace
}

func (d *redoDropper) tick() {
	if !d.regional.Redoing() {
		return
	}
	d.Peers.Work()
	for _, origin := range d.region.Others() {
		d.Frontier.Want(origin, d.regional.Position(d.region).Epoch)
	}
	if !d.regional.MayRedo() || d.unvetted() || !d.pace.allows(d.Clock.Elapsed()) {
		return
	}
	d.pace.awaited++
	d.restAfter(&d.pace, dueRound{cost: evaluate.MergeCost(regional.RedoRound, 0)}, 0)
	d.submitInBackground(recoveryWork, d.regionalLog, d.regional.DropRedo(), func(bool) { d.pace.awaited-- })
}
