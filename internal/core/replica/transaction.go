package replica

import (
	"time"

	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A transaction takes the path of any strong request. Its watch notices only the weaker writes that its offer brings,
// or that another's has brought. So the offer follows a confirmation, which gives it every write that the region had
// acknowledged, and is then taken as late as can be. What is left is the trip to the strong leader.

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

// outdated reports whether a watched transaction should take its offer again, since the region has changed the key
// while it waited. One that already brings a write goes as it is, or a busy key would keep it from ever aborting.
func (r *Replica) outdated(c *Call, view agreed.RegionView, bringsWrites bool) bool {
	changed := func(key []byte) bool { return r.regional.Record(key).Vector() != view.OthersShown[string(key)] }
	return c.Watching() && !bringsWrites && (r.regional.Record(c.Key).Vector() != view.Shown || slices.ContainsFunc(c.otherKeys, changed))
}

// chargeScripts has a call's ration pay for whatever its scripts cost beyond its price, as those that are new to the node may.
func (r *Replica) chargeScripts(c *Call, cost time.Duration) {
	if cost > c.price {
		r.Rations.of(c.Request, c.price).spend(cost - c.price)
	}
}
