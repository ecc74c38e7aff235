package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quayside/tidemark/internal/core/peers"
)

// stepAsideEvery keeps members that are all Unsuited from passing the lead round without a rest.
const stepAsideEvery = 30 * time.Second

// stepAside hands over to the next member in the roster, if this leader is Unsuited. Nobody says whether another
// is, so each passes the lead on in turn, and it comes to rest on one that is not.
func (g *Group) stepAside() {
	m, now := g.member, g.Clock.Elapsed()
	seats := g.config.Roster[:g.config.Seats]
	seat := slices.Index(seats, g.self)
	if seat < 0 || !g.Leads() || now < g.stepsAsideAt || g.config.Unsuited == nil || !g.config.Unsuited() {
		return
	}
	if m.raft.BasicStatus().LeadTransferee != raft.None || len(g.voters.VotersOutgoing) > 0 || m.leading.swappedAt > g.applied.Index {
		return
	}
	if successor := g.successor(slices.Concat(seats[seat+1:], seats[:seat]), peers.Convalescent); successor != 0 {
		g.stepsAsideAt = now + stepAsideEvery
		g.logger.Info("handing over", "to", g.Peers.Name(machineOf(successor)), "because", "it has rebooted, and cannot reach the strong log")
		g.Counters["handovers"]++
		m.leading.handedOverAt = now
		m.raft.TransferLeader(successor)
	}
}
