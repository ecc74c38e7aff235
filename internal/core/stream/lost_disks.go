package stream

import (
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A machine has one disk for all its shards. So if one shard shows that the disk has gone back, that holds for the rest, though
// they may have sent no write since the snapshot, and have only unsent ones to lose. A shard in doubt therefore waits for its siblings:
//
//  1. While a region reconciles, the other regions' leaders send their answers to all its replicas of the shard.
//  2. Each replica compares those with its own stream, and posts its finding for the whole machine.
//  3. From version 5, the shard's members tell each other what their machines have found. Before that a leader knows only its own machine's,
//     which is all there is to know in a region of three.
//  4. The leader resumes once the siblings have compared, unless they suspect one of its disks.
//
// Step 4 waits only so long for a sibling that has stopped. It waits for a suspect disk until that is back or has been given up.
const (
	// stalledPatience is for a sibling that lacks a machine or an answer, and startingPatience for one whose log is still being founded.
	stalledPatience  = 3 * time.Second
	startingPatience = time.Minute
	// answerLasts is longer than the time between reports from a node that rests.
	answerLasts = 3 * peers.RestingBeat
)

// progress is how far a replica is from having compared its disk with the other regions. The greater value is the further.
type progress uint8

const (
	compared progress = iota
	stalled
	starting
)

// finding is what one or more replicas know of their region's disks.
type finding struct {
	progress progress
	// suspects are the machines whose disks may have gone back, and have not been given up. No method changes the list in place.
	suspects []topology.NodeID
}

func (f finding) join(other finding) finding {
	suspects := slices.Concat(f.suspects, other.suspects)
	slices.Sort(suspects)
	return finding{max(f.progress, other.progress), slices.Compact(suspects)}
}

// then returns the finding that follows this one. Only a comparison lifts a suspicion: a machine that is stopped or restarted, as it
// must be to get its disk back, takes the evidence with it.
func (f finding) then(next finding) finding {
	if next.progress == compared || len(f.suspects) == 0 {
		return next
	}
	return next.join(finding{suspects: f.suspects})
}

func (f finding) equal(other finding) bool {
	return f.progress == other.progress && slices.Equal(f.suspects, other.suspects)
}

// Findings holds the latest finding of each replica on a machine. Any lane may use it.
type Findings struct {
	mutex   sync.Mutex
	byShard map[topology.ShardID]finding
}

func (f *Findings) post(shard topology.ShardID, found finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byShard == nil {
		f.byShard = map[topology.ShardID]finding{}
	}
	f.byShard[shard] = found
	if found.equal(finding{}) {
		delete(f.byShard, shard)
	}
}

// besides joins the findings of all other shards.
func (f *Findings) besides(own topology.ShardID) (joined finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for shard, found := range f.byShard {
		if shard != own {
			joined = joined.join(found)
		}
	}
	return joined
}

// diskCheck is one replica's part in that.
type diskCheck struct {
	exchange *Exchange
	answers  [hlc.Regions]heardAnswer
	posted   finding
	// told is what this member last sent to the others, and members is what each of those has sent while the shard reconciles.
	told    finding
	toldAt  time.Duration
	members map[topology.NodeID]memberFinding
}

// memberFinding is what another member's machine has found, as told in a term.
type memberFinding struct {
	finding
	term uint64
}

// heardAnswer is what another region's leader last said that it holds of this region's stream.
type heardAnswer struct {
	given, vouches bool
	last           hlc.Timestamp
	at             time.Duration
}

// siblingWait is what a leader keeps of that in one term.
type siblingWait struct {
	// beganAt is when nothing else kept the shard from resuming, and startingAt when a sibling was last seen to be starting.
	beganAt, startingAt time.Duration
}

func (c *diskCheck) hear(from hlc.Region, theirs *report) {
	e := c.exchange
	c.answers[from] = heardAnswer{theirs.answers[e.region] != 0, theirs.vouches, theirs.streams[e.region].last, e.Clock.Elapsed()}
}

func (c *diskCheck) post(found finding) {
	if !found.equal(c.posted) {
		c.posted = found
		c.exchange.Findings.post(c.exchange.Shard, found)
	}
}

func (c *diskCheck) tick() {
	e := c.exchange
	c.post(c.posted.then(finding{c.progress(), c.suspects()}))
	if !e.Machine.Reconciling() || e.Peers.Version() < version.Fifth {
		clear(c.members)
		return
	}
	found := e.Findings.besides(e.Shard)
	if found.equal(c.told) && e.Clock.Since(c.toldAt) < reportEvery/4 {
		return
	}
	c.told, c.toldAt = found, e.Clock.Elapsed()
	for _, member := range c.otherMembers() {
		e.send(member, findingMessage, func(w *wire.Writer) {
			w.Uint(e.Group.Term())
			w.Byte(byte(found.progress))
			topology.EncodeIDs(w, found.suspects)
		})
	}
}

func (c *diskCheck) otherMembers() []topology.NodeID {
	e := c.exchange
	holders := slices.Clone(e.Cluster.HoldersIn(e.Shard, e.region))
	return slices.DeleteFunc(holders, func(holder topology.NodeID) bool { return holder == e.Peers.Self() })
}

func (c *diskCheck) receive(from topology.NodeID, term uint64, r *wire.Reader) error {
	found := finding{progress(r.Byte()), topology.DecodeIDs[topology.NodeID](r)}
	if r.Err() == nil {
		c.members[from] = memberFinding{c.members[from].then(found), term}
	}
	return r.Err()
}

func (c *diskCheck) answer(from hlc.Region) heardAnswer {
	if heard := c.answers[from]; heard.given && c.exchange.Clock.Since(heard.at) < answerLasts {
		return heard
	}
	return heardAnswer{}
}

func (c *diskCheck) progress() progress {
	e := c.exchange
	switch {
	case e.Group.LostDisks().Starting() && e.StrongLogHasLeader():
		return starting
	case !e.Group.CaughtUp() || e.Group.Leader() == topology.Nobody:
		return stalled
	case !e.Machine.Reconciling() || e.Machine.Purging():
		return compared
	}
	for _, region := range e.region.Others() {
		if heard := c.answer(region); !heard.given || heard.last > e.Machine.LastWrite(e.region) {
			return stalled
		}
	}
	return compared
}

// suspects returns the machines that this shard has its own reason to wait for.
func (c *diskCheck) suspects() []topology.NodeID {
	e := c.exchange
	if e.Machine.WentBack() || c.lacksSentWrite() {
		return e.Group.LostDisks().Awaited(e.Machine.Doubt().Needed)
	}
	return e.Group.LostDisks().AwaitedBeforeFounding()
}

// lacksSentWrite foresees WentBack, which may have to wait for the copy of a whole table.
func (c *diskCheck) lacksSentWrite() bool {
	e := c.exchange
	if !e.Group.CaughtUp() || !e.Machine.Reconciling() || e.Machine.Purging() {
		return false
	}
	others := e.region.Others()
	return slices.ContainsFunc(others[:], func(region hlc.Region) bool {
		heard := c.answer(region)
		return heard.vouches && heard.last > e.Machine.LastWrite(e.region)
	})
}

// ofSiblings joins what the other replicas have found, on this machine and on the other members'.
func (c *diskCheck) ofSiblings() finding {
	e := c.exchange
	joined := e.Findings.besides(e.Shard)
	if e.Peers.Version() < version.Fifth {
		return joined
	}
	for _, member := range c.otherMembers() {
		found := c.members[member]
		switch {
		case !e.Peers.Alive(member) || !e.Group.HasVoter(member):
			found.progress = compared // it is not waited for, but what it has suspected still counts
		case found.term != e.Group.Term():
			found.progress = stalled
		}
		joined = joined.join(found.finding)
	}
	return joined
}

// awaitsSiblings is called at every tick at which the leader could otherwise resume.
func (c *diskCheck) awaitsSiblings() bool {
	e := c.exchange
	wait, slowest := &e.siblings, c.ofSiblings().progress
	if slowest == starting {
		wait.startingAt = e.Clock.Elapsed()
	}
	patient := e.Clock.Waited(max(wait.beganAt, wait.startingAt)) < stalledPatience && e.Clock.Waited(wait.beganAt) < startingPatience
	return slowest != compared && patient && !e.Machine.Purging()
}

// AwaitedDisks returns the machines whose earlier disks must come back, or be given up, before the region resumes.
func (e *Exchange) AwaitedDisks() []topology.NodeID {
	if !e.Machine.Reconciling() || e.Machine.Purging() {
		return nil
	}
	// Machines seldom go back alone, and this shard may have no write that would show it of the rest.
	sharesSuspect := slices.ContainsFunc(e.diskCheck.ofSiblings().suspects, func(machine topology.NodeID) bool {
		return e.Cluster.Holds(machine, e.Shard)
	})
	if !e.Machine.WentBack() && !sharesSuspect {
		return nil
	}
	return e.Group.LostDisks().Awaited(e.Machine.Doubt().Needed)
}

// DiskSuspect reports whether another shard shows that this machine's disk may have gone back. No word for it counts then.
func (e *Exchange) DiskSuspect() bool {
	return slices.Contains(e.Findings.besides(e.Shard).suspects, e.Peers.Self())
}
