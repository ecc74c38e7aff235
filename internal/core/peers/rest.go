package peers

import (
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// Quick failover takes many heartbeats, which an idle cluster has no use for. A
// node that has had nothing to do for a while rests: it beats slowly, and says
// so. Its peers then take each frame as news of it for longer, unless there is
// work nearby, in which case their frames wake it.
const (
	restAfter = 2 * time.Second
	// RestingBeat is the period of all that a resting node repeats.
	RestingBeat = 500 * time.Millisecond
	// activeFor is how long work goes on counting, so that a trickle keeps peers awake.
	activeFor = time.Second
)

// activity is what a frame says of its sender.
type activity uint8

const (
	active activity = iota // it has work
	alert                  // a neighbour is active, and may need its vote
	awake                  // a neighbour is alert, and expects to hear from it
	resting
)

type rest struct {
	activity                      activity
	workedAt, alertedAt, neededAt time.Duration
}

// Resting reports whether this node beats slowly.
func (p *knowledge) Resting() bool {
	return p.rest.activity == resting && p.clock.Since(p.rest.neededAt) > restAfter
}

// Beat returns the start of the current period, which is longer while resting.
// All that goes by one period happens at the same instants, and shares frames.
func (p *knowledge) Beat(period time.Duration) time.Duration {
	if p.Resting() {
		period = RestingBeat
	}
	return p.clock.Elapsed().Truncate(period)
}

// Dozing reports whether a peer's silence is excused.
func (p *knowledge) Dozing(id topology.NodeID) bool {
	if int(id) >= len(p.all) {
		return false
	}
	other := &p.all[id]
	return other.activity == resting && !other.deaf && p.rest.activity >= awake && p.clock.Since(other.spokeAt) < 5*RestingBeat/2
}

// Work notes that this node has something to do.
func (p *knowledge) Work() { p.rest.workedAt = p.clock.Elapsed() }

func (p *knowledge) tickRest() {
	now := p.clock.Elapsed()
	// Peers are excused up to now even if this is the tick that ends it, to give them time to wake.
	for _, id := range p.neighbours {
		other := &p.all[id]
		if p.Dozing(id) {
			other.heardAt = now
			if other.spokeDirectly {
				other.directAt, other.linkAt = now, now
			}
			if other.pingEvery == regionalPing && other.roundTrip < promptRoundTrip && other.spokeDirectly {
				p.vitals.promptAt = now
			}
		}
		if alive := p.Alive(id); alive != other.wasAlive {
			other.wasAlive, p.rest.workedAt = alive, now
		}
	}
	switch {
	case now-p.rest.workedAt < activeFor:
		p.rest.activity = active
	case now-p.rest.alertedAt < activeFor:
		p.rest.activity = alert
	case now-max(p.rest.workedAt, p.rest.neededAt) < restAfter:
		p.rest.activity = awake
	default:
		p.rest.activity = resting
	}
}
