package hlc

import "time"

// Timestamps only grow, so a cluster whose clocks had been brought to a limit would soon be refusing
// its own. Each way in therefore has a lower limit than the next, with decades to spare between them.
const (
	// maxWall is the start of 2150. A wall clock that is later is read as this.
	maxWall = Timestamp(5_680_281_600 * time.Second / time.Microsecond)
	// Horizon is the start of 2200. No token and no backup can move a clock beyond it.
	Horizon = Timestamp(7_258_118_400 * time.Second / time.Microsecond)
	// Max is in the year 4253, and no cluster reaches it. Whatever names a later time
	// is malformed, so no timestamp is large enough for arithmetic on it to wrap.
	Max = Timestamp(1<<56 - 1)
)

const (
	// maxSkew is how far ahead of real time a region's clocks may be while it is cut off, before
	// the others stop taking its tokens for eventual writes. Regions that are in touch may differ by any amount.
	maxSkew = 24 * time.Hour
	// maxUnheard allows for the timestamps that have been issued since a node last heard. It matters
	// only where they have left real time behind, as after clocks that were fast have been set right.
	maxUnheard = 100 * time.Millisecond
)

// LatestCredible returns the latest timestamp to take from a client, given an estimate
// of real time and the latest that the cluster is known to have issued.
//
// It is never below known, so an honest timestamp becomes credible once news of it
// has come, whatever the clocks say. Wrong clocks can only delay a request.
func LatestCredible(realTime, known Timestamp) Timestamp {
	allowed := max(realTime.Add(maxSkew), known.Add(maxUnheard))
	return max(known, min(allowed, Horizon))
}
