package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// A node that is being refilled needs a snapshot of every log. If all came at once, none would be whole until the very end,
// every source would keep its log and its frozen rows for as long, and the disk would hold all the old rows beside the new.
// So long downloads take turns. Nobody knows beforehand which are long: each begins at once, and one that is still going
// after a few pages needs a turn. If there is none it is given up, so that its source keeps nothing while it waits.
//
// A member waits only while its group does well without it. To the others it looks just as one that is copying.

const (
	// chunksWithoutTurn bounds what a download loses by waiting.
	chunksWithoutTurn = 16
	// turnKept is the time that a member has in which to begin again, once it has a turn.
	turnKept = 2 * time.Second
)

// downloadTurn is one member's place among the node's downloads.
type downloadTurn struct {
	taken   *atomic.Int32 // by all of the node's members
	most    int
	awaited bool
	held    bool
	usedAt  time.Duration
}

// take reports whether the member now has a turn. One that insists always gets it.
func (t *downloadTurn) take(insists bool, now time.Duration) bool {
	if !t.held && int(t.taken.Add(1)) > t.most && !insists {
		t.taken.Add(-1)
		t.awaited = true
		return false
	}
	t.awaited = false
	t.held = true
	t.usedAt = now
	return true
}

func (t *downloadTurn) giveUp() {
	if t.held {
		t.taken.Add(-1)
	}
	t.awaited = false
	t.held = false
}

func (g *Group) tickTurn() {
	switch now := g.Clock.Elapsed(); {
	case g.downloadTurn.awaited:
		g.downloadTurn.take(!g.spared(), now)
	case g.download != nil:
		g.downloadTurn.usedAt = now
	case now-g.downloadTurn.usedAt > turnKept:
		g.downloadTurn.giveUp()
	}
}

// copying reports whether this member is fetching a snapshot, or waiting for its turn to.
func (g *Group) copying() bool { return g.download != nil || g.downloadTurn.awaited }

// InLongRepair reports whether this member has a long snapshot or replay before it. Its node should then not be handed leads.
func (g *Group) InLongRepair() bool {
	return g.downloadTurn.held || g.downloadTurn.awaited || g.member.rejoin.replay.begun
}

// spared reports whether the others have a leader, and commit clients' writes without this member. A lone voter takes none.
func (g *Group) spared() bool {
	answers := g.member.rejoin.answers
	works := func(voter uint64) bool {
		a := answers[machineOf(voter)]
		return a.ID == voter && a.Votes() && !a.Copying && g.mayAcknowledge(voter)
	}
	return slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool {
		a := answers[machine]
		return a.Leads && works(a.ID) && len(a.Running.Incoming) > 1 && a.Running.Quorum(works)
	})
}
