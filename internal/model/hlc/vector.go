// Package hlc owns Tidemark's logical time: timestamps, the vectors that name
// a causal past, and the hybrid clock that issues them.
//
// Timestamps follow real time closely so that "the later write wins" means
// what people expect, but no guarantee depends on that.
package hlc

import (
	"math"
	"time"
)

// Regions is the number of regions in every cluster.
const Regions = 3

// Region numbers a region from zero, in the order of the cluster's configuration.
type Region uint8

// Others returns the two regions that are not r.
func (r Region) Others() [Regions - 1]Region {
	return [...]Region{(r + 1) % Regions, (r + 2) % Regions}
}

// Third returns the region that is neither r nor other.
func (r Region) Third(other Region) Region { return Regions - r - other }

// Timestamp counts microseconds since the Unix epoch, pushed forward whenever
// it must pass another timestamp.
type Timestamp uint64

// At returns the timestamp of a wall clock reading. It stops at zero and at maxWall.
func At(wall time.Time) Timestamp {
	switch seconds := wall.Unix(); {
	case seconds < 0:
		return 0
	case seconds >= int64(maxWall/1e6):
		return maxWall
	}
	return Timestamp(wall.UnixMicro())
}

// Add returns the timestamp d later, or earlier if d is negative. It stops at zero and at Max.
func (t Timestamp) Add(d time.Duration) Timestamp {
	sum := int64(min(t, Max)) + d.Microseconds()
	return min(Timestamp(max(sum, 0)), Max)
}

// Sub returns how much later t is than earlier. It stops at the 292 years that a Duration can hold.
func (t Timestamp) Sub(earlier Timestamp) time.Duration {
	const maxMicroseconds = Timestamp(math.MaxInt64 / time.Microsecond)
	if t < earlier {
		return -time.Duration(min(earlier-t, maxMicroseconds)) * time.Microsecond
	}
	return time.Duration(min(t-earlier, maxMicroseconds)) * time.Microsecond
}

// Vector names a causal past with one timestamp for each region. A write is in
// that past when its own vector is within this one.
type Vector [Regions]Timestamp

// Join returns the smallest vector that includes both v and other.
func (v Vector) Join(other Vector) Vector {
	return Vector{max(v[0], other[0]), max(v[1], other[1]), max(v[2], other[2])}
}

// Raise sets v to its Join with other. It is for a hot path, where to copy an array that was just written stalls the processor.
func (v *Vector) Raise(other *Vector) {
	v[0], v[1], v[2] = max(v[0], other[0]), max(v[1], other[1]), max(v[2], other[2])
}

// Meet returns the largest vector that is within both v and other.
func (v Vector) Meet(other Vector) Vector {
	return Vector{min(v[0], other[0]), min(v[1], other[1]), min(v[2], other[2])}
}

// Within reports whether no entry of v is later than bound's.
func (v Vector) Within(bound Vector) bool {
	return v[0] <= bound[0] && v[1] <= bound[1] && v[2] <= bound[2]
}

// Without returns v with one region's entry cleared.
func (v Vector) Without(region Region) Vector {
	v[region] = 0
	return v
}

// Latest returns the greatest entry.
func (v Vector) Latest() Timestamp { return max(v[0], v[1], v[2]) }

// Earliest returns the least entry.
func (v Vector) Earliest() Timestamp { return min(v[0], v[1], v[2]) }

// Never is later than any timestamp.
const Never = Timestamp(math.MaxInt64)

// JoinOthers replaces each of some vectors with the join of the rest, and returns them.
func JoinOthers(vectors []Vector) []Vector {
	// In each region's entry, that is the latest of all, or the second latest for the one that has that.
	var latest, second Vector
	for _, vector := range vectors {
		second = second.Join(latest.Meet(vector))
		latest = latest.Join(vector)
	}
	for index, vector := range vectors {
		vectors[index] = latest
		for region, stamp := range vector {
			if stamp == latest[region] {
				vectors[index][region] = second[region]
			}
		}
	}
	return vectors
}
