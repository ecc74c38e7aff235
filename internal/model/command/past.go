package command

import "github.com/quayside/tidemark/internal/model/hlc"

// Past is what a token says: everything that a client has written or seen.
type Past struct {
	Vector hlc.Vector
	// Complete has bit r set if region r is known to hold all of Vector. There,
	// the token is itself proof of the frontier and never waits for it.
	Complete uint8
	// Era is the latest that was known where the past was seen.
	Era Era
}

// An Era dates the last time that a region went on without machines or disks that an operator gave up, from version.Sixth.
// It is zero if there has been none. A copy that is shown a later one than it knows may be among those that were given up.
type Era uint32

// MaxEra is the greatest that a token has room for.
const MaxEra Era = 1<<24 - 1

// EraAt returns the era that begins at a time. Eras step about once a minute, from 2025 to 2060.
func EraAt(at hlc.Timestamp) Era {
	const start, step = hlc.Timestamp(1_735_689_600e6), 1 << 26
	return Era(min(1+(max(at, start)-start)/step, hlc.Timestamp(MaxEra)))
}

// CompleteIn reports whether region is known to hold all of the past.
func (p Past) CompleteIn(region hlc.Region) bool {
	return p.Complete&(1<<region) != 0 || p.Vector.Without(region) == hlc.Vector{}
}

// Merge returns the past of a client that holds both tokens.
func (p Past) Merge(other Past) Past {
	merged := Past{Vector: p.Vector.Join(other.Vector), Era: max(p.Era, other.Era)}
	for region := range hlc.Region(hlc.Regions) {
		if p.CompleteIn(region) && other.CompleteIn(region) {
			merged.Complete |= 1 << region
		}
	}
	return merged
}
