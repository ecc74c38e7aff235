package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// takeLastBlock leaves a machine running, but unable to write a checkpoint.
func takeLastBlock(machine *world.Machine) (free func()) {
	machine.SetRoom(peers.Bare)
	release := machine.HangDisk()
	return func() {
		release()
		machine.SetRoom(peers.Ample)
	}
}

func TestAMachineWithNoFreeBlockCanBeDrained(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.visit(ap).gets(strong, "INCR n", "1")
		s.Sleep(3 * time.Second)
		leaver := s.roster(0, ap)[2]
		free := takeLastBlock(leaver)
		s.drainBesideALaggard(leaver)
		s.expect(s.Until(15*time.Second, func() bool { return len(s.Map.Held(leaver.ID)) == 0 }), "the move does not finish")
		free()
		s.settlesOn("GET n", "1")
	})
}
