package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

func TestAShardOnLocalDisksWaitsForNoMachineThatNeverHeldIt(t *testing.T) {
	stageWith(t, 1, declaredLocal.and(sized(6, 1)), func(s scene) {
		holders := s.machines(s.Map.Holders(0))
		holds := func(machine *world.Machine) bool { return slices.Contains(holders, machine) }
		region := s.in(us)
		off := []*world.Machine{region[slices.IndexFunc(region, holds)], slices.DeleteFunc(slices.Clone(region), holds)[0]}
		up := slices.DeleteFunc(slices.Clone(region), func(machine *world.Machine) bool { return slices.Contains(off, machine) })
		heal := s.losesPowerInACut()
		startAll(up)
		s.Sleep(8 * time.Second)
		s.visitAt(up[0]).gets(causal, "INCR n", "2")
		startAll(off)
		heal()
		s.settlesOn("GET n", "2")
	})
}
