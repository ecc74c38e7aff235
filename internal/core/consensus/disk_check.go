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
	*membership
	member checkable
	poll   func() recovery.Poll

	posted finding
	// inquiry is nil unless a check is under way.
	inquiry   *inquiry
	namedWith []uint64
}

// checkable is all that the check may know of its member. It changes nothing there but the note of a lost log.
type checkable interface {
	state() memberState
	answers() map[topology.NodeID]recovery.Answer
	unheard(topology.NodeID) bool
	adrift() bool
	Leader() topology.NodeID
	Leads() bool
	ownDisk() recovery.Disk
	diskDamage() damage
	// outlook is as of the last entry in the log.
	outlook() Outlook
	noteLostLog(lostLog)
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
	return c.config.Outlook != nil && c.Peers.Newest() >= version.Fifth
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
		c.Disk.findings.post(c.config.Address.Shard, found)
	}
}

// needed reports whether the log may come to be recovered on a disk that has yet to be checked.
func (c *diskCheck) needed() bool {
	if !c.takesPart() || !c.member.adrift() || c.member.Leader() != topology.Nobody {
		return false
	}
	unproven := c.member.ownDisk() != recovery.Proven && c.member.state().last != raftlog.Genesis
	for machine, a := range c.member.answers() {
		if a.Leads && c.Peers.Alive(machine) {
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
	now := c.Clock.Elapsed()
	if c.inquiry == nil {
		c.inquiry = &inquiry{holdings: map[topology.NodeID]heardHolding{}}
	}
	q := c.inquiry
	if c.asking() {
		q.askingAt = now
	}
	if now >= q.askAt {
		q.askAt = now + askAbroadEvery
		for _, machine := range slices.Concat(c.config.Abroad...) {
			c.send(machine, censusMessage, nil)
		}
	}
	if now >= q.judgeAt {
		q.judgeAt = now + c.config.Heartbeat
		poll := c.poll()
		c.post(finding{verdict: c.judge(poll), lacksSentWrite: poll.LacksSentWrite(c.self)})
		c.keepName(poll)
	}
}

// holdingFor is this member's part of the answer to a census.
func (c *diskCheck) holdingFor(asker topology.NodeID) *recovery.Holding {
	if !c.takesPart() || c.Peers.Near(asker) {
		return nil
	}
	return &recovery.Holding{Received: c.member.outlook().Received(), Leads: c.member.Leads()}
}

// hear takes such an answer. One from an earlier release has no holding, and must not be waited for.
func (c *diskCheck) hear(from topology.NodeID, theirs recovery.Copy) {
	q := c.inquiry
	if q == nil || !theirs.InUse {
		return
	}
	q.holdings[from] = heardHolding{at: c.Clock.Elapsed(), final: theirs.Holding == nil || theirs.Holding.Leads}
	if theirs.Holding != nil {
		q.received = q.received.Join(theirs.Holding.Received)
	}
}

func (c *diskCheck) hasAnswered(machine topology.NodeID) bool {
	heard, given := c.inquiry.holdings[machine]
	return given && c.Clock.Since(heard.at) < holdingLasts
}

// hasHeard reports whether the answers of one region's machines cover all that it has committed. It needs as many to answer a region that reconciles.
func (c *diskCheck) hasHeard(holders []topology.NodeID) bool {
	answered := slices.DeleteFunc(slices.Clone(holders), func(machine topology.NodeID) bool { return !c.hasAnswered(machine) })
	isFinal := func(machine topology.NodeID) bool { return c.inquiry.holdings[machine].final }
	return 2*len(answered) > min(len(holders), topology.CopiesPerRegion) || slices.ContainsFunc(answered, isFinal)
}

func (c *diskCheck) asking() bool {
	return c.inquiry == nil || slices.ContainsFunc(c.config.Abroad, func(holders []topology.NodeID) bool { return !c.hasHeard(holders) })
}

// mayHearMore is like asking, but gives up on the shard in one region if it has stopped there.
func (c *diskCheck) mayHearMore() bool {
	isDue := func(machine topology.NodeID) bool { return c.Peers.Alive(machine) && !c.hasAnswered(machine) }
	awaited := func(holders []topology.NodeID) bool {
		return !c.hasHeard(holders) && slices.ContainsFunc(holders, isDue)
	}
	return !slices.ContainsFunc(c.config.Abroad, c.hasHeard) || slices.ContainsFunc(c.config.Abroad, awaited)
}

// judge returns what this log shows of its own machine's disk.
func (c *diskCheck) judge(poll recovery.Poll) verdict {
	switch {
	case poll.Exposes(c.self):
		return exposed
	case c.member.ownDisk() != recovery.Unproven:
		return nothingFound
	case c.mayHearMore() || slices.ContainsFunc(c.config.Roster, c.member.unheard) || poll.MayYetExpose(c.self):
		return undecided
	}
	return nothingFound
}

// keepName notes on the disk that the log has waited for an earlier one. The evidence may leave with a single disk, while the other
// members are on snapshots too. A disk that comes after they were named is not marked, since it may well be one that they await.
func (c *diskCheck) keepName(poll recovery.Poll) {
	if c.member.ownDisk() != recovery.Unproven || c.member.diskDamage().lostLog == logNamed {
		return
	}
	if named, _ := namedTogether(poll); slices.Contains(named, c.member.state().id) {
		c.namedWith = named
		c.member.noteLostLog(logNamed)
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
	if !c.needed() || c.member.ownDisk() != recovery.Unproven {
		return false
	}
	if c.member.diskDamage().lostLog == logNamed {
		return c.member.diskDamage().unsaved > 0
	}
	if named, waits := namedTogether(poll); waits {
		return slices.Contains(named, c.member.state().id)
	}
	needsOperator := decision.Action == recovery.AwaitMachines || decision.Action == recovery.AwaitEmptying
	return !needsOperator || slices.ContainsFunc(c.config.Roster, c.member.unheard)
}

// result is Check in the member's answer.
func (c *diskCheck) result() recovery.Check {
	if !c.takesPart() || !c.member.adrift() {
		return recovery.Check{}
	}
	siblings := c.Disk.findings.besides(c.config.Address.Shard)
	check := recovery.Check{Asking: c.asking(), Suspect: siblings.verdict == exposed, SiblingLacks: siblings.lacksSentWrite}
	if q := c.inquiry; q != nil {
		check.Lacks = c.member.outlook().Lacks(q.received)
		check.AwaitsSiblings = siblings.verdict == undecided && c.Clock.Waited(q.askingAt) < siblingPatience
	}
	if c.member.diskDamage().lostLog == logNamed {
		check.Named, check.NamedWith = true, c.namedWith
	}
	return check
}
