package world

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A lane runs the events of one lane of a node. Each is flushed, woken and posted to after delays of its own, so the
// seed decides how their events interleave.
type lane struct {
	boot        *boot
	node        *node.Node
	flushAt     time.Duration
	pausedUntil time.Duration // it alone
	posted      []func()
	compared    [][2]comparison // the latest with its twins, by shard and log
}

// drawLanes returns how many lanes the machine's next process has.
func (m *Machine) drawLanes() int {
	w := m.world
	least := max(w.LeastLanes, 1)
	switch {
	case m.Lanes > 0:
		return m.Lanes
	case w.MostLanes <= least:
		return least
	}
	return least + w.Random.IntN(w.MostLanes-least+1)
}

// addLanes gives a node's configuration its lanes, which get their nodes once it has started.
func (b *boot) addLanes(config *node.Config) {
	config.Lanes = b.machine.drawLanes()
	for range config.Lanes {
		compared := make([][2]comparison, len(config.Map.Shards))
		b.lanes = append(b.lanes, &lane{boot: b, flushAt: never, compared: compared})
	}
	if config.Lanes > 1 {
		config.Post = b.post
		config.Wake = func(index int) { b.post(index, func() {}) }
		config.OnMalformed = b.noteRefusal
		b.machine.world.Counters["simulator: starts with several lanes"]++
	}
}

func (b *boot) post(index int, event func()) {
	const wakingTime = 100 * time.Microsecond
	w, l := b.machine.world, b.lanes[index]
	l.posted = append(l.posted, event)
	if len(l.posted) == 1 {
		w.After(w.Between(0, wakingTime), func() { l.run(l.runPosted) })
	}
}

func (l *lane) runPosted() {
	events := l.posted
	l.posted = nil
	for _, event := range events {
		event()
	}
}

// LaneCount returns how many lanes the running node has.
func (m *Machine) LaneCount() int { return len(m.boot.lanes) }

// LaneOf returns the lane of the running node that has a shard.
func (m *Machine) LaneOf(shard topology.ShardID) int { return m.boot.node.LaneOf(shard).Lane() }

// PauseLane is Pause for one lane of the running node, as when its thread waits for a read that hangs.
func (m *Machine) PauseLane(index int, duration time.Duration) {
	l := m.boot.lanes[index]
	l.pausedUntil = max(l.pausedUntil, m.world.now+duration)
}

func (l *lane) resumesAt() time.Duration { return max(l.pausedUntil, l.boot.pausedUntil) }

func (l *lane) paused() bool { return l.resumesAt() > l.boot.machine.world.now }

// Awake reports whether the machine is up, and none of its lanes is paused.
func (m *Machine) Awake() bool { return m.Up() && !slices.ContainsFunc(m.boot.lanes, (*lane).paused) }

// Visit runs an event on the node at once, if it is awake. It is given the first lane, but is an event of them all.
func (m *Machine) Visit(event func(*node.Node)) {
	if m.Awake() {
		runInAll(m.boot.lanes, func() { event(m.boot.node) })
	}
}

func runInAll(lanes []*lane, event func()) {
	if len(lanes) == 0 {
		event()
		return
	}
	lanes[0].run(func() { runInAll(lanes[1:], event) })
}

// VisitLanes runs an event in each of the node's lanes that is not paused.
func (m *Machine) VisitLanes(event func(*node.Node)) {
	if !m.Up() {
		return
	}
	for _, l := range m.boot.lanes {
		if !l.paused() {
			l.run(func() { event(l.node) })
		}
	}
}

// Status returns the node's report, which is empty unless it is awake.
func (m *Machine) Status() (report status.Node) {
	m.Visit(func(*node.Node) { report = m.boot.status() })
	return report
}

func (b *boot) status() status.Node {
	var parts []status.Node
	for _, l := range b.lanes {
		parts = append(parts, l.node.Status())
	}
	return node.JoinStatus(parts)
}

// reader returns the lane that reads one of a peer's connections.
func (b *boot) reader(from *Machine, over peers.Connection) *lane {
	return b.lanes[b.node.Reader(from.ID, over).Lane()]
}

func (m *Machine) receive(from *Machine, sent sentFrame) {
	b := m.boot
	if b == nil || m.withdrawn() || b.shutOutBy(from, sent.bytes) {
		return
	}
	l := b.reader(from, sent.over)
	l.run(func() {
		if err := l.node.Receive(sent.bytes); err != nil {
			b.noteRefusal(from.ID, err)
		}
	})
}

func (b *boot) noteRefusal(from topology.NodeID, err error) {
	w := b.machine.world
	w.Failf("frame refused", "%s refused a frame from %s: %v", b.machine, w.Machines[from], err)
}

func (m *Machine) noteDisconnection(from *Machine) {
	if m.Up() {
		l := m.boot.reader(from, peers.Common)
		l.run(func() { l.node.Peers.NoteDisconnection(from.ID) })
	}
}

// run is for what a process does outside its lanes, such as calling back from a store.
// With one lane nothing is posted, so that is an event of the lane.
func (b *boot) run(action func()) {
	w := b.machine.world
	switch {
	case b.machine.boot != b:
	case len(b.lanes) == 1:
		b.lanes[0].run(action)
	case b.pausedUntil > w.now:
		w.agenda.add(b.pausedUntil, func() { b.run(action) })
	default:
		action()
	}
}

// run runs one event of the lane, or puts it off until the end of a pause.
func (l *lane) run(event func()) {
	b := l.boot
	w := b.machine.world
	if b.machine.boot != b {
		return
	}
	if l.paused() {
		w.agenda.add(l.resumesAt(), func() { l.run(event) })
		return
	}
	l.node.SetTime(b.time())
	if l.node.LongPause() == nil {
		event()
	}
	switch reason := l.node.LongPause(); {
	case b.machine.boot != b: // another lane has met the lapse, within a Visit
	case reason != nil:
		w.Tracef(b.machine.Name, "restarts: %v", reason)
		b.machine.Kill()
		b.machine.history.PowerLosses++ // the node has given up its proof
		b.machine.Start()
	case l.node.NeedsFlush():
		l.flushBy(w.now)
	}
}

// flushBy arranges a Flush at the due time or a little after it.
func (l *lane) flushBy(due time.Duration) {
	const leastDelay = time.Microsecond // so that time passes even if the core spins
	w := l.boot.machine.world
	due = max(due, w.now) + leastDelay
	if l.flushAt <= due+w.FlushDelay {
		return
	}
	at := due + w.Between(0, w.FlushDelay)
	l.flushAt = at
	w.agenda.add(at, func() {
		if l.flushAt == at {
			l.run(l.flush)
		}
	})
}

func (l *lane) flush() {
	const longestSleep = time.Hour
	b := l.boot
	l.flushAt = never
	b.watchWrites()
	next := l.node.Flush()
	l.noteCopies()
	l.compareWithTwins()
	l.checkVersion()
	if !l.node.NeedsFlush() {
		l.flushBy(b.origin + min(next, b.time().Monotonic+longestSleep))
	}
}
