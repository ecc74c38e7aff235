package consensus

import (
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// While a regional log has no leader and some member's disk is unproven, each member makes the check of recovery/check.go:
//
//  1. It asks the shard's machines in the other regions for the last write of this region's that they have received. They answer
//     from their logs, with or without a leader, so regions that start together do not wait for each other.
//  2. It holds its own log against that, and tells the other members in its answers to their probes.
//  3. It posts what those answers show of its own disk, for the machine's other logs, which are its siblings.
//  4. Its answers also say what the siblings have posted.
//
// Nothing has been written by then, so whatever stops or restarts, the same disks give the same evidence again.
const (
	askAbroadEvery = 100 * time.Millisecond
	// holdingLasts keeps an answer from before a cut from passing for one after it.
	holdingLasts = 5 * time.Second
	// siblingPatience bounds the wait for a sibling that lacks the machines to tell. A stopped shard must not hold up the rest.
	siblingPatience = time.Minute
)

// finding is what one log shows of its machine's disk.
type finding struct {
	verdict        verdict
	lacksSentWrite bool
}

// verdict says whether the disk is taken to have gone back. The greater value is the worse.
type verdict uint8

const (
	nothingFound verdict = iota
	undecided
	exposed
)

// findings holds the latest of each regional log on a machine. Any lane may use it.
type findings struct {
	mutex   sync.Mutex
	byShard map[topology.ShardID]finding
}

func (f *findings) post(shard topology.ShardID, found finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byShard == nil {
		f.byShard = map[topology.ShardID]finding{}
	}
	f.byShard[shard] = found
}

// besides returns the worst of the other shards'.
func (f *findings) besides(own topology.ShardID) (worst finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for shard, found := range f.byShard {
		if shard != own {
			worst.verdict = max(worst.verdict, found.verdict)
			worst.lacksSentWrite = worst.lacksSentWrite || found.lacksSentWrite
		}
	}
	return worst
}

// diskCheck is one member's part in that.
type diskCheck struct {
	group  *Group
	posted finding
	ahead  lookahead
	// inquiry is nil unless a check is under way.
	inquiry   *inquiry
	namedWith []uint64
}

type inquiry struct {
	holdings map[topology.NodeID]heardHolding
	// received joins all that any of those has said.
	received       hlc.Vector
	askAt, judgeAt time.Duration
	// askingAt is when the member was last seen to lack an answer that it needs.
	askingAt time.Duration
}

type heardHolding struct {
	at time.Duration
	// final means that no other machine of that region need be heard.
	final bool
}

// takesPart is false for a strong log, and on a simulated machine of an earlier release.
func (c *diskCheck) takesPart() bool {
	return c.group.config.Outlook != nil && c.group.Peers.Newest() >= version.Fifth
}

func (c *diskCheck) open() {
	if c.takesPart() {
		c.post(finding{verdict: undecided})
	}
}

func (c *diskCheck) close() { c.post(finding{}) }

func (c *diskCheck) post(found finding) {
	if found != c.posted {
		c.posted = found
		c.group.Disk.findings.post(c.group.config.Address.Shard, found)
	}
}

// needed reports whether the log may come to be recovered on a disk that has yet to be checked.
func (c *diskCheck) needed() bool {
	g := c.group
	if !c.takesPart() || !g.adrift() || g.Leader() != topology.Nobody {
		return false
	}
	unproven := g.ownDisk() != recovery.Proven && g.log.Last() != raftlog.Genesis
	for machine, a := range g.member.rejoin.answers {
		if a.Leads && g.Peers.Alive(machine) {
			return false
		}
		unproven = unproven || a.Disk == recovery.Unproven
	}
	return unproven
}

func (c *diskCheck) tick() {
	if !c.needed() {
		c.inquiry = nil
		c.post(finding{})
		return
	}
	g, now := c.group, c.group.Clock.Elapsed()
	if c.inquiry == nil {
		c.inquiry = &inquiry{holdings: map[topology.NodeID]heardHolding{}}
	}
	q := c.inquiry
	if c.asking() {
		q.askingAt = now
	}
	if now >= q.askAt {
		q.askAt = now + askAbroadEvery
		for _, machine := range slices.Concat(g.config.Abroad...) {
			g.send(machine, censusMessage, nil)
		}
	}
	if now >= q.judgeAt {
		q.judgeAt = now + g.config.Heartbeat
		poll := g.recoverer.poll()
		c.post(finding{verdict: c.judge(poll), lacksSentWrite: poll.LacksSentWrite(g.self)})
		c.keepName(poll)
	}
}

// holdingFor is this member's part of the answer to a census.
func (c *diskCheck) holdingFor(asker topology.NodeID) *recovery.Holding {
	if !c.takesPart() || c.group.Peers.Near(asker) {
		return nil
	}
	return &recovery.Holding{Received: c.ahead.toEndOf(c.group).Received(), Leads: c.group.Leads()}
}

// hear takes such an answer. One from an earlier release has no holding, and must not be waited for.
func (c *diskCheck) hear(from topology.NodeID, theirs recovery.Copy) {
	q := c.inquiry
	if q == nil || !theirs.InUse {
		return
	}
	q.holdings[from] = heardHolding{at: c.group.Clock.Elapsed(), final: theirs.Holding == nil || theirs.Holding.Leads}
	if theirs.Holding != nil {
		q.received = q.received.Join(theirs.Holding.Received)
	}
}

func (c *diskCheck) hasAnswered(machine topology.NodeID) bool {
	heard, given := c.inquiry.holdings[machine]
	return given && c.group.Clock.Since(heard.at) < holdingLasts
}

// hasHeard reports whether the answers of one region's machines cover all that it has committed. It needs as many to answer a region that reconciles.
func (c *diskCheck) hasHeard(holders []topology.NodeID) bool {
	answered := slices.DeleteFunc(slices.Clone(holders), func(machine topology.NodeID) bool { return !c.hasAnswered(machine) })
	isFinal := func(machine topology.NodeID) bool { return c.inquiry.holdings[machine].final }
	return 2*len(answered) > min(len(holders), topology.CopiesPerRegion) || slices.ContainsFunc(answered, isFinal)
}

func (c *diskCheck) asking() bool {
	return c.inquiry == nil || slices.ContainsFunc(c.group.config.Abroad, func(holders []topology.NodeID) bool { return !c.hasHeard(holders) })
}

// mayHearMore is like asking, but gives up on the shard in one region if it has stopped there.
func (c *diskCheck) mayHearMore() bool {
	g := c.group
	isDue := func(machine topology.NodeID) bool { return g.Peers.Alive(machine) && !c.hasAnswered(machine) }
	awaited := func(holders []topology.NodeID) bool {
		return !c.hasHeard(holders) && slices.ContainsFunc(holders, isDue)
	}
	return !slices.ContainsFunc(g.config.Abroad, c.hasHeard) || slices.ContainsFunc(g.config.Abroad, awaited)
}

// judge returns what this log shows of its own machine's disk.
func (c *diskCheck) judge(poll recovery.Poll) verdict {
	g := c.group
	switch {
	case poll.Exposes(g.self):
		return exposed
	case g.ownDisk() != recovery.Unproven:
		return nothingFound
	case c.mayHearMore() || slices.ContainsFunc(g.config.Roster, g.unheard) || poll.MayYetExpose(g.self):
		return undecided
	}
	return nothingFound
}

// keepName notes on the disk that the log has waited for an earlier one. The evidence may leave with a single disk, while the other
// members are on snapshots too. A disk that comes after they were named is not marked, since it may well be one that they await.
func (c *diskCheck) keepName(poll recovery.Poll) {
	g := c.group
	if g.ownDisk() != recovery.Unproven || g.damage.lostLog == logNamed {
		return
	}
	if named, _ := namedTogether(poll); slices.Contains(named, g.member.id) {
		c.namedWith = named
		g.noteLostLog(logNamed)
	}
}

// namedTogether returns the IDs of the members for whose earlier disks the log began to wait, if it has.
func namedTogether(poll recovery.Poll) (ids []uint64, waits bool) {
	if first := slices.IndexFunc(poll.Members, func(m *recovery.Member) bool { return m.Present && m.Check.Named }); first >= 0 {
		return poll.Members[first].Check.NamedWith, true
	}
	decision := recovery.Decide(poll)
	for _, m := range poll.Members {
		if decision.LostDisks && slices.Contains(decision.Absent, m.Machine) {
			ids = append(ids, m.ID)
		}
	}
	return ids, decision.LostDisks
}

// mayYetKeepName reports whether keepName has unfinished work, or may get some with no machine's coming or going. If an operator
// put one disk back before that was done, the log would name it with the snapshots.
func (c *diskCheck) mayYetKeepName(poll recovery.Poll, decision recovery.Decision) bool {
	g := c.group
	if !c.needed() || g.ownDisk() != recovery.Unproven {
		return false
	}
	if g.damage.lostLog == logNamed {
		return g.damage.unsaved > 0
	}
	if named, waits := namedTogether(poll); waits {
		return slices.Contains(named, g.member.id)
	}
	needsOperator := decision.Action == recovery.AwaitMachines || decision.Action == recovery.AwaitEmptying
	return !needsOperator || slices.ContainsFunc(g.config.Roster, g.unheard)
}

// result is Check in the member's answer.
func (c *diskCheck) result() recovery.Check {
	g := c.group
	if !c.takesPart() || !g.adrift() {
		return recovery.Check{}
	}
	siblings := g.Disk.findings.besides(g.config.Address.Shard)
	check := recovery.Check{Asking: c.asking(), Suspect: siblings.verdict == exposed, SiblingLacks: siblings.lacksSentWrite}
	if q := c.inquiry; q != nil {
		check.Lacks = c.ahead.toEndOf(g).Lacks(q.received)
		check.AwaitsSiblings = siblings.verdict == undecided && g.Clock.Waited(q.askingAt) < siblingPatience
	}
	if g.damage.lostLog == logNamed {
		check.Named, check.NamedWith = true, c.namedWith
	}
	return check
}
