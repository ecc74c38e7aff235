//go:build outages && fullload

// The tag fullload adds a refill beside 100,000 requests a second, in which 17,444 failed. It is off because it takes
// 32 quiet cores. Turn it on after a change to snapshots or to the cache. See journal/K49-refill-under-load.md.

package outages

import (
	"testing"

	"github.com/quayside/tidemark/internal/harness/known"
)

func TestALargeRefillUnderHeavyLoadFailsNoRequest(t *testing.T) {
	known.Bug(t, "K49", "requests failed beside a refill")
	refillUnderLoad(t, 900, 100_000)
}
