package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// agreedHistory returns the history of an origin's stream that the agreed state depends on, as in agreed/histories.go.
// Strong requests ask for it, so it is decoded only when it has changed.
func (r *Replica) agreedHistory(origin hlc.Region) regional.ClosedLineage {
	if held := r.agreed.EncodedLineage(origin); held.Epoch != r.histories[origin].Epoch() {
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
				Origin: origin, Replaces: held.Epoch(), EncodedLineage: agreed.EncodedLineage{Epoch: ours.Epoch(), Encoded: w.Bytes},
			})
		}
	}
	return amendments
}

// The reverse can happen too: a table outlasts every copy of the strong log under which it was written, and an older
// log comes back with a write that the table has the repeat of. So the regional log notes each unclean recovery of the
// strong log, and the strong log is not recovered on disks that have never heard of that unclean recovery. A region
// neither gives an account, nor takes part in a recovery, before it has noted it.

// strongUncleanTerm returns the latest, or zero while this member may be of a history that was given up.
func (l *shardLogs) strongUncleanTerm() uint64 {
	if uncleanTerms := l.strongLog.UncleanTerms(); l.strongLog.CaughtUp() && len(uncleanTerms) > 0 {
		return uncleanTerms[0]
	}
	return 0
}

func (l *shardLogs) mustNoteUncleanTerm() bool {
	uncleanTerm := l.strongUncleanTerm()
	return uncleanTerm != 0 && uncleanTerm != l.regional.SeenUncleanTerm()
}

// fencesOnceUncleanTermIsNoted holds back the strong log's fences, without which no stream enters a new epoch, until
// its unclean recovery has been noted.
func (l *shardLogs) fencesOnceUncleanTermIsNoted() hlc.Vector {
	if l.mustNoteUncleanTerm() {
		return hlc.Vector{}
	}
	return l.agreed.Fenced()
}
