package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// election is a follower's timer.
type election struct {
	spokeAt      time.Duration // when a leader did
	heardAt      time.Duration // the same, moved on by any excuse for its silence
	campaignedAt time.Duration
	campaigns    int    // since a leader was last heard
	vote         uint64 // in the current term
	deferred     bool   // it has left its latest campaign to a member with a better claim

	// These are for a leader that trails (trailing.go).
	trailedAt, challengeAt time.Duration
	former                 topology.NodeID // the latest leader but for the present one
	formerUntil            time.Duration   // zero if there has been none
}

func (e *election) hear(now time.Duration) { e.spokeAt, e.heardAt, e.campaigns = now, now, 0 }

// postpone puts off the next campaign as if one had begun now.
func (e *election) postpone(now time.Duration) {
	e.campaigns, e.campaignedAt = max(e.campaigns, 1), now
}

func (e *election) excuse(stall, now time.Duration) { e.heardAt = min(e.heardAt+stall, now) }

// leading is what a leader keeps for one term.
type leading struct {
	inbox          []heldCommand // commands from followers
	held           []heldCommand // those not yet admitted
	inboxBytes     int
	heldBytes      int
	proposedBytes  int // of the inbox's first item, in pieces
	unappliedBytes int
	joins          []join
	swappedAt      uint64        // the index of the latest change of voters proposed
	confirmed      uint64        // the latest version of the map that the group has been said to match
	answersDueAt   time.Duration // when a slow quorum can have answered the first heartbeat
	awaitedCopy    bool          // answersDueAt has been put off for a voter that fetches a snapshot
	beatAt         time.Duration
	handedOverAt   time.Duration
	wellAt         time.Duration                 // the latest beat at which it was not Unwell
	staysUntil     time.Duration                 // a leaver that has led in a laggard's place does not hand over before then
	slowWrites     map[topology.NodeID]slowWrite // of the members whose last write was one
	catchUp        catchUp
	applied        map[topology.NodeID]report
	serials        map[uint64]*serials // by Raft ID

	backlogAppends map[topology.NodeID]backlogAppend
}

// noteLeader follows a change of term or leader.
func (g *Group) noteLeader() {
	m, current := g.member, g.member.raft.BasicStatus()
	leader := topology.Nobody
	// An earlier ID of this machine is no leader: it is gone.
	if current.Lead != raft.None && (current.Lead == m.id || machineOf(current.Lead) != g.self) {
		leader = machineOf(current.Lead)
	}
	if m.leaderID = current.Lead; leader == m.leader && current.GetTerm() == m.term {
		return
	}
	if m.leader != topology.Nobody && m.leader != leader {
		m.election.former, m.election.formerUntil = m.leader, g.Clock.Elapsed()
	}
	if m.leader == g.self {
		m.election.hear(g.Clock.Elapsed())
		g.logger.Info("no longer leading", "term", m.term)
	}
	m.leader, m.term, m.leading = leader, current.GetTerm(), leading{handedOverAt: g.Clock.Elapsed(), wellAt: g.Clock.Elapsed()}
	if leader == g.self {
		g.logger.Info("leading", "term", m.term)
		g.Counters["elections won"]++
		m.leading.answersDueAt = g.Clock.Elapsed() + g.slowQuorumTrip()
		g.Nudge()
	}
}

// tickFollower gives up on a silent leader, and campaigns when its turn comes.
func (g *Group) tickFollower() {
	m, beat := g.member, g.config.Heartbeat
	// A leader whose process has died need not be waited for. The half beat that is left lets the other members
	// learn of it too. If they have not, they refuse the pre-vote, so a false alarm deposes nobody.
	if m.leader != topology.Nobody && g.Peers.Disconnected(m.leader) {
		m.election.heardAt = min(m.election.heardAt, g.Clock.Elapsed()-3*beat-beat/2)
	}
	g.challengeLeader()
	silence := g.Clock.Since(m.election.heardAt)
	// Members refuse to vote while they remember a leader, so all must forget
	// it a little before the first of them campaigns.
	if silence > 3*beat+beat/4 && m.raft.BasicStatus().Lead != raft.None {
		_ = m.raft.ForgetLeader() // it cannot fail on a follower
		g.dirty = true
	}
	const longestBackOff = 8
	pause := beat * time.Duration(min(2+m.election.campaigns, longestBackOff))
	delay := 4*beat + g.turn()*beat*3/4
	if silence < delay {
		return
	}
	// A campaign takes two round trips, and a new one would void the votes that are on their way.
	length := 2 * g.slowQuorumTrip()
	if length > 0 && g.yields() {
		delay, pause = delay+length, pause+length
	}
	if silence < delay || (m.election.campaigns > 0 && g.Clock.Since(m.election.campaignedAt) < pause+length) {
		return
	}
	if m.election.campaigns == 0 {
		g.logger.Info("standing for election", "leader_silent_for", silence.Round(time.Millisecond))
	}
	g.campaign()
}

func (g *Group) campaign() {
	m := g.member
	m.election.campaigns++
	m.election.deferred = false
	m.election.campaignedAt = g.Clock.Elapsed() + time.Duration(g.Random.Int64N(int64(2*g.config.Heartbeat)))
	_ = m.raft.Campaign() // Raft declines silently if this ID may not stand
	g.dirty = true
}

// turn counts the members with a better claim to lead, so that votes are seldom split.
func (g *Group) turn() time.Duration {
	if g.Peers.Health(g.self) == peers.Unwell {
		return time.Duration(len(g.config.Roster))
	}
	// A strong leader that is catching up would slow the regions that are not.
	behind := func(member topology.NodeID) bool { return !g.regional() && g.Peers.CatchingUp(member) }
	ahead, own := time.Duration(0), slices.Index(g.config.Roster, g.self)
	for seat, other := range g.config.Roster {
		better := seat < own
		if behind(other) != behind(g.self) {
			better = behind(g.self)
		}
		if better && g.voterOn(other) != 0 && g.Peers.Health(other) != peers.Unwell && g.Peers.Silence(other) < 2*g.config.Heartbeat {
			ahead++
		}
	}
	return ahead
}

func (g *Group) tickLeader() {
	m := g.member
	m.election.hear(g.Clock.Elapsed())
	g.tickCatchUp()
	if beat := g.Peers.Beat(g.config.Heartbeat); beat != m.leading.beatAt {
		m.leading.beatAt = beat
		g.remindLaggards()
		if len(g.voters.VotersOutgoing) > 0 {
			g.Nudge() // Raft leaves a joint configuration only on applying something
		}
		if g.Leads() && g.version < g.Peers.Version() {
			g.Nudge() // so that a quiet log is raised too
		}
		g.vacateAbsentSlot()
		g.swapVoters()
		g.confirmPlacement()
		g.noteDiskDelays()
		g.blameTrailers()
		g.handOver()
		g.beat()
		g.dirty = true
	}
}

// Hiccup is how long a leaver may be unwell before a laggard takes over from it, which costs two slow elections if it recovers.
const Hiccup = 5 * time.Second

// briefTrouble is how long a leader may be unwell before it takes any successor. One that is occupied or under load takes
// none until then: the work itself may make it unwell for a moment, and would do the same to a successor.
const briefTrouble = time.Second

// tenureUnderLoad is how long a leader under load stays, before it gives way to one that is merely preferred.
const tenureUnderLoad = time.Minute

func (g *Group) occupied() bool { return g.config.Occupied != nil && g.config.Occupied() }

// handOver passes leadership to a member that is preferred and well, or, if
// this one is unwell or leaving, to any that is neither.
func (g *Group) handOver() {
	m := g.member
	candidates, needed, patience := g.config.Roster[:g.config.Seats], peers.Convalescent, g.config.Heartbeat*quorumCheckBeats
	if g.Peers.Health(g.self) != peers.Unwell && !g.Leaving() {
		if m.leading.wellAt = g.Clock.Elapsed(); g.slowQuorumTrip() > 0 || g.occupied() {
			return // a mere preference is not worth a slow election, or lost work
		}
		candidates = slices.DeleteFunc(slices.Clone(candidates[:slices.Index(candidates, g.self)]), g.answersLate)
		candidates = slices.DeleteFunc(slices.DeleteFunc(candidates, g.busyCatchingUp), g.lastWroteSlowly)
		candidates = slices.DeleteFunc(candidates, g.Peers.Benched)
		if needed, patience = peers.Well, 3*patience; g.Peers.UnderLoad() {
			patience = tenureUnderLoad
		}
	} else if g.stumbles() && (g.occupied() || g.Peers.UnderLoad()) {
		return
	} else if !g.Leaving() && g.lastWroteSlowly(g.self) && !g.Peers.Hung(g.self) {
		// A follower's disk may seem sound only because it has less to write, and every commit needs a slow member whoever leads.
		// So a term must last long enough for much work to end in it, such as another region's recovery.
		if g.slowQuorumTrip() > 0 {
			patience = 10 * g.Slowness()
		}
		if !g.Retiring && g.Peers.Room(g.self) == peers.Ample {
			candidates = slices.DeleteFunc(slices.Clone(candidates), g.asSlowADisk)
		}
	}
	if g.stumbles() {
		needed = peers.Well
	}
	if !g.mayHandOver() || g.Clock.Since(m.leading.handedOverAt) < patience {
		return
	}
	successor := g.successor(candidates, needed)
	// The log takes no proposal until the successor has had its entries, and the word to stand.
	hindered := func(member topology.NodeID) bool { return g.busyCatchingUp(member) || g.Peers.Clogged(member) }
	for _, passOver := range [...]func(topology.NodeID) bool{g.busyCatchingUp, hindered} {
		if successor != 0 && passOver(machineOf(successor)) {
			successor = cmp.Or(g.successor(slices.DeleteFunc(slices.Clone(candidates), passOver), needed), successor)
		}
	}
	// A leader's vote cannot be moved, and a leaver soon has none in the shard's other log. If it led on for want of
	// a member that is well, the move would never end, and nobody would be fit to serve strong requests.
	if successor == 0 && g.Leaving() {
		// A leaver whose only neighbour lags takes itself for the slow one, until the newcomer has answered it.
		if g.Clock.Since(g.movingSince) < patience && !g.Retiring {
			return
		}
		if successor = g.successor(candidates, peers.Unwell); successor != 0 && g.leadsInPlaceOf(g.self, machineOf(successor)) {
			m.leading.staysUntil = g.Clock.Elapsed() + Hiccup
			return
		}
	} else if successor == 0 && g.Peers.Health(g.self) == peers.Unwell {
		leavers := slices.Clone(g.config.Roster[g.config.Seats:])
		successor = g.successor(slices.DeleteFunc(leavers, func(leaver topology.NodeID) bool { return !g.leadsInPlaceOf(leaver, g.self) }), needed)
	}
	// An exhausted leader takes no other region's writes, so a member that is only full is the better one.
	if successor == 0 && g.exhausted() {
		notJustFull := func(member topology.NodeID) bool { return g.Peers.Room(member) != peers.Full }
		successor = g.successor(slices.DeleteFunc(slices.Clone(candidates), notJustFull), peers.Unwell)
	}
	if successor != 0 && (g.Clock.Elapsed() >= m.leading.staysUntil || g.Retiring) {
		g.handTo(successor, g.Peers.Complaint())
	}
}

// stumbles reports whether this leader has only just become unwell. A member that has lately been so too would do no better,
// and on a crowded host the lead would go round and round.
func (g *Group) stumbles() bool {
	return !g.Leaving() && !g.Retiring && !g.Peers.Slow() && g.Clock.Since(g.member.leading.wellAt) < briefTrouble
}

func (g *Group) mayHandOver() bool {
	underWay := g.member.raft.BasicStatus().LeadTransferee != raft.None
	// A successor does not stand while it has a change of voters to apply, and the change may take its vote.
	changing := len(g.voters.VotersOutgoing) > 0 || g.member.leading.swappedAt > g.applied.Index
	return !underWay && !changing
}

func (g *Group) handTo(successor uint64, because string) {
	g.logger.Info("handing over", "to", g.Peers.Name(machineOf(successor)), "because", because)
	g.Counters["handovers"]++
	g.member.leading.handedOverAt = g.Clock.Elapsed()
	g.member.raft.TransferLeader(successor)
}

// slowWrite is how long a member's disk took, when the leader had applied so far.
type slowWrite struct {
	took  time.Duration
	index uint64
}

// noteDiskDelays remembers a slow disk until the log has moved on. An idle one soon says nothing of it, and slow members
// would then pass the lead round for ever, by one slow election after another.
func (g *Group) noteDiskDelays() {
	l := &g.member.leading
	for _, member := range g.config.Roster {
		took := g.diskDelayOf(member)
		if took >= 2*g.config.Heartbeat && !g.Peers.Hung(member) {
			if l.slowWrites == nil {
				l.slowWrites = map[topology.NodeID]slowWrite{}
			}
			// A write that has yet to end shows only how long it has taken so far, which must not replace the last one's whole length.
			if last := l.slowWrites[member]; last.index == g.Applied().Index {
				took = max(took, last.took)
			}
			l.slowWrites[member] = slowWrite{took, g.Applied().Index}
		} else if l.slowWrites[member].index != g.Applied().Index {
			delete(l.slowWrites, member)
		}
	}
}

func (g *Group) diskDelayOf(member topology.NodeID) time.Duration {
	return g.Peers.DurableTrip(member) - g.Peers.RoundTrip(member)
}

func (g *Group) lastWroteSlowly(member topology.NodeID) bool {
	return g.member.leading.slowWrites[member].took > 0
}

// busyCatchingUp reports whether a member should be handed the lead only for want of another. If a strong log's leader turns
// slow, so do the regions that have nothing to catch up on. A regional log's members all share that work, whoever leads.
// They do not share one machine's refill.
func (g *Group) busyCatchingUp(member topology.NodeID) bool {
	shared := g.regional() && g.Peers.CatchingUp(g.self)
	return (!shared && g.Peers.CatchingUp(member)) || g.hasMuchToApply(member)
}

// hasMuchToApply reports whether a member would keep the log waiting if it led. One that has rejoined has the
// entries long before it has applied them.
func (g *Group) hasMuchToApply(member topology.NodeID) bool {
	const closeEnough = 256 // entries, which allows for a report from the furthest region
	return g.member.leading.applied[member].index+closeEnough < g.applied.Index
}

// successor returns the ID of the first candidate that could take over at once, or zero.
func (g *Group) successor(candidates []topology.NodeID, needed peers.Health) uint64 {
	for _, candidate := range candidates {
		willing := candidate != g.self && g.Peers.Health(candidate) >= needed && g.Peers.Reaches(candidate)
		if id := g.voterOn(candidate); willing && g.keepsUp(id) && g.mayAcknowledge(id) {
			return id
		}
	}
	return 0
}

// report is the index that a follower has applied, and when it first said so.
type report struct {
	index uint64
	at    time.Duration
}

func (g *Group) noteApplied(follower topology.NodeID, index uint64) {
	l := &g.member.leading
	if g.member.leader != g.self || l.applied[follower].index == index || !slices.Contains(g.config.Roster, follower) {
		return
	}
	if l.applied == nil {
		l.applied = map[topology.NodeID]report{}
	}
	l.applied[follower] = report{index, g.Clock.Elapsed()}
}

// AppliedByAll returns, on a leader, how far the slowest member has applied the log.
// It leaves out any that is Unwell or stands still, as one does while it fetches a snapshot.
func (g *Group) AppliedByAll() uint64 {
	least := g.applied.Index
	for follower, latest := range g.member.leading.applied {
		if g.Clock.Since(latest.at) < 5*g.config.Heartbeat && g.Peers.Health(follower) != peers.Unwell {
			least = min(least, latest.index)
		}
	}
	return least
}

func (g *Group) keepsUp(voter uint64) (keepsUp bool) {
	const closeEnough = 64 // entries
	g.member.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == voter {
			keepsUp = progress.State == tracker.StateReplicate && progress.Match+closeEnough >= g.member.progress.commit
		}
	})
	return keepsUp
}
