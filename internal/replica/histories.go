package replica

import (
	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/wire"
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
		ours, held := r.regional.HistoryAt(origin, past[origin]), r.agreedHistory(origin)
		if past[origin] != 0 && !held.Continues(ours) {
			var w wire.Writer
			ours.Encode(&w)
			amendments = append(amendments, agreed.Amendment{
				Origin: origin, Replaces: held.Epoch(), History: agreed.History{Epoch: ours.Epoch(), Encoded: w.Bytes},
			})
		}
	}
	return amendments
}
