package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

const (
	// A member that was late is taken back after a pause, which doubles each time that it is late again within longestReadmission.
	shortestReadmission = 100 * time.Millisecond
	longestReadmission  = time.Second
	// registerPatience outlasts an election in the strong log.
	registerPatience = 1500 * time.Millisecond
	// excusalPatience is how long a leader asks in vain before it has the log recovered.
	excusalPatience = time.Second
)

// inSyncLeader is how a leader keeps its log's in-sync set. Safety rests only on vacate, and on what it is called before.
type inSyncLeader struct {
	readmission, readmitAt, grownAt time.Duration
	// closedSince and askingSince are zero unless the register is closed, and some excusal is awaited.
	closedSince, askingSince time.Duration
}

// review makes at most one change to the set.
func (l *inSyncLeader) review(g *Group) {
	set, s := loggedInSync(g), &g.member.inSync
	if (!g.InSyncSets && len(set.Members) == 0) || !g.regional() {
		return
	}
	if !g.mayReconfigure() || len(g.changes) > 0 || len(g.member.leading.joins) > 0 {
		return
	}
	wanted, remaining := l.wanted(g, set), s.excusals.Unexcused(set)
	isNew := func(voter uint64) bool { return !slices.Contains(remaining, voter) }
	lostOne := len(remaining) < len(set.Members)
	// Only a new set can take a member in. The leader is the first to be excused for that, so it goes on once it has begun.
	mayGrow := isNew(g.member.id) || (!lostOne && g.Clock.Elapsed() >= l.readmitAt)
	if (mayGrow && slices.ContainsFunc(wanted.Members, isNew)) || !slices.Equal(wanted.Arbiters, set.Arbiters) {
		if l.vacate(g) {
			l.grownAt = g.Clock.Elapsed()
			l.propose(g, wanted)
		}
		return
	}
	s.excuse(g, slices.DeleteFunc(slices.Clone(remaining), func(voter uint64) bool { return g.Peers.Alive(machineOf(voter)) }))
	if lostOne {
		l.backOff(g.Clock.Elapsed())
		g.Counters["members left out of an in-sync set"] += uint64(len(set.Members) - len(remaining))
		set.Members = remaining
		l.propose(g, set)
	}
}

func (l *inSyncLeader) backOff(now time.Duration) {
	if now-l.grownAt > longestReadmission {
		l.readmission = 0
	}
	l.readmission = min(max(2*l.readmission, shortestReadmission), longestReadmission)
	l.readmitAt = now + l.readmission
}

// vacate reports whether every member of the logged set has been excused, and otherwise asks for that.
func (l *inSyncLeader) vacate(g *Group) (vacated bool) {
	return g.member.inSync.excuse(g, loggedInSync(g).Members)
}

func (l *inSyncLeader) propose(g *Group, set recovery.InSync) {
	w := wire.Writer{Bytes: []byte{inSyncEntry}}
	set.Encode(&w)
	g.member.leading.swappedAt = g.log.Last().Index + 1 // nothing else may go by the log's end until that has this entry
	g.propose(w.Bytes)
	g.Counters["changes of an in-sync set"]++
	var names []string
	for _, voter := range set.Members {
		names = append(names, g.Peers.Name(machineOf(voter)))
	}
	g.logger.Info("changing the in-sync set", "members", names)
}

// giveUp ends a wait for arbiters that have all gone, or that have granted a member's claim. The others are then recovered,
// which the register orders against that member's going on alone.
func (l *inSyncLeader) giveUp(g *Group) {
	switch {
	case !g.member.inSync.asking(g):
		l.askingSince = 0
	case l.askingSince == 0:
		l.askingSince = g.Clock.Elapsed()
	case g.Clock.Waited(l.askingSince) > excusalPatience+g.Slowness():
		g.logger.Warn("no arbiter has excused a member of the in-sync set; taking a new ID")
		g.Counters["in-sync sets given up"]++
		g.takeNewID()
	}
}

// wanted returns the set that the leader would begin now. It is empty where no member could go on alone, so that nothing waits in vain.
func (l *inSyncLeader) wanted(g *Group, present recovery.InSync) (set recovery.InSync) {
	if _, open := g.register.known(); open {
		l.closedSince = 0
	} else if l.closedSince == 0 {
		l.closedSince = g.Clock.Elapsed()
	}
	registers := l.closedSince == 0 || (len(present.Members) > 0 && g.Clock.Since(l.closedSince) < registerPatience)
	voters := votersOf(g.voters)
	full := len(voters.Incoming) == g.config.Seats && voters.VacantID() == 0 // beside a vacant slot, each voter is in every quorum anyway
	if !g.InSyncSets || g.version < version.Fifth || !registers || !full {
		return recovery.InSync{}
	}
	if set.Arbiters = arbitersFor(g, present); len(set.Arbiters) == 0 {
		return recovery.InSync{}
	}
	set.Members = append(promptFollowers(g), g.member.id)
	return set
}

// promptFollowers returns those that would delay an entry hardly longer than the quickest does, which it needs anyway.
func promptFollowers(g *Group) []uint64 {
	followers := slices.DeleteFunc(slices.Clone(g.voters.Voters), func(voter uint64) bool {
		return voter == g.member.id || !g.keepsUp(voter) || !g.Peers.Alive(machineOf(voter))
	})
	quickest := never
	for _, voter := range followers {
		quickest = min(quickest, g.Peers.RoundTrip(machineOf(voter)))
	}
	return slices.DeleteFunc(followers, func(voter uint64) bool {
		return g.Peers.RoundTrip(machineOf(voter)) > quickest+g.config.Heartbeat/8
	})
}

// arbitersFor returns the machines that should be a set's arbiters, as far as there are any. It spreads the shards' over the region.
func arbitersFor(g *Group, present recovery.InSync) []recovery.Arbiter {
	var running []candidate
	for index := range g.config.Outsiders {
		outsider := g.config.Outsiders[(index+int(g.config.Address.Shard))%len(g.config.Outsiders)]
		if !outsider.Removed && g.Peers.Alive(outsider.Machine) {
			running = append(running, candidate{recovery.Arbiter{Machine: outsider.Machine, Boot: g.Peers.BootOf(outsider.Machine)}, outsider.Rack})
		}
	}
	return chooseArbiters(running, present.Arbiters)
}

// candidate is a process that could be an arbiter.
type candidate struct {
	recovery.Arbiter
	rack string
}

// chooseArbiters returns two, or none. They are in different racks if that is possible, so that the loss of a rack leaves one
// to excuse the member that was in it. Within that it keeps the present ones, since a change takes a new set.
func chooseArbiters(running []candidate, present []recovery.Arbiter) []recovery.Arbiter {
	if len(running) < 2 {
		return nil
	}
	rank := func(c candidate) int {
		if index := slices.Index(present, c.Arbiter); index >= 0 {
			return index
		}
		return len(present)
	}
	slices.SortStableFunc(running, func(a, b candidate) int { return rank(a) - rank(b) })
	second := max(1, slices.IndexFunc(running, func(c candidate) bool { return c.rack != running[0].rack }))
	return []recovery.Arbiter{running[0].Arbiter, running[second].Arbiter}
}
