package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file has rule 3 of time.go: what the nodes recall corrects the time that the wall clocks give after an outage.
//
//   - A machine that has not rebooted has measured the outage by a monotonic clock, as a running node would have. One is enough.
//     Nothing else that they recall can raise the time.
//   - What most wall clocks had gained is best known to the node that saw them last. The others wait for it to decide.
//   - What one machine's wall clock said as its process started counts only as a vote.
//   - That may count too little of the outage, which is harmless only if nobody knows better. So nodes that go on
//     without a machine, by an operator's word, stay unsure by that much.

// recollection is what an earlier process has saved of the time, if any was ever sure of it.
type recollection struct {
	saved    bool
	wallLag  offset // how far this machine's wall clock was behind the time
	unbroken bounds // the time by this machine's uptime, if a process of this boot kept it
	atStart  bounds // its wall clock when this process first read it
}

// timeBy returns the earliest that the time can be as this machine alone would judge it, given its wall clock.
func (r *recollection) timeBy(wall offset) offset {
	if r.atStart.known { // the outage had ended then, so what the clock has gained since is none of it
		wall = min(wall, r.atStart.high)
	}
	wall += min(0, r.wallLag) // a reboot may have set a slow clock right
	if r.unbroken.known {
		return r.unbroken.clamp(wall)
	}
	return wall
}

// evidence is what an unsure node knows of an outage without looking at any wall clock.
type evidence struct {
	// latest is the latest that the time can be by its uptime, or zero if it has rebooted.
	latest hlc.Timestamp
	lead   wallsLead
}

const evidenceSize = 3 * 8

func (e evidence) encode(w *wire.Writer) {
	w.Stamp(e.latest)
	w.Fixed(uint64(e.lead.by))
	w.Stamp(e.lead.seenAt)
}

func decodeEvidence(r *wire.Reader) evidence {
	return evidence{latest: r.Stamp(), lead: wallsLead{by: offset(r.Fixed()), seenAt: r.Stamp()}}
}

func (t *timekeeping) evidenceAt(now time.Duration) evidence {
	e := evidence{lead: t.lead}
	if unbroken := t.recalled.unbroken; unbroken.known {
		e.latest = unbroken.high.at(now)
	}
	return e
}

// lastLead returns the latest figure of any machine.
func (p *knowledge) lastLead() wallsLead {
	last := p.time.lead
	for id := range p.all {
		if theirs := p.all[id].lead; theirs.seenAt > last.seenAt {
			last = theirs
		}
	}
	return last
}

// latestBy returns the latest that the time can be by most wall clocks, whether or not a reboot has set them right.
func (p *knowledge) latestBy(walls bounds) offset {
	return walls.high - min(0, p.time.lead.by, p.lastLead().by)
}

// afterOutage returns the time for a cluster in which no process has kept it, given what most wall clocks say.
func (p *knowledge) afterOutage(walls bounds, by witness) bounds {
	t := &p.time
	// Another's figure may be for other electors, so it only widens the bounds.
	own := max(0, t.lead.by)
	told := p.withinRecalled(bounds{walls.low - max(own, p.lastLead().by), walls.high - own, true})
	switch by {
	case uptimeWitness:
		return p.raiseToUptimes(told).within(slices.MinFunc(p.pollUptimes(), byHigh))
	case operatorWitness:
		return p.byOperator(told, walls)
	}
	return told
}

// pollUptimes returns the latest that the time can be, by each machine that has not rebooted.
func (p *knowledge) pollUptimes() (uptimes []bounds) {
	if own := p.time.recalled.unbroken; own.known {
		uptimes = append(uptimes, bounds{own.high, own.high, true})
	}
	for id := range p.all {
		if theirs := p.all[id].latest; theirs.known {
			uptimes = append(uptimes, theirs)
		}
	}
	return uptimes
}

// raiseToUptimes raises bounds that leave out some of the outage that another machine has measured.
// That machine says only the latest that the time can be. The earliest is less by its drift since it was last sure.
func (p *knowledge) raiseToUptimes(told bounds) bounds {
	now := p.clock.Elapsed()
	for id := range p.all {
		if other := &p.all[id]; other.latest.known && other.lead.seenAt != 0 {
			drift := 2 * max(0, other.latest.low-offsetOf(other.lead.seenAt, now)) / slewDivisor
			if earliest := (bounds{other.latest.low - drift, other.latest.high - drift, true}); told.high < earliest.low {
				told = earliest
			} else {
				told.low = max(told.low, earliest.low)
			}
		}
	}
	return told
}

func byHigh(a, b bounds) int { return cmp.Compare(a.high, b.high) }

// within lowers bounds that go beyond a limit.
func (b bounds) within(limit bounds) bounds {
	if b.low > limit.high {
		return limit
	}
	b.high = min(b.high, limit.high)
	return b
}

// pollRecalled returns the times that the electors recall.
func (p *knowledge) pollRecalled() *poll {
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
	return &t.times
}

// JudgeClock returns a time that has come if an operator's clock is right, and how far that is ahead of all that this node hears.
// Theirs is a wall clock too, and may have gained as much on the cluster's time as the nodes' have. So it only confirms what those recall.
func (p *Peers) JudgeClock(operator hlc.Timestamp) (confirmed hlc.Timestamp, ahead time.Duration) {
	node := p.lock()
	defer p.unlock()
	reading, now := node.clock.Reading(), node.clock.Elapsed()
	confirmed = min(operator, reading.Latest)
	if reading.Sure {
		return confirmed, operator.Sub(reading.Latest)
	}
	if recalled := node.pollRecalled().highs; len(recalled) > 0 {
		confirmed = min(confirmed, recalled[(len(recalled)-1)/2].at(now)) // of the middle two, one may be the operator's own clock
	} else {
		confirmed = min(confirmed, reading.Earliest)
	}
	fastest := reading.Latest - hlc.Timestamp(node.time.unwitnessed.allowance)
	for _, wall := range node.wallsHeard().highs {
		fastest = max(fastest, wall.at(now))
	}
	return confirmed, operator.Sub(fastest)
}

// withinRecalled lowers bounds to the median of the times that the electors recall, or the earlier of the middle two.
// Each comes in the same frame as its wall clock, so nobody waits for it, and in a new cluster there is none.
// An elector that has not been heard may recall any time.
func (p *knowledge) withinRecalled(told bounds) bounds {
	t := &p.time
	p.pollRecalled()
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

// Steps is how far this machine's wall clock is ahead of the cluster's time, and how far most wall clocks are.
type Steps struct{ own, most offset }

// Steps returns the present figures, which mean something only while this node is sure of the time.
func (p *knowledge) Steps() Steps {
	return Steps{own: offset(p.wall) - offset(p.clock.Physical()), most: p.time.lead.by}
}

// FarFrom reports whether a clock has stepped between two sets of figures.
func (s Steps) FarFrom(other Steps) bool {
	const least = 100 * time.Millisecond
	return max(s.own-other.own, other.own-s.own, s.most-other.most, other.most-s.most) > micros(least)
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
	w.Int(int64(node.time.lead.by))
	w.Bool(node.clock.Reading().Sure || node.time.recalled.unbroken.known)
	w.Stamp(node.time.lead.seenAt)
	if word := &node.time.word; word.clock.known && node.time.logsGained && !node.clock.Reading().Sure {
		w.Stamp(word.clock.low.at(node.clock.Elapsed()))
		w.Bool(word.acceptsLoss)
	}
	return w.Bytes
}

// RecallTime takes a lower bound from an earlier process. It also lets a wall clock that was already slow
// show how long the outage may have been. If the machine has not rebooted, its uptime says how long that was,
// and so what an operator's clock reads by now.
func (p *Peers) RecallTime(kept []byte, boot uint64, uptime time.Duration) error {
	node := p.lock()
	defer p.unlock()
	r := wire.NewReader(kept)
	then := r.Stamp()
	node.clock.Observe(then)
	node.time.recalled = recollection{saved: true, wallLag: offset(r.Int())}
	sameBoot, outage := r.Fixed() == boot && boot != 0, uptime-time.Duration(r.Int())
	node.time.lead.by = offset(r.Int())
	wasKept, measured := r.Bool(), sameBoot && outage >= 0
	if measured {
		drift := outage / slewDivisor
		now := then.Add(outage - drift)
		if wasKept {
			node.time.recalled.unbroken = boundsOf(now, node.clock.Elapsed(), 2*drift)
		}
		node.clock.Calibrate(hlc.Reading{Earliest: now, Latest: now})
		node.time.calibratedAt = node.clock.Elapsed()
	}
	if r.More() {
		node.time.lead.seenAt = r.Stamp()
	}
	if r.More() && measured {
		node.time.word.clock = boundsOf(r.Stamp().Add(outage), node.clock.Elapsed(), 0)
		node.time.word.acceptsLoss = r.Bool()
	}
	return r.Err()
}
