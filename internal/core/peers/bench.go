package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// A link or a disk may do a follower's work and not a leader's, and only another try at leading can show whether it still
// does. Each try that fails costs the region a hiccup, so they grow rarer.
const shortestBench, longestBench = time.Minute, 16 * time.Minute

// carriedFor is how long a successor must go without trouble, to show that the load is not too much for whoever leads.
const carriedFor = 10 * time.Second

// bench is a spell for which a node is not preferred as a leader.
type bench struct {
	until, length time.Duration
	// excusesUntil is put off for as long as the rest of the region is in trouble too.
	excusesUntil time.Duration
}

func (b *bench) begin(now time.Duration) {
	if now < b.until {
		return
	}
	if now-b.until > longestBench {
		b.length = 0
	}
	b.length = min(max(4*b.length, shortestBench), longestBench)
	b.until, b.excusesUntil = now+b.length, now+carriedFor
}

// Bench takes word that a node has lost a lead for trailing. If it had little to carry, its pings will show when it has recovered.
func (p *Peers) Bench(id topology.NodeID) {
	if other := &p.lock().all[id]; other.traffic.heavy {
		other.bench.begin(p.clock.Elapsed())
	}
	p.copyAndUnlock(id)
}

func (p *knowledge) judgeBenches() {
	now := p.clock.Elapsed()
	for _, id := range p.neighbours {
		b := &p.all[id].bench
		if p.Near(id) && p.all[id].pace.appliesLate && p.Silence(id) < lostAfter {
			b.begin(now)
		}
		if now < b.excusesUntil && (p.lately(p.vitals.slowness.behindAt) || p.anotherComesLate(id)) {
			b.excusesUntil = min(now+carriedFor, b.until)
		}
	}
}

func (p *knowledge) anotherComesLate(id topology.NodeID) bool {
	return slices.ContainsFunc(p.neighbours, func(other topology.NodeID) bool {
		return other != id && p.Near(other) && p.Alive(other) && p.all[other].traffic.late.evidence > proof/2
	})
}

// Benched reports whether a node has lately lost a lead because it could not carry the load.
func (p *knowledge) Benched(id topology.NodeID) bool {
	return p.clock.Elapsed() < p.all[id].bench.until
}

// Excuses reports whether a node is Benched, and nobody has carried the load since. Its successor then takes no blame.
func (p *knowledge) Excuses(id topology.NodeID) bool {
	return p.clock.Elapsed() < p.all[id].bench.excusesUntil
}
