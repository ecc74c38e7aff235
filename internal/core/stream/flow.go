package stream

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	// windowChunks bounds what a region has been sent and has not revealed. A
	// backlog therefore waits on the sender's disk, and all shards drain in step.
	// The window cannot deadlock: the earliest hidden write depends only on
	// earlier ones, which every window has passed. Nor does it count what a
	// region must have before its frontier can leap, or to reach an account after an
	// unclean recovery of the strong log. Both end at a fixed point in the stream, and wait on
	// that region's disk. What has been sent and not yet committed there always counts.
	// How much may be on the link at once is for package peers to say.
	windowChunks = 16
	// resendAfter is how long a region's reports must show nothing of what has had time to reach it.
	resendAfter = 500 * time.Millisecond
)

// WindowBytes returns the size of that window.
func (e *Exchange) WindowBytes() int { return windowChunks * e.ChunkBytes }

// flow is one stream on its way to one region.
type flow struct {
	sent       hlc.Timestamp
	draining   bool // the last batch left more to send
	unrevealed []shipment
	// doubted means that the region has been silent since some of what it lacks was sent. No more is, until that has shown or is known to be lost.
	doubted    bool
	progressAt time.Duration // when the region last received more, or was owed nothing
	revealedAt time.Duration // when it last revealed more, or had nothing left to
	// committingAt is when it last said that more of the stream, in batches or in spans, was on its way into its log.
	committingAt time.Duration
	// pausedUntil is when the Pace allows the next chunk of a backlog.
	pausedUntil time.Duration
	// latest is the last batch or part of a span. The next is not made until it has left.
	latest peers.Shipment
	spans  spanFlow
}

type shipment struct {
	last hlc.Timestamp
	size int
	peers.Shipment
}

func (e *Exchange) acknowledge(f *flow, before, after holding, newLeader bool) {
	now := e.Clock.Elapsed()
	if after.Closed > before.Closed {
		f.progressAt = now
	}
	if after.Revealed > before.Revealed {
		f.revealedAt = now
	}
	f.unrevealed = slices.DeleteFunc(f.unrevealed, func(s shipment) bool { return s.last <= after.taken() })
	if newLeader || after.Fenced != before.Fenced { // a fence has stopped all that was on its way
		e.Peers.Withdraw(f.latest)
		f.rewind(after.Closed, now)
	}
}

// withdrawAll is for the end of a term. On a full link, the next leader's batches would wait behind this one's.
func (e *Exchange) withdrawAll() {
	for _, region := range e.region.Others() {
		for origin := range hlc.Regions {
			e.Peers.Withdraw(e.remotes[region].flows[origin].latest)
		}
	}
}

// rewind goes back to what the region is known to have.
func (f *flow) rewind(closed hlc.Timestamp, now time.Duration) {
	f.sent, f.progressAt, f.doubted = closed, now, false
	f.unrevealed = slices.DeleteFunc(f.unrevealed, func(s shipment) bool { return s.last > closed })
}

// rewindIfLost judges by the report that has just come, since silence says nothing of what a region has.
func (e *Exchange) rewindIfLost(r *remote, origin hlc.Region) {
	f, closed, now := &r.flows[origin], r.streams[origin].Closed, e.Clock.Elapsed()
	next := slices.IndexFunc(f.unrevealed, func(s shipment) bool { return s.last > closed })
	switch {
	case f.sent <= closed:
	case next >= 0 && !e.Peers.Passed(f.unrevealed[next].Shipment):
		f.progressAt = now
	case f.doubted && !r.committing[origin], e.isOverdue(r, origin, f.progressAt):
		if next >= 0 {
			e.Counters["stream windows resent"]++
		}
		f.rewind(closed, now)
	}
}

// isOverdue reports whether a region should by its latest report have shown more of a stream, if nothing was lost.
func (e *Exchange) isOverdue(r *remote, origin hlc.Region, progressAt time.Duration) bool {
	return r.reportedAt-max(progressAt, r.flows[origin].committingAt) > resendAfter+e.Peers.RoundTrip(r.node)
}

func (f *flow) windowUsed() (size int) {
	for _, s := range f.unrevealed {
		size += s.size
	}
	return size
}

// noteBacklogSent takes a chunk that took so long to write.
func (e *Exchange) noteBacklogSent(f *flow, size int, took time.Duration) {
	now := e.Clock.Elapsed()
	e.sentBacklog = true
	f.pausedUntil = now + e.Pace.turn(toSend(size), took, now)
}

// ship sends a region the next part of each stream that it should get from here:
// once a round, or one chunk a tick of a backlog, which leaves room for live traffic.
func (e *Exchange) ship(region hlc.Region, newRound bool) {
	r, now := &e.remotes[region], e.Clock.Elapsed()
	for origin := range hlc.Region(hlc.Regions) {
		theirs, f := r.streams[origin], &r.flows[origin]
		if f.sent <= theirs.Closed {
			f.rewind(theirs.Closed, now)
		}
		retainedAfter, last, _ := e.Machine.Retained(origin)
		if theirs.Revealed >= last {
			f.revealedAt = now
		}
		if origin == e.region && e.Machine.Purging() {
			continue // in its present epoch it would pass for whole, and narrow the gap
		}
		if e.shipSpans(region, origin) {
			continue
		}
		unwanted := origin != e.region && !theirs.wanted
		if unwanted && f.latest.Waits() { // it comes from its origin again
			e.Peers.Withdraw(f.latest)
			f.rewind(theirs.Closed, now)
		}
		if unwanted || f.sent < retainedAfter || !newRound && !f.draining {
			continue
		}
		// A region that has just returned asks for relays only until it has heard their origin too.
		relayed := origin == e.region.Third(region)
		if f.doubted || relayed && e.hasJustReturned(r) && e.heard(origin) && e.isLong(origin, theirs) {
			continue
		}
		if f.latest.Waits() {
			e.sentBacklog = e.sentBacklog || f.draining
			continue
		}
		closed := e.Machine.Position(origin).Closed
		if origin == e.region {
			// Closing time costs the other region a commit, so do it only to show something, or a new epoch.
			if f.sent >= max(last, e.Frontier.Wanted()) && (theirs.Epoch == e.Machine.Position(origin).Epoch || f.sent > theirs.Closed) {
				continue
			}
			closed = e.Lease.Close(max(e.Clock.Now(), e.Frontier.Wanted()))
		}
		// A window that the core itself read from the disk would hold up every request on the node.
		if f.sent < closed && f.windowUsed() < e.WindowBytes() && now >= f.pausedUntil && !e.Machine.Fetching(origin, f.sent, 2*e.ChunkBytes) {
			batch, last := e.Machine.ReadBatch(origin, theirs.Position, f.sent, closed, e.ChunkBytes)
			f.latest = e.sendBulk(r.node, batchMessage, batch.Encode)
			if f.sent, f.draining = batch.Closed, batch.Closed < closed; last != 0 {
				f.unrevealed = append(f.unrevealed, shipment{last, len(batch.Records), f.latest})
			}
			if relayed {
				e.Counters["batches relayed"]++
			}
			if f.draining {
				e.noteBacklogSent(f, len(batch.Records), batch.Closed.Sub(batch.After))
			}
		}
	}
}

// isLong reports whether a region may lack more than a chunk of a stream.
func (e *Exchange) isLong(origin hlc.Region, theirs holding) bool {
	_, last, size := e.Machine.Retained(origin)
	return last > theirs.Closed && size > uint64(e.ChunkBytes)
}
