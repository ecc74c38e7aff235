package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// DiskOrders has an operator's orders to give up the disks that machines had before their present ones (see recovery/lost.go).
// Each names the process that the machine then ran, and holds for as long as that does: a later one may be on yet another disk.
// Lanes share the map, so nothing changes one in place.
type DiskOrders map[topology.NodeID]uint64

// diskGivenUp is DiskGivenUp in a poll.
func (h *Host) diskGivenUp(machine topology.NodeID) bool {
	boot, given := h.DiskOrders[machine]
	return given && boot == h.BootOf(machine)
}

// EarlierDisksGivenUp reports whether such orders stand for most of the log's members.
func (g *Group) EarlierDisksGivenUp() bool {
	givenUp := slices.DeleteFunc(slices.Clone(g.config.Roster), func(machine topology.NodeID) bool { return !g.diskGivenUp(machine) })
	return len(givenUp) > g.config.Seats/2
}

// keepVerdict notes on the disk that a memento has shown it to be old, since a reboot takes the memento.
// An empty disk needs no note, and a proof that was forfeited does not mean that the disk went back.
func (g *Group) keepVerdict() {
	if g.proof.disk == recovery.Behind && !g.damage.any() && g.log.Last() != raftlog.Genesis && g.proof.memento.stored != forfeited {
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
