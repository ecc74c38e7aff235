//go:build outages && fullload

// The tag fullload adds a refill beside 100,000 requests a second, which alone showed K49. It is off because it takes
// 32 quiet cores. Turn it on after a change to snapshots or to the cache. See journal/bugs/K49-refill-under-load.md.

package outages

import "testing"

func TestALargeRefillUnderHeavyLoadFailsNoRequest(t *testing.T) {
	refillUnderLoad(t, 900, 100_000)
}
