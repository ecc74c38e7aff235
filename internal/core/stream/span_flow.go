package stream

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/span"
)

// This file is the sender's side of spans. regional/spans.go has the rules.
//
// Batches alone always get a region there in the end. A stream's batches rest while its spans are being merged and
// sent, since replaying them is the work that spans save. They go on as soon as that stops for any reason.
// A region that is only slow has not stopped. Nor are spans given up for good, since a region leaps only when all of its
// streams can, and batches alone may never gain on the load.
const (
	// leapGrace is how long batches go on resting once a region has all of a stream's spans, for the other shards' sake.
	leapGrace = 2 * time.Second
	// spanPatience is how long a region may take none of a span that is ready, before it is sent batches instead.
	spanPatience = 5 * time.Second
	// mostSetbacks is likewise how often it may lose what it had of a span, as it does if the checksum is wrong.
	mostSetbacks = 2
	// Spans that have been given up are tried again after a pause, which doubles each time for one goal, so that batches
	// get most of the time if spans never work. The first is short enough for the merge to be kept.
	firstSpanPause, longestSpanPause = 2 * time.Second, time.Minute
)

// spanFlow is one stream's spans on their way to one region.
type spanFlow struct {
	// goal is the region's, if the stream is going there by spans, and forgone one for which that has been given up.
	goal, forgone hlc.Timestamp
	// That was at forgoneAt, and lasts for the pause.
	forgoneAt, pause time.Duration
	// hopefulAt is when the region last took more, or had nothing ready for it yet and was not heldUpByThird.
	hopefulAt time.Duration
	setbacks  int
	// impatient means that batches have stopped resting for a copy, until the goal changes.
	impatient bool

	id          uint64
	sent, taken int // blocks
	inFlight    []spanShipment
	progressAt  time.Duration // when the region last took more, or the flow went back
	repeating   bool          // it went back, and the region has taken nothing since
	carriedAt   time.Duration // when the link was last carrying the part that the region needs next, for the first time
	reading     bool          // blocks to relay are on their way from the disk
}

type spanShipment struct {
	endBlock, size int
	peers.Shipment
}

// forgo leaves the stream to its batches for a while.
func (f *spanFlow) forgo(now time.Duration) {
	if f.forgone != f.goal {
		f.pause = 0
	}
	f.forgone, f.forgoneAt = f.goal, now
	f.pause = min(max(2*f.pause, firstSpanPause), longestSpanPause)
}

func (f *spanFlow) forgoes(goal hlc.Timestamp, now time.Duration) bool {
	return goal == f.forgone && now-f.forgoneAt < f.pause
}

// shipSpans sends a region the next part of a stream's spans, and reports whether its batches should rest.
func (e *Exchange) shipSpans(region, origin hlc.Region) (resting bool) {
	r, now := &e.remotes[region], e.Clock.Elapsed()
	theirs, f := &r.spans.streams[origin], &r.flows[origin].spans
	if theirs.goal == 0 || f.forgoes(theirs.goal, now) || !e.maySpan(region, origin) {
		f.goal = 0
		return e.expectsTarget(r) // it asks for relays too, until it has heard the third region
	}
	if f.goal != theirs.goal {
		f.goal = theirs.goal
		f.setbacks = 0
		f.impatient = false
		f.hopefulAt = now
	}
	if theirs.reached >= theirs.goal {
		// By batches the quicker of two regions would show what the slower lacks, and stop the strong requests there.
		// A region whose machines lag is not waited for, since the sender's own strong requests would wait as long.
		third := e.region.Third(region)
		if origin == e.region && e.awaitsOwnSpan(third) && !e.isSlowWithOwnSpan(third) {
			f.hopefulAt = now
			r.flows[origin].revealedAt = now
		}
		return e.restsForCopy(r, origin) || now-f.hopefulAt < leapGrace
	}
	patience := spanPatience + e.stalledAfter(region)
	hopeless := now-max(f.hopefulAt, f.carriedAt, r.flows[origin].committingAt) > patience || f.setbacks > mostSetbacks
	if hopeless || origin == e.region && e.chainCrawls(region) {
		e.Counters["spans given up"]++
		f.forgo(now)
		return false
	}
	if now-f.hopefulAt <= patience {
		r.flows[origin].revealedAt = now // it has not stalled, and so must not lose its backlog
	}
	if origin == e.region {
		e.shipOwnSpan(region)
	} else {
		e.relaySpan(r, origin)
	}
	return true
}

// isSlowWithOwnSpan reports whether a region that awaits this one's span is too slow for the other to wait on it.
func (e *Exchange) isSlowWithOwnSpan(region hlc.Region) bool {
	return e.lags(region) || e.Clock.Since(e.remotes[region].flows[e.region].spans.hopefulAt) > spanPatience
}

// restsForCopy reports whether batches would overtake a stream's whole spans, while their region gets nearer to the leap
// that follows a copy. Batches count as getting nearer too, so once they have gone on they do not rest for that again.
func (e *Exchange) restsForCopy(r *remote, origin hlc.Region) bool {
	theirs, f := &r.streams[origin], &r.flows[origin].spans
	if theirs.needed <= theirs.Closed { // the window holds them back
		return false
	}
	f.impatient = f.impatient || !r.wantsCopy
	return !f.impatient
}

// expectsTarget reports whether a region has just come back, so far behind that it is about to ask for spans.
func (e *Exchange) expectsTarget(r *remote) bool {
	if !e.hasJustReturned(r) || r.reconciling() {
		return false
	}
	return e.isFarBehind(r.streams[e.region].Position, e.Machine.Position(e.region), e.Machine.LastWrite(e.region))
}

// maySpan reports whether a stream should go to a region by spans, given that the region would take them.
func (e *Exchange) maySpan(region, origin hlc.Region) bool {
	r := &e.remotes[region]
	theirs, f := &r.spans.streams[origin], &r.flows[origin]
	if origin != e.region {
		_, end := e.Machine.Relayable(origin)
		return r.streams[origin].wanted && theirs.goal == end
	}
	own := e.Machine.Position(origin)
	retainedAfter, _, _ := e.Machine.Retained(origin)
	plain := !e.Machine.Reconciling() && r.streams[origin].Epoch == own.Epoch
	mergeable := theirs.reached >= max(retainedAfter, own.Epoch, e.merging.obstacle)
	// The region can leap only with the third one's stream too.
	third := e.region.Third(region)
	possible := theirs.goal == e.merging.target && (e.heard(third) || r.streams[third].Closed >= theirs.goal)
	begun := f.spans.goal != 0 || theirs.reached > r.streams[origin].Closed
	// The switch must replay whatever has come in batches, so even a fairly short backlog is worth merging.
	long := f.draining || own.Number > r.streams[origin].Number+uint64(e.SpanWrites/4) || heldShort(own, r.streams[origin].Position, theirs.goal)
	return plain && mergeable && possible && (begun || long)
}

// nextBlock returns the block of a span that a region should be sent next, if its window has room for one.
func (e *Exchange) nextBlock(r *remote, offered *regional.Span) (block int, due bool) {
	theirs, f, now := &r.spans.streams[offered.Origin], &r.flows[offered.Origin].spans, e.Clock.Elapsed()
	taken := 0
	if theirs.arriving == offered.ID {
		taken = min(theirs.blocks, offered.Blocks)
	}
	if f.id != offered.ID || taken > f.taken {
		f.hopefulAt = now
		f.progressAt = now
		f.repeating = false
	}
	if f.id == offered.ID && taken < f.taken {
		f.setbacks++
	}
	f.taken = taken
	f.inFlight = slices.DeleteFunc(f.inFlight, func(s spanShipment) bool { return taken > 0 && s.endBlock <= taken })
	if len(f.inFlight) > 0 && !e.Peers.Passed(f.inFlight[0].Shipment) {
		if f.progressAt = now; !f.repeating {
			f.carriedAt = now
		}
	}
	lost := len(f.inFlight) > 0 && e.isOverdue(r, offered.Origin, f.progressAt)
	if lost {
		f.repeating = true
		e.Counters["span windows resent"]++
	}
	if f.id != offered.ID || lost || len(f.inFlight) == 0 {
		f.id = offered.ID
		f.sent = taken
		f.inFlight = nil
		f.progressAt = now
	}
	windowUsed := 0
	for _, shipped := range f.inFlight {
		windowUsed += shipped.size
	}
	waits := r.flows[offered.Origin].latest.Waits()
	if e.sentBacklog = e.sentBacklog || waits; waits || now < r.flows[offered.Origin].pausedUntil {
		return f.sent, false
	}
	// A span with no blocks is sent as one empty part.
	return f.sent, len(f.inFlight) == 0 || (f.sent < offered.Blocks && windowUsed < e.spanWindow(offered, taken))
}

// spanWindow opens slowly on a busy lane. The receiver is likely to be as busy, and must check all that all its shards are sent.
func (e *Exchange) spanWindow(offered *regional.Span, takenBlocks int) int {
	const firstChunks, growthDivisor = 2, 4
	if !e.Pace.crowded(e.Clock.Elapsed()) {
		return e.WindowBytes()
	}
	takenBytes := offered.Bytes / max(1, offered.Blocks) * takenBlocks
	return min(firstChunks*e.ChunkBytes+takenBytes/growthDivisor, e.WindowBytes())
}

// sendSpanPart sends about a chunk of the blocks that nextBlock has asked for.
func (e *Exchange) sendSpanPart(r *remote, offered regional.Span, blocks [][]byte) {
	f := &r.flows[offered.Origin].spans
	count, size := 0, 0
	for ; count < len(blocks) && size < e.ChunkBytes; count++ {
		size += len(blocks[count])
	}
	part := regional.SpanPart{Span: offered, Fenced: r.streams[offered.Origin].Fenced, First: f.sent}
	part.Content = blocks[:count]
	f.sent += count
	shipped := e.sendBulk(r.node, spanMessage, part.Encode)
	r.flows[offered.Origin].latest = shipped
	f.inFlight = append(f.inFlight, spanShipment{f.sent, size, shipped})
	e.noteBacklogSent(&r.flows[offered.Origin], size, part.Took())
}

// chainCrawls reports whether batches would be quicker than the chain that a region is being sent. Each link is merged only
// once the last has been committed there, which a log that lags can afford only if a link brings as much as a window of batches.
func (e *Exchange) chainCrawls(region hlc.Region) bool {
	if !e.own.continues(e.remotes[region].spans.streams[e.region].reached) || e.own.Span.AtTarget {
		return false
	}
	return e.own.Span.Bytes < windowChunks*e.ChunkBytes && e.lags(region)
}

// heldUpByThird reports whether a region's next span cannot be merged, while the memory for that is kept for a third that lags.
func (e *Exchange) heldUpByThird(region hlc.Region) bool {
	third := e.region.Third(region)
	noMemory := e.own == nil && !e.mayMerge() || e.own != nil && e.own.finished()
	return noMemory && e.awaitsOwnSpan(third) && e.isSlowWithOwnSpan(third) && !e.lags(region)
}

func (e *Exchange) shipOwnSpan(region hlc.Region) {
	r := &e.remotes[region]
	if !e.own.continues(r.spans.streams[e.region].reached) {
		if !e.heldUpByThird(region) {
			r.flows[e.region].spans.hopefulAt = e.Clock.Elapsed()
		}
		return
	}
	const mostParts = 4 // since a busy core's ticks may be tens of milliseconds apart
	for range mostParts {
		block, due := e.nextBlock(r, &e.own.Span)
		if !due {
			return
		}
		e.sendSpanPart(r, e.own.Span, e.own.Content[block:])
	}
}

func (e *Exchange) relaySpan(r *remote, origin hlc.Region) {
	kept, rows := e.Machine.SpanToRelay(origin, r.spans.streams[origin].reached)
	if rows == nil || r.flows[origin].spans.reading {
		return
	}
	if block, due := e.nextBlock(r, &kept); due {
		e.relayFrom(r, kept, rows, block)
	}
}

func (e *Exchange) relayFrom(r *remote, kept regional.Span, rows *span.Rows, block int) {
	f, term, fenced := &r.flows[kept.Origin].spans, e.term, r.streams[kept.Origin].Fenced
	f.reading = true
	rows.ReadLater(e.State, block, e.ChunkBytes, func(blocks [][]byte) {
		if e.closed || e.term != term {
			return
		}
		f.reading = false
		// A part must not pass a fence that came after it was chosen.
		if r.streams[kept.Origin].Fenced == fenced {
			e.Counters["span parts relayed"]++
			e.sendSpanPart(r, kept, blocks)
		}
	})
}
