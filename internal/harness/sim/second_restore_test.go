package sim

import (
	"testing"
	"time"
)

// ap is restored from its older snapshot, and later from its newer one, which has a write that never left it.
// Every clock is right. ap must then copy a table, since the others have trimmed their streams and collected a tombstone.
func TestARegionThatIsRestoredTwiceComesToServe(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		older, heal := backUp(s.in(ap)), s.isolate(s.in(ap)...)
		s.visit(ap).gets(causal, "SET k lost", "OK")
		s.Sleep(time.Second)
		newer := backUp(s.in(ap))
		s.restartOn(ap, older)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")

		shopper := s.visit(us)
		shopper.gets(causal, "SET cart hat", "OK")
		shopper.gets(causal, "DEL cart", "1")
		s.Sleep(20 * time.Second)
		heal = s.isolate(s.in(eu)...) // so that it gets the next write late, and keeps it in its stream
		shopper.handTo(ap).gets(causal, "SET note kept", "OK")
		s.Sleep(time.Second)
		for _, machine := range s.in(ap) {
			machine.Crash()
		}
		heal()
		s.Sleep(2 * time.Second)
		s.restartOn(ap, newer)
		s.Sleep(time.Minute)
		s.visit(ap).gets(causal, "GET note", "kept")
	})
}
