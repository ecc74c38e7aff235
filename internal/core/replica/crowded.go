package replica

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// awaitCollection has a write sent again, for which its key's tombstones left no room. They are about to be
// collected, unless a region is away or behind. That may last, so the write is then refused at once.
func (r *Replica) awaitCollection(c *Call) {
	if r.Clock.Now().Sub(r.regional.Settled()) > 2*refuseAfter {
		c.Fail(evaluate.ErrCrowded)
	} else if r.awaitRoom(c, evaluate.ErrCrowded) {
		r.Counters["writes that waited for collection"]++
	}
}

// awaitRoom has a call sent again in a moment. It reports false if it has refused the call instead.
func (r *Replica) awaitRoom(c *Call, lack *command.Error) (waits bool) {
	if r.Clock.Elapsed() >= c.lastStart() || r.Crowded() {
		c.Fail(lack)
		return false
	}
	r.enter(c, timeline.OtherRegions)
	c.PutOff = true
	retryAt := min(r.Clock.Elapsed()+forwardedPatience/2, c.lastStart())
	r.when(c, func() { c.Reroute(c, lack) }, func() *command.Error {
		if r.Clock.Elapsed() < retryAt {
			return lack
		}
		return nil
	})
	return true
}
