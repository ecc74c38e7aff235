package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The move cannot end without the deaf member, so the roster stays one longer than the log has voters.
func TestAMoveBesideADeafFollowerHoldsUpNoStream(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { sized(4, 1)(shape); shape.Limits.ChunkBytes = 1000 }, func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		deaf := []*world.Machine{roster[1]}
		heal := s.Network.Cut(s.except(deaf), deaf)
		s.drainBesideALaggard(roster[2])
		s.Sleep(3 * time.Second)
		shopper := s.visit(eu)
		for number := range 12 {
			shopper.gets(causal, fmt.Sprint("SET photo", number, " ", strings.Repeat("x", 2000)), "OK")
		}
		shopper.gets(causal, "SET last arrived", "OK")
		arrived := func() bool {
			return strings.Contains(string(s.raw(roster[0], eventual, "GET", "last").Reply), "arrived")
		}
		s.expect(s.Until(2*time.Second, arrived), "a few chunks take seconds to get in")
		heal()
		s.awaitMove()
	})
}
