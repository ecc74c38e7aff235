package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The lag stands for a slow link on which connections take turns. The log makes the queues to the leader's
// neighbours grow steadily, and those to other regions stay short.
func TestALeaderWhoseQueuesToItsNeighboursGrowHandsOver(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, second, _ := s.cast(us)
		writer, began := s.visitAt(second), s.Now()
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from == leader && to.Region == us {
				return (s.Now() - began) / 2
			}
			return 0
		}
		for ; s.Now()-began < 20*time.Second; s.Sleep(20 * time.Millisecond) {
			writer.ask(causal, "SET k meanwhile")
		}
		writer.gets(causal, "SET k later", "OK")
		s.Network.LinkLag = nil
		s.Sleep(s.Network.Horizon - s.Now())
	})
}
