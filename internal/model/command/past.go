package command

import "github.com/quayside/tidemark/internal/model/hlc"

// Past is what a token says: everything that a client has written or seen.
type Past struct {
	Vector hlc.Vector
	// Complete has bit r set if region r is known to hold all of Vector. There,
	// the token is itself proof of the frontier and never waits for it.
	Complete uint8
}

// CompleteIn reports whether region is known to hold all of the past.
func (p Past) CompleteIn(region hlc.Region) bool {
	return p.Complete&(1<<region) != 0 || p.Vector.Without(region) == hlc.Vector{}
}

// Merge returns the past of a client that holds both tokens.
func (p Past) Merge(other Past) Past {
	merged := Past{Vector: p.Vector.Join(other.Vector)}
	for region := range hlc.Region(hlc.Regions) {
		if p.CompleteIn(region) && other.CompleteIn(region) {
			merged.Complete |= 1 << region
		}
	}
	return merged
}
