package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/disk"
	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/wire"
)

// Placement is where a group should be. It moves in four steps:
//
//  1. The map gives a newcomer a seat, and lists the seat's holder as leaving.
//     Both are in the roster, so no founding can go ahead without either.
//  2. The newcomer copies a member's state, while the group is still at full strength.
//  3. It joins as after a restart, but in the leaver's place. The leader allows
//     that once a majority has the map, so a founding by an older roster would
//     need a majority of disks to have gone back.
//  4. The leader commits that the group is placed. No leader with an older map
//     moves a vote after that, so the next map can forget the leaver.
type Placement struct {
	// Roster lists the machines that may hold the group's voters. The first Seats
	// of them should, the preferred leader first. The rest are leaving.
	Roster []topology.NodeID
	Seats  int
	// Version is of the map that last changed who these are.
	Version uint64
}

func (p *Placement) seated(machine topology.NodeID) bool {
	return slices.Contains(p.Roster[:p.Seats], machine)
}

func (p *Placement) moving() bool { return len(p.Roster) > p.Seats }

// Place follows a new map.
func (g *Group) Place(placement Placement) {
	if placement.Version != g.config.Version && g.member != nil {
		g.movingSince = g.Clock.Elapsed()
		g.member.appends++ // spoils any founding that was begun on the old roster
		clear(g.member.rejoin.answers)
	}
	g.config.Placement = placement
	g.neighbours = slices.DeleteFunc(slices.Clone(placement.Roster), func(id topology.NodeID) bool { return !g.Peers.Near(id) })
}

// Leaving reports whether this member is about to be replaced.
func (g *Group) Leaving() bool { return !g.config.seated(g.self) }

// Placed reports whether the group has no more need of those leaving, and this member has seen so.
func (g *Group) Placed() bool { return g.placedBy >= g.config.Version && g.CaughtUp() }

// seatFor returns the voter whose place this machine should take, or zero. A
// leader's is the last to go, so that it has someone to hand over to.
func (g *Group) seatFor(leader answer) (seat uint64) {
	if own := voterOn(leader.voters, g.self); own != 0 || g.Leaving() {
		return own
	}
	for _, id := range leader.voters {
		if machine := machineOf(id); !g.config.seated(machine) && g.Peers.Near(machine) && (seat == 0 || seat == leader.id) {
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
	// From the end, since a leaver or a follower has less to do than the leader.
	for _, id := range slices.Backward(g.neighbours) {
		if a := g.member.rejoin.answers[id]; a.lists(a.id) && g.Peers.Alive(id) {
			return id, true
		}
	}
	return topology.Nobody, false
}

// allows reports whether the leader may carry out a join.
func (g *Group) allows(j join) bool {
	old, newcomer := machineOf(j.old), machineOf(j.new)
	if !slices.Contains(g.voters.Voters, j.old) || j.old == j.new {
		return false
	}
	if old == newcomer {
		return true // a restart
	}
	// A leaver takes on nothing new, and is given time to finish what it has.
	const grace = time.Second
	mayLeave := old != g.self && !g.config.seated(old) && g.Clock.Since(g.movingSince) >= grace
	mayEnter := g.config.seated(newcomer) && g.voterOn(newcomer) == 0
	informed := func(id uint64) bool { return g.Peers.MapVersion(machineOf(id)) >= g.config.Version }
	return mayLeave && mayEnter && g.config.Version >= g.placedBy && g.majorityOfVoters(informed)
}

// confirmPlacement is the last step of a move.
func (g *Group) confirmPlacement() {
	l := &g.member.leading
	if !g.config.moving() || max(g.placedBy, l.confirmed) >= g.config.Version || !g.mayReconfigure() ||
		slices.ContainsFunc(g.voters.Voters, func(id uint64) bool { return !g.config.seated(machineOf(id)) }) {
		return
	}
	w := wire.Writer{Bytes: []byte{placedEntry}}
	w.Uint(g.config.Version)
	g.propose(w.Bytes)
	l.confirmed = g.config.Version
}

// founders returns the machines that get a founding's votes. A founder that is
// leaving needs one, and takes that of the neighbour with the least to lose.
func (g *Group) founders(answers map[topology.NodeID]answer) []topology.NodeID {
	seats := slices.Clone(g.config.Roster[:g.config.Seats])
	if g.Leaving() {
		worst := g.neighbours[0]
		for _, id := range g.neighbours {
			if g.config.seated(id) && answers[id].last.Before(answers[worst].last) {
				worst = id
			}
		}
		seats[slices.Index(seats, worst)] = g.self
	}
	return seats
}

// A disk that is new or restored may have forgotten a move, so a founding first
// needs word from those who would remember. The strong log's roster is such word.

// mayKnowBetter lists those whose word is still needed, if a disk is suspect.
func (g *Group) mayKnowBetter(answers map[topology.NodeID]answer) []topology.NodeID {
	if !slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool { return answers[machine].suspect }) {
		return nil
	}
	return g.silentWitnesses()
}

// silentWitnesses lists the silent machines of the region, unless the other regions can be asked instead.
func (g *Group) silentWitnesses() []topology.NodeID {
	if !g.regional() || g.Peers.HearsEveryRegion() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.Peers.Neighbours()), func(id topology.NodeID) bool {
		return !g.Peers.Near(id) || g.Peers.Alive(id) || g.excused(id)
	})
}

// awaitsRegions holds back a founding that could not serve without the other regions anyway.
func (g *Group) awaitsRegions(answers map[topology.NodeID]answer) bool {
	return g.regional() && !g.Peers.HearsEveryRegion() && g.mayHaveLostHistory(answers)
}

// namedMachines caches the machines that the unapplied entries, up to last, give or deny a vote.
type namedMachines struct {
	last     raftlog.Point
	machines []topology.NodeID
}

// mayHaveVoted is false for a newcomer that this log has never given a vote, and whose empty disk is thus no loss.
func (g *Group) mayHaveVoted(machine topology.NodeID) bool {
	if !g.config.moving() || g.log.Last() == raftlog.Genesis || g.voterOn(machine) != 0 || voterOn(g.voters.VotersOutgoing, machine) != 0 {
		return true
	}
	named := &g.member.named
	if named.last != g.log.Last() {
		*named = namedMachines{last: g.log.Last()}
		entries, _ := g.log.Entries(g.applied.Index+1, named.last.Index+1, math.MaxUint64) // the log holds both ends
		for _, entry := range entries {
			named.machines = append(named.machines, g.namedBy(entry)...)
		}
	}
	return slices.Contains(named.machines, machine)
}

func (g *Group) namedBy(entry *raftpb.Entry) (machines []topology.NodeID) {
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		for _, change := range decodeSwap(entry.Data).Changes {
			machines = append(machines, machineOf(change.GetNodeId()))
		}
	} else if r := wire.NewReader(entry.Data); r.Byte() == foundingEntry {
		for r.Bool(); r.More(); {
			machines = append(machines, machineOf(r.Fixed()))
		}
	}
	return machines
}

// Close ends the member for good, and fails what waits for it. It reports whether
// anything did; call it again until not, since a failure can lead to a new attempt.
func (g *Group) Close() (failed bool) {
	s := &g.submissions
	failed = len(s.unsent)+len(s.sent)+len(s.refused)+len(g.reads.next)+len(g.reads.rounds) > 0
	g.closed = true
	g.takeNewID()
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
