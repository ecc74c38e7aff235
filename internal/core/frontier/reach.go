package frontier

import "github.com/quayside/tidemark/internal/model/hlc"

// Reach is what a node knows of the writes that outages have kept from its region. The node may lag, so this only
// says which writes are not worth waiting for. It never shows that the region lacks one.
type Reach struct {
	// Frontier is the node's.
	Frontier hlc.Vector
	// Obtainable is, for a region that is silent, the time up to which its writes are here or can still be had.
	// It is hlc.Never for the others.
	Obtainable hlc.Vector
	// AwayUntil is, for each region, the latest time at which it was away: half or more of its machines had long been silent.
	AwayUntil hlc.Vector
}

// WholeReach is that of a node which knows of no outage.
var WholeReach = Reach{Obtainable: hlc.Vector{hlc.Never, hlc.Never, hlc.Never}}

// Strands reports whether a past names a write that cannot come until a silent region returns.
func (r *Reach) Strands(past hlc.Vector) bool { return !past.Within(r.Obtainable) }

// Missing returns the entries of a past that an outage has kept from this region, and zero for the rest.
// A write that was made after its region had returned is never missing, however long it takes to come.
func (r *Reach) Missing(past hlc.Vector) (missing hlc.Vector) {
	for region, named := range past {
		if named > r.Frontier[region] && (named <= r.AwayUntil[region] || named > r.Obtainable[region]) {
			missing[region] = named
		}
	}
	return missing
}
