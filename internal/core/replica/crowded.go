package replica

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// awaitCollection has a write sent again, for which its key's tombstones left no room. They are about to be
// collected, unless a region is away or behind. That may last, so the write is then refused at once.
func (r *Replica) awaitCollection(c *Call) {
	if r.Clock.Now().Sub(r.regional.Settled()) > 2*refuseAfter || r.Clock.Elapsed() >= c.lastStart() || r.Crowded() {
		c.Fail(evaluate.ErrCrowded)
		return
	}
	r.Counters["writes that waited for collection"]++
	r.enter(c, timeline.OtherRegions)
	c.PutOff = true
	retryAt := min(r.Clock.Elapsed()+forwardedPatience/2, c.lastStart())
	r.when(c, func() { c.Reroute(c, evaluate.ErrCrowded) }, func() *command.Error {
		if r.Clock.Elapsed() < retryAt {
			return evaluate.ErrCrowded
		}
		return nil
	})
}
