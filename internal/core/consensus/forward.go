package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A follower's proposal can be lost while its leader stays, as when their link breaks and frames go round it.
// So each has a serial number. The follower sends it again while any of its commands is awaited,
// and the leader takes each number once. Both hold only for one term and one Raft ID of the follower's.

// forwarded is a proposal that may have to be sent again.
type forwarded struct {
	term, id, serial uint64
	tickets          []uint64
	size             int
	firstAt, lastAt  time.Duration
	detoured         bool // when it was last sent
	shipment         peers.Shipment
}

// forwarding reports whether this member has commands for another that leads.
func (g *Group) forwarding() bool { return len(g.submissions.unsent) > 0 && g.followsAnother() }

func (g *Group) followsAnother() bool {
	return g.member.leader != g.self && g.member.leader != topology.Nobody
}

func (g *Group) forward() {
	m, s := g.member, &g.submissions
	for g.forwarding() {
		g.lastTicket++
		next := forwarded{term: m.term, id: m.id, serial: g.lastTicket, firstAt: g.Clock.Elapsed()}
		next.tickets, next.size = g.takeChunk(nil)
		s.forwarded = append(s.forwarded, next)
		g.lendFor(func() { g.withinForesight(func() { g.expectSent(next.tickets) }) })
		g.sendForwarded(&s.forwarded[len(s.forwarded)-1])
	}
}

func (g *Group) expectSent(tickets []uint64) {
	for _, ticket := range tickets {
		g.config.Machine.Expect(g.State, g.submissions.sent[ticket].command)
	}
}

func (g *Group) sendForwarded(f *forwarded) {
	f.lastAt, f.detoured = g.Clock.Elapsed(), g.Peers.Detours(g.member.leader)
	g.send(g.member.leader, proposalMessage, func(w *wire.Writer) {
		w.Uint(f.serial)
		w.Uint(g.submissions.forwarded[0].serial)
		w.Fixed(f.term)
		w.Fixed(f.id)
		g.pack(w, f.tickets, f.size)
	})
	f.shipment = g.Peers.Latest(g.member.leader)
}

// forwardAgain repeats a proposal at once if the route has changed. Otherwise it waits until the last copy is off the link,
// and longer each time, so as to add little to the load of a leader that is only slow.
func (g *Group) forwardAgain() {
	m, s := g.member, &g.submissions
	s.forwarded = slices.DeleteFunc(s.forwarded, func(f forwarded) bool {
		awaited := slices.ContainsFunc(f.tickets, func(ticket uint64) bool { return s.sent[ticket] != nil })
		return !awaited || f.term != m.term || f.id != m.id
	})
	if len(s.forwarded) == 0 || !g.followsAnother() {
		return
	}
	patience := 5*g.config.Heartbeat + max(g.Slowness(), 2*s.latency)
	detours := g.Peers.Detours(m.leader)
	for index := range s.forwarded {
		f := &s.forwarded[index]
		overdue := g.Clock.Since(f.lastAt) > max(patience+TimeToCarry(f.size), f.lastAt-f.firstAt)
		if f.detoured != detours || overdue && g.Peers.Passed(f.shipment) {
			g.Counters["proposals sent again"]++
			g.sendForwarded(f)
		}
	}
}

// serials is what a leader remembers of the proposals that it has taken from one follower.
type serials struct {
	// oldest is the first that the follower still awaits. It has given up any earlier one that has yet to come.
	oldest uint64
	taken  []uint64 // from that one on, in order
}

// isNew reports whether a proposal comes for the first time, and notes that it has.
func (l *leading) isNew(p proposal) bool {
	if l.serials == nil {
		l.serials = map[uint64]*serials{}
	}
	s := l.serials[p.id]
	if s == nil {
		s = new(serials)
		l.serials[p.id] = s
	}
	s.oldest = max(s.oldest, p.oldest)
	forgotten, _ := slices.BinarySearch(s.taken, s.oldest)
	s.taken = slices.Delete(s.taken, 0, forgotten)
	place, repeated := slices.BinarySearch(s.taken, p.serial)
	if repeated || p.serial < s.oldest {
		return false
	}
	s.taken = slices.Insert(s.taken, place, p.serial)
	return true
}
