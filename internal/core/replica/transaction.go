package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// A transaction takes the path of any strong request. Its watch notices only the weaker writes that its offer brings,
// or that another's has brought. So the offer follows a confirmation, which gives it every write that the region had
// acknowledged, and is then taken as late as can be. A write that overtakes it is stamped later (agreed/backdating.go).

// needsConfirmation reports whether a call must include all that the region had acknowledged, whatever its token.
func needsConfirmation(request *command.Request) bool {
	return request.Bare || request.Operation == command.GetWatch || request.Operation.IsTransaction()
}

// holdsAtBarrier reports whether a watched transaction should wait for its barrier here, where its offer can still be
// taken again. From another region it travels beside the writes that it waits for, so to hold it would cost a trip.
func (r *Replica) holdsAtBarrier(c *Call) bool {
	if !c.Watching() {
		return false
	}
	leader := r.strongLog.Leader()
	return leader != topology.Nobody && r.Cluster.Nodes[leader].Region == r.region
}

// whenClosed runs next when the region's later writes are sure to be stamped above a watched transaction's (agreed/backdating.go).
func (r *Replica) whenClosed(c *Call, next func()) {
	if !c.Watching() || !c.Operation.Writes() || r.Peers.Version() < version.Sixth {
		next()
		return
	}
	past := max(c.Past.Vector.Latest(), r.regional.Visible().Latest(), r.agreed.Clock())
	c.closed = max(r.Clock.Now(), past+1+hlc.Timestamp(agreed.MostWrites(&c.Command, c.Steps())))
	r.Clock.Observe(c.closed)
	r.enter(c, timeline.RegionalLog)
	r.when(c, next, func() *command.Error {
		if r.lease.Close(c.closed) >= c.closed {
			return nil
		}
		r.cover()
		return errNoRegionalQuorum
	})
}

// outdated reports whether a watched transaction should take its offer again, since the region has changed the key
// while it waited. One that already brings a write goes as it is, or a busy key would keep it from ever aborting.
func (r *Replica) outdated(c *Call, view agreed.RegionView, bringsWrites bool) bool {
	changed := func(key []byte) bool { return r.regional.Record(key).Vector() != view.OthersShown[string(key)] }
	return c.Watching() && !bringsWrites && (r.regional.Record(c.Key).Vector() != view.Shown || slices.ContainsFunc(c.otherKeys, changed))
}

// chargeScripts has a call's ration pay for whatever its scripts cost beyond its price, as those that are new to the node may.
// A series was priced by all of its scripts, and may have run few. It gets back what it paid for the others.
func (r *Replica) chargeScripts(c *Call, cost time.Duration) {
	share := r.Rations.of(c.Request, c.price)
	if cost > c.price {
		share.spend(cost - c.price)
	} else if excess := c.paid - (c.price - c.scriptsPrice + cost); excess >= evaluate.Negligible && command.IsSeries(c.Steps()) {
		share.refund(excess)
	}
}

// refundScripts is for a call that the log has put off. None of its scripts has run, and it pays again when it is sent again.
func (r *Replica) refundScripts(c *Call) {
	if c.paid > 0 && c.HasScript() {
		r.Rations.of(c.Request, c.price).refund(c.paid)
	}
}
