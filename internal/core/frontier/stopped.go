package frontier

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The frontier is the least over all shards, so one shard that has stopped in this region would hold up
// every request on the others that needs another region's later writes. Aggregators therefore leave
// such a shard out while the others flow, as far as some request needs, and until it has caught up again.
//
// That is safe because no replica takes the frontier's word for its own shard: it answers a token only
// if it has itself received all that the token may name. But PARTIAL cuts a token down, and does without the shards that
// seem to have stopped. So of a region that is split, only one side passes the other's shards (peers.MayPassShards).
//
// A shard that has stopped only in the origin is left out only on an operator's word (topology.Release). Any of its keys may have a write that only the stopped
// machines hold, so it would have to refuse here everyone who had seen the origin's later writes, and it
// would go on refusing for as long as the origin stayed away. The word accepts that price, so it is then left out whether or not a request needs it.
const (
	// stoppedAfter outlasts a change of leader, and the differences between shards when a cut begins or ends.
	stoppedAfter = 1500 * time.Millisecond
	// returnGrace is for a region that is back from an outage or a cut, whose shards recover one after another.
	returnGrace = 4 * time.Second
	// flowTimeout is longer than the time between reports from a node that rests.
	flowTimeout = 750 * time.Millisecond
	// rejoinWithin is how near to the frontier a stopped shard must come before it counts again.
	rejoinWithin = 200 * time.Millisecond
)

// Origins is a set of regions.
type Origins uint8

// With returns the set with a region added.
func (o Origins) With(region hlc.Region) Origins { return o | 1<<region }

// Has reports whether a region is in the set.
func (o Origins) Has(region hlc.Region) bool { return o&(1<<region) != 0 }

// flows is what an aggregator knows of one origin's streams.
type flows struct {
	// flowing is the spell in which some of them have flowed.
	flowing spell
	shards  []flow
}

// spell is the latest stretch of time in which something has kept happening without a lapse.
type spell struct{ since, latestAt time.Duration }

func (s *spell) extend(now time.Duration) {
	if now-s.latestAt > flowTimeout {
		s.since = now
	}
	s.latestAt = now
}

// outlasts reports whether the spell is past its beginning, and has gone on for stoppedAfter beyond a moment.
func (s *spell) outlasts(moment time.Duration) bool {
	return s.latestAt-s.since > returnGrace && s.latestAt-moment > stoppedAfter
}

type flow struct {
	at      time.Duration // when the shard was last known to work here
	stopped bool
}

// NoteFlowing takes the origins from which a shard that this node holds is receiving. Only its leader names any.
func (t *Tracker) NoteFlowing(shard topology.ShardID, origins Origins) {
	t.flowing[shard] = origins
	t.hearFlowing(shard, origins)
}

func (t *Tracker) hearFlowing(shard topology.ShardID, origins Origins) {
	now := t.clock.Elapsed()
	for _, origin := range t.region.Others() {
		f := &t.flows[origin]
		if origins.Has(origin) {
			f.flowing.extend(now)
		}
		if origins.Has(origin) || origins.Has(t.region) {
			f.shards[shard].at = now
		}
	}
}

// findStopped decides which shards to leave out. Only an aggregator hears of them all.
func (t *Tracker) findStopped(aggregating bool) {
	mayPass := aggregating && t.peers.MayPassShards()
	for _, origin := range t.region.Others() {
		f := &t.flows[origin]
		if !aggregating {
			f.flowing.since = t.clock.Elapsed()
		}
		for shard := range f.shards {
			one := &f.shards[shard]
			// When a whole region goes, no shard is left to flow for so much longer than the rest.
			silent := f.flowing.outlasts(one.at)
			closed := t.shards[shard][origin]
			trailing := closed.Add(rejoinWithin) < t.frontier[origin]
			stopped := aggregating && t.released(shard, origin) || mayPass && (silent || one.stopped && trailing)
			t.stale = t.stale || stopped != one.stopped
			one.stopped = stopped
		}
	}
}

// Need says that a request waits for a region's writes up to a time: for this region's
// to reach another, or for another's to show here.
func (t *Tracker) Need(origin hlc.Region, through hlc.Timestamp) {
	if through > t.needed[origin] {
		t.needed[origin] = through
		t.stale = true
	}
}

// Await is Includes for a request that will wait if the answer is no.
func (t *Tracker) Await(past hlc.Vector) (included bool) {
	if t.Includes(past) {
		return true
	}
	for _, origin := range t.region.Others() {
		t.Need(origin, past[origin])
	}
	return false
}

func (t *Tracker) released(shard int, origin hlc.Region) bool {
	return t.shards[shard][origin] < t.cluster.ShardReleasedAt(topology.ShardID(shard), origin)
}

// allows returns how far a shard lets the frontier go in an origin's writes.
func (t *Tracker) allows(shard int, origin hlc.Region) hlc.Timestamp {
	closed := t.shards[shard][origin]
	switch {
	case !t.flows[origin].shards[shard].stopped:
		return closed
	// The map keeps a release that has ended, and a node that has not heard of the shard since it started cannot tell that it has.
	case closed != 0 && t.released(shard, origin):
		return hlc.Never
	}
	return max(closed, t.needed[origin])
}

// least returns, for each origin, the least time that the shards allow. If all have stopped, none is passed.
func (t *Tracker) least() (least hlc.Vector) {
	for _, origin := range t.region.Others() {
		received, allowed, anyFlows := hlc.Never, hlc.Never, false
		for shard, closed := range t.shards {
			received, allowed = min(received, closed[origin]), min(allowed, t.allows(shard, origin))
			anyFlows = anyFlows || !t.flows[origin].shards[shard].stopped
		}
		if least[origin] = received; anyFlows {
			least[origin] = allowed
		}
	}
	return least
}
