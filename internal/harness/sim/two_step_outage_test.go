package sim

import (
	"testing"
	"time"
)

func TestARegionThatLosesPowerInTwoStepsRecoversByItself(t *testing.T) {
	stageWith(t, 3, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		machines, stop := s.in(us), s.shopInUS()
		s.Sleep(500 * time.Millisecond)
		machines[2].Crash()
		machines[3].Crash()
		s.Sleep(2400 * time.Millisecond)
		for _, machine := range machines {
			machine.Crash()
		}
		stop()
		restart(machines[:4]...)
		s.Sleep(3500 * time.Millisecond)
		restart(machines[4])
		s.expect(s.Until(10*time.Second, s.allHealthy), "it waits for the earlier disks of %v", s.awaitedDisks())
	})
}
