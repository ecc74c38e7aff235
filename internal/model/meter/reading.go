package meter

import (
	"time"

	"github.com/quayside/tidemark/internal/model/timeline"
)

// Reading is the counts for one level's reads, or its writes.
type Reading struct {
	Level        string                  `json:"level"`
	Kind         string                  `json:"kind"` // "read" or "write"
	Microseconds uint64                  `json:"microseconds"`
	Buckets      [len(Bounds) + 1]uint64 `json:"buckets"`  // each request is in one
	Failures     [len(Failures)]uint64   `json:"failures"` // these are in the buckets too
	// Waited is the part of their time that requests spent in each stage within the core.
	Waited [timeline.Stages]time.Duration `json:"waited_ns"`
}

// Requests counts the requests, failed or not.
func (r Reading) Requests() uint64 { return sum(r.Buckets[:]) }

// Failed counts the requests that failed.
func (r Reading) Failed() uint64 { return sum(r.Failures[:]) }

func sum(counts []uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// Plus adds another reading's counts.
func (r Reading) Plus(other Reading) Reading {
	return r.combine(other, func(a, b uint64) uint64 { return a + b })
}

// Since returns what was counted after an earlier reading of the same meter.
func (r Reading) Since(earlier Reading) Reading {
	return r.combine(earlier, func(a, b uint64) uint64 { return a - min(a, b) })
}

func (r Reading) combine(other Reading, with func(a, b uint64) uint64) Reading {
	r.Microseconds = with(r.Microseconds, other.Microseconds)
	for index := range r.Buckets {
		r.Buckets[index] = with(r.Buckets[index], other.Buckets[index])
	}
	for index := range r.Failures {
		r.Failures[index] = with(r.Failures[index], other.Failures[index])
	}
	for stage := range r.Waited {
		r.Waited[stage] = time.Duration(with(uint64(r.Waited[stage]), uint64(other.Waited[stage])))
	}
	return r
}

// Quantile estimates the time within which this fraction of the requests were
// answered. Like Prometheus, it takes them to be spread evenly in each bucket.
func (r Reading) Quantile(fraction float64) time.Duration {
	rank, lower := fraction*float64(r.Requests()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for index, upper := range Bounds {
		count := float64(r.Buckets[index])
		if rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}
