package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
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
// with a write that the table has the repeat of. So the regional log witnesses each founding of the strong log, and the strong log is not
// bootstrapped on disks that have never heard of that founding. A region neither gives an account, nor takes part in a recovery, before it has witnessed.

// strongFounding returns the latest, or zero while this member may be of a history that was given up.
func (r *Replica) strongFounding() uint64 {
	if foundings := r.strongLog.Foundings(); r.strongLog.CaughtUp() && len(foundings) > 0 {
		return foundings[0]
	}
	return 0
}

func (r *Replica) mustWitness() bool {
	founding := r.strongFounding()
	return founding != 0 && founding != r.regional.Witnessed()
}

// witnessedFences holds back the strong log's fences, without which no stream enters a new epoch, until its founding has been witnessed.
func (r *Replica) witnessedFences() hlc.Vector {
	if r.mustWitness() {
		return hlc.Vector{}
	}
	return r.agreed.Fenced()
}

// witness also has each member checkpoint the founding. After a power cut the regional log applies nothing until the strong log works.
func (r *Replica) witness() {
	if r.regionalLog.CaughtUp() && r.regional.Witnessed() != r.savedWitness {
		r.savedWitness = r.regional.Witnessed()
		r.regionalLog.Freeze(func(frozen transfer.Frozen) { frozen.View.Close() })
	}
	if r.regionalLog.Leads() && r.mustWitness() && !r.witnessing {
		r.witnessing = true
		r.regionalLog.Submit(regional.Witness(r.strongFounding()), r.housekeepingDeadline(), func(consensus.Fate) { r.witnessing = false })
	}
}
