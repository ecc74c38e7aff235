package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Placement is where a group should be. It moves in four steps:
//
//  1. The map gives a newcomer a seat, and lists the seat's holder as leaving.
//     Both are in the roster, so a recovery counts on both.
//  2. The newcomer copies a member's state, while the group is still at full strength.
//  3. It joins as after a restart, but in the leaver's place. The leader allows
//     that once a majority has the map, so a recovery by an older roster would
//     need a majority of disks to have gone back.
//  4. The leader commits that the group is placed. No leader with an older map
//     moves a vote after that, so the next map can forget the leaver.
//
// The leaver's copy is then a Leftover, until the leader dismisses it.
type Placement struct {
	// Roster lists the machines that may hold the group's voters. The first Seats
	// of them should, the preferred leader first. The rest are leaving.
	Roster []topology.NodeID
	Seats  int
	// Version is of the map that last changed who these are.
	Version uint64
	// Outsiders lists the other machines to which a map could have given the group.
	Outsiders []Outsider
	// Abroad has, for a regional log, the shard's machines in each of the other regions.
	Abroad [][]topology.NodeID
}

func (p *Placement) seated(machine topology.NodeID) bool {
	return slices.Contains(p.Roster[:p.Seats], machine)
}

func (p *Placement) moving() bool { return len(p.Roster) > p.Seats }

// Place follows a new map.
func (g *Group) Place(placement Placement) {
	if placement.Version != g.config.Version && g.member != nil {
		g.movingSince = g.Clock.Elapsed()
		g.member.appends++ // spoils any recovery that was begun on the old roster
		clear(g.member.rejoin.answers)
		g.recoverer.census.end()
		g.proof.noteMap(placement.Version)
	}
	g.config.Placement = placement
	g.neighbours = slices.DeleteFunc(slices.Clone(placement.Roster), func(id topology.NodeID) bool { return !g.Peers.Near(id) })
}

// replacesAbsent reports whether a machine of this region that is leaving is silent, so that the shard lacks a copy until the move ends.
func (g *Group) replacesAbsent() bool {
	return slices.ContainsFunc(g.neighbours, func(id topology.NodeID) bool {
		return id != g.self && !g.config.seated(id) && !g.Peers.Alive(id)
	})
}

// Placed reports whether the group has no more need of those leaving, and this member has seen so.
// A recovery can give a leaver a vote after the move was confirmed.
func (g *Group) Placed() bool {
	return g.placedBy >= g.config.Version && g.CaughtUp() && !g.leaverVotes()
}

// PlacedBy returns the latest version of a placement that this member has acted on, if that is later than its map's.
// Either the machine lacks a later map, or its map is of another history.
func (g *Group) PlacedBy() uint64 {
	if latest := max(g.placedBy, g.proof.memento.mapVersion); latest > g.config.Version {
		return latest
	}
	return 0
}

func (g *Group) leaverVotes() bool {
	return slices.ContainsFunc(g.voters.Voters, func(id uint64) bool { return !g.config.seated(machineOf(id)) })
}

// seatFor returns the voter whose place this machine should take, or zero. A
// vacant one is the first to go. A leader's is the last, so that it has someone to hand over to.
func (g *Group) seatFor(leader recovery.Answer) (seat uint64) {
	if beside, lone := g.seatBesideLoneVoter(leader); lone {
		return beside
	}
	if own := recovery.VoterOn(leader.Running.Incoming, g.self); own != 0 || g.Leaving() {
		return own
	}
	for _, id := range leader.Running.Incoming {
		if machine := machineOf(id); !g.config.seated(machine) && g.Peers.Near(machine) && (seat == 0 || seat == leader.ID || recovery.IsVacant(id)) {
			seat = id
		}
	}
	return seat
}

// source returns a current member to copy before joining, if this machine has nothing yet.
func (g *Group) source() (from topology.NodeID, wanted bool) {
	if g.log.Last() != raftlog.Genesis {
		return topology.Nobody, false
	}
	current := func(id topology.NodeID) bool { return g.member.rejoin.answers[id].Votes() && g.Peers.Alive(id) }
	if !slices.ContainsFunc(g.neighbours, current) {
		return topology.Nobody, false
	}
	from = topology.Nobody
	for _, candidates := range [...][]topology.NodeID{g.neighbours, g.config.Roster} {
		// From the end, since a leaver or a follower has less to do than the leader.
		for _, id := range slices.Backward(candidates) {
			if current(id) && g.canCheckpoint(id) {
				return id, true
			} else if current(id) && from == topology.Nobody {
				from = id
			}
		}
	}
	return from, true
}

// allows reports whether the leader may carry out a join.
func (g *Group) allows(j join) bool {
	old, newcomer := machineOf(j.old), machineOf(j.new)
	if !slices.Contains(g.voters.Voters, j.old) || j.old == j.new {
		return false
	}
	if old == newcomer {
		return !recovery.IsVacant(j.old) || !g.longTethered(newcomer) // a restart, or a return
	}
	// Each voter beside a vacant slot believes that it is in every quorum. If one's vote could move, the group
	// could go on with either the leaver or the newcomer, and the other would still believe it. So the slot is filled first.
	if !recovery.IsVacant(j.old) && slices.ContainsFunc(g.voters.Voters, recovery.IsVacant) {
		return false
	}
	if g.wouldStall(j) {
		return false
	}
	// A leaver takes on nothing new, and is given time to finish what it has.
	const grace = time.Second
	mayLeave := old != g.self && !g.config.seated(old) && g.Clock.Since(g.movingSince) >= grace
	mayEnter := g.config.seated(newcomer) && g.voterOn(newcomer) == 0
	informed := func(id uint64) bool { return g.Peers.MapVersion(machineOf(id)) >= g.config.Version }
	return mayLeave && mayEnter && g.config.Version >= g.placedBy && g.majorityOfVoters(informed)
}

// wouldStall reports whether moving a vote now would stop the group for longer than a failover. If the voters that stay are no majority
// without the newcomer, nothing commits until that has heard of the swap, fetched the log and been probed, which is four round trips.
// A leader that lags would then hand over to it, for three more. The move could not end without the absent member, so it loses nothing by waiting.
func (g *Group) wouldStall(j join) bool {
	stays := func(id uint64) bool { return id != j.old && g.mayAcknowledge(id) }
	return !g.majorityOfVoters(stays) && g.answersLate(machineOf(j.new))
}

// moveWaitsFor returns the absent machines that hold up a move in this region. One that has a seat must see the leaver
// replaced before the map forgets that, and no other's vote moves while its own is vacant.
func (g *Group) moveWaitsFor() (absent []topology.NodeID) {
	if !g.regional() || !g.config.moving() {
		return nil
	}
	for _, machine := range g.config.Roster[:g.config.Seats] {
		if !g.Peers.Alive(machine) || g.Peers.Hung(machine) || g.longTethered(machine) {
			absent = append(absent, machine)
		}
	}
	return absent
}

// MoveWaits reports whether the shard is moving in this region, and cannot finish for want of an absent machine.
func (g *Group) MoveWaits() bool { return len(g.moveWaitsFor()) > 0 }

// leadsInPlaceOf reports whether a leaver should lead in place of another member, one of the two being this one. While the move
// waits, a laggard that led would do nothing for it, and every request would wait for that laggard at each of its steps.
// The leaver must be able to serve strong requests too, since the laggard takes none as a follower.
func (g *Group) leadsInPlaceOf(leaver, other topology.NodeID) bool {
	lags := g.answersLate(leaver) || g.answersLate(other)
	return lags && g.MoveWaits() && g.Peers.Health(leaver) != peers.Unwell && g.config.VotesInStrongLog(leaver)
}

// HasVoter reports whether a machine has a voter, as of the latest entry applied.
func (g *Group) HasVoter(machine topology.NodeID) bool { return g.voterOn(machine) != 0 }

// Voteless reports whether this member has left the group, or has yet to be given a vote in it.
func (g *Group) Voteless() bool {
	return g.config.moving() && (g.Leaving() || !g.HasVoter(g.self)) && !g.CaughtUp()
}

// Outside reports whether it is Voteless, and hears from no leader.
func (g *Group) Outside() bool { return g.Voteless() && g.Leader() == topology.Nobody }

// confirmPlacement is the last step of a move.
func (g *Group) confirmPlacement() {
	l := &g.member.leading
	if !g.config.moving() || max(g.placedBy, l.confirmed) >= g.config.Version || !g.mayReconfigure() || g.leaverVotes() || g.Alone() {
		return
	}
	w := wire.Writer{Bytes: []byte{placedEntry}}
	w.Uint(g.config.Version)
	g.propose(w.Bytes)
	l.confirmed = g.config.Version
}

// Close ends the member for good, and fails what waits for it. It reports whether
// anything did; call it again until not, since a failure can lead to a new attempt.
func (g *Group) Close() (failed bool) {
	s := &g.submissions
	failed = len(s.unsent)+len(s.sent)+len(s.refused)+len(g.reads.next)+len(g.reads.rounds) > 0
	g.closed = true
	g.countUnsaved()
	g.takeNewID()
	g.returnRoom()
	g.dropArchive()
	g.dropKeptFiles()
	g.proof.forget()
	g.diskCheck.close()
	g.snapshots.Close()
	g.tickSubmissions()
	g.expireReads(never)
	return failed
}

// Erase deletes whatever the stores hold of a shard's groups, and then calls done.
func (h *Host) Erase(shard topology.ShardID, done func()) {
	erase := func(store disk.Store, done func()) {
		batch := new(disk.Batch)
		batch.DeleteSpan(disk.Prefixed(shardPrefix(shard)))
		store.Write(batch, done)
	}
	erase(h.State, func() { erase(h.Log, done) })
}

// AfterWrites calls done once all that has been given to the stores is durable.
func (h *Host) AfterWrites(done func()) {
	h.State.Write(new(disk.Batch), func() { h.Log.Write(new(disk.Batch), done) })
}

// Stores reports whether there is anything of a shard to Erase.
func (h *Host) Stores(shard topology.ShardID) (found bool) {
	for _, store := range [...]disk.Store{h.Log, h.State} {
		store.Scan(disk.Prefixed(shardPrefix(shard)), disk.Ascending, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

func shardPrefix(shard topology.ShardID) []byte { return []byte{byte(shard >> 8), byte(shard)} }
