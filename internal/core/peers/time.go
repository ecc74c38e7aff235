package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file keeps the cluster's time, which timestamps follow and by which lifetimes run. A leap in it would end
// lifetimes early, in every region and for good. So:
//
//  1. It runs by the monotonic clock. A node that is sure of it lets no wall clock move it, but for a slow slew.
//  2. A process starts unsure, with a lower bound from its disk. It takes the time from any peer that is sure.
//  3. Only if there is none do wall clocks say how long the cluster was down, and only a majority of a shard's holders.
//     What they had gained before the outage does not count, nor what a machine that has not rebooted knows to be too much.
//     A node whose disk is empty or old cannot tell that. So all say what they recall, and none goes beyond most of those.
//  4. Until then timestamps follow the lower bound, and lifetimes count from an upper one (hlc.Reading).
//  5. If timestamps get far ahead all the same, it follows them. Otherwise nothing would expire until it caught up.

const (
	// sureWithin is how close the bounds must be for a node to be sure. Any working link has a shorter round trip.
	sureWithin = 400 * time.Millisecond
	// surePeerPatience is how long a majority of new processes waits to hear from one that has kept the time.
	surePeerPatience = 2 * time.Second
	// slewDivisor gives NTP's greatest rate, of 0.05%. That makes up for any working oscillator's drift.
	slewDivisor = 2000
	// longestLead is further than a change of leader puts timestamps ahead.
	longestLead = 500 * time.Millisecond
)

// offset is what a clock reads, in microseconds since 1970, less this node's monotonic clock.
type offset int64

func offsetOf(reads hlc.Timestamp, now time.Duration) offset { return offset(reads) - micros(now) }

func micros(d time.Duration) offset { return offset(d.Microseconds()) }

func (o offset) at(now time.Duration) hlc.Timestamp { return hlc.Timestamp(max(0, o+micros(now))) }

// bounds is what is known of another clock. It was read at some moment in a round trip, so a difference which that
// can explain says nothing about either clock.
type bounds struct {
	low, high offset
	known     bool
}

func boundsOf(reads hlc.Timestamp, now, roundTrip time.Duration) bounds {
	low := offsetOf(reads, now)
	return bounds{low, low + micros(max(0, roundTrip)), true}
}

func (b bounds) clamp(o offset) offset { return min(max(o, b.low), b.high) }

// estimate returns own, unless that is surely wrong.
func (b bounds) estimate(own offset) offset {
	if b.clamp(own) == own {
		return own
	}
	return b.low + (b.high-b.low)/2
}

// poll has the bounds of several clocks, each kind in order.
type poll struct{ lows, highs []offset }

func (p *poll) reset() { p.lows, p.highs = p.lows[:0], p.highs[:0] }

func (p *poll) add(b bounds) {
	insert := func(sorted []offset, o offset) []offset {
		index, _ := slices.BinarySearch(sorted, o)
		return slices.Insert(sorted, index, o)
	}
	if b.known {
		p.lows, p.highs = insert(p.lows, b.low), insert(p.highs, b.high)
	}
}

// majorityOf returns the bounds for which most of so many clocks vouch, if that many were heard.
func (p *poll) majorityOf(clocks int) bounds {
	quorum := clocks/2 + 1
	if len(p.lows) < quorum {
		return bounds{}
	}
	return bounds{p.lows[len(p.lows)-quorum], p.highs[quorum-1], true}
}

func (p *poll) median() bounds { return p.majorityOf(len(p.lows)) }

// timekeeping is the state of calibrate.
type timekeeping struct {
	// electors are those whose wall clocks count. Unlike a node's neighbours, they are spread evenly over the regions.
	electors     []topology.NodeID
	calibratedAt time.Duration
	tooFewAt     time.Duration // when last no majority of them had been heard
	wallsLead    offset        // how far most wall clocks were surely ahead of the time, when that was last kept
	recalled     recollection
	walls, times poll // reused from one tick to the next
}

// recollection is what an earlier process has saved of the time, if any was ever sure of it.
type recollection struct {
	saved    bool
	wallLag  offset // how far this machine's wall clock was behind the time
	unbroken bounds // the time by this machine's uptime, if a process of this boot kept it
}

// timeBy returns the time as this machine alone would judge it, given its wall clock.
func (r *recollection) timeBy(wall offset) offset {
	wall += min(0, r.wallLag) // a reboot may have set a slow clock right
	if r.unbroken.known {
		return r.unbroken.clamp(wall)
	}
	return wall
}

func (p *knowledge) chooseElectors() {
	var shard topology.ShardID
	if held := p.cluster.Held(p.self); len(held) > 0 {
		shard = held[0]
	}
	dead := func(id topology.NodeID) bool { return p.cluster.Nodes[id].Dead }
	p.time.electors = slices.DeleteFunc(slices.Clone(p.cluster.Holders(shard)), dead)
}

// tellTime fills in the time, or failing that what this node recalls of it.
func (p *knowledge) tellTime(h *header) {
	if reading := p.clock.Reading(); reading.Sure {
		h.time = reading.Earliest
	} else if recalled := &p.time.recalled; recalled.saved {
		h.time, h.unsure = recalled.timeBy(offsetOf(h.wall, h.sentAt)).at(h.sentAt), true
	}
}

// hearClocks takes a frame that has given a round trip.
func (o *peer) hearClocks(h *header, now time.Duration) {
	o.wall, o.time, o.unsure = boundsOf(h.wall, now, o.roundTrip), bounds{}, h.unsure
	if h.time != 0 {
		o.time = boundsOf(h.time, now, o.roundTrip)
	}
}

func (p *knowledge) wallOf(id topology.NodeID) bounds {
	if id == p.self {
		return p.vitals.wall
	}
	return p.all[id].wall
}

// calibrate sets the clock, by the rules above.
func (p *knowledge) calibrate(active version.Number) {
	t, now := &p.time, p.clock.Elapsed()
	p.vitals.wall = boundsOf(p.wall, now, 0)
	walls := p.pollWalls()
	kept, sure := offsetOf(p.clock.Physical(), now), p.clock.Reading().Sure
	var told bounds
	if sure {
		if kept = p.steer(kept, walls); walls.known {
			t.wallsLead = max(0, walls.low-kept)
		}
	} else {
		told = p.askTime(kept, walls, active)
		if sure = told.known && told.high-told.low <= micros(sureWithin); sure {
			told.low = told.estimate(p.vitals.wall.low)
		}
		kept = max(kept, told.low)
	}
	kept = max(kept, offsetOf(p.clock.Latest(), now)-micros(longestLead))

	latest := kept
	if !sure {
		latest = max(kept, told.high)
	}
	lead := latest.at(now).Sub(p.date(latest, walls, sure).at(now))
	p.clock.Calibrate(hlc.Reading{Earliest: kept.at(now), Latest: latest.at(now), Sure: sure, Lead: lead})
	t.calibratedAt = now
}

// pollWalls returns what most of the electors' wall clocks say.
func (p *knowledge) pollWalls() bounds {
	t := &p.time
	t.walls.reset()
	for _, id := range t.electors {
		t.walls.add(p.wallOf(id))
	}
	walls := t.walls.majorityOf(len(t.electors))
	if !walls.known {
		t.tooFewAt = p.clock.Elapsed()
	}
	return walls
}

// pollTimes returns the median among own and the times of the peers that are sure.
func (p *knowledge) pollTimes(own bounds) bounds {
	times := &p.time.times
	times.reset()
	times.add(own)
	for _, id := range p.neighbours {
		if other := &p.all[id]; !other.unsure && p.clock.Since(other.spokeAt) <= silentAfter {
			times.add(other.time)
		}
	}
	return times.median()
}

// steer keeps a sure node's time from drifting away from the wall clocks, and from its peers'.
func (p *knowledge) steer(kept offset, walls bounds) offset {
	if walls.known {
		most := micros(p.clock.Elapsed()/slewDivisor) - micros(p.time.calibratedAt/slewDivisor)
		kept = bounds{low: kept - most, high: kept + most}.clamp(walls.estimate(p.vitals.wall.low))
	}
	return p.pollTimes(bounds{kept, kept, true}).clamp(kept)
}

// askTime returns bounds for a node that is unsure. They count as known only if it may become sure by them.
func (p *knowledge) askTime(kept offset, walls bounds, active version.Number) bounds {
	t := &p.time
	if told := p.pollTimes(bounds{}); told.known {
		return told
	}
	patience := surePeerPatience
	if !t.recalled.saved && active >= version.Fourth {
		patience *= 2 // one that has saved the time knows better what the wall clocks are worth, and so goes first
	}
	if walls.known && (len(t.walls.lows) == len(t.electors) || p.clock.Since(t.tooFewAt) >= patience) {
		return p.withinRecalled(p.afterOutage(walls))
	}
	heard := p.wallsHeard()
	guess := bounds{low: kept, high: max(slices.Max(heard.highs), p.vitals.wall.high+t.recalled.wallLag)}
	if walls.known {
		guess.high = walls.high
	}
	// An earlier version's logs take no upper bound, so timestamps that lagged would shorten lifetimes.
	// The least harm is then to go by the slowest clock that may be right.
	if slowest, _ := slices.BinarySearch(heard.lows, kept); active < version.Fourth && len(heard.lows) > max(1, slowest) {
		guess.low = heard.lows[slowest]
	}
	return guess
}

// afterOutage returns the time for a cluster in which no process has kept it, given what most wall clocks say.
func (p *knowledge) afterOutage(walls bounds) bounds {
	walls.low, walls.high = walls.low-p.time.wallsLead, walls.high-p.time.wallsLead
	if unbroken := p.time.recalled.unbroken; unbroken.known && walls.low > unbroken.high {
		walls.low, walls.high = unbroken.high, unbroken.high
	}
	return walls
}

// withinRecalled lowers bounds to the median of the times that the electors recall, or the earlier of the middle two.
// Each comes in the same frame as its wall clock, so nobody waits for it, and in a new cluster there is none.
// An elector that has not been heard may recall any time.
func (p *knowledge) withinRecalled(told bounds) bounds {
	t := &p.time
	t.times.reset()
	for _, id := range t.electors {
		if id != p.self {
			t.times.add(p.all[id].time)
		} else if t.recalled.saved {
			own := t.recalled.timeBy(p.vitals.wall.low)
			t.times.add(bounds{own, own, true})
		}
	}
	heard, unheard := len(t.times.lows), len(t.electors)-len(t.walls.lows)
	if heard == 0 {
		return told
	}
	middle := (heard + unheard - 1) / 2
	told.low = min(told.low, t.times.lows[max(0, middle-unheard)])
	if middle < heard {
		told.high = min(told.high, t.times.highs[middle])
	}
	return told
}

// wallsHeard polls this node's wall clock and all its neighbours'.
func (p *knowledge) wallsHeard() (heard poll) {
	heard.add(p.vitals.wall)
	for _, id := range p.neighbours {
		heard.add(p.all[id].wall)
	}
	return heard
}

// date returns the present for deadlines that are given as dates. That is the cluster's time, unless the wall clocks
// surely differ. A later date brings such deadlines forward, so it takes the word of every clock that is heard.
func (p *knowledge) date(latest offset, walls bounds, sure bool) offset {
	agrees := func(id topology.NodeID) bool { return p.Silence(id) <= silentAfter && p.wallOf(id).low <= latest }
	switch {
	case !walls.known:
		return min(latest, p.wallsHeard().highs[0])
	case latest > walls.high || sure && !slices.ContainsFunc(p.time.electors, agrees) && latest < walls.low:
		return walls.estimate(p.vitals.wall.low)
	}
	return latest
}

// KeptTime returns what this process knows of the time, for its successor to give RecallTime.
// That is nothing until some process on this disk has been sure, or it would vouch for any wall clock.
func (p *Peers) KeptTime(boot uint64, uptime time.Duration) []byte {
	node := p.lock()
	defer p.unlock()
	lag := node.time.recalled.wallLag
	if now := node.clock.Reading(); now.Sure {
		lag = offset(now.Earliest) - offset(node.wall)
	} else if !node.time.recalled.saved {
		return nil
	}
	var w wire.Writer
	w.Stamp(node.clock.Physical())
	w.Int(int64(lag))
	w.Fixed(boot)
	w.Int(int64(uptime))
	w.Int(int64(node.time.wallsLead))
	w.Bool(node.clock.Reading().Sure || node.time.recalled.unbroken.known)
	return w.Bytes
}

// RecallTime takes a lower bound from an earlier process. It also lets a wall clock that was already slow
// show how long the outage may have been. If the machine has not rebooted, its uptime says how long that was.
func (p *Peers) RecallTime(kept []byte, boot uint64, uptime time.Duration) error {
	node := p.lock()
	defer p.unlock()
	r := wire.NewReader(kept)
	then := r.Stamp()
	node.clock.Observe(then)
	node.time.recalled = recollection{saved: true, wallLag: offset(r.Int())}
	sameBoot, outage := r.Fixed() == boot && boot != 0, uptime-time.Duration(r.Int())
	node.time.wallsLead = offset(r.Int())
	if wasKept := r.Bool(); sameBoot && outage >= 0 {
		drift := outage / slewDivisor
		now := then.Add(outage - drift)
		if wasKept {
			node.time.recalled.unbroken = boundsOf(now, node.clock.Elapsed(), 2*drift)
		}
		node.clock.Calibrate(hlc.Reading{Earliest: now, Latest: now})
		node.time.calibratedAt = node.clock.Elapsed()
	}
	return r.Err()
}

// ClockError returns how far this machine's wall clock is surely ahead of the median, or behind it.
func (p *knowledge) ClockError() time.Duration {
	if !p.vitals.wall.known {
		return 0 // no tick has read the wall clock yet
	}
	heard, own, now := p.wallsHeard(), p.vitals.wall.low, p.clock.Elapsed()
	return own.at(now).Sub(heard.median().clamp(own).at(now))
}
