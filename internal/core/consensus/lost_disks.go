package consensus

import (
	"slices"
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

// Repair is what a regional log asks of its state machine, which serves no client after a bootstrap until its doubt has ended.
type Repair interface {
	// InDoubt reports whether the applied log has such a doubt, and MayEndDoubt whether a command could change that.
	InDoubt() bool
	MayEndDoubt(command []byte) bool
	// AwaitsDisks reports whether the doubt will last until earlier disks are back or are given up.
	AwaitsDisks() bool
}

// LostDisks says which of those orders count in one log. An order covers the recovery that is under way, however long that takes,
// and no later one: once the log has served again, the disks may hold writes that nobody has agreed to lose.
type LostDisks struct {
	group    *Group
	servedAt time.Duration
	// knownFounded is as in recovery.Poll. It outlasts the census that found it out (see founded.go).
	knownFounded bool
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
	if l.group.config.moving() {
		voters := votersOf(l.group.voters)
		roster = slices.DeleteFunc(slices.Clone(roster), func(newcomer topology.NodeID) bool { return !voters.Names(newcomer) })
	}
	// A member that was cut off may have missed the end of the recovery that the orders were for. Disks cannot go back again without a restart.
	outdated := slices.ContainsFunc(roster, func(machine topology.NodeID) bool {
		return l.ordered(machine) && !l.givenUp(machine) && l.group.Peers.Alive(machine)
	})
	rest := slices.DeleteFunc(slices.Clone(roster), func(machine topology.NodeID) bool {
		return l.givenUp(machine) && !outdated || slices.Contains(l.group.GivenUp(), machine)
	})
	// A doubt from the middle of a move needs more than a majority. It counts the leaver, which may have been struck and be gone by now.
	leaverStruck := slices.ContainsFunc(l.group.GivenUp(), func(machine topology.NodeID) bool { return !slices.Contains(roster, machine) })
	if leaverStruck && needed > len(roster)/2+1 {
		needed--
	}
	if len(roster)-len(rest) >= needed {
		return nil
	}
	return rest
}

// keepVerdict notes on the disk that a memento has shown it to be old, since a reboot takes the memento.
// An empty disk needs no note, and a proof that was forfeited does not mean that the disk went back.
func (l *LostDisks) keepVerdict() {
	g := l.group
	if g.disk == recovery.Behind && g.damage == (damage{}) && g.log.Last() != raftlog.Genesis && g.memento.stored != forfeited {
		g.noteLostLog(logGivenUp)
	}
}

// holdsVoters reports whether the leader must give no ID a vote, and take none away. A machine that joins gives up its log for the
// leader's, and it may be on the very disk that is awaited. One that a move replaced would no longer be asked for its disk.
func (l *LostDisks) holdsVoters() bool {
	repair := l.group.config.Repair
	return repair != nil && repair.AwaitsDisks()
}

// yieldsToEarlierDisks is for a member that has been in a founding on snapshots, and whose log would outrank the real disks when
// they return. Its machine may have no other disk to go back to. If that founding has served no client, the member sets its log
// aside and starts empty. The log then waits for an operator, as it does for any quorum that has missed a founding.
func (l *LostDisks) yieldsToEarlierDisks(poll recovery.Poll) bool {
	g := l.group
	if g.config.Repair == nil || !poll.Outgrew(g.loggedHistory()) || !l.idleSinceSplice() {
		return false
	}
	if g.SetAsideAfter(g.asidesAtChange) {
		g.logger.Warn("the disks from before the latest recovery are back; giving up this member's log, which has served no client since")
		g.Counters["logs given up for earlier disks"]++
		g.forfeitProof()
		g.takeNewID()
		g.disk = recovery.Behind
		g.log.Reset(raftlog.Genesis, g.log.Generation()+1, g.writes.start(g.Clock.Elapsed()))
		g.takeUpState()
	}
	return true
}

// idleSinceSplice reports whether nothing in the log, applied or not, has ended the doubt of its latest splice.
func (l *LostDisks) idleSinceSplice() bool {
	g := l.group
	splices := g.loggedHistory().Splices
	term := splices[len(splices)-1].Term
	idle := g.applied.Term < term || g.config.Repair.InDoubt()
	for _, entry := range g.entriesAfter(g.applied.Index) {
		_, commands, _ := commandsOf(entry)
		eachCommand(commands, func(_, command []byte) {
			idle = idle && !(entry.GetTerm() >= term && g.config.Repair.MayEndDoubt(command))
		})
	}
	return idle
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
