package interop

import (
	"os/exec"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/known"
)

func TestALimiterWithNoDurationHoldsOnAStrongLogin(t *testing.T) {
	t.Parallel()
	limitThroughNodeRedis(t, startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}), "default+strong")
}

func TestALimiterWithNoDurationHoldsOnACausalLogin(t *testing.T) {
	t.Parallel()
	known.Limit(t, "U101", "the limiter admitted")
	c := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby})
	c.fault(t, "cut", "ap")
	limitThroughNodeRedis(t, c, "default+causal")
}

func limitThroughNodeRedis(t *testing.T, c cluster, login string) {
	limiter := exec.CommandContext(t.Context(), "node", "limiter.js", login, c.addresses["us-1"], c.addresses["eu-1"], c.addresses["ap-1"])
	output, err := limiter.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if string(output) != "10\n" {
		t.Errorf("the limiter admitted %s", output)
	}
}
