package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Outsider is a machine that is not in a group's roster, but could be by another map.
type Outsider struct {
	Machine       topology.NodeID
	Rack          string
	Dead, Removed bool // as the map says
}

// census is what the proposer of a recovery that may lose entries has heard from the outsiders. Package recovery says
// why it asks.
type census struct {
	copies           map[topology.NodeID]heardCopy // nil unless a census is under way
	beganAt, askedAt time.Duration
	// asking has the removed machines to which a question is under way.
	asking map[topology.NodeID]bool
	// taking is the leftover that this member is copying, if it is, and taken the end of the latest entries that came from there.
	taking  *topology.NodeID
	taken   raftlog.Point
	fetchAt time.Duration
}

type heardCopy struct {
	recovery.Copy
	at time.Duration
	// silent means that a question to a removed machine has ended with no answer.
	silent bool
}

// heardOutsiders reports whether nothing outside the roster stands in the way of this member's recovery, and if not
// works towards that.
func (g *Group) heardOutsiders(decision recovery.Decision) bool {
	if !decision.MayLose() || len(g.config.Outsiders) == 0 {
		return true
	}
	c, now := &g.member.census, g.Clock.Elapsed()
	if c.copies == nil {
		*c = census{copies: map[topology.NodeID]heardCopy{}, asking: map[topology.NodeID]bool{}, beganAt: now, askedAt: now - time.Hour}
	}
	// A machine that has nothing is asked less often, in case it is given another disk during a long wait.
	if now >= c.askedAt+g.config.Heartbeat {
		c.askedAt = now
		for _, outsider := range g.config.Outsiders {
			if heard, answered := c.copies[outsider.Machine]; outsider.Removed {
				if !answered || now-heard.at > askRemovedEvery {
					g.askRemoved(outsider.Machine)
				}
			} else if !answered || heard.InUse || heard.Last != raftlog.Genesis || now-heard.at > g.censusPatience() {
				g.send(outsider.Machine, censusMessage, nil)
			}
		}
	}
	if !g.censusComplete() {
		return false
	}
	decision = g.amongOutsiders(decision)
	if c.taking = nil; decision.Action == recovery.TakeLeftover {
		g.takeLeftover(decision.Proposer)
	}
	return decision.Action == recovery.Recover
}

const askRemovedEvery = 2 * time.Second

// askRemoved gives a late answer to the census that asked for it.
func (g *Group) askRemoved(machine topology.NodeID) {
	copies, asking := g.member.census.copies, g.member.census.asking
	if asking[machine] {
		return
	}
	asking[machine] = true
	g.AskRemoved(machine, g.config.Address, func(theirs *recovery.Copy) {
		heard := heardCopy{at: g.Clock.Elapsed(), silent: theirs == nil}
		if theirs != nil {
			heard.Copy = *theirs
			// A strike lasts until the machine is heard from, and this is the only way in which a removed one is.
			g.LiftStrike(machine)
		}
		copies[machine] = heard
		asking[machine] = false
	})
}

// Copy is this member's answer to a machine whose map has removed it.
func (g *Group) Copy() recovery.Copy {
	return recovery.Copy{InUse: true, Last: g.log.Last(), History: g.loggedHistory()}
}

func (g *Group) censusPatience() time.Duration { return absentBeats * g.config.Heartbeat }

// censusComplete reports whether every outsider has answered, or has had the time to.
func (g *Group) censusComplete() bool {
	c := &g.member.census
	unanswered := func(outsider Outsider) bool {
		_, answered := c.copies[outsider.Machine]
		return !answered
	}
	// A question to a removed machine always ends, and may take longer than a frame does.
	if slices.ContainsFunc(g.config.Outsiders, func(outsider Outsider) bool { return outsider.Removed && unanswered(outsider) }) {
		return false
	}
	return c.copies != nil && (g.Clock.Waited(c.beganAt) > g.censusPatience() || !slices.ContainsFunc(g.config.Outsiders, unanswered))
}

func (g *Group) amongOutsiders(decision recovery.Decision) recovery.Decision {
	var outsiders []recovery.Outsider
	for _, outsider := range g.config.Outsiders {
		heard, answered := g.member.census.copies[outsider.Machine]
		if outsider.Removed {
			outsiders = append(outsiders, recovery.Outsider{
				Machine: outsider.Machine, Answered: !heard.silent, Copy: heard.Copy, Struck: g.Struck[outsider.Machine], Removed: true,
			})
			continue
		}
		running := g.Peers.Alive(outsider.Machine) || answered && g.Clock.Since(heard.at) < g.censusPatience()
		// One that had the log in use, and can no longer take the map and say more, is as good as silent.
		if heard.InUse && (!running || g.Peers.Hung(outsider.Machine)) {
			heard, answered, running = heardCopy{}, false, false
		}
		outsiders = append(outsiders, recovery.Outsider{
			Machine: outsider.Machine, Answered: answered, Running: running, Copy: heard.Copy,
			Struck: g.Struck[outsider.Machine] && !running, Dead: outsider.Dead,
		})
	}
	return decision.Among(outsiders, recovery.Place{
		Slots: g.config.Seats, Moved: g.config.Version != 0, Strong: !g.regional(),
	})
}

func (g *Group) onCopy(from topology.NodeID, theirs recovery.Copy) {
	if g.regional() && !g.Peers.Near(from) {
		g.diskCheck.hear(from, theirs)
		return
	}
	g.knownFounded = g.knownFounded || theirs.Founded
	if copies := g.member.census.copies; copies != nil {
		copies[from] = heardCopy{Copy: theirs, at: g.Clock.Elapsed()}
	}
}

// takeLeftover has this member exchange its log for a better one, as if it had been given that machine's disk.
func (g *Group) takeLeftover(from topology.NodeID) {
	if g.member.raft != nil {
		g.takeNewID()
		return
	}
	c := &g.member.census
	if !g.mayGiveUpLog(c.copies[from].History) {
		return
	}
	if c.taking = &from; g.Clock.Elapsed() >= c.fetchAt && !g.sitsOut() {
		g.fetchFromLeftover()
	}
}

func (g *Group) fetchFromLeftover() {
	c := &g.member.census
	c.fetchAt = g.Clock.Elapsed() + 3*g.config.Heartbeat
	g.send(*c.taking, leftoverFetchMessage, fetch{id: g.member.id, held: [...]raftlog.Point{g.applied, c.taken, g.log.Last()}}.encode)
}

func (g *Group) onLeftoverEntries(from topology.NodeID, w welcome) {
	m := g.member
	c := &m.census
	if w.id != m.id || c.taking == nil || *c.taking != from || m.raft != nil || m.rejoin.starting || g.download != nil || !g.log.Last().Before(w.target) {
		return
	}
	// What is said of this machine's own disk, by a memento or an operator, does not hold for another's log.
	g.forfeitProof()
	g.disk = recovery.Behind
	if !g.reaches(w.base) {
		if g.startDownload(from, 0) {
			g.download.early, g.download.ofLeftover = true, true
		}
		return
	}
	if fresh := slices.IndexFunc(w.entries, func(entry *raftpb.Entry) bool { return !g.log.Holds(pointOf(entry)) }); fresh >= 0 {
		g.appendToLog(w.entries[fresh:])
	}
	if count := len(w.entries); count > 0 {
		c.taken = pointOf(w.entries[count-1])
	}
	if g.log.Last() != w.target {
		g.fetchFromLeftover()
		return
	}
	g.logger.Warn("took the log of a machine that the shard map does not give it to, since that was the best", "from", g.Peers.Name(from))
	g.Counters["leftover logs taken"]++
}
