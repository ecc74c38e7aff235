package frontier

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The frontier moves once a round, which is longer in a larger region, so that an
// aggregator's work does not grow. Rounds go by the hybrid clock, so all of a region's
// streams close together, and each step towards the frontier can follow the last at once.
// Clocks that disagree cost only time.
const (
	roundPerMember = time.Millisecond / 3
	// mostPrompt bounds how often in a round a node passes news on without waiting.
	// Each region's time moves once, except while a backlog drains.
	mostPrompt = hlc.Regions
	// In a region of more than this, each aggregator tells only its share.
	crowd = 15
)

// Round is the latest round that a stream has seen begin.
type Round struct {
	number  int64
	beganAt time.Duration
}

func (t *Tracker) roundLength() time.Duration {
	return time.Duration(max(1, len(t.members))) * roundPerMember
}

func (t *Tracker) roundOf(stamp hlc.Timestamp) int64 { return int64(stamp.Sub(0) / t.roundLength()) }

// Begins reports whether a round has begun since last, and if so moves last on.
func (t *Tracker) Begins(last *Round) bool {
	// The hybrid clock stands still while it is ahead of real time.
	number := t.roundOf(t.clock.Now())
	if number == last.number && t.clock.Since(last.beganAt) < t.roundLength()*3/2 {
		return false
	}
	*last = Round{number, t.clock.Elapsed()}
	return true
}

// pace is what a node has told in the present round.
type pace struct {
	round   Round
	prompt  int
	reached [hlc.Regions]int64 // the round that each region's time was in
}

// due reports whether to pass on news now: when it completes a round, and otherwise after a round's silence.
func (t *Tracker) due(aggregating bool) bool {
	p, complete := &t.pace, t.Frontier()
	if !aggregating && len(t.held) > 0 {
		complete = t.shards[t.held[0]]
		for _, shard := range t.held {
			complete = complete.Meet(t.shards[shard])
		}
	} else if aggregating {
		complete[t.region] = t.abroad[t.region]
	}
	var reached [hlc.Regions]int64
	for region, closed := range complete {
		// A stream closes a little before or after its round begins.
		reached[region] = t.roundOf(closed.Add(t.roundLength() / 2))
	}
	if t.Begins(&p.round) {
		p.prompt = 0
	}
	if (reached == p.reached || p.prompt == mostPrompt) && t.clock.Since(t.toldAt) < t.roundLength() {
		return false
	}
	p.reached, p.prompt = reached, min(p.prompt+1, mostPrompt)
	return true
}

// sharesOut reports whether the aggregators can count on each other to tell a part of the region.
// Members are slower than they are to notice a change among them.
func (t *Tracker) sharesOut(aggregators []topology.NodeID) bool {
	return len(t.members) > crowd && slices.Equal(aggregators, t.members[:aggregatorCount]) &&
		!slices.ContainsFunc(aggregators, func(id topology.NodeID) bool { return t.peers.Silence(id) > 2*t.roundLength() })
}
