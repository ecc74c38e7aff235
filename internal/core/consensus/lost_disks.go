package consensus

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// DiskOrder is an operator's order to give up the disks that a machine had before its present one (see recovery/lost.go).
type DiskOrder struct {
	// Boot names the process that the machine ran when the order was given. A later process may be on yet another disk.
	Boot uint64
	At   time.Duration
}

// DiskOrders has the latest order for each machine. Lanes share it, so nothing changes one in place.
type DiskOrders map[topology.NodeID]DiskOrder

// LostDisks says which of those orders count in one log. An order covers the recovery that is under way, however long that takes,
// and no later one: once the log has served again, the disks may hold writes that nobody has agreed to lose.
type LostDisks struct {
	group    *Group
	servedAt time.Duration
	// knownFounded is as in recovery.Poll. It outlasts the census that found it out (see founded.go).
	knownFounded bool
}

// LostDisks returns the member's.
func (g *Group) LostDisks() *LostDisks { return &g.lostDisks }

// NoteRecovered must be called at every tick at which the log's state machine has no recovery to finish.
func (l *LostDisks) NoteRecovered() {
	if g := l.group; g.CaughtUp() && !g.adrift() {
		l.servedAt = g.Clock.Elapsed()
	}
}

// givenUp is DiskGivenUp in a poll.
func (l *LostDisks) givenUp(machine topology.NodeID) bool {
	order, given := l.group.DiskOrders[machine]
	return given && order.At > l.servedAt && order.Boot == l.group.BootOf(machine)
}

// keepVerdict notes on the disk that a memento has shown it to be old, since a reboot takes the memento.
// An empty disk needs no note, and a proof that was forfeited does not mean that the disk went back.
func (l *LostDisks) keepVerdict() {
	g := l.group
	if g.disk == recovery.Behind && !g.damage.any() && g.log.Last() != raftlog.Genesis && g.memento.stored != forfeited {
		g.noteLostLog(logGivenUp)
	}
}

// BootOf is as in package peers, for this machine too.
func (h *Host) BootOf(machine topology.NodeID) uint64 {
	if machine == h.Peers.Self() {
		return h.Peers.Boot()
	}
	return h.Peers.BootOf(machine)
}
