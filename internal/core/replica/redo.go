package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// redoHearing is how old a redo's news of the other regions may be. A removal that it has not seen takes nothing that it brings.
const redoHearing = 2 * time.Second

// redoer has the writes that a recovery gave up made again, in rounds (see regional/repair_redo.go).
type redoer struct {
	pace roundPace
	// The other regions' streams were asked at askedAt to close up to awaited.
	awaited hlc.Timestamp
	askedAt time.Duration
}

// redo is for a leader whose agreed state is current.
func (r *Replica) redo() {
	if !r.regional.Redoing() {
		return
	}
	r.Peers.Work()
	d, stamp := &r.redoer, r.regional.RedoStamp()
	if d.awaited < stamp || r.Clock.Since(d.askedAt) > redoHearing {
		d.awaited, d.askedAt = max(r.Clock.Now(), stamp), r.Clock.Elapsed()
	}
	for _, origin := range r.region.Others() {
		r.Frontier.Want(origin, d.awaited)
	}
	heard := r.hasRevealed(hlc.Vector{d.awaited, d.awaited, d.awaited}) && r.publishedThrough() >= stamp
	if !heard || !r.regional.MayRedo() || !r.mayMark() || r.unvetted() || !d.pace.allows(r.Clock.Elapsed()) {
		return
	}
	d.pace.awaited++
	r.restAfter(&d.pace, dueRound{cost: evaluate.MergeCost(regional.RedoRound, 0)}, 0)
	r.submitInBackground(recoveryWork, r.regionalLog, r.regional.Redo(r.takesWeakerWrites), func(applied bool) {
		if d.pace.awaited--; applied {
			r.Counters["keys redone"] += uint64(r.regional.Outcome().Keys)
		}
	})
}

func (r *Replica) takesWeakerWrites(key []byte) bool {
	write := command.Request{Level: command.Causal, Command: command.Command{Operation: command.Delete, Key: key}}
	return r.CheckWrite == nil || r.CheckWrite(&write) == nil
}
