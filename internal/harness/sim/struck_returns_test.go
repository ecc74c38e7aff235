package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// stageStruckReturn has a region recover without a machine that is cut off and struck. The other two then take a write
// in a cut and lose power, and one of them loses its disk. The script begins once all three are up and in reach.
func stageStruckReturn(t *testing.T, script func(s scene)) {
	stageWith(t, 2, sized(3, 2), func(s scene) {
		s.keepsLostDisks = true
		s.Sleep(4 * time.Second)
		keeper, emptied, struck := s.in(us)[0], s.in(us)[1], s.in(us)[2]
		healStruck := s.isolate(struck)
		keeper.Crash()
		emptied.Crash()
		keeper.Start()
		emptied.Start()
		s.Sleep(3 * time.Second)
		s.strike(struck)
		s.Sleep(peers.CastAwayAfter + time.Second)
		s.servesSoon(keeper, "SET k sent")
		s.Sleep(3 * time.Second)

		healRegion := s.isolate(s.in(us)...)
		s.visitAt(keeper).gets(causal, "SET k unsent", "OK")
		keeper.Crash()
		emptied.Crash()
		emptied.ReplaceDisk(world.EmptyImage())
		healRegion()
		healStruck()
		emptied.Start()
		s.Sleep(10 * time.Second)
		keeper.Start()
		script(s)
	})
}

// Only one disk has been lost. The struck machine has missed an unclean recovery, but it has run on its own disk throughout.
func TestAStruckMachineThatReturnsIsNotTakenForALostDisk(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A82", "it waits for the earlier disks of")
	stageStruckReturn(t, func(s scene) {
		s.expect(s.Until(15*time.Second, s.allHealthy), "it waits for the earlier disks of %v", s.awaitedDisks())
		s.strikeEarlierDisks(s.awaitedDisks()...)
		s.endsWith("GET k", "unsent")
	})
}

func TestTheWaitForAStruckMachineThatReturnsEndsWithNoLoss(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]func(scene){
		"the disks are trusted":        func(s scene) { s.trust(us) },
		"the earlier disks are struck": func(s scene) { s.strikeEarlierDisks(s.awaitedDisks()...) },
	} {
		t.Run(name, func(t *testing.T) {
			stageStruckReturn(t, func(s scene) {
				s.Sleep(10 * time.Second)
				remedy(s)
				s.endsWith("GET k", "unsent")
			})
		})
	}
}
