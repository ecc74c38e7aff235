package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// The successors look like the old hosts after a reboot on empty disks, so they too wait for an operator.
func TestHostsThatClonesHaveReplacedAnswerNoLaterToken(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.keepsLostDisks = true
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		var putBack []func()
		for _, machine := range s.in(us) {
			machine.Kill()
			putBack = append(putBack, machine.ShelveForClone())
		}
		s.restartOn(us, emptyDisks)
		s.Sleep(15 * time.Second)
		shopper.gets(causal, "SET k new", "NOQUORUM")
		s.awaitsDisksOf(s.in(us)...)
		heal := s.isolate(s.in(us)...)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
		}
		startAll(s.in(us))
		s.Sleep(10 * time.Second)
		shopper.gets(causal, "GET k", "old")
		heal()
	})
}

// Clones on copies of the disks look like the old hosts after a power cut, and so wait for nobody. On empty disks, an operator
// lets them go on. Either way the old hosts cannot tell their return from a restart in a cut.
func TestHostsThatReturnAfterTheirClonesHaveServedAnswerNoLaterToken(t *testing.T) {
	t.Parallel()
	for name, disksOfClones := range map[string]func(scene) diskSupply{
		"copied disks": func(s scene) diskSupply { return backUp(s.in(us)) },
		"empty disks":  func(scene) diskSupply { return emptyDisks },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageReturnAfterClones(t, disksOfClones, func(s scene, shopper *visitor) { shopper.isMissingAWrite(causal, "GET k") })
		})
	}
}

// A request with no token says nothing of the clones.
func TestHostsThatReturnAfterTheirClonesHaveServedShowNoOldValue(t *testing.T) {
	t.Parallel()
	known.Limit(t, "K18", "the old hosts give the old value")
	stageReturnAfterClones(t, func(s scene) diskSupply { return backUp(s.in(us)) }, func(s scene, _ *visitor) {
		s.expect(s.visit(us).ask(causal, "GET k") != "old", "the old hosts give the old value")
	})
}

// stageReturnAfterClones gives check the old hosts in a cut, and a visitor who has written to the clones.
func stageReturnAfterClones(t *testing.T, disksOfClones func(scene) diskSupply, check func(scene, *visitor)) {
	stageWith(t, 1, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		disks := disksOfClones(s)
		var putBack []func()
		for _, machine := range s.in(us) {
			machine.Kill()
			putBack = append(putBack, machine.ShelveForClone())
		}
		s.restartOn(us, disks)
		s.Sleep(15 * time.Second)
		shopper.gets(causal, "SET k new", "OK")
		heal := s.isolate(s.in(us)...)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
		}
		startAll(s.in(us))
		s.Sleep(10 * time.Second)
		s.keepsLostDisks = true
		check(s, shopper)
		s.keepsLostDisks = false
		s.restartOn(us, emptyDisks)
		heal()
	})
}
