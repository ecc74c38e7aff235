package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A probe asks one of the shard's replicas in each region, this one included, what its region shows. That replica
// answers after a quorum read of its regional log, so it does no harm if it lags or has been deposed. Every write is in
// its region's log before it is acknowledged, a strong one as its publication. So the three answers, joined, are a
// proof: a vector that includes every write to the shard that was acknowledged before the probe was sent.
//
// Only a region can answer for itself. What another holds of its stream says nothing of what it has written since.

// The kinds of message on the channel peers.Probes.
const (
	probeMessage byte = iota + 1
	probeAnswerMessage
	// These are an inquiry's.
	questionMessage
	questionAnswerMessage
	// These go between the shards of one region, from version.Sixth (holes.go).
	silencesQuestionMessage
	silencesAnswerMessage
	// These are an erasure's too, from version.Sixth (erase_abroad.go).
	repliesQuestionMessage
	repliesAnswerMessage
)

const (
	// leastProbeSpacing is that of frames between regions.
	leastProbeSpacing = 2 * time.Millisecond
	// While reads keep coming, a proof is renewed this often within their bound, so that they need not wait for one.
	renewalsPerBound = 8
	longestRenewal   = time.Second
	// reprobeAfter is how soon a read that still waits has another probe sent, in case one was lost.
	reprobeAfter = 50 * time.Millisecond
	// probeLife is how long an answer is waited for.
	probeLife = 10 * time.Second
	// Probes are apart by at least the age of the oldest that is open, over this. Under 200 are thus ever open.
	probesPerAge = 32
	// wallJitter allows for the two clocks not being read at quite the same moment.
	wallJitter = time.Millisecond
	// mostProofs bounds those that are kept while the shard lags behind them.
	mostProofs = 64

	everyRegion frontier.Origins = 1<<hlc.Regions - 1
)

// proof includes every write to the shard that was acknowledged before askedAt. It never changes once it is whole.
type proof struct {
	askedAt time.Duration
	vector  hlc.Vector
	wall    hlc.Timestamp // this machine's wall clock at askedAt
}

// suits reports whether the proof is recent enough for a read, given both clocks as of after its arrival. Each must say
// so, since a hypervisor can hide a suspension from the monotonic one. A wrong wall clock thus costs only a new proof.
func (p *proof) suits(request *command.Request, arrivedBy time.Duration, wall hlc.Timestamp) bool {
	return p.askedAt > arrivedBy || p.askedAt >= request.FreshSince(arrivedBy) && wall.Sub(p.wall) <= request.Fresh+wallJitter
}

// openProbe is a proof that lacks some region's answer.
type openProbe struct {
	proof
	// number is random. An answer may reach a later process or replica than the one that asked, which would count alike.
	number   uint64
	answered frontier.Origins
}

// prober is a replica's probes and proofs, each oldest first.
type prober struct {
	*shardLogs
	server
	// onProof has the calls that wait looked at again.
	onProof func()

	open   []openProbe
	proofs []*proof
	// answerers has, for each region, the replica that was first to answer the latest probe, or nothing.
	answerers [hlc.Regions][]topology.NodeID

	// These are of the latest erasure, if there has been one.
	inquiry *inquiry
	abroad  *repliesAbroad

	// Any goroutine may use these.
	oldest   atomic.Pointer[proof]
	probedAt atomic.Int64
}

// renewalDue reports whether a read with this bound should have a probe sent, for the sake of those that follow it.
func (p *prober) renewalDue(bound, now time.Duration) bool {
	return now-time.Duration(p.probedAt.Load()) >= min(bound/renewalsPerBound, longestRenewal)
}

// oldestFor returns the first proof that suits a read, which is the likeliest to be covered.
func (p *prober) oldestFor(request *command.Request, arrivedBy time.Duration, wall hlc.Timestamp) *hlc.Vector {
	for _, held := range p.proofs {
		if held.suits(request, arrivedBy, wall) {
			return &held.vector
		}
	}
	return nil
}

// probeFor sees that a probe is on its way that was sent at or after a time.
func (p *prober) probeFor(since time.Duration) {
	probedAt := time.Duration(p.probedAt.Load())
	if len(p.open) == 0 || probedAt < since || p.Clock.Since(probedAt) >= reprobeAfter {
		p.probe()
	}
}

// probe sends one, unless it is too soon after the last.
func (p *prober) probe() {
	now := p.Clock.Elapsed()
	for len(p.open) > 0 && now-p.open[0].askedAt > probeLife {
		p.open = p.open[1:]
	}
	if len(p.open) > 0 {
		spacing := max(leastProbeSpacing, (now-p.open[0].askedAt)/probesPerAge)
		if now-p.open[len(p.open)-1].askedAt < spacing {
			return
		}
	}
	number := p.Random.Uint64()
	p.open = append(p.open, openProbe{proof: proof{askedAt: now, wall: p.Peers.Wall()}, number: number})
	p.probedAt.Store(int64(now))
	p.Counters["probes for fresh reads"]++
	for _, other := range p.region.Others() {
		for _, target := range p.targets(other) {
			p.send(target, probeMessage, number, hlc.Vector{})
		}
	}
	p.answer(p.Peers.Self(), number)
}

// targets returns the replica of a region that answered last, or all of them if its answer is in doubt.
func (p *prober) targets(region hlc.Region) []topology.NodeID {
	last := p.answerers[region]
	unanswered := slices.IndexFunc(p.open, func(open openProbe) bool { return !open.answered.Has(region) })
	waited := p.Clock.Since(p.open[unanswered].askedAt)
	if len(last) > 0 && p.Peers.Health(last[0]) != peers.Unwell && waited < p.Peers.RoundTrip(last[0])+reprobeAfter/2 {
		return last
	}
	return p.Cluster.HoldersIn(p.shard, region)
}

func (p *prober) send(to topology.NodeID, kind byte, number uint64, shown hlc.Vector) {
	p.sendProbing(to, kind, number, shown, func(*wire.Writer) {})
}

func (l *shardLogs) sendProbing(to topology.NodeID, kind byte, number uint64, vector hlc.Vector, rest func(*wire.Writer)) {
	l.Peers.Send(to, peers.Address{Channel: peers.Probes, Shard: l.shard}, func(w *wire.Writer) {
		w.Byte(kind)
		w.Fixed(number)
		w.Vector(vector)
		rest(w)
	})
}

func (r *Replica) receiveProbing(from topology.NodeID, body []byte) error {
	reader := wire.NewReader(body)
	kind := reader.Byte()
	number := reader.Fixed()
	shown := reader.Vector()
	var asked question
	if kind == questionMessage {
		asked = question{number, shown, reader.Stamp(), reader.Stamp()}
	}
	switch {
	case reader.Err() != nil:
		return reader.Err()
	case kind == probeMessage:
		r.prober.answer(from, number)
	case kind == probeAnswerMessage:
		r.prober.takeAnswer(from, number, shown)
	case kind == questionMessage:
		r.answerQuestion(from, asked)
	case kind == questionAnswerMessage:
		r.prober.inquiry.takeAnswer(from, number, shown)
	case kind == repliesQuestionMessage:
		r.answerOfReplies(from, number, shown)
	case kind == repliesAnswerMessage:
		return r.prober.abroad.takeAnswer(from, number, reader)
	case kind == silencesQuestionMessage || kind == silencesAnswerMessage:
		return r.holes.receive(from, kind, number, shown, reader)
	default:
		return wire.ErrMalformed
	}
	return nil
}

// answer stays silent if this replica cannot speak for its region. The asker then tries the others.
func (p *prober) answer(asker topology.NodeID, number uint64) {
	if !p.regionalLog.CaughtUp() {
		return
	}
	p.regionalLog.ReadNow(p.Clock.Elapsed()+probeLife, func(ok bool) {
		// A region that is not serving may have yet to take back writes that it acknowledged.
		if ok && p.Serving() {
			p.giveAnswer(asker, number)
		}
	})
}

func (p *prober) giveAnswer(asker topology.NodeID, number uint64) {
	shown := p.regional.Visible()
	// A recovery may have destroyed the publication of a strong write. The new epoch lies beyond the gap that
	// this left, so a proof that names it is covered only once its key has been checked against the strong log.
	shown[p.region] = max(shown[p.region], p.regional.Position(p.region).Epoch)
	if asker == p.Peers.Self() {
		p.takeAnswer(asker, number, shown)
	} else {
		p.send(asker, probeAnswerMessage, number, shown)
	}
}

// takeAnswer counts an answer for the earlier probes too, since it was given after all of those were sent.
func (p *prober) takeAnswer(from topology.NodeID, number uint64, shown hlc.Vector) {
	region := p.Cluster.Nodes[from].Region
	last := slices.IndexFunc(p.open, func(open openProbe) bool { return open.number == number })
	for index := range last + 1 {
		if open := &p.open[index]; !open.answered.Has(region) {
			open.answered = open.answered.With(region)
			open.vector = open.vector.Join(shown)
			p.answerers[region] = append(p.answerers[region][:0], from)
		}
	}
	for len(p.open) > 0 && p.open[0].answered == everyRegion {
		whole := p.open[0].proof
		p.open = p.open[1:]
		p.proofs = append(p.proofs, &whole)
		p.onProof()
	}
	p.pruneProofs()
}

// pruneProofs drops those that are older than one whose writes all show.
func (p *prober) pruneProofs() {
	if len(p.proofs) == 0 {
		return
	}
	for len(p.proofs) > 1 && p.regional.Passed(p.proofs[1].vector) {
		p.proofs = p.proofs[1:]
	}
	// The oldest may be the only one that is covered, and the latest are those that reads wait for.
	if excess := len(p.proofs) - mostProofs; excess > 0 {
		p.proofs = slices.Delete(p.proofs, 1, 1+excess)
	}
	p.oldest.Store(p.proofs[0])
}
