package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// registry lets the regional log keep its register in the strong log. It implements consensus.Registry.
type registry struct {
	*shardLogs
	// entering has an unclean recovery that is on its way. Others are dropped meanwhile, and their proposers ask again.
	entering task
}

// Register gives nothing until the strong log has caught up, since its disk may be of an abandoned history.
func (r *registry) Register() (known recovery.Register, open bool) {
	if !r.strongLog.CaughtUp() {
		return recovery.Register{}, false
	}
	r.Clock.Observe(r.agreed.Clock()) // which standing.keep relies on
	return r.agreed.Register(r.region), r.strongLog.Leader() != topology.Nobody
}

func (r *registry) Forgotten() []topology.NodeID { return r.strongLog.GivenUp() }

func (r *registry) Enter(after uint64, next recovery.Register) {
	if r.entering.running || r.agreed.Register(r.region).Latest() > after {
		return
	}
	r.start(&r.entering, recoveryWork, r.strongLog, agreed.Register(r.region, after, next), nil)
}
