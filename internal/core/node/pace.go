package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A round of proposals costs much the same whatever it carries: frames, wake-ups and a sync on every member. So a lane
// proposes for all its logs at once, and leaves time between its rounds. A lone write waits for nothing.
//
// A lane's logs mostly have one leader (topology.Map.SharesLeader, UsefulLanes), but may have several. A lane that is given
// another leader's entries must sync anyway, so it then starts its own round up to half of that time early. Of any two
// leaders one is always in the later half, and joins the other. A region thus falls into step, with no clock in common.
type tempo struct {
	regional, strong time.Duration // from one round to the next
	// gather is how long a round's writes may wait for those of the other leaders, so that all share one sync.
	gather time.Duration
}

var (
	lightTempo   = tempo{regional: time.Millisecond, strong: 2 * time.Millisecond}
	busyTempo    = tempo{regional: 1500 * time.Microsecond, strong: 8 * time.Millisecond}
	crowdedTempo = tempo{regional: 2 * time.Millisecond, strong: 8 * time.Millisecond, gather: 600 * time.Microsecond}
)

const (
	// unhurriedPace is the time between regional rounds that carry nothing of a client's, such as other regions' writes.
	unhurriedPace = 5 * time.Millisecond
	// pressedPace is the time between those that a bare write waits for, unless the lane is crowded. Its connection
	// can do nothing more meanwhile, so its client's rate is one write for each wait and commit.
	pressedPace = 250 * time.Microsecond
	// The tempo is chosen afresh after each loadWindow.
	loadWindow = 50 * time.Millisecond
)

// pacer decides when a lane's logs propose, and when what they write goes to the disk.
type pacer struct {
	logs [2][]*consensus.Group // by channel
	gate gate
	load load

	beganAt  time.Duration // when the latest regional round did
	strongAt time.Duration // when the next strong round may
	// awaited is the leaders that have yet to write in this round, or none once the gate has opened for it.
	awaited []topology.NodeID
	writers []topology.NodeID // the leaders whose entries this dispatch has written
}

// load tells whether a lane is busy, so that the cost of its rounds delays requests more than longer rounds would.
// It is crowded, too, if it can hardly keep up.
type load struct {
	busy, crowded bool
	since         time.Duration
	commands      int // the count at that time
}

// note takes a count of the lane's commands that only grows. Busy goes by the whole node's, of which each lane has a like share.
// Otherwise a node with more lanes would keep the light tempo up to so many times the load, and pay for it in each.
func (l *load) note(now time.Duration, commands, lanes int, limits *Limits) {
	if now-l.since < loadWindow {
		return
	}
	perSecond := float64(commands-l.commands) / (now - l.since).Seconds()
	l.crowded = reaches(perSecond, limits.CrowdPerSecond, l.crowded)
	l.busy = l.crowded || reaches(perSecond*float64(lanes), limits.BusyPerSecond, l.busy)
	l.since = now
	l.commands = commands
}

func reaches(perSecond float64, threshold int, didBefore bool) bool {
	if didBefore {
		threshold -= threshold / 4 // so that a steady load keeps one tempo
	}
	return perSecond >= float64(threshold)
}

func (p *pacer) tempo() tempo {
	switch {
	case p.load.crowded:
		return crowdedTempo
	case p.load.busy:
		return busyTempo
	}
	return lightTempo
}

// pause returns how long after the latest regional round the next should begin, if there is need of one.
func (p *pacer) pause() (pause time.Duration, wanted bool) {
	logs := p.logs[peers.RegionalLog]
	if slices.ContainsFunc(logs, (*consensus.Group).Hurried) {
		if !p.load.crowded && slices.ContainsFunc(logs, (*consensus.Group).Pressed) {
			return pressedPace, true
		}
		return p.tempo().regional, true
	}
	return unhurriedPace, slices.ContainsFunc(logs, (*consensus.Group).Proposing)
}

// regionalDue reports whether to begin a round. Prompted means that another leader's entries have just come.
func (p *pacer) regionalDue(now time.Duration, prompted bool) bool {
	pause, wanted := p.pause()
	switch {
	case prompted && p.load.busy: // even with nothing to propose, to stay in step and to gather writes
		return now >= p.beganAt+p.tempo().regional/2
	case prompted:
		return wanted && now >= p.beganAt+pause/2
	}
	return wanted && now >= p.beganAt+pause
}

func (p *pacer) strongWanted() bool {
	return slices.ContainsFunc(p.logs[peers.StrongLog], (*consensus.Group).Proposing)
}

// flushAt returns when the gate must open at the latest. Between rounds it holds only what no weaker request waits for.
func (p *pacer) flushAt() time.Duration {
	switch {
	case !p.load.busy: // at once
		return p.gate.flushedAt
	case len(p.awaited) > 0:
		return p.beganAt + p.tempo().gather
	}
	return p.gate.flushedAt + p.tempo().regional + crowdedTempo.gather
}

// earlier returns when dispatch next has something to do, if that is before limit.
func (p *pacer) earlier(limit time.Duration) time.Duration {
	pause, wanted := p.pause()
	if wanted {
		limit = min(limit, p.beganAt+pause)
	}
	if p.strongAt < limit && p.strongWanted() {
		limit = p.strongAt
	}
	if p.gate.holding() {
		limit = min(limit, p.flushAt())
	}
	return limit
}

// dispatch starts the rounds that are due, and passes on what the logs have to write and send.
func (p *pacer) dispatch(now time.Duration) (started bool) {
	// An idle store would commit the first log's entries by themselves, and the rest would wait for two syncs.
	p.gate.closed = true
	p.writers = p.writers[:0]
	p.dispatchLogs(peers.RegionalLog)
	if p.regionalDue(now, len(p.writers) > 0) {
		started = true
		p.beganAt = now
		p.awaitLeaders()
		p.propose(peers.RegionalLog)
		p.dispatchLogs(peers.RegionalLog)
	}
	if now >= p.strongAt && p.strongWanted() {
		started = true
		// Frames to other regions keep to the same beat, so these leave at once.
		p.strongAt = now.Truncate(p.tempo().strong) + p.tempo().strong
		p.propose(peers.StrongLog)
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(leader topology.NodeID) bool { return slices.Contains(p.writers, leader) })
	if (len(p.writers) > 0 && len(p.awaited) == 0) || now >= p.flushAt() {
		p.flush(now)
	}
	p.gate.closed = p.load.busy
	return started
}

// awaitLeaders has the gate wait for every leader's part of the round, if the tempo gathers them.
func (p *pacer) awaitLeaders() {
	p.awaited = p.awaited[:0]
	for _, log := range p.logs[peers.RegionalLog] {
		if p.tempo().gather > 0 && !slices.Contains(p.awaited, log.Leader()) {
			p.awaited = append(p.awaited, log.Leader())
		}
	}
}

func (p *pacer) propose(channel peers.Channel) {
	for _, log := range p.logs[channel] {
		log.Propose()
	}
}

// dispatchLogs notes the leader of each regional log that writes.
func (p *pacer) dispatchLogs(channel peers.Channel) {
	for _, log := range p.logs[channel] {
		before := p.gate.writes
		log.Dispatch()
		if p.gate.writes > before && channel == peers.RegionalLog {
			p.writers = append(p.writers, log.Leader())
		}
	}
}

func (p *pacer) flush(now time.Duration) {
	p.awaited = p.awaited[:0]
	if p.gate.holding() {
		p.dispatchLogs(peers.StrongLog) // so that their entries share the sync
		p.gate.flush(now)
	}
}

func (n *Node) tickLoad() {
	n.pacer.load.note(n.Clock.Elapsed(), n.RegionalCommands, len(n.Lanes()), &n.limits)
	if n.Busy = n.pacer.load.busy; n.Busy {
		n.Peers.NoteLoad()
	}
	n.Peers.SetSpacing(peers.Spacing{Unhurried: n.pacer.tempo().regional, Remote: n.pacer.tempo().strong})
}
