package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A disk with no room at all cannot even log that a backlog may go, and stays full for good. So a member keeps its last room:
//
//   - If the others are a majority without it, a member whose disk is exhausted sits out. It keeps its copy and its vote, but
//     takes no entries and serves nothing. Once the leader has shed most of the backlog, it trades its copy for the leader's.
//   - If they are not, it goes on, and the group takes no more writes: see Room.
//   - A spent member does not catch up, but with a strong log that its region awaits: see spent.
//   - No download goes on into the last of the room, unless it is about to free much more.
//
// To Raft and to recovery a member that sits out is only slow, so none of this bears on safety.

const (
	// returnAfter is how long a member that sits out must be needed before it takes entries again. It has
	// much to catch up on, and would use up its room in the moments for which a busy neighbour seems to be gone.
	returnAfter = 2 * time.Second
	// downloadPause follows a download that ran out of room. Each try costs its source a checkpoint, and has it keep more of its log.
	downloadPause = 10 * time.Second
	// A spent disk still takes a snapshot that is this many times smaller than the backlog which it frees.
	worthTheLastRoom = 8
	// A node that is full keeps only this fraction of the usual log for a member that lags.
	shortLogShare = 16
)

// Room returns how much room the group has, as of the latest tick. It is Exhausted if nothing can be committed without
// a member that is, and Full if most members are. Only housekeeping should be submitted to an exhausted group.
func (g *Group) Room() peers.Room { return g.room }

// AnyMemberIsSpent reports whether one that is running has no room for what the group might add.
func (g *Group) AnyMemberIsSpent() bool {
	return slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool { return g.Peers.Room(machine) >= peers.Spent })
}

// GoesOnElsewhere reports whether another member says that it leads. One that sits out after a restart knows of no leader by itself.
func (g *Group) GoesOnElsewhere() bool {
	return slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool {
		return g.member.rejoin.answers[machine].Leads && g.Peers.Alive(machine)
	})
}

func (g *Group) tickRoom() {
	hasRoom := func(voter uint64) bool { return g.Peers.Room(machineOf(voter)) < peers.Full }
	helps := func(voter uint64) bool {
		return g.mayAcknowledge(voter) && g.Peers.Room(machineOf(voter)) < peers.Exhausted
	}
	exhausted := func(voter uint64) bool { return g.Peers.Room(machineOf(voter)) >= peers.Exhausted }
	voters := votersOf(g.voters)
	// Otherwise the two counts below are the same, and they are costly for every tick.
	anyExhausted := slices.ContainsFunc(voters.Incoming, exhausted) || slices.ContainsFunc(voters.Outgoing, exhausted)
	switch {
	case anyExhausted && !g.majorityOfVoters(helps) && g.majorityOfVoters(g.mayAcknowledge):
		g.room = peers.Exhausted
	case !g.majorityOfVoters(hasRoom):
		g.room = peers.Full
	default:
		g.room = peers.Ample
	}
	g.checkRoomForDownload()
	g.returnRoom()
	g.stranded = g.spent() && g.member.leader != g.self && g.lags(g.latestAnswer())
	if g.exhausted() && g.excused() {
		g.sitsOutUntil = g.Clock.Elapsed() + returnAfter
	}
	if !g.sitsOut() {
		return
	}
	// A copy that falls ever further behind must not answer even eventual reads.
	if !g.Current() {
		g.member.progress.caughtUp = false
	}
	if leader, found := g.lighterLeader(); found && !g.member.rejoin.starting {
		g.startDownload(leader, g.member.rejoin.answers[leader].Last.Term)
	}
}

// checkRoomForDownload gives up one for which there is no room, and reports whether there still is one.
func (g *Group) checkRoomForDownload() bool {
	// The shard's data may have grown by more than its backlog has shrunk. Only a snapshot that is smaller than the backlog is sure to free room.
	if d := g.download; d != nil && (!g.roomForDownload() || d.trading && g.exhausted() && d.bytes >= g.backlog()) {
		g.logger.Warn("giving up a snapshot for lack of room on the disk; it will be tried again")
		g.abandonDownload()
		g.downloadAt = g.Clock.Elapsed() + downloadPause
	}
	return g.download != nil
}

func (g *Group) exhausted() bool { return g.Peers.Room(g.self) >= peers.Exhausted }

// spent is false for a log without which the node's backlog cannot leave, until the disk is bare: to keep the room would free nothing.
func (g *Group) spent() bool {
	room := g.Peers.Room(g.self)
	return room == peers.Bare || room == peers.Spent && (g.config.Awaited == nil || !g.config.Awaited())
}

// sitsOut also holds for the moment before the first answer to a probe, in which a busy leader can send much.
func (g *Group) sitsOut() bool {
	m := g.member
	return g.exhausted() && m.leader != g.self && (len(m.rejoin.answers) == 0 || g.Clock.Elapsed() < g.sitsOutUntil || g.excused())
}

// latestAnswer returns that of the running voter which has applied most, if there is one.
func (g *Group) latestAnswer() (latest recovery.Answer) {
	for _, machine := range g.config.Roster {
		if a := g.member.rejoin.answers[machine]; a.Votes() && g.Peers.Alive(machine) && latest.Applied.Before(a.Applied) {
			latest = a
		}
	}
	return latest
}

// lags reports whether this member would need room to catch up with another. Every restart and recovery leaves it a few
// entries short, which take none.
func (g *Group) lags(a recovery.Answer) bool {
	last := g.log.Last()
	return last.Before(a.Applied) && last.Index < a.Near && !g.Current()
}

// excused goes by the others' answers, for which an exhausted member keeps probing.
// Their being alive is not enough: one that has restarted has no vote until the group has committed that.
func (g *Group) excused() bool {
	answers, latest := g.member.rejoin.answers, g.latestAnswer()
	works := func(machine topology.NodeID) bool {
		a := answers[machine]
		return machine != g.self && a.Votes() && !a.Copying && g.mayAcknowledge(a.ID)
	}
	// Members with equal disks keep together for as long as they can: the others are about to run out too, and the group
	// then stops growing. Catching up would take more room, on every disk, than going on does.
	spent, enough := g.spent(), peers.Ample
	if spent || g.lags(latest) {
		enough = peers.Full
	}
	hasRoom := func(machine topology.NodeID) bool { return works(machine) && g.Peers.Room(machine) <= enough }
	// Of two that have no room, the one that is ahead goes on, since it has less to take.
	goesOn := func(voter uint64) bool {
		machine := machineOf(voter)
		return answers[machine].ID == voter && (hasRoom(machine) || works(machine) && g.lags(answers[machine]))
	}
	switch {
	case !latest.Votes():
		return false
	case spent && g.lags(latest): // it could not catch up, however much it is needed
		return true
	case !spent && !g.regional() && !slices.ContainsFunc(g.neighbours, hasRoom):
		return false // a region that has restarted may need the strong log before its backlog can leave
	}
	return latest.Running.Quorum(goesOn)
}

func (g *Group) backlog() uint64 {
	if g.config.Backlog == nil {
		return 0
	}
	return g.config.Backlog()
}

// lighterLeader returns the leader if its snapshot would free room here, and could be installed.
func (g *Group) lighterLeader() (leader topology.NodeID, found bool) {
	const shrunk = 4 // both copies are on the disk for a while
	own := g.backlog()
	for _, machine := range g.config.Roster {
		a := g.member.rejoin.answers[machine]
		if a.Leads && g.Peers.Alive(machine) && a.Running.Lists(g.member.id) && own > uint64(g.ChunkBytes) && a.Backlog < own/shrunk {
			return machine, !g.reaches(a.Applied) && (g.member.raft != nil || g.mayGiveUpLog(a.History))
		}
	}
	return topology.Nobody, false
}

// mayStartDownload lets a member that sits out start only one that would free room.
func (g *Group) mayStartDownload() bool {
	if _, frees := g.lighterLeader(); g.Clock.Elapsed() < g.downloadAt || !frees && g.sitsOut() {
		return false
	}
	return g.roomForDownload()
}

// roomForDownload gives what an exhausted disk can spare to one group at a time, since each frees
// its old copy only when it has all of the new one. A group that has no old copy gets it only if it is needed.
func (g *Group) roomForDownload() bool {
	if !g.exhausted() {
		return true
	}
	// A group of another lane cannot be looked at, and gives the room back at its next tick.
	holder := g.Disk.downloader.Load()
	taken := holder != nil && holder != g && (holder.Host != g.Host || holder.download != nil)
	if taken || g.log.Last() == raftlog.Genesis && g.sitsOut() {
		return false
	}
	if g.spent() {
		if _, frees := g.lighterLeader(); g.download == nil && !frees || g.download != nil && g.download.bytes >= g.backlog()/worthTheLastRoom {
			return false
		}
	}
	return g.Disk.downloader.CompareAndSwap(holder, g)
}

// returnRoom undoes roomForDownload, once there is no download.
func (g *Group) returnRoom() {
	if g.download == nil && g.Disk.downloader.Load() == g {
		g.Disk.downloader.Store(nil)
	}
}
