package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// spanStep is a moment in a span's life, at which a fault may be aimed.
type spanStep struct {
	name    string
	reached func(*regional.Machine) bool
}

var (
	spanArriving = spanStep{"arriving", func(m *regional.Machine) bool { return m.SpanProgress().Arriving > 0 }}
	spanWaiting  = spanStep{"waiting", func(m *regional.Machine) bool {
		return m.LeapWithin(hlc.Vector{hlc.Never, hlc.Never, hlc.Never}) != 0
	}}
	spanSwitched = spanStep{"switched", (*regional.Machine).Folding}
	spanFolding  = spanStep{"folding", func(m *regional.Machine) bool { return m.SpanProgress().Folded > 0 }}

	spanSteps = []spanStep{spanArriving, spanWaiting, spanSwitched, spanFolding}
)

// anyReplica reports whether something is true of a shard's copy on any of some machines.
func (r *run) anyReplica(machines []*world.Machine, holds func(*regional.Machine) bool) bool {
	return slices.ContainsFunc(machines, func(machine *world.Machine) (found bool) {
		if !machine.Awake() {
			return false
		}
		machine.Visit(func(n *node.Node) {
			for shard := range topology.ShardID(len(r.Map.Shards)) {
				held := n.Replica(shard)
				found = found || (held != nil && holds(held.Regional()))
			}
		})
		return found
	})
}

// aimAtSpan cuts a region off for long enough that spans heal it, and returns when one has come to some step.
func (r *run) aimAtSpan() {
	away := r.in(r.anyRegion())
	heal := r.Network.Separate(away, r.except(away))
	length := r.Between(1200*time.Millisecond, 2500*time.Millisecond)
	r.note("cut off %v for %v", away, length)
	r.Sleep(length)
	heal()
	step, watched := pick(r.Random, spanSteps...), r.in(r.anyRegion())
	for end := r.Now() + 3*time.Second; r.Now() < end; r.Sleep(2 * time.Millisecond) {
		if r.anyReplica(watched, step.reached) {
			r.Counters["faults aimed at a span: "+step.name]++
			return
		}
	}
}

// injectAtSpans aims a second cut, or one of the seed's faults, at each of a series of spans.
func (r *run) injectAtSpans(end time.Duration) {
	for r.rest(); r.Now() < end; r.rest() {
		r.aimAtSpan()
		r.Together(r.shape.Overlap, func(int) {
			if r.Chance(0.3) {
				r.cutRegion()
			} else {
				faults[pick(r.Random, r.shape.Faults...)](r)
			}
		})
	}
}
