package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

func TestATokenOfAWriteThatWasGivenUpIsServedByShardsThatOnlyLostPower(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R2a", `gave "NOQUORUM"`)
	stageWith(t, 1, withShards(4, 6), func(s scene) {
		s.keepsLostDisks = true
		destroyed := s.roster(0, us)
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.cutPower(s.except(slices.Concat(destroyed, s.in(eu), s.in(ap)))...)
		s.Sleep(time.Second)
		shopper := s.visitAt(destroyed[0])
		shopper.gets(causal, "SET "+s.probeKey(0, "cart")+" filled", "OK")
		s.cutPower(destroyed...)
		for _, machine := range destroyed {
			machine.ReplaceDisk(world.EmptyImage())
		}
		heal()
		startAll(s.in(us))
		s.atOnceWhen("status asks for earlier disks", func() bool { return len(s.awaitedDisks()) > 0 })
		s.strikeEarlierDisks(destroyed...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		shopper.gets(causal, "GET "+s.probeKey(0, "cart"), "nil")
		shopper.gets(causal, "GET "+s.probeKey(3, "cart"), "nil")
	})
}
