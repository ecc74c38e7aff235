package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The others reboot with slow clocks, and so stamp a write within the time that the struck machine has closed.
// That wakes with a lease which its own clocks say is still running.
func TestAStruckMachineThatWasSuspendedWithItsClocksAnswersNoLaterToken(t *testing.T) {
	stageWith(t, 3, fullSize, scene.suspendedMachineIsStruck)
}

// The region has just accepted another loss, and its slow clocks put both in one era.
func TestAStruckMachineThatWasSuspendedJustAfterAnotherStrikeAnswersNoLaterToken(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R3", `GET k gave "old"`)
	stageWith(t, 6, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(2 * time.Second)
		s.suspendedMachineIsStruck()
	})
}

func (s scene) suspendedMachineIsStruck() {
	struck, emptied, keeper := s.cast(us)
	s.visitAt(struck).gets(causal, "SET k old", "OK")
	s.Sleep(4 * time.Second)
	s.cutPower(s.except([]*world.Machine{struck, emptied})...)
	for range 60 {
		s.visitAt(struck).gets(causal, "SET other later", "OK")
		s.Sleep(time.Second)
	}
	const away = 30 * time.Second
	heal, wakesAt := s.isolate(struck), s.Now()+away
	struck.Suspend(away)
	struck.Skew = -away
	emptied.ReplaceDisk(world.EmptyImage())
	for _, machine := range s.except([]*world.Machine{struck}) {
		machine.Mislead(-2 * time.Minute)
		machine.Start()
	}
	s.Sleep(2 * time.Second)
	s.strike(struck)

	shopper := s.visitAt(keeper)
	s.expect(s.Until(20*time.Second, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 20 s")
	s.Sleep(wakesAt - s.Now())
	shopper.machine = struck
	shopper.gets(causal, "GET k", "NOQUORUM")
	for _, machine := range s.Machines {
		machine.Skew = 0
	}
	struck.Crash()
	struck.Start()
	heal()
	s.settlesOn("GET k", "new")
}
