package peers_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
)

func TestEachRelapseDoublesConvalescence(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	fallIllAfter := func(wellFor, want time.Duration) {
		t.Helper()
		n.run(wellFor)
		n.complaint = "its disk is slow"
		n.run(time.Second)
		n.complaint = ""
		recoveredAt := n.now
		for n.nodes[us].Health(us) != peers.Well && n.now < recoveredAt+time.Minute {
			n.run(100 * time.Millisecond)
		}
		if took := (n.now - recoveredAt).Round(time.Second); took != want {
			t.Errorf("after %v of health and an illness, it was well again in %v, not %v", wellFor, took, want)
		}
	}
	for _, seconds := range []time.Duration{2, 4, 8, 16, 32, 32} {
		fallIllAfter(5*time.Second, seconds*time.Second)
	}
	fallIllAfter(40*time.Second, 2*time.Second)
}
