package replica

import (
	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/table"
)

var errOrphansAwaited = command.Errorf(command.NoQuorum,
	"the strong log may have lost entries, and a write with an id must wait until every region that is recovering has said what it holds; retry, or run tidemark status")

// mayLackStrongOrphan reports whether a strong write could repeat one that the strong log has lost, and that survives in
// a stream which this region has yet to reveal. Its offer would not bring that write, and so would not mark the key.
func (r *Replica) mayLackStrongOrphan(request *command.Request, theirs *table.Record) bool {
	since, _, awaits := r.agreed.AwaitsOrphans()
	if !awaits || len(request.Once) == 0 || !request.Operation.Writes() {
		return false
	}
	return r.awaitsLostStreams() || r.regional.MayHide(request.Key, since, func(hidden cell.Delta) bool { return r.agreed.HasLost(theirs, hidden) })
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
