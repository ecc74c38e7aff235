package stream

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// This file says when a leader merges its own stream into a span.
//
// Merging a long cut's writes takes seconds of a core for each stream, which the heal can least spare. So a leader
// merges early, while a region is silent, and has only to finish once there is a target. That only saves time. The
// result is the span that a merge from the same point would give then, and nothing of it is stored.
const (
	// targetSettles lets the targets that leaders raise at one moment become one, before any is merged for.
	targetSettles = 300 * time.Millisecond
	// mergeStepChunks is how much is merged between two chances to give up.
	mergeStepChunks = 32
	// blockBytes is how much a receiver reads to fold one key.
	blockBytes = 4 << 10
	// maxMerges bounds the spans that the exchanges of one loop hold in memory, being merged or sent.
	// One node may lead all six of its shards, and each that could not merge early would put off the leap.
	maxMerges = 7
	// A merge is dear once it has ended or is this old. A leader that has had a hiccup gets its logs back sooner.
	dearAfter = 4 * time.Second
	// deposedPatience is how long a replica that no longer leads keeps a dear merge, in case it does so again.
	deposedPatience = 10 * time.Second
)

// Merges counts those. All of a loop's exchanges share it.
type Merges struct {
	count    int
	stepping int // those of them that take a processor now
}

// ownSpan is the one span of its own stream that a leader has in memory.
type ownSpan struct {
	*regional.Merge
	view disk.View // nil unless steps are under way, during which the core may not read the merge
	// target and epoch are those for which it was begun.
	target, epoch     hlc.Timestamp
	begunAt, wantedAt time.Duration
}

// merging is what a leader knows, in one term, of spans of its own stream.
type merging struct {
	target      hlc.Timestamp
	targetSince time.Duration
	obstacle    hlc.Timestamp // the latest, as in regional.Merge
	// outgrown is the latest target that a merge has fallen short of, for lack of memory.
	outgrown hlc.Timestamp
	// earlyAt is the number of the write at which an early merge next has enough to do, or zero before the first tick.
	earlyAt uint64
}

// early reports whether the merge has yet to be given a target.
func (s *ownSpan) early() bool { return s.target == hlc.Never }

func (s *ownSpan) finished() bool { return s.view == nil && !s.early() }

// continues reports whether the span has been merged, and would take a stream further than a time.
func (s *ownSpan) continues(reached hlc.Timestamp) bool {
	return s != nil && s.finished() && s.Span.After <= reached && reached < s.Span.End
}

// tickMerge keeps in memory the span that a region needs next of this one's stream, and no other.
func (e *Exchange) tickMerge() {
	m := &e.merging
	if target := e.Frontier.Target(); target != m.target {
		m.target = target
		m.targetSince = e.Clock.Elapsed()
	}
	wanted, inUse, silence := false, false, false
	for _, region := range e.region.Others() {
		silence = silence || !e.heard(region)
		if e.awaitsOwnSpan(region) {
			wanted = true
			inUse = inUse || e.own.continues(e.remotes[region].spans.streams[e.region].reached)
		}
	}
	if own := e.own; own != nil {
		if inUse || (wanted && !own.finished()) || (silence && own.early()) {
			own.wantedAt = e.Clock.Elapsed()
		}
		if !e.isWorthKeeping(own) {
			e.dropOwnSpan()
		}
	}
	number := e.Machine.Position(e.region).Number
	if !silence || m.earlyAt == 0 {
		m.earlyAt = number + uint64(e.SpanWrites)
	}
	switch {
	case !e.mayMerge():
	case e.Merges.stepping > 0 && e.Pace.crowded(e.Clock.Elapsed()):
		// All at once would take every processor from the clients, and no span could be sent before the last.
	case wanted:
		if e.Clock.Since(m.targetSince) >= targetSettles && e.Lease.Close(m.target) >= m.target {
			e.mergeTo(m.target)
		}
	case e.own == nil && e.Merges.count == maxMerges-1:
		// An early merge may last as long as a cut, so one place is left for those that a region waits for.
	case number >= m.earlyAt && e.isPlain():
		m.earlyAt = number + 1 + uint64(e.SpanWrites/4)
		e.mergeTo(hlc.Never)
	}
}

// mayMerge reports whether a merge could begin now, or an early one go on.
func (e *Exchange) mayMerge() bool {
	if e.own == nil {
		return e.Merges.count < maxMerges
	}
	return e.own.early() && e.own.view == nil
}

// isPlain reports whether nothing is under way that could change what the region's stream already has.
func (e *Exchange) isPlain() bool {
	return !e.Machine.Reconciling() && !e.Machine.Purging() && !e.Machine.Copying()
}

func (e *Exchange) awaitsOwnSpan(region hlc.Region) bool {
	r := &e.remotes[region]
	theirs := &r.spans.streams[e.region]
	lacksSome := r.flows[e.region].spans.goal != 0 && theirs.reached < theirs.goal
	return lacksSome && e.ships(region) && e.maySpan(region, e.region)
}

// SendsOwnSpan reports whether a region waits for a span that only this leader has, and that is dear.
func (e *Exchange) SendsOwnSpan() bool {
	others := e.region.Others()
	return e.active() && e.hasDearMerge() && (e.awaitsOwnSpan(others[0]) || e.awaitsOwnSpan(others[1]))
}

func (e *Exchange) hasDearMerge() bool {
	return e.own != nil && (e.own.finished() || e.Clock.Since(e.own.begunAt) >= dearAfter)
}

// tickDeposed lets a merge outlast its term. A heal strains the nodes, so that the lead often moves away and back, and to
// merge again each time would strain them more. A merge has only committed writes, so it holds for as long as its epoch.
func (e *Exchange) tickDeposed() {
	worthKeeping := e.hasDearMerge() && e.Clock.Since(e.own.wantedAt) <= deposedPatience
	if !worthKeeping || !e.isPlain() || e.own.epoch != e.Machine.Position(e.region).Epoch {
		e.dropOwnSpan()
	}
}

// isWorthKeeping lets a span outlast a short silence or a change of leader in a region that lacks it.
// It also outlasts its target, as the first link of a chain to the next.
func (e *Exchange) isWorthKeeping(own *ownSpan) bool {
	outdated := own.epoch != e.Machine.Position(e.region).Epoch || (own.early() && !e.isPlain())
	if outdated || e.Machine.Reconciling() || e.Clock.Since(max(own.wantedAt, e.startedAt)) > spanPatience {
		return false
	}
	if own.view != nil {
		return true
	}
	if own.early() {
		retainedAfter, _, _ := e.Machine.Retained(e.region)
		return retainedAfter < own.Reached()
	}
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		unreported := r.term == 0 && e.Clock.Since(e.startedAt) < silentAfter
		if unreported || own.continues(max(r.spans.streams[e.region].reached, r.streams[e.region].Revealed)) {
			return true
		}
	}
	return false
}

// mergeFrom returns where the next span should start: at the hindmost region, whether or not that is to be sent it.
// The other can then relay it there.
func (e *Exchange) mergeFrom() hlc.Timestamp {
	retainedAfter, _, _ := e.Machine.Retained(e.region)
	earliest := max(retainedAfter, e.Machine.Position(e.region).Epoch, e.merging.obstacle)
	after, chained := hlc.Never, false
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if theirs := &r.spans.streams[e.region]; e.awaitsOwnSpan(region) {
			after = min(after, theirs.reached)
			chained = chained || theirs.reached > r.streams[e.region].Revealed
		}
	}
	_, _, size := e.Machine.Retained(e.region)
	// From further back, a span that might not take the whole stream could end before it was of any use.
	// The stream's size is only a guess at that, since many small keys take more memory than their records.
	mayFit := size <= uint64(e.SpanBytes) && e.merging.outgrown != e.merging.target
	if after == hlc.Never || (!chained && mayFit) {
		for _, region := range e.region.Others() {
			after = min(after, e.remotes[region].streams[e.region].Revealed)
		}
	}
	return max(after, earliest)
}

// mergeTo goes on with the early merge if that is of use, and otherwise begins one. The target is Never for an early one.
func (e *Exchange) mergeTo(target hlc.Timestamp) {
	if e.own != nil && target != hlc.Never && !e.mayFinishEarlyMerge(target) {
		e.dropOwnSpan()
	}
	view := e.State.Freeze()
	if e.own == nil {
		merge := e.Machine.BeginMerge(view, e.mergeFrom(), target, e.SpanBytes, min(blockBytes, e.ChunkBytes/2))
		e.own = &ownSpan{Merge: merge, epoch: merge.Span.Epoch, begunAt: e.Clock.Elapsed(), wantedAt: e.Clock.Elapsed()}
		e.Merges.count++
	} else {
		e.Machine.ContinueMerge(e.own.Merge, view, target)
		if target != hlc.Never {
			e.Counters["spans merged early"]++
		}
	}
	e.own.view = view
	e.own.target = target
	e.stepMerge(e.own)
}

// mayFinishEarlyMerge reports whether that has not passed a target, and has the next writes of a region that waits.
func (e *Exchange) mayFinishEarlyMerge(target hlc.Timestamp) bool {
	for _, region := range e.region.Others() {
		reached := e.remotes[region].spans.streams[e.region].reached
		if e.awaitsOwnSpan(region) && e.own.Span.After <= reached && reached < e.own.Reached() {
			return e.own.Reached() <= target
		}
	}
	return false
}

func (e *Exchange) stepMerge(own *ownSpan) {
	ended, stepBytes := false, mergeStepChunks*e.ChunkBytes
	e.Merges.stepping++
	disk.ScanLater(e.State, func() { ended = own.Step(stepBytes) }, func() {
		e.Merges.stepping--
		if e.own == own && !ended {
			e.stepMerge(own)
			return
		}
		own.view.Close()
		own.view = nil
		switch {
		case e.own != own:
			e.Merges.count--
		case own.Obstacle != 0:
			e.Counters["spans not merged"]++
			e.merging.obstacle = own.Obstacle
			e.dropOwnSpan()
		case !own.early():
			e.Counters["spans merged"]++
			if !own.Span.AtTarget {
				e.merging.outgrown = own.target
			}
		case e.Machine.Position(e.region).Number > own.NumberBefore()+uint64(e.LeapWrites):
			// The first target would fall short of it, and the region may be gone for good.
			e.merging.earlyAt = math.MaxUint64
			e.dropOwnSpan()
		}
	})
}

// dropOwnSpan gives up the span in memory. If it is still being merged, the step under way does the rest.
func (e *Exchange) dropOwnSpan() {
	if e.own != nil && e.own.view == nil {
		e.Merges.count--
	}
	e.own = nil
}
