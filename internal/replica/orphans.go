package replica

import (
	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/table"
)

var errOrphansAwaited = command.Errorf(command.NoQuorum,
	"the strong log may have lost entries, and a write with an id must wait until every region that is recovering has said what it holds; retry, or run tidemark status")

// mayLackStrongOrphan reports whether a strong write could repeat one that the strong log has lost, and that survives in
// a stream which this region has yet to reveal. Its offer would not bring that write, and so would not mark the key.
func (r *Replica) mayLackStrongOrphan(request *command.Request, theirs *table.Record) bool {
	since, _, _ := r.agreed.AwaitsOrphans()
	if !r.agreed.WatchesForOrphans() || len(request.Once) == 0 || !request.Operation.Writes() {
		return false
	}
	return r.awaitsLostStreams() || r.lagsBehind(since) ||
		r.regional.MayHide(request.Key, since, func(hidden cell.Delta) bool { return r.agreed.HasLost(theirs, hidden) })
}

// lagsBehind reports whether another region that is in touch has yet to send all that it wrote up to a time. A region
// need not recover for the strong log to lose what it has published: one machine there may have had the entry.
//
// One that is out of touch is not waited for, or an operator's word in a cut would let no checkout through.
func (r *Replica) lagsBehind(since hlc.Timestamp) (lags bool) {
	received := r.regional.Showable()
	for _, holder := range r.holders {
		if origin := r.Cluster.Nodes[holder].Region; origin != r.region && received[origin] < since && r.Peers.Silence(holder) < refuseAfter {
			r.Frontier.Want(origin, since) // a stream that has nothing to carry is closed no further
			lags = true
		}
	}
	return lags
}

// awaitsLostStreams reports whether a region that may have lost its disks along with the strong log's has yet to
// resume, and so to pass on all that is left of its stream.
func (r *Replica) awaitsLostStreams() bool {
	_, fences, awaits := r.agreed.AwaitsOrphans()
	for _, origin := range r.region.Others() {
		fenceIsOnItsWay := fences[origin] == 0 && r.regional.Fenced()[origin] > r.agreed.Fenced()[origin]
		if awaits && (fenceIsOnItsWay || fences[origin] != 0 && !r.regional.ShowsAllBefore(origin, fences[origin])) {
			return true
		}
	}
	return false
}
