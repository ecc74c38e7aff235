package sim

import "testing"

// Faults overlap, so one may crash a machine for whose disk another is about to wait.
func TestAMachineThatHasCrashedIsNotTakenForDurable(t *testing.T) {
	stageWith(t, 1, usualLimits, func(s scene) {
		victim := s.Machines[0]
		victim.Crash()
		s.expect(!s.awaitDurable(victim), "its writes count as synced")
		victim.Start()
		s.expect(s.awaitDurable(victim), "its writes are not synced after its start")
	})
}
