package command

import "github.com/quayside/tidemark/internal/hlc"

// Past is what a token says: everything that a client has written or seen.
type Past struct {
	Vector hlc.Vector
	// Complete has bit r set if region r is known to hold all of Vector. There,
	// the token is itself proof of the frontier and never waits for it.
	Complete uint8
	// Provisional has bit r set if the past has writes that region r stamped after
	// a restart, before it had heard from another. Had its disks and clocks gone back,
	// the others would think that they hold those times already.
	Provisional uint8
	// Firm is the latest of those regions' entries without such writes. A merge
	// keeps it, so that a new write cannot hide one that the region has lost.
	Firm hlc.Timestamp
}

// CompleteIn reports whether region is known to hold all of the past.
func (p Past) CompleteIn(region hlc.Region) bool {
	return p.Complete&(1<<region) != 0 || p.Vector.Without(region) == hlc.Vector{}
}

// ProvisionalIn reports whether a region's entry is provisional.
func (p Past) ProvisionalIn(region hlc.Region) bool { return p.Provisional&(1<<region) != 0 }

// FirmIn returns a region's entry, leaving out its provisional writes.
func (p Past) FirmIn(region hlc.Region) hlc.Timestamp {
	if p.ProvisionalIn(region) {
		return p.Firm
	}
	return p.Vector[region]
}

// Anchor makes a provisional entry firm, by raising it to a time that no history which the region has lost can have reached.
func (p Past) Anchor(region hlc.Region, at hlc.Timestamp) Past {
	p.Vector[region], p.Complete = max(p.Vector[region], at), p.Complete&(1<<region)
	if p.Provisional &^= 1 << region; p.Provisional == 0 {
		p.Firm = 0
	}
	return p
}

// Merge returns the past of a client that holds both tokens.
func (p Past) Merge(other Past) Past {
	merged := Past{Vector: p.Vector.Join(other.Vector), Provisional: p.Provisional | other.Provisional}
	for region := range hlc.Region(hlc.Regions) {
		if p.CompleteIn(region) && other.CompleteIn(region) {
			merged.Complete |= 1 << region
		}
		if merged.ProvisionalIn(region) {
			merged.Firm = max(merged.Firm, p.FirmIn(region), other.FirmIn(region))
		}
	}
	return merged
}
