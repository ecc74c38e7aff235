package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A braid is a chain (command/chain.go) whose writes are in several shards, all led by one lane. Each shard's writes
// are a strand, which is one command of its log. All strands are proposed in the same round, and so share one commit.
//
// The lane plans a stamp for each write, no lower than that of the write before. It gives all of them one past in the
// other regions. The logs know nothing of plans: each write merely carries a token that puts it at its stamp or later.
//
// A write is in time if its key's vector afterwards is within that past and its own planned stamp. Every later write
// of the braid then depends on it, as if it had carried its token. Only a write that is in time is acknowledged:
//
//   - Whoever sees a later write gets a token that covers it, in every region.
//   - A bare read needs no token. The strand was in its leader's log before any other strand left that leader,
//     and a confirmation waits for the leader's answer (consensus/read.go).
//
// Any other write gets UNKNOWN, or a refusal if it did nothing. One at a time, later writes would have run after either.
// So safety rests only on that check. The plan is what makes it pass: a leader knows all that is ahead in its logs.
// No shard waits for another. See journal/pipelined-writes.md.

var (
	errOutOfOrder = command.Errorf(command.Unknown, "the write was made, but perhaps after later ones of its pipeline")
	errStrandLost = command.Errorf(command.Unknown, "the write may or may not take effect, since its shard lost its leader or its majority")
	errOvertaken  = command.Errorf(command.Overloaded, "not run, though later writes of its pipeline may have been; retry")
)

// Braider holds a lane's braids until its next round. The node's limit on requests bounds them.
type Braider struct {
	Region hlc.Region
	// Owned returns the lane's replica of a shard, or nil.
	Owned func(topology.ShardID) *Replica

	waiting []*Call
	// These are of the round that is being proposed.
	looms  []*loom
	abroad hlc.Vector
	braids []*braid
}

// loom is one shard's part in a round.
type loom struct {
	replica *Replica
	term    uint64
	// clock is no earlier than the stamp of any write that is ahead in the log.
	clock hlc.Timestamp
	// changing has the keys that other regions' writes will change first. Those may bring a deadline that is due.
	changing map[string]bool
	// proposed means that the round's strands entered the log with the round.
	proposed bool
}

type braid struct {
	call    *Call
	abroad  hlc.Vector
	writes  []plannedWrite
	awaited int // strands
}

type plannedWrite struct {
	loom    *loom
	stamp   hlc.Timestamp
	encoded []byte
	// response is zero if the write has done nothing, and never will.
	response command.Response
}

// Crosses returns the first shard of a chain that is not its first write's.
func Crosses(layout *topology.Map, request *command.Request) (other topology.ShardID, crosses bool) {
	first := layout.ShardOf(request.Key)
	for index := range request.Chain {
		if other = layout.ShardOf(request.Chain[index].Key); other != first {
			return other, true
		}
	}
	return first, false
}

// Take keeps a call for the next round, if it may become a braid. All that its token names must have reached the region.
func (b *Braider) Take(first *Replica, c *Call) (taken bool) {
	other, crosses := Crosses(first.Cluster, c.Request)
	if !crosses || !first.regionalLog.Leads() {
		return false
	}
	if second := b.Owned(other); second == nil || !second.regionalLog.Leads() {
		return false
	}
	first.enter(c, timeline.RegionalLog)
	b.waiting = append(b.waiting, c)
	return true
}

// Waiting reports whether any call needs a round.
func (b *Braider) Waiting() bool { return len(b.waiting) > 0 }

// Round submits the braids, and has propose start the round of all the lane's regional logs.
// It passes to unbraided the calls that must be served as plain chains after all.
func (b *Braider) Round(held []*Replica, unbraided func(*Call), propose func()) {
	if !b.Waiting() {
		propose()
		return
	}
	calls := b.takeRound()
	b.setLooms(held, calls)
	var left []*Call
	for _, c := range calls {
		if !b.plan(c) {
			left = append(left, c)
		}
	}
	for _, planned := range b.braids {
		planned.submit()
	}
	for _, c := range left { // only now, since the plans know nothing of them
		unbraided(c)
	}
	propose()
	for _, l := range b.looms {
		l.proposed = !l.replica.regionalLog.Proposing()
	}
	b.looms, b.braids = nil, nil
}

// takeRound leaves to later rounds what would need many entries.
func (b *Braider) takeRound() (calls []*Call) {
	const roundBytes = 1 << 20
	count := 0
	for size := 0; count < len(b.waiting) && size < roundBytes; count++ {
		size += b.waiting[count].Size() + b.waiting[count].ChainSize()
	}
	calls = slices.Clone(b.waiting[:count])
	b.waiting = slices.Delete(b.waiting, 0, count)
	return calls
}

// setLooms finds the shards that can take strands now, and a past that includes all that is ahead in their logs.
func (b *Braider) setLooms(held []*Replica, calls []*Call) {
	// The round's entries take their clocks from the lane's, which each brings up to its own log's and moves on by one.
	const entriesPerLog = 8
	var entryClock hlc.Timestamp
	outlooks := make([]*regional.Outlook, len(held))
	for index, r := range held {
		outlooks[index] = r.regional.Outlook()
		applied, _ := outlooks[index].Past()
		entryClock = max(entryClock, applied.Latest(), r.Clock.Now(), r.Frontier.Frontier().Latest())
	}
	entryClock += hlc.Timestamp(entriesPerLog * len(held))

	var latest hlc.Timestamp
	b.abroad = hlc.Vector{}
	for index, r := range held {
		outlooks[index].Reach(entryClock)
		if ahead, ready := r.foresee(outlooks[index]); ready {
			b.looms = append(b.looms, &loom{replica: r, term: r.regionalLog.Term()})
			b.abroad = b.abroad.Join(ahead.Without(b.Region)).Join(r.Frontier.Frontier())
			latest = max(latest, ahead.Latest())
		}
	}
	for _, c := range calls {
		b.abroad = b.abroad.Join(c.Past.Vector.Without(b.Region))
	}
	b.looms = slices.DeleteFunc(b.looms, func(l *loom) bool {
		var few bool
		l.changing, few = l.replica.regional.AboutToChange(b.abroad)
		return !few || !l.replica.Received(b.abroad)
	})
	for _, l := range b.looms {
		l.clock = max(latest, b.abroad.Latest())
	}
}

// foresee returns a past that includes all that is ahead in the log. It reports false unless the shard
// is sure to take a small write at once, as far as its leader can tell.
func (r *Replica) foresee(outlook *regional.Outlook) (ahead hlc.Vector, ready bool) {
	if !r.Serving() || r.regionalLog.Alone() || r.stepping || !r.Clock.Reading().Sure || !r.regionalLog.Foresee(outlook) {
		return ahead, false
	}
	return outlook.Past()
}

// plan makes a braid of as many of a call's writes as have nothing to wait for. It reports false if the first has.
func (b *Braider) plan(c *Call) (planned bool) {
	if len(b.looms) == 0 {
		return false
	}
	layout := b.looms[0].replica.Cluster
	next := &braid{call: c, abroad: b.abroad, writes: make([]plannedWrite, 0, 1+len(c.Chain))}
	stamp := c.Past.Vector.Latest() + 1
	link := *c.Request
	link.Chain = nil
	for place := range 1 + len(c.Chain) {
		if place > 0 {
			link.Command = c.Chain[place-1]
		}
		l := b.loomOf(layout.ShardOf(link.Key))
		if l == nil || !l.admits(c, &link, stamp) {
			break
		}
		// Writes of different shards may share a stamp, since a token that has it covers both.
		stamp = max(stamp, l.clock+1)
		l.clock = stamp
		link.Past.Vector = b.abroad
		link.Past.Vector[b.Region] = stamp - 1
		next.writes = append(next.writes, plannedWrite{loom: l, stamp: stamp, encoded: regional.Write(&link, l.replica.Peers.Version())})
	}
	if len(next.writes) == 0 {
		return false
	}
	b.braids = append(b.braids, next)
	return true
}

func (b *Braider) loomOf(shard topology.ShardID) *loom {
	for _, l := range b.looms {
		if l.replica.shard == shard {
			return l
		}
	}
	return nil
}

// admits leaves out a write that the log might put off, or before which expiry might take a stamp.
func (l *loom) admits(c *Call, link *command.Request, stamp hlc.Timestamp) bool {
	r := l.replica
	if !link.NeedsPast() || r.Clock.Elapsed() >= c.Deadline || r.lacksRoom(c) || r.congested(c) {
		return false
	}
	if r.unregained(link) != nil || r.listener.starting() || l.changing[string(link.Key)] {
		return false
	}
	if !r.regional.Table().Knows(link.Key) {
		r.regional.Table().FetchForWrite(r.State, c.User, link.Key, func() {})
		return false
	}
	held, horizon := r.regional.Table().Known(link.Key), max(stamp, l.clock).Add(regional.OutlookSpan)
	if plain := held.Cell(""); plain.HasHadDeadline() && (!held.Leased() || evaluate.Overdue(held, horizon)) {
		return false
	}
	return regional.Foreseeable(&link.Command) && held.DeadBytes() <= lightBytes && r.admitLink(link)
}

func (b *braid) submit() {
	var looms []*loom
	for _, write := range b.writes {
		if !slices.Contains(looms, write.loom) {
			looms = append(looms, write.loom)
		}
	}
	b.awaited = len(looms)
	strand := make([][]byte, 0, len(b.writes))
	for _, l := range looms {
		strand = strand[:0]
		for place := range b.writes {
			if write := &b.writes[place]; write.loom == l {
				strand = append(strand, write.encoded)
				write.encoded = nil
			}
		}
		l.replica.regionalLog.Submit(regional.Chain(strand), b.call.Deadline, func(result consensus.ProposalResult) {
			b.noteStrand(l, result)
		})
	}
	looms[0].replica.Counters["writes in braids"] += uint64(len(b.writes))
}

// noteStrand judges each of a strand's writes, while the machine still has their outcomes.
func (b *braid) noteStrand(l *loom, result consensus.ProposalResult) {
	r := l.replica
	inDoubt := result == consensus.InDoubt || (result == consensus.Applied && r.regionalLog.Alone())
	var taken []regional.Outcome
	if result == consensus.Applied {
		taken = r.regional.ChainOutcomes()
	}
	for place := range b.writes {
		switch write := &b.writes[place]; {
		case write.loom != l:
		case inDoubt:
			write.response.Error = errStrandLost
		case len(taken) > 0:
			write.response = b.judge(place, taken[0])
			taken = taken[1:]
		}
	}
	if b.awaited--; b.awaited == 0 {
		b.answer(r)
	}
}

func (b *braid) judge(place int, outcome regional.Outcome) command.Response {
	write := &b.writes[place]
	r := write.loom.replica
	bound := b.abroad
	bound[r.region] = write.stamp
	withTheRound := write.loom.proposed && r.regionalLog.Applied().Term == write.loom.term
	if place < len(b.writes)-1 && !(withTheRound && outcome.Vector.Within(bound)) {
		r.Counters["writes that missed their place in a braid"]++
		return command.Response{Error: errOutOfOrder}
	}
	return r.answer(b.call.Request, outcome.Reply, outcome.Vector)
}

// answer leaves out the writes at the end that did nothing, so that the connection sends them again.
func (b *braid) answer(r *Replica) {
	didNothing := func(write *plannedWrite) bool { return write.response.Error == nil && write.response.Reply == nil }
	count := len(b.writes)
	for count > 0 && didNothing(&b.writes[count-1]) {
		count--
	}
	if count == 0 {
		r.sendAgain(b.call)
		return
	}
	responses := make([]command.Response, count)
	past := b.call.Past
	for place := range responses {
		response := &responses[place]
		if *response = b.writes[place].response; didNothing(&b.writes[place]) {
			response.Error = errOvertaken
		}
		if response.HasPast() {
			past.Vector = past.Vector.Join(response.Past.Vector)
			past.Complete = response.Past.Complete & (past.Complete | 1<<r.region)
			response.Past = past
		}
	}
	first := responses[0]
	first.Chain = responses[1:]
	b.call.Done(first)
}
