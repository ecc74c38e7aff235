// Package frontier owns what a node knows of its whole region: the frontier,
// which is for each other region the time up to which every shard here has
// committed that region's writes. It leaves out a shard that has stopped (stopped.go).
//
// Everything here moves only one way and is true whoever says it, so messages may be
// lost, repeated or reordered. Nodes report their shards to a few aggregators,
// which tell the region, and tell the other regions for the sake of the barrier.
package frontier

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

const (
	aggregatorCount = 3
	// refreshEvery repeats news that has not changed, in case it was lost.
	refreshEvery = 200 * time.Millisecond
)

// Tracker is one node's knowledge, or one lane's (board.go).
type Tracker struct {
	cluster *topology.Map
	peers   *peers.Peers
	clock   *hlc.Clock
	region  hlc.Region
	members []topology.NodeID // of the region

	news
	shards []hlc.Vector // the best closed timestamps heard of, for each
	held   []topology.ShardID
	stale  bool // shards has changed since the frontier was computed
	// complete is the least of shards, but for those that have stopped. The frontier is the same, except in a drain.
	complete hlc.Vector
	drains   [hlc.Regions]drain
	flows    [hlc.Regions]flows
	flowing  []Origins // for each shard that this node holds
	ends     []Ends    // likewise
	leaps    leaps

	strodeAt  time.Duration // when strides last grew
	absentAt  time.Duration // when absences last grew
	hopefulAt time.Duration // when a leap was last not needed, getting nearer, or cut off
	forgone   hlc.Vector    // a leap that is no longer waited for

	// exportGoal is what was wanted at exportSetAt, and was not yet abroad.
	exportGoal  hlc.Timestamp
	exportSetAt time.Duration

	told                news
	shardsNews          bool
	toldAt, refreshedAt time.Duration
	// drainNews means that a drain has got further since toldAllAbroadAt.
	drainNews       bool
	toldAllAbroadAt time.Duration
	pace            pace

	seat seat
}

// news is what nodes tell each other.
type news struct {
	frontier hlc.Vector
	// wanted is, for each region, the time up to which its streams should close.
	wanted hlc.Vector
	// abroad is, for each region, the furthest that another's frontier is said to have come in its writes.
	abroad hlc.Vector
	// needed is, for each region, the latest of its writes for which a request has waited, here or abroad.
	needed hlc.Vector
	// leap is a past that the frontier may reach only in one move, and strides counts the progress towards it (copied.go).
	leap    hlc.Vector
	strides uint64
	// absences counts the times that a shard has said that the leap waits for machines which are away.
	absences uint64
	aim      aim
}

// New returns a tracker that knows nothing yet.
func New(cluster *topology.Map, others *peers.Peers, clock *hlc.Clock) *Tracker {
	region := cluster.Nodes[others.Self()].Region
	t := &Tracker{cluster: cluster, peers: others, clock: clock, region: region}
	t.shards = make([]hlc.Vector, len(cluster.Shards))
	t.flowing = make([]Origins, len(cluster.Shards))
	t.ends = make([]Ends, len(cluster.Shards))
	t.leaps.reaches = make([]reach, len(cluster.Shards))
	for origin := range t.flows {
		t.flows[origin].shards = make([]flow, len(cluster.Shards))
	}
	return t
}

// FollowMap must be called at the start, and whenever the map has changed.
func (t *Tracker) FollowMap() {
	t.members, t.held = t.cluster.NodesIn(t.region), t.cluster.Held(t.peers.Self())
	// Aggregators come from the front, and only one that holds a shard talks to the other regions.
	holders := slices.DeleteFunc(slices.Clone(t.members), func(id topology.NodeID) bool { return len(t.cluster.Held(id)) == 0 })
	t.members = append(holders, slices.DeleteFunc(t.members, func(id topology.NodeID) bool { return slices.Contains(holders, id) })...)
}

// Frontier returns the region's frontier. Its local entry is zero.
func (t *Tracker) Frontier() hlc.Vector {
	if t.stale && !t.seat.listens {
		t.complete, t.stale = t.least(), false
		if next := t.frontier.Join(t.inStep(t.complete)); t.mayMoveTo(next) {
			t.frontier = next
		}
	}
	return t.frontier
}

// Includes reports whether the region has all the other regions' writes in a past.
func (t *Tracker) Includes(past hlc.Vector) bool { return past.Without(t.region).Within(t.Frontier()) }

// Learn takes word that the region has all of a past.
func (t *Tracker) Learn(past hlc.Vector) { t.frontier = t.frontier.Join(past.Without(t.region)) }

// Abroad returns, for each region, the time up to which some other has all of its writes.
func (t *Tracker) Abroad() hlc.Vector { return t.abroad.Join(t.Frontier()) }

// Exporting reports whether this region's writes are reaching another in the usual time.
func (t *Tracker) Exporting() bool {
	const usually = 400 * time.Millisecond
	return t.exportGoal <= t.abroad[t.region] || t.clock.Since(t.exportSetAt) < usually
}

// HeldBack reports whether this region's writes have stopped showing in any other, as when one of its shards has stopped.
func (t *Tracker) HeldBack() bool {
	return t.exportGoal > t.abroad[t.region] && t.clock.Since(t.exportSetAt) > stoppedAfter
}

// Wanted returns the time up to which this region's streams should close. It
// follows the latest write, so an idle cluster commits nothing.
func (t *Tracker) Wanted() hlc.Timestamp { return t.wanted[t.region] }

// WantedOf is Wanted for any region, as far as this node has heard.
func (t *Tracker) WantedOf(region hlc.Region) hlc.Timestamp { return t.wanted[region] }

// Want asks that a region's streams close up to a time, though it may have no write so late.
func (t *Tracker) Want(region hlc.Region, through hlc.Timestamp) {
	t.wanted[region] = max(t.wanted[region], through)
}

// Behind returns how far the frontier trails the latest write known of in another region.
func (t *Tracker) Behind(other hlc.Region) time.Duration {
	if t.Frontier()[other] == 0 {
		return 0
	}
	return max(0, t.wanted[other].Sub(t.frontier[other]))
}

// Note takes a shard's committed closed timestamps, and the latest write that it shows.
func (t *Tracker) Note(shard topology.ShardID, closed hlc.Vector, latest hlc.Timestamp) {
	t.Want(t.region, latest)
	if t.raise(shard, closed) {
		t.shardsNews = true
	}
}

func (t *Tracker) raise(shard topology.ShardID, closed hlc.Vector) bool {
	closed = closed.Without(t.region)
	if closed.Within(t.shards[shard]) {
		return false
	}
	var advanced Origins
	for _, origin := range t.region.Others() {
		if closed[origin] > t.shards[shard][origin] {
			advanced = advanced.With(origin)
		}
	}
	t.hearFlowing(shard, advanced)
	t.shards[shard], t.stale = t.shards[shard].Join(closed), true
	return true
}

// Untold reports whether there is news for the next Tick.
func (t *Tracker) Untold() bool {
	t.Frontier()
	return t.shardsNews || t.news != t.told
}

// Tick passes on what has changed.
func (t *Tracker) Tick() {
	if t.exportGoal <= t.abroad[t.region] {
		t.exportGoal, t.exportSetAt = t.Wanted(), t.clock.Elapsed()
	}
	invariant.Check(5, t.told.frontier.Within(t.frontier), "a node's frontier went back")
	if t.seat.listens {
		t.told = t.news
		t.shardsNews = false
		return
	}
	t.tickLeap()
	if !t.seat.listens {
		t.findLeap()
	}
	draining := t.tickDrains() || t.leaps.ready != 0
	refresh := t.peers.Beat(refreshEvery) != t.refreshedAt
	// A drain's news goes to all the aggregators abroad. Once a round, that would take much of a thin link from the drain itself.
	t.drainNews = draining && (t.drainNews || t.Untold())
	toAllAbroad := refresh || t.drainNews && t.clock.Since(t.toldAllAbroadAt) >= drainNewsEvery
	if !t.Untold() && !toAllAbroad {
		return
	}
	aggregators := t.choose(t.members)
	place := slices.Index(aggregators, t.peers.Self())
	aggregating := place >= 0
	if refresh {
		t.findStopped(aggregating)
	}
	if !t.due(aggregating) && !toAllAbroad {
		return
	}
	if toAllAbroad {
		t.drainNews, t.toldAllAbroadAt = false, t.clock.Elapsed()
	}
	sharing := aggregating && !refresh && t.sharesOut(aggregators)
	for index, member := range t.members {
		isAggregator := slices.Contains(aggregators, member)
		if member != t.peers.Self() && (isAggregator || aggregating && (!sharing || index%aggregatorCount == place)) {
			t.tell(member, isAggregator)
		}
	}
	for _, other := range t.region.Others() {
		changed := t.frontier[other] != t.told.frontier[other] || t.wanted[other] != t.told.wanted[other] ||
			t.needed[t.region] != t.told.needed[t.region]
		if aggregating && toAllAbroad {
			for _, id := range t.chooseAbroad(other) {
				t.tell(id, false)
			}
		} else if aggregating && changed {
			// Each aggregator has a partner of its own, so no one slow machine or link delays the news.
			if there := t.chooseAbroad(other); len(there) > 0 {
				t.tell(there[place%len(there)], false)
			}
		}
	}
	t.told, t.shardsNews, t.toldAt, t.refreshedAt = t.news, false, t.clock.Elapsed(), t.peers.Beat(refreshEvery)
}

// choose returns the first few nodes that are fit, or failing that any.
func (t *Tracker) choose(candidates []topology.NodeID) []topology.NodeID {
	chosen := make([]topology.NodeID, 0, aggregatorCount)
	for _, wantFit := range [...]bool{true, false} {
		for _, id := range candidates {
			if len(chosen) < aggregatorCount && wantFit == (t.peers.Health(id) != peers.Unwell) {
				chosen = append(chosen, id)
			}
		}
	}
	return chosen
}

// chooseAbroad returns the nodes of another region that this one may tell.
func (t *Tracker) chooseAbroad(region hlc.Region) []topology.NodeID {
	var there []topology.NodeID
	for _, id := range t.peers.Neighbours() {
		if t.cluster.Nodes[id].Region == region {
			there = append(there, id)
		}
	}
	return t.choose(there)
}

func (t *Tracker) tell(to topology.NodeID, withShards bool) {
	t.peers.Send(to, peers.Address{Channel: peers.Frontier}, func(w *wire.Writer) {
		w.Vector(t.frontier)
		w.Vector(t.wanted)
		w.Vector(t.abroad)
		w.Vector(t.needed)
		w.Vector(t.leap)
		w.Uint(t.strides)
		w.Uint(t.absences)
		if t.peers.Near(to) {
			w.Vector(hlc.Vector{t.drains[0].matched, t.drains[1].matched, t.drains[2].matched})
		} else {
			w.Vector(t.received())
		}
		if withShards {
			for _, shard := range t.held {
				w.Uint(uint64(shard))
				w.Vector(t.shards[shard])
				w.Byte(byte(t.flowing[shard]))
			}
		}
		t.encodeSpans(w, withShards)
	})
}

// Receive takes another node's news.
func (t *Tracker) Receive(from topology.NodeID, body []byte) error {
	r := wire.NewReader(body)
	theirs := news{frontier: r.Vector(), wanted: r.Vector(), abroad: r.Vector(), needed: r.Vector(), leap: r.Vector(), strides: r.Uint(), absences: r.Uint()}
	matched := r.Vector()
	if origin := t.cluster.Nodes[from].Region; origin != t.region {
		t.abroad = t.abroad.Join(theirs.frontier)
		t.Need(origin, theirs.needed[origin])
		t.Want(origin, theirs.wanted[origin])
		t.Want(t.region, theirs.wanted[t.region])
		t.match(t.region.Third(origin), matched)
		if r.More() && r.Uint() == uint64(len(t.shards)) {
			return t.receiveSpans(r, false)
		}
		return r.Err()
	}
	for _, origin := range t.region.Others() {
		t.match(origin, matched)
	}
	t.join(theirs)
	for r.More() {
		shard := r.Uint()
		if shard == uint64(len(t.shards)) {
			return t.receiveSpans(r, true)
		}
		closed, flowing := r.Vector(), Origins(r.Byte())
		if shard >= uint64(len(t.shards)) {
			return wire.ErrMalformed
		}
		t.raise(topology.ShardID(shard), closed)
		t.hearFlowing(topology.ShardID(shard), flowing)
		if flowing.Has(t.region) { // this is its leader, who names any spans further on
			t.leaps.reaches[shard] = reach{}
		}
	}
	return r.Err()
}

// join takes the news of another node of this region, or of another lane.
func (t *Tracker) join(theirs news) {
	for origin, through := range theirs.needed {
		t.Need(hlc.Region(origin), through)
	}
	t.LeapTo(theirs.leap)
	t.hearStrides(theirs.strides)
	t.hearAbsences(theirs.absences)
	t.joinAim(theirs.aim)
	t.frontier, t.wanted, t.abroad = t.frontier.Join(theirs.frontier), t.wanted.Join(theirs.wanted), t.abroad.Join(theirs.abroad)
}
