package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// This file keeps the cluster's time, which timestamps follow and by which lifetimes run. A leap in it would end
// lifetimes early, in every region and for good. So:
//
//  1. It runs by the monotonic clock. A node that is sure of it lets no wall clock move it, but for a slow slew.
//  2. A process starts unsure, with a lower bound from its disk. It takes the time from any peer that is sure.
//  3. Only if there is none do wall clocks say how long the cluster was down, and only a majority of a shard's holders.
//     They need a witness, so that no machine which knows better is left out (witness.go).
//     What they had gained before the outage does not count, nor what any machine that has not rebooted knows to be too much.
//     A node whose disk is empty or old cannot tell that. So all say what they recall (outage.go).
//  4. Until then timestamps follow the lower bound, and lifetimes count from an upper one (hlc.Reading).
//     Shards on local disks serve meanwhile, and so must raise the lower bound without a witness (unwitnessed.go).
//  5. If timestamps get far ahead all the same, it follows them. Otherwise nothing would expire until it caught up.

const (
	// sureWithin is how close the bounds must be for a node to be sure. Any working link has a shorter round trip.
	sureWithin = 400 * time.Millisecond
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

// wallsLead is how far most wall clocks were surely ahead of the time, or below zero behind it, when a sure process last saw them.
type wallsLead struct {
	by     offset
	seenAt hlc.Timestamp
}

// timekeeping is the state of calibrate.
type timekeeping struct {
	// electors are those whose wall clocks count. Unlike a node's neighbours, they are spread evenly over the regions.
	electors     []topology.NodeID
	calibratedAt time.Duration
	lead         wallsLead
	recalled     recollection
	unwitnessed  unwitnessed
	logsGained   bool // as in hlc.Reading
	word         word
	struck       map[topology.NodeID]bool // by an operator; never changed in place
	walls, times poll                     // reused from one tick to the next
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
		h.evidence = p.time.evidenceAt(h.sentAt)
	}
}

// hearClocks takes a frame that has given a round trip.
func (o *peer) hearClocks(h *header, now time.Duration) {
	o.wall, o.time, o.unsure = boundsOf(h.wall, now, o.roundTrip), bounds{}, h.unsure
	if h.time != 0 {
		o.time = boundsOf(h.time, now, o.roundTrip)
	}
	o.latest, o.lead = bounds{}, h.evidence.lead
	switch {
	case !h.unsure: // a time that was kept is as good as an uptime, even once its sender has fallen silent
		o.latest = o.time
	case h.evidence.latest != 0:
		o.latest = boundsOf(h.evidence.latest, now, o.roundTrip)
	}
}

func (p *knowledge) wallOf(id topology.NodeID) bounds {
	if id == p.self {
		return p.vitals.wall
	}
	return p.all[id].wall
}

// calibrate sets the clock, by the rules above.
func (p *knowledge) calibrate() {
	t, now := &p.time, p.clock.Elapsed()
	p.vitals.wall = boundsOf(p.wall, now, 0)
	if !t.recalled.atStart.known {
		t.recalled.atStart = p.vitals.wall
	}
	walls := p.pollWalls()
	kept, sure := offsetOf(p.clock.Physical(), now), p.clock.Reading().Sure
	var told bounds
	var behind time.Duration
	t.unwitnessed.allowance = 0
	if sure {
		if kept = p.steer(kept, walls); walls.known {
			t.lead = wallsLead{walls.clamp(kept) - kept, kept.at(now)}
		}
	} else {
		told = p.askTime(kept, walls)
		estimate := told.estimate(p.vitals.wall.low)
		if sure = told.known && told.high-told.low <= micros(sureWithin) && !p.contradictsWord(estimate); sure {
			told.low = estimate
		}
		if kept = max(kept, told.low); !told.known {
			kept = p.countOutage(kept)
		}
	}
	kept = max(kept, offsetOf(p.clock.Latest(), now)-micros(longestLead))
	if !sure {
		behind = p.uncounted(kept, told)
	}

	latest := kept
	if !sure {
		latest = max(kept, told.high)
	}
	date := p.date(latest, walls, sure)
	reading := hlc.Reading{Earliest: kept.at(now), Latest: latest.at(now), Sure: sure, Behind: behind, Lead: latest.at(now).Sub(date.at(now))}
	if !sure {
		apparent := min(date, latest)
		if recalled := p.pollRecalled().median(); recalled.known {
			apparent = min(apparent, recalled.high)
		}
		reading.Gained, reading.LogsGained = date.at(now).Sub(apparent.at(now)), t.logsGained
	}
	p.clock.Calibrate(reading)
	t.calibratedAt = now
}

// pollWalls returns what most of the electors' wall clocks say.
func (p *knowledge) pollWalls() bounds {
	t := &p.time
	t.walls.reset()
	for _, id := range t.electors {
		t.walls.add(p.wallOf(id))
	}
	return t.walls.majorityOf(len(t.electors))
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
func (p *knowledge) askTime(kept offset, walls bounds) bounds {
	t := &p.time
	if told := p.pollTimes(bounds{}); told.known {
		return told
	}
	if by := p.witness(); walls.known && by != noWitness {
		return p.afterOutage(walls, by)
	}
	heard := p.wallsHeard()
	guess := bounds{low: kept, high: max(slices.Max(heard.highs), p.vitals.wall.high+t.recalled.wallLag)}
	if walls.known {
		guess.high = p.latestBy(walls)
	}
	guess.high = p.allowForOutage(kept, guess.high)
	// Here it is too low a bound that would shorten lifetimes. So what the wall clocks had gained stays in, since
	// a reboot may have set them right, and of several uptimes the greatest counts.
	if uptimes := p.pollUptimes(); len(uptimes) > 0 {
		guess.high = min(guess.high, slices.MaxFunc(uptimes, byHigh).high)
	}
	return guess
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
	case !walls.known && !sure: // an uptime may have put latest behind them by what they had gained
		return min(latest+max(0, p.time.lead.by), p.wallsHeard().highs[0])
	case !walls.known:
		return min(latest, p.wallsHeard().highs[0])
	case latest > walls.high || sure && !slices.ContainsFunc(p.time.electors, agrees) && latest < walls.low:
		return walls.estimate(p.vitals.wall.low)
	}
	return latest
}

// ClockError returns how far this machine's wall clock is surely ahead of the median, or behind it.
func (p *knowledge) ClockError() time.Duration {
	if !p.vitals.wall.known {
		return 0 // no tick has read the wall clock yet
	}
	heard, own, now := p.wallsHeard(), p.vitals.wall.low, p.clock.Elapsed()
	return own.at(now).Sub(heard.median().clamp(own).at(now))
}
