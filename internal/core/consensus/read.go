package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// reads serves linearizable reads from the nearest majority, with no leader and no clock.
//
// Whatever was committed before a read began is in the log of some member of any
// majority. So the reader asks members where their logs end, and is done once
// it has applied as far as a majority of them said. Reads share a round only if
// it starts after they arrived; rounds overlap, so each costs one round trip.
type reads struct {
	next      []read
	rounds    []*round
	lastRound uint64
}

type read struct {
	deadline time.Duration
	done     func(ok bool)
}

type round struct {
	number  uint64
	widenAt time.Duration // when to ask everyone
	ends    []logEnd
	reads   []read
}

// Read calls done, with true, once the machine holds every command that any
// member had applied when Read was called; or with false soon after deadline.
func (g *Group) Read(deadline time.Duration, done func(ok bool)) {
	g.reads.next = append(g.reads.next, read{deadline, done})
}

// ReadNow is Read that does not wait for the node's next round of proposals, nor for a leader to be known.
func (g *Group) ReadNow(deadline time.Duration, done func(ok bool)) {
	g.Read(deadline, done)
	g.startReadRound()
	g.dirty = true
}

func (g *Group) startReadRound() {
	r, now := &g.reads, g.Clock.Elapsed()
	if len(r.next) == 0 {
		return
	}
	r.lastRound++
	started := &round{number: r.lastRound, ends: make([]logEnd, 0, len(g.config.Roster)), reads: r.next}
	started.ends = append(started.ends, logEnd{id: g.member.id, last: g.log.Last()})
	r.rounds, r.next = append(r.rounds, started), nil
	for _, other := range g.nearest(g.config.Seats / 2) {
		g.send(other, endRequestMessage, endRequest{started.number}.encode)
		g.hurryRead(other)
		started.widenAt = max(started.widenAt, now+g.Peers.RoundTrip(other)+g.config.Heartbeat/4)
	}
}

// nearest returns the other members that should answer soonest. It goes by a
// coarse measure, so that the same ones are asked each time and share frames.
func (g *Group) nearest(count int) []topology.NodeID {
	distance := func(id topology.NodeID) time.Duration {
		if id == g.self || g.voterOn(id) == 0 || g.Peers.Health(id) == peers.Unwell {
			return time.Hour
		}
		return g.Peers.RoundTrip(id) / (g.config.Heartbeat / 8)
	}
	members := slices.Clone(g.config.Roster)
	slices.SortStableFunc(members, func(a, b topology.NodeID) int { return cmp.Compare(distance(a), distance(b)) })
	return slices.DeleteFunc(members, func(id topology.NodeID) bool { return id == g.self })[:count]
}

func (g *Group) onEndRequest(from topology.NodeID, request endRequest) {
	if m := g.member; m.raft != nil {
		g.send(from, endMessage, logEnd{request.round, m.id, g.log.Last()}.encode)
		g.hurryRead(from)
	}
}

// hurryRead spares a client that sends one read after another the spacing of frames, which is longer than the read takes.
func (g *Group) hurryRead(other topology.NodeID) {
	if g.config.Address.Channel == peers.RegionalLog && g.AtLeisure != nil && g.AtLeisure() {
		g.Peers.Hurry(other)
	}
}

func (g *Group) onEnd(_ topology.NodeID, end logEnd) {
	// An answer to one round was given after all earlier rounds began, too.
	for _, open := range g.reads.rounds {
		if open.number <= end.round && end.round <= g.reads.lastRound {
			open.note(end)
		}
	}
}

// note keeps the earliest end that each voter has given since the round began. Any of them has every entry
// that was committed before that and that the voter held, and one that was cut from a log gives way to the next answer.
func (r *round) note(end logEnd) {
	index := slices.IndexFunc(r.ends, func(known logEnd) bool { return known.id == end.id })
	if index < 0 {
		r.ends = append(r.ends, end)
	} else if end.last.Before(r.ends[index].last) {
		r.ends[index] = end
	}
}

// finishReads ends the rounds in which the machine has caught up with a majority.
func (g *Group) finishReads() {
	r := &g.reads
	if !g.CaughtUp() { // a recovery's proposer applies entries that may yet be dropped
		return
	}
	for len(r.rounds) > 0 && g.hasPassed(r.rounds[0]) && !g.boundByInSyncSet() {
		finished := r.rounds[0]
		r.rounds = slices.Delete(r.rounds, 0, 1)
		for _, waiting := range finished.reads {
			waiting.done(true)
		}
	}
}

func (g *Group) hasPassed(open *round) bool {
	return g.majorityOfVoters(func(id uint64) bool { return open.passed(id, g.applied) })
}

// passed reports whether applied is beyond every committed entry that a voter held when asked.
func (r *round) passed(voter uint64, applied raftlog.Point) bool {
	return slices.ContainsFunc(r.ends, func(end logEnd) bool { return end.id == voter && !applied.Before(end.last) })
}

// tickReads asks everyone when the nearest are slow, and fails the reads that are out of time.
func (g *Group) tickReads() {
	r, now := &g.reads, g.Clock.Elapsed()
	if len(r.rounds) > 0 && now >= r.rounds[0].widenAt {
		g.Counters["read rounds widened"]++
		for _, other := range g.config.Roster {
			if other != g.self {
				g.send(other, endRequestMessage, endRequest{r.lastRound}.encode)
			}
		}
		for _, open := range r.rounds {
			open.widenAt = max(open.widenAt, now+g.config.Heartbeat)
			if g.member.raft != nil { // its own log may have been cut too, or be under a new ID
				open.note(logEnd{id: g.member.id, last: g.log.Last()})
			}
		}
	}
	g.expireReads(now)
}

// never is later than any deadline.
const never = time.Duration(math.MaxInt64)

func (g *Group) expireReads(now time.Duration) {
	r := &g.reads
	var expired []read
	sift := func(reads []read) []read {
		return slices.DeleteFunc(reads, func(waiting read) bool {
			if waiting.deadline <= now {
				expired = append(expired, waiting)
			}
			return waiting.deadline <= now
		})
	}
	r.rounds = slices.DeleteFunc(r.rounds, func(open *round) bool {
		open.reads = sift(open.reads)
		return len(open.reads) == 0
	})
	r.next = sift(r.next)
	for _, waiting := range expired {
		waiting.done(false)
	}
}
