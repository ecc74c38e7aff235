package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Raft commits on two disks of three, so if those two die together the third cannot say what it lacks. A regional log with
// an in-sync set (recovery.InSync) therefore also waits for each member of the set, though only for its memory:
//
//   - No machine applies a committed entry until each member has sent a receipt for it, or has been excused.
//   - No read ends until each member has answered it, or has been excused.
//
// So a member that was never excused has all that anyone has been told or shown, and once it gives up its ID the others can
// show nothing more. It may then become the lone voter (alone.go). A member is excused by one of the set's arbiters, or
// by itself, and needs the grant of all of them to go on alone (arbiter.go). No clock has a part in that. The leader
// keeps the set to the members that are prompt (in_sync_leader.go).
//
// An entry that changes the set or the voters is proposed only after every member that it leaves out has been excused.
// So a member goes by the end of its log, whether or not that is committed.

// inSync is a member's part in its log's set. It dies with the member's ID.
type inSync struct {
	receipts []receipt // the latest of each machine
	excusals recovery.Excusals
	// wanted is the members whose excusal was last asked for, and askAt is when the arbiters may be asked again.
	wanted []uint64
	askAt  time.Duration

	// renounced is the latest set from which this member has excused itself.
	renounced raftlog.Point
	grant     grant
	lateness  lateness
}

// receipt says that a member's log, in memory, has reached a point.
type receipt struct {
	id  uint64
	end raftlog.Point
}

func (r receipt) encode(w *wire.Writer) {
	w.Fixed(r.id)
	r.end.Encode(w)
}

func decodeReceipt(r *wire.Reader) receipt { return receipt{r.Fixed(), raftlog.DecodePoint(r)} }

func changesInSync(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == inSyncEntry
}

// inSyncOf reads such an entry. One that begins a set cannot know its own place in the log, and leaves that out.
func inSyncOf(entry *raftpb.Entry) recovery.InSync {
	set := recovery.DecodeInSync(wire.NewReader(entry.Data[1:]))
	if len(set.Members) > 0 && set.Since == (raftlog.Point{}) {
		set.Since = pointOf(entry)
	}
	return set
}

// loggedInSync returns the set as of the end of a member's log.
func loggedInSync(g *Group) recovery.InSync {
	if len(g.changes) == 0 {
		return g.history.InSync
	}
	return g.loggedHistory().InSync
}

// sendReceipt follows each addition to a member's log by Raft.
func (s *inSync) sendReceipt(g *Group) {
	m := g.member
	if m.leader == g.self || !slices.Contains(loggedInSync(g).Members, m.id) {
		return
	}
	for _, other := range g.config.Roster {
		if other != g.self {
			g.send(other, receiptMessage, receipt{m.id, g.log.Last()}.encode)
		}
	}
}

func (s *inSync) noteReceipt(latest receipt) {
	index := slices.IndexFunc(s.receipts, func(known receipt) bool { return machineOf(known.id) == machineOf(latest.id) })
	switch {
	case index < 0:
		s.receipts = append(s.receipts, latest)
	case s.receipts[index].id != latest.id || s.receipts[index].end.Before(latest.end):
		s.receipts[index] = latest
	}
}

// received returns how far a voter is known to have the committed entries, for as long as its ID lasts.
// Only a receipt of the present term shows that. An entry of an earlier one may have been overwritten there, and committed since.
func (s *inSync) received(m *member, voter uint64) uint64 {
	if voter == m.id || voter == m.leaderID {
		return math.MaxUint64
	}
	for _, known := range s.receipts {
		if known.id == voter && known.end.Term == m.term {
			return known.end.Index
		}
	}
	return 0
}

// lacks reports whether a committed entry must wait for one member of a set. What this member has fetched was applied elsewhere.
func (s *inSync) lacks(m *member, set recovery.InSync, voter, index uint64) bool {
	governed := m.raft != nil && index > max(set.Since.Index, m.rejoin.since.Index)
	return governed && s.received(m, voter) < index && !s.excusals.Covers(set, voter)
}

// holdsEntry reports whether a committed entry must wait for any.
func (s *inSync) holdsEntry(g *Group, index uint64) bool {
	set := loggedInSync(g)
	return slices.ContainsFunc(set.Members, func(voter uint64) bool { return s.lacks(g.member, set, voter, index) })
}

// owesAnswer reports whether a round of reads must wait for one member of a set, which may otherwise have gone on alone.
func (s *inSync) owesAnswer(set recovery.InSync, voter uint64, open *round) bool {
	answered := slices.ContainsFunc(open.ends, func(end logEnd) bool { return end.id == voter })
	return !answered && !s.excusals.Covers(set, voter)
}

// holdsRead reports whether it must wait for any.
func (s *inSync) holdsRead(g *Group, open *round) bool {
	set := loggedInSync(g)
	return slices.ContainsFunc(set.Members, func(voter uint64) bool { return s.owesAnswer(set, voter, open) })
}

// lateness decides when the members have been waited for long enough. Each tick looks for what was already due at the one before,
// so a wait that is shorter than a tick costs nothing. Longer ones draw on an allowance, which comes back slowly.
// That bounds both a single wait, and the share of the time for which a member that is always a little late can hold up the rest.
type lateness struct {
	commit, round uint64 // what was due
	spent         time.Duration
	tickedAt      time.Duration
}

// forgivenShare is the part of the time, as a divisor, for which members may be late without end. It is generous, because an excused
// member is no use if the others die, and a machine that stalls so often already delays the shards that it leads.
const forgivenShare = 5

// allowance is longer on a follower, which may itself be the slow one, and hears of the leader's excusals.
func allowance(g *Group) time.Duration {
	if g.member.leader == g.self {
		return 2 * g.config.Heartbeat
	}
	return 3 * g.config.Heartbeat
}

// tick has the members excused that are late.
func (s *inSync) tick(g *Group) {
	set, l, now := loggedInSync(g), &s.lateness, g.Clock.Elapsed()
	if len(set.Members) == 0 || g.member.raft == nil {
		return
	}
	passed := now - l.tickedAt
	l.tickedAt = now
	late := s.late(g, set)
	if len(late) == 0 {
		l.spent = max(0, l.spent-passed/forgivenShare)
		l.commit, l.round = g.member.progress.commit, g.reads.lastRound
		return
	}
	l.spent = min(l.spent+min(passed, g.config.Heartbeat/4), allowance(g)) // a longer gap between ticks is this node's own doing
	if l.spent < allowance(g) {
		late = slices.DeleteFunc(late, func(voter uint64) bool { return g.Peers.Alive(machineOf(voter)) })
	}
	s.excuse(g, late)
}

// late returns the members that alone hold up something that was due.
func (s *inSync) late(g *Group, set recovery.InSync) (late []uint64) {
	var read *round
	if rounds := g.reads.rounds; len(rounds) > 0 && rounds[0].number <= s.lateness.round && g.hasPassed(rounds[0]) {
		read = rounds[0]
	}
	for _, voter := range set.Members {
		holdsEntry := s.lateness.commit > g.applied.Index && s.lacks(g.member, set, voter, s.lateness.commit)
		if holdsEntry || (read != nil && s.owesAnswer(set, voter, read)) {
			late = append(late, voter)
		}
	}
	return late
}

// excuse reports whether some members of the logged set have all been excused, and otherwise asks for that.
func (s *inSync) excuse(g *Group, members []uint64) (excused bool) {
	set := loggedInSync(g)
	if slices.Contains(members, g.member.id) {
		s.renounce(g, set)
	}
	wanted := slices.DeleteFunc(slices.Clone(members), func(voter uint64) bool { return s.excusals.Covers(set, voter) })
	if len(wanted) > 0 {
		s.wanted = wanted
		s.petition(g, petition{set: set, members: wanted})
	}
	return len(wanted) == 0
}

// asking reports whether the latest excusal that was asked for is still wanted, and has not come.
func (s *inSync) asking(g *Group) bool {
	if len(s.wanted) == 0 || g.Clock.Since(s.askAt) > 2*g.config.Heartbeat {
		return false
	}
	unexcused := s.excusals.Unexcused(loggedInSync(g))
	return slices.ContainsFunc(s.wanted, func(voter uint64) bool { return slices.Contains(unexcused, voter) })
}

// excuseAbsent spares a recovery the register, which may be out of reach. It waits for a majority that is sound,
// since any fewer may yet need the absent member to go on alone.
func (s *inSync) excuseAbsent(g *Group, poll recovery.Poll) {
	set, sound := loggedInSync(g), poll.Sound()
	if len(set.Members) > 0 && len(sound) > g.config.Seats/2 {
		s.excuse(g, slices.DeleteFunc(slices.Clone(set.Members), func(voter uint64) bool { return slices.Contains(sound, machineOf(voter)) }))
	}
}

func (s *inSync) petition(g *Group, p petition) {
	if g.Clock.Elapsed() < s.askAt {
		return
	}
	s.askAt = g.Clock.Elapsed() + g.config.Heartbeat/4
	for _, arbiter := range p.set.Arbiters {
		if arbiter.Machine != g.self { // as a move's newcomer may be
			g.send(arbiter.Machine, petitionMessage, p.encode)
		}
	}
	for _, voter := range p.members {
		if machineOf(voter) != g.self {
			g.send(machineOf(voter), petitionMessage, p.encode)
		}
	}
}

// onPetition lets a member excuse itself. It can while it has the ID that the set lists, since it gives that up before it goes on alone.
// In a move its machine may be an arbiter instead.
func (s *inSync) onPetition(g *Group, from topology.NodeID, p petition) {
	g.Arbiter.hear(g.Host, g.config.Address, from, p)
	set, own := loggedInSync(g), g.member.id
	if !p.claims && p.set.Since == set.Since && slices.Contains(p.members, own) {
		s.renounce(g, set)
		announceRuling(g.Host, g.config.Address, from, set, ruling{since: set.Since, excused: []uint64{own}})
	}
}

func (s *inSync) renounce(g *Group, set recovery.InSync) {
	if s.renounced.Before(set.Since) {
		s.renounced = set.Since
	}
	s.noteExcused(set, []uint64{g.member.id})
	g.dirty = true
}

func (s *inSync) noteExcused(set recovery.InSync, members []uint64) {
	if s.excusals.Since != set.Since {
		s.excusals = recovery.Excusals{Since: set.Since}
	}
	for _, voter := range members {
		if slices.Contains(set.Members, voter) && !s.excusals.Covers(set, voter) {
			s.lateness.spent = 0 // so that the others do not pay for it
			s.excusals.Members = append(s.excusals.Members, voter)
		}
	}
}

// grant is what the arbiters have said to a member that would go on alone.
type grant struct {
	since    raftlog.Point
	arbiters []topology.NodeID
}

func (s *inSync) onRuling(g *Group, from topology.NodeID, r ruling) {
	set := loggedInSync(g)
	if r.since != set.Since {
		return
	}
	s.noteExcused(set, r.excused)
	if g.member.leader == g.self {
		g.swapVoters()
		g.member.leading.inSync.review(g)
	}
	if !slices.Contains(r.granted, g.member.id) {
		return
	}
	if s.grant.since != set.Since {
		s.grant = grant{since: set.Since}
	}
	if !slices.Contains(s.grant.arbiters, from) {
		s.grant.arbiters = append(s.grant.arbiters, from)
	}
}

func (s *inSync) granted(set recovery.InSync) bool {
	return len(set.Arbiters) > 0 && s.grant.since == set.Since && len(s.grant.arbiters) == len(set.Arbiters) && s.renounced.Before(set.Since)
}

// mayClaim reports whether this member has every entry that has been applied anywhere, unless an arbiter says otherwise.
// A set binds the others only if it is committed.
func (s *inSync) mayClaim(g *Group) bool {
	set, own := loggedInSync(g), g.member.id
	committed := set.Since == g.history.InSync.Since
	listed := g.member.raft != nil && slices.Contains(set.Members, own) && !s.excusals.Covers(set, own)
	return s.granted(set) || (committed && listed && s.renounced.Before(set.Since))
}

// claim reports whether all the arbiters have granted that, and otherwise asks them.
func (s *inSync) claim(g *Group) (granted bool) {
	set := loggedInSync(g)
	if !s.granted(set) {
		s.petition(g, petition{set: set, members: []uint64{g.member.id}, claims: true})
	}
	return s.granted(set)
}
