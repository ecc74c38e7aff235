package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// agreedHistory returns the history of an origin's stream that the agreed state depends on, as in agreed/histories.go.
// Strong requests ask for it, so it is decoded only when it has changed.
func (r *Replica) agreedHistory(origin hlc.Region) regional.History {
	if held := r.agreed.History(origin); held.Epoch != r.histories[origin].Epoch() {
		r.histories[origin] = regional.DecodeHistory(wire.NewReader(held.Encoded))
	}
	return r.histories[origin]
}

// amendments returns the histories that an operation with this past must bring to the agreed state.
func (r *Replica) amendments(past hlc.Vector) (amendments []agreed.Amendment) {
	for origin := range hlc.Region(hlc.Regions) {
		held := r.agreedHistory(origin)
		if ours, isNews := r.regional.NewsFor(held, origin, past[origin]); isNews {
			var w wire.Writer
			ours.Encode(&w)
			amendments = append(amendments, agreed.Amendment{
				Origin: origin, Replaces: held.Epoch(), History: agreed.History{Epoch: ours.Epoch(), Encoded: w.Bytes},
			})
		}
	}
	return amendments
}

// The reverse can happen too: a table outlasts every copy of the strong log under which it was written, and an older log comes back
// with a write that the table has the repeat of. So the regional log notes each founding of the strong log, and the strong log is not
// bootstrapped on disks that have never heard of that founding. A region neither gives an account, nor takes part in a recovery, before it has noted it.

// strongFounding returns the latest, or zero while this member may be of a history that was given up.
func (r *Replica) strongFounding() uint64 {
	if foundings := r.strongLog.Foundings(); r.strongLog.CaughtUp() && len(foundings) > 0 {
		return foundings[0]
	}
	return 0
}

func (r *Replica) mustNoteFounding() bool {
	founding := r.strongFounding()
	return founding != 0 && founding != r.regional.SeenFounding()
}

// fencesOnceFoundingIsNoted holds back the strong log's fences, without which no stream enters a new epoch, until its founding has been noted.
func (r *Replica) fencesOnceFoundingIsNoted() hlc.Vector {
	if r.mustNoteFounding() {
		return hlc.Vector{}
	}
	return r.agreed.Fenced()
}

// noteFounding also has each member checkpoint the founding. After a power cut the regional log applies nothing until the strong log works.
func (r *Replica) noteFounding() {
	if r.regionalLog.CaughtUp() && r.regional.SeenFounding() != r.savedFounding {
		r.savedFounding = r.regional.SeenFounding()
		r.regionalLog.Freeze(func(frozen transfer.Frozen) { frozen.View.Close() })
	}
	if r.regionalLog.Leads() && r.mustNoteFounding() && !r.notingFounding {
		r.notingFounding = true
		r.submitInBackground(recoveryWork, r.regionalLog, regional.NoteFounding(r.strongFounding()), func(bool) { r.notingFounding = false })
	}
}
