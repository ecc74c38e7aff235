package sim

// Each of these histories looks like one in which a wait is needless. Whatever ends that wait must still pass here.

import (
	"testing"
	"time"
)

// ap has the only copy of us's last write.
func TestAWriteThatOnlyAStruckRegionHasOfAnEmptiedOneCountsOnce(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(eu)...)
		s.visit(us).gets(causal, "ONCE id INCR n", "1")
		s.Sleep(2 * time.Second)
		s.kill(s.in(ap)...)
		s.restartOn(us, emptyDisks)
		heal()
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(20 * time.Second)
		s.visit(us).gets(causal, "ONCE id INCR n", "NOQUORUM", "1")
		restart(s.in(ap)...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(10 * time.Second)
		s.settlesOn("GET n", "1")
	})
}

func TestAPurgeWithNoTableToCopyDropsNoWeakerIncrementBesideALostOne(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		oldUS, oldEU := backUp(s.in(us)), backUp(s.in(eu))
		counter := s.visit(ap)
		counter.gets(causal, "INCRBY n 10", "10")
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "INCR n", "11") })
		heal()
		s.atOnceWhen("ap awaits a table", func() bool { return s.leaderIs(ap, 0, awaitsTable) })
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		s.Sleep(30 * time.Second)
		counter.gets(causal, "GET n", "NOQUORUM", "10")
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
	})
}
