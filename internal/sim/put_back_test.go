package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/known"
)

// The leader has been deposed but does not know it yet. So it takes the returning machine's request to join, and logs a swap
// that names that machine again. The swap is never committed, and must not make the machine's memento count as proof.
func TestADeposedLeaderDoesNotVouchForAMachineThatWasPutBack(t *testing.T) {
	known.Bug(t, "L3a", `still gives "nil"`)
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, replaced, keeper := s.cast(us)
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		healRegion, heal := s.isolate(s.in(us)...), s.isolate(leader)
		s.awaitSuccessor(leader, keeper, false)
		shopper := s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")
		keeper.Kill()
		replaced.Kill()
		putBack()
		heal()
		replaced.Start()
		s.Sleep(3 * time.Second)
		keeper.Start()
		healRegion()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "acknowledged")
	})
}
