package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// silenceReport is what a shard says of each origin's stream in this region.
type silenceReport struct {
	closed   hlc.Vector
	silences [hlc.Regions]regional.Silences
	// holes is nil unless the report is from a replica on this node.
	holes *regional.Holes
	// reconcilingUntil, unless zero, is when to stop believing that the shard has a leader and is reconciling.
	reconcilingUntil time.Duration
}

// reaches reports whether the shard has been heard beyond a time in an origin's stream, and beyond any silence around it.
func (r silenceReport) reaches(origin hlc.Region, at hlc.Timestamp) bool {
	if around, silent := r.silences[origin].Around(at); silent {
		return around.Until != hlc.Max
	}
	return at <= r.closed[origin]
}

// silenceBook has the furthest report that a node has of each shard (see holes.go). Any lane may use it.
type silenceBook struct {
	byShard atomic.Pointer[[]atomic.Pointer[silenceReport]]
}

func (b *silenceBook) note(shard topology.ShardID, shards int, report silenceReport) {
	if b.byShard.Load() == nil {
		b.byShard.CompareAndSwap(nil, new(make([]atomic.Pointer[silenceReport], shards)))
	}
	for slot := &(*b.byShard.Load())[shard]; ; {
		known, joined := slot.Load(), report
		if known != nil {
			joined.reconcilingUntil = max(known.reconcilingUntil, report.reconcilingUntil)
			joined.holes = cmp.Or(report.holes, known.holes)
			for origin, closed := range known.closed {
				if closed > report.closed[origin] {
					joined.closed[origin], joined.silences[origin] = closed, known.silences[origin]
				}
			}
		}
		if slot.CompareAndSwap(known, &joined) {
			return
		}
	}
}

// of must come after the first note.
func (b *silenceBook) of(shard topology.ShardID) silenceReport {
	if known := (*b.byShard.Load())[shard].Load(); known != nil {
		return *known
	}
	return silenceReport{}
}

// lookUp reports whether some shard vouches for a time in an origin's stream, and otherwise which have not been heard as far as that.
func (b *silenceBook) lookUp(origin hlc.Region, at hlc.Timestamp, besides topology.ShardID) (vouched bool, unheard []topology.ShardID) {
	for shard := range topology.ShardID(len(*b.byShard.Load())) {
		known := b.of(shard)
		switch _, silent := known.silences[origin].Around(at); {
		case shard == besides:
		case !known.reaches(origin, at):
			unheard = append(unheard, shard)
		case !silent:
			return true, nil
		}
	}
	return false, unheard
}

// allReconcile reports whether each of some shards is reconciling.
func (b *silenceBook) allReconcile(shards []topology.ShardID, now time.Duration) bool {
	return !slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return b.of(shard).reconcilingUntil <= now })
}

// KnowsMissing reports whether the node can tell, without asking, that a time is that of a write which its region has lost.
// Any goroutine may call it at any time.
func (t *Totals) KnowsMissing(origin hlc.Region, at hlc.Timestamp) (inHole bool) {
	shards := t.silences.byShard.Load()
	if shards == nil {
		return false
	}
	for shard := range topology.ShardID(len(*shards)) {
		known := t.silences.of(shard)
		if around, silent := known.silences[origin].Around(at); !silent || around.Until == hlc.Max {
			return false
		}
		if known.holes != nil && !inHole {
			_, inHole = known.holes[origin].Around(at)
		}
	}
	return inHole
}
