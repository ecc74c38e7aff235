package replica

import (
	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/consensus"
	"github.com/quayside/tidemark/internal/consensus/recovery"
	"github.com/quayside/tidemark/internal/topology"
)

// registry lets the regional log keep its register in the strong log. It implements consensus.Registry.
type registry struct {
	*Replica
	// entering means that a founding is on its way. Others are dropped meanwhile, and their proposers ask again.
	entering bool
}

// Register gives nothing until the strong log has caught up, since its disk may be of an abandoned history.
func (r *registry) Register() (known recovery.Register, open bool) {
	if !r.strongLog.CaughtUp() {
		return recovery.Register{}, false
	}
	return r.agreed.Register(r.region), r.strongLog.Leader() != topology.Nobody
}

func (r *registry) Enter(after uint64, next recovery.Register) {
	if r.entering || r.agreed.Register(r.region).Latest() > after {
		return
	}
	r.entering = true
	r.strongLog.Submit(agreed.Register(r.region, after, next), r.housekeepingDeadline(), func(consensus.Fate) { r.entering = false })
}

// StruckLeavers lists the machines that are leaving the shard with a copy which one of its logs has given up.
func (r *Replica) StruckLeavers() []topology.NodeID {
	return append(r.regionalLog.StruckLeavers(), r.strongLog.StruckLeavers()...)
}
