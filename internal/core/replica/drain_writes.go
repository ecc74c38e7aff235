package replica

import (
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

var errNotDrained = command.Errorf(command.NoQuorum, "a shard's replicas in this region have no working majority, or are being repaired")

// DrainWrites answers c once all that this replica has submitted to the regional log
// has been applied here, or never will be.
//
// A submission that is still awaited could be sent again, so those must end
// first. One that ended in doubt may yet be on its way, but the leader drops
// one that has been overtaken: if it ever enters the log, it is ahead of the next one.
func (r *Replica) DrainWrites(c *Call) {
	earlier := r.regionalLog.Submitted()
	r.waitlist.Await(&c.Call, func() *command.Error {
		if r.regionalLog.Awaits(earlier) {
			return errNotDrained
		}
		return nil
	}, func() {
		r.regionalLog.Submit(regional.Cover(r.Clock.Now(), hlc.Vector{}), c.Deadline, func(result consensus.ProposalResult) {
			if result == consensus.Applied && r.Serving() {
				c.Done(command.Response{})
			} else {
				c.Fail(errNotDrained)
			}
		})
	})
}

// Progress says how much of each region's writes this replica has, and shows.
func (r *Replica) Progress() status.Progress {
	progress := status.Progress{Shard: int(r.shard)}
	for origin := range hlc.Region(hlc.Regions) {
		position := r.regional.Position(origin)
		progress.Held[origin], progress.Shown[origin] = r.regional.LastWrite(origin), position.Revealed
		if r.regional.StandsIn() && origin != r.region {
			progress.Shown[origin] = min(position.Revealed, r.regional.Frontier()[origin])
		}
		if position.Closed >= position.Epoch {
			progress.Lineages[origin].Epoch = position.Epoch
		}
		progress.Lineages[origin].Strays = position.Strays
	}
	return progress
}
