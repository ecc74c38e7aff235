package frontier

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// When a region returns from a cut, the other two drain its backlog in step: neither
// shows more of it than both have received. What the quicker one wrote would otherwise
// depend on writes that the slower lacks, and strong requests there would wait until it had them.
// Holding a frontier back is always safe.
const (
	// A drain begins when the frontier turns out to be this much further behind than was known.
	drainLag = time.Second
	// Unless a region has just been silent, holding back starts only after this
	// long, since the first write after a lull looks the same.
	drainAfter = 250 * time.Millisecond
	// drainPatience is how long to wait for a third region that receives no more.
	drainPatience = 2 * time.Second
	// longestDrain keeps a third region that is merely slow from holding up the other two for good.
	longestDrain = time.Minute
	// drainNewsEvery is how often the regions tell each other how far they are.
	drainNewsEvery = 25 * time.Millisecond
)

// drain is the state of one origin's writes.
type drain struct {
	// matched is how far the third region has received them.
	matched   hlc.Timestamp
	matchedAt time.Duration

	behind         time.Duration // at the last tick
	beganAt, endAt time.Duration
	from           hlc.Timestamp // the frontier at beganAt
	holding        bool
	returningUntil time.Duration // a gap that appears before then follows a cut
}

func (t *Tracker) match(origin hlc.Region, received hlc.Vector) {
	if d := &t.drains[origin]; received[origin] > d.matched {
		d.matched, d.matchedAt, t.stale = received[origin], t.clock.Elapsed(), t.stale || d.holding
	}
}

// tickDrains reports whether the frontier is being held back.
func (t *Tracker) tickDrains() (holding bool) {
	now, connected := t.clock.Elapsed(), t.peers.HearsEveryRegion()
	for _, origin := range t.region.Others() {
		d, behind := &t.drains[origin], t.Behind(origin)
		if !connected {
			d.returningUntil = now + drainPatience
		}
		if gap := behind - d.behind; gap > drainLag {
			d.beganAt, d.endAt, d.from = now, now+min(gap, longestDrain), t.frontier[origin]
		} else if behind <= drainLag {
			d.endAt = 0
		}
		// A third region that was already further behind has a drain of its own, and is not waited for.
		hold := now < d.endAt && (d.beganAt < d.returningUntil || now-d.beganAt > drainAfter) && d.matched.Add(drainLag) >= d.from &&
			now-max(d.matchedAt, d.beganAt) < drainPatience && connected
		d.behind, d.holding, t.stale = behind, hold, t.stale || hold != d.holding
		holding = holding || hold
	}
	return holding
}

// inStep returns as much of what the region has received as it should show.
func (t *Tracker) inStep(received hlc.Vector) hlc.Vector {
	for origin := range t.drains {
		if d := &t.drains[origin]; d.holding {
			received[origin] = min(received[origin], d.matched)
		}
	}
	return received
}
