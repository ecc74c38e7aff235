package world

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// SkewRange is the least and the greatest error that wall clocks can have put in the cluster's time by a moment. It always includes zero.
type SkewRange struct{ From, Least, Greatest time.Duration }

// Wall returns what a right wall clock reads.
func (w *World) Wall() time.Time { return wallEpoch.Add(w.now) }

// SkewRanges returns the first range, and each wider one that followed.
func (w *World) SkewRanges() []SkewRange { return append([]SkewRange{{}}, w.skews...) }

// Mislead sets Skew. While that stays and is ahead, the machine's new processes take their timestamps from it, as those
// of an earlier release may. A fast clock alone seldom moves timestamps, yet recovery must be safe whatever they are.
func (m *Machine) Mislead(skew time.Duration) { m.Skew, m.misledBy = skew, skew }

// MisleadNow is Mislead for the running process too.
func (m *Machine) MisleadNow(skew time.Duration) {
	if m.Mislead(skew); skew > 0 {
		m.Visit(func(n *node.Node) { n.Clock.Observe(hlc.At(m.world.Wall().Add(skew))) })
	}
}

func (m *Machine) misled() bool { return m.Skew > 0 && m.Skew == m.misledBy }

// harmfulSkew returns as much of the machine's skew as may shorten a lifetime, by what docs/consistency.md promises.
func (b *boot) harmfulSkew() time.Duration {
	const (
		slewDivisor = 2000
		roundTrip   = 400 * time.Millisecond
		// The fewest wrong clocks that can mislead a new process: most of two regions', or all of a regional quorum's.
		fewestFast, fewestSlow = 4, 2
	)
	m := b.machine
	if m.Skew == 0 || b.node == nil {
		return 0
	}
	if m.misled() {
		return m.Skew
	}
	limit := m.world.now / slewDivisor
	if !b.node.Clock.Reading().Sure {
		alike := 0
		for _, other := range m.world.Machines {
			if other.Skew != 0 && other.Skew > 0 == (m.Skew > 0) {
				alike++
			}
		}
		misleading := alike >= fewestFast || (alike >= fewestSlow && m.Skew < 0)
		if misleading && !b.owesAWait() {
			return m.Skew
		}
		limit = roundTrip
	}
	return min(max(m.Skew, -limit), limit)
}

// owesAWait reports whether another process keeps the time, so that this one must hear it before it believes any wall clock.
func (b *boot) owesAWait() bool {
	return slices.ContainsFunc(b.machine.world.Machines, func(other *Machine) bool {
		inMap := int(other.ID) < len(b.node.Cluster.Nodes) && b.node.Cluster.Nodes[other.ID].State != topology.Removed
		return inMap && !b.node.Struck[other.ID] && other.Up() && other.boot.node != nil && other.boot.node.Clock.Reading().Sure
	})
}

func (w *World) noteSkew(skew time.Duration) {
	var last SkewRange
	if len(w.skews) > 0 {
		last = w.skews[len(w.skews)-1]
	}
	if skew < last.Least || skew > last.Greatest {
		w.skews = append(w.skews, SkewRange{w.now, min(last.Least, skew), max(last.Greatest, skew)})
	}
}
