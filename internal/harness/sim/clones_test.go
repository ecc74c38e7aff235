package sim

import (
	"testing"
	"time"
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
