package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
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
	// outlook is the latest decision that was made for the sake of other logs, at outlookAt.
	outlook   recovery.Decision
	outlookAt time.Duration
}

// LostDisks returns the member's.
func (g *Group) LostDisks() *LostDisks { return &g.lostDisks }

// NoteRecovered must be called at every tick at which the log's state machine has no recovery to finish.
func (l *LostDisks) NoteRecovered() {
	if g := l.group; g.CaughtUp() && !g.adrift() {
		l.servedAt = g.Clock.Elapsed()
	}
}

func (l *LostDisks) ordered(machine topology.NodeID) bool {
	order, given := l.group.DiskOrders[machine]
	return given && order.At > l.servedAt
}

// givenUp is DiskGivenUp in a poll.
func (l *LostDisks) givenUp(machine topology.NodeID) bool {
	return l.ordered(machine) && l.group.DiskOrders[machine].Boot == l.group.BootOf(machine)
}

// Awaited is for a log that has started again, and only then is known to have gone back. Needed is as in its Doubt, and each
// machine that an operator has given up stands in for one proof. Unless those are enough, it returns the rest of the roster.
func (l *LostDisks) Awaited(needed int) []topology.NodeID {
	if l.knownAtFounding() {
		return nil
	}
	roster := l.group.config.Roster
	rest := slices.DeleteFunc(slices.Clone(roster), func(machine topology.NodeID) bool {
		return l.ordered(machine) || slices.Contains(l.group.GivenUp(), machine)
	})
	if len(roster)-len(rest) >= needed {
		return nil
	}
	return rest
}

// Starting reports whether the log has no leader yet, but has all the machines and disks that it needs to get one.
func (l *LostDisks) Starting() bool {
	g := l.group
	absent := func(machine topology.NodeID) bool { return machine != g.self && !g.Peers.Alive(machine) }
	if !g.adrift() || g.Leader() != topology.Nobody || slices.ContainsFunc(g.config.Roster, absent) {
		return false
	}
	action := l.decision().Action
	return action == recovery.Bootstrap || action == recovery.AwaitRegions
}

// AwaitedBeforeFounding returns the machines for whose earlier disks the log waits, if it cannot start without them.
func (l *LostDisks) AwaitedBeforeFounding() []topology.NodeID {
	if l.group.adrift() && l.decision().LostDisks {
		return l.decision().Absent
	}
	return nil
}

// decision may be a heartbeat old, since it is asked for at every tick.
func (l *LostDisks) decision() *recovery.Decision {
	if g := l.group; g.Clock.Since(l.outlookAt) >= g.config.Heartbeat {
		l.outlook, l.outlookAt = recovery.Decide(g.poll()), g.Clock.Elapsed()
	}
	return &l.outlook
}

// knownAtFounding reports whether every disk in the latest founding was known to be behind. That founding has then waited for all
// that it had to, and nothing that is learned later shows another disk to be lost.
func (l *LostDisks) knownAtFounding() bool {
	register, _ := l.group.register()
	return register.Latest() == l.group.history.Founding() && len(register.Founders) == 0
}

// BootOf is as in package peers, for this machine too.
func (h *Host) BootOf(machine topology.NodeID) uint64 {
	if machine == h.Peers.Self() {
		return h.Peers.Boot()
	}
	return h.Peers.BootOf(machine)
}
