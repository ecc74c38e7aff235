package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// The successors look like the old hosts after a reboot on empty disks, so they wait for nobody's word.
func TestHostsThatClonesHaveReplacedAnswerNoLaterToken(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K18", "the old hosts answer the token with the old value")
	stageWith(t, 1, fullSize, func(s scene) {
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
		if shopper.ask(causal, "SET k new") != "OK" {
			return
		}
		heal := s.isolate(s.in(us)...)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
		}
		startAll(s.in(us))
		s.Sleep(10 * time.Second)
		s.expect(shopper.ask(causal, "GET k") != "old", "the old hosts answer the token with the old value")
		s.restartOn(us, emptyDisks)
		heal()
	})
}
