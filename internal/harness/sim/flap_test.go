package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A write times out at a node that is cut off. That says nothing of its shard, which the others have kept going.
func TestANodeRefusesNothingOnceItsIsolationHasEnded(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{0, 6 * time.Second} {
		for _, fromAll := range []bool{true, false} {
			t.Run(fmt.Sprint(length, " more, from all: ", fromAll), func(t *testing.T) {
				stageWith(t, 2, sized(3, 3), func(s scene) {
					s.Sleep(4 * time.Second)
					alone := s.in(eu)[:1]
					others := s.neighboursOf(alone[0])
					if fromAll {
						others = s.except(alone)
					}
					for range 3 {
						heal := s.Network.Separate(alone, others)
						s.Sleep(length + 300*time.Millisecond)
						s.writeEveryShard(alone[0], 0, "NOQUORUM", "UNKNOWN")
						if length > 0 { // it has told clients to leave, and keeps none waiting
							began := s.Now()
							s.writeEveryShard(alone[0], 0, "NOQUORUM")
							s.expect(s.Now()-began < 100*time.Millisecond, "the refusals took %v", s.Now()-began)
						}
						s.expect(alone[0].Status().Apart == (length > 0), "after %v more, status is wrong about the isolation", length)
						heal()
						s.atOnceWhen("the node knows that it is back", func() bool { return !alone[0].Status().Apart })
						s.writeEveryShard(alone[0], 5*time.Millisecond, "OK")
					}
				})
			})
		}
	}
}

// writeEveryShard starts ten writes to each, one at every step.
func (s scene) writeEveryShard(at *world.Machine, step time.Duration, allowed ...string) {
	s.Together(10*s.shape.Shards, func(index int) {
		s.Sleep(time.Duration(index) * step)
		s.visitAt(at).gets(causal, "SET "+s.keyIn(index%s.shape.Shards, "k")+" v", allowed...)
	})
}
