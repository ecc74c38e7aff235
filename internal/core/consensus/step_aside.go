package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
)

// stepAsideEvery keeps members that are all Unsuited from passing the lead round without a rest.
const stepAsideEvery = 30 * time.Second

// stepAside hands over to the next member in the roster, if this leader is Unsuited. Nobody says whether another
// is, so each passes the lead on in turn, and it comes to rest on one that is not.
func (g *Group) stepAside() {
	now := g.Clock.Elapsed()
	seats := g.config.Roster[:g.config.Seats]
	seat := slices.Index(seats, g.self)
	if seat < 0 || !g.Leads() || now < g.stepsAsideAt || g.config.Unsuited == nil || !g.config.Unsuited() || !g.mayHandOver() {
		return
	}
	if successor := g.successor(slices.Concat(seats[seat+1:], seats[:seat]), peers.Convalescent); successor != 0 {
		g.stepsAsideAt = now + stepAsideEvery
		g.handTo(successor, "it has rebooted, and cannot reach the strong log")
	}
}
