package stream

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// trimEvery is how often the part of a backlog that is on disk is trimmed. Each time, every replica waits for one read.
const trimEvery = 2 * time.Second

// keepForCopy is how long streams are kept for a region after it last said that it is copying a table. The copy
// is of no use without them, so this outlasts a change of leader there, and the wait for its streams to start again.
const keepForCopy = 10 * time.Second

// trim is the latest that was allowed of one stream.
type trim struct {
	through hlc.Timestamp
	at      time.Duration
}

// Trim returns how much of each stream may be discarded: what every region has
// revealed, and beyond the bound what only a stalled region lacks.
//
// The bound never costs this region a write of its own that no other has. Both others would
// have to copy its table to get that write, and it could not start afresh from theirs. So in a long cut
// its stream grows until the disk is full, and the node then refuses writes.
func (e *Exchange) Trim() (through hlc.Vector) {
	// A copy can start afresh only if the streams reach back to its source's checkpoint, which is some time on its way.
	if !e.active() || e.repair.wanted {
		return through
	}
	for origin := range hlc.Region(hlc.Regions) {
		through[origin] = e.Machine.Position(origin).Revealed
		if origin == e.region {
			through[origin] = min(through[origin], e.exported())
		}
		stalledAt := through[origin]
		for _, region := range e.region.Others() {
			r := &e.remotes[region]
			needed := e.revealedIn(r, origin)
			copying := e.Clock.Elapsed() < r.keepUntil
			if !copying && e.Clock.Waited(max(e.startedAt, r.flows[origin].revealedAt)) > e.stalledAfter(region) {
				stalledAt = min(stalledAt, needed)
			} else {
				through[origin] = min(through[origin], needed)
			}
		}
		// This reads what it passes, so it must not go beyond what will be trimmed.
		if stalledAt < through[origin] {
			through[origin] = max(stalledAt, e.Machine.TrimPoint(origin, e.bound(), through[origin]))
		}
		through[origin] = e.paceTrim(origin, through[origin])
	}
	return through
}

// bound returns how much of a stream is kept for a stalled region. A backlog costs that region's clients less than a copy
// of the shard does, so there is no bound while the disks have room.
func (e *Exchange) bound() uint64 {
	if e.DiskRoomy() && e.Room() == peers.Ample {
		return math.MaxUint64
	}
	return uint64(e.BacklogBytes)
}

// revealedIn returns how far a region has revealed an origin's stream, as that is here.
func (e *Exchange) revealedIn(r *remote, origin hlc.Region) hlc.Timestamp {
	if e.disowns(r) {
		return 0
	}
	return r.streams[origin].Revealed
}

const usualStall = 2 * time.Second

// stalledAfter is how long a region may reveal nothing before the bound applies to it. One with a machine that lags may
// need that machine for an election and for each commit, and a copy of the table would only cost it more of them.
func (e *Exchange) stalledAfter(region hlc.Region) time.Duration {
	const slowTrip, longestTrip, trips = 250 * time.Millisecond, 4 * time.Second, 8
	var slowest time.Duration
	for _, id := range e.Peers.Neighbours() {
		if e.Cluster.Nodes[id].Region == region && e.Peers.Alive(id) && !e.Peers.Hung(id) {
			slowest = max(slowest, e.Peers.DurableTrip(id))
		}
	}
	if slowest < slowTrip {
		return usualStall
	}
	return usualStall + trips*min(slowest, longestTrip)
}

// lags reports whether a region has a machine that lags, and so may need as long for each commit.
func (e *Exchange) lags(region hlc.Region) bool { return e.stalledAfter(region) > usualStall }

// exported returns how far some other region has revealed this one's stream.
func (e *Exchange) exported() (through hlc.Timestamp) {
	if e.Machine.Reconciling() {
		return 0 // it may have other writes for the same times, and these are needed to tell
	}
	for _, region := range e.region.Others() {
		through = max(through, e.revealedIn(&e.remotes[region], e.region))
	}
	return through
}

func (e *Exchange) paceTrim(origin hlc.Region, through hlc.Timestamp) hlc.Timestamp {
	last := &e.trims[origin]
	_, _, size := e.Machine.Retained(origin)
	long := size > uint64(windowChunks*e.ChunkBytes) && size <= e.bound()
	if long && !e.Machine.InMemory(origin, through) && e.Clock.Since(last.at) < trimEvery {
		return min(through, last.through)
	}
	*last = trim{through, e.Clock.Elapsed()}
	return through
}
