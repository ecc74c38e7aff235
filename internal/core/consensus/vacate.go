package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// vacateAfter is how long a member of a regional log may be silent or hung before it loses its vote.
//
// Every commit then needs both of the others, so either of them can prove by itself that it has the whole
// log, and the other may reboot. The price is that the absent member cannot stand in for one of them: if it
// returns just after another has died, the group waits. So this outlasts most restarts and pauses.
const vacateAfter = 15 * time.Second

func (g *Group) mayHaveLoneVoter() bool { return len(g.config.Outsiders) > 0 || g.config.moving() }

// longTethered reports whether a member should have no vote though it answers. If it kept one, the loss of the member
// through which it is heard would take two voters at one moment, and the third could not go on alone.
func (g *Group) longTethered(machine topology.NodeID) bool {
	return g.mayHaveLoneVoter() && g.Peers.TetheredFor(machine) > vacateAfter
}

// vacateAbsentSlot has the leader give an absent member's vote to nobody. The member takes it back by rejoining.
func (g *Group) vacateAbsentSlot() {
	voters := votersOf(g.voters)
	if !g.regional() || len(voters.Incoming) != topology.CopiesPerRegion || voters.Vacancy() != topology.Nobody {
		return
	}
	absent := slices.IndexFunc(voters.Incoming, func(id uint64) bool {
		return g.Peers.Absence(machineOf(id)) > vacateAfter || g.longTethered(machineOf(id))
	})
	if absent < 0 || !g.mayReconfigure() {
		return
	}
	old := voters.Incoming[absent]
	for _, id := range voters.Incoming {
		if id != old && id != g.member.id && (!g.keepsUp(id) || !g.Peers.Alive(machineOf(id))) {
			return // the change could not commit
		}
	}
	g.logger.Warn("taking the vote of a member that stays away", "member", g.Peers.Name(machineOf(old)))
	g.Counters["slots vacated"]++
	vacant := recovery.VacantID(machineOf(old), g.Random.Uint64())
	if g.mayHaveLoneVoter() {
		vacant = recovery.AllowingLoneVoter(vacant)
	}
	g.member.leading.addJoin(join{old: old, new: vacant})
}
