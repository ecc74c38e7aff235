package sim

import (
	"testing"
	"time"
)

// Each kind of work falls due just after all three regions have been cut apart, and needs the strong log.
func TestBackgroundWorkThatFailsIsCountedAndTriedAgain(t *testing.T) {
	const grace = 3 * time.Second
	stageWith(t, 1, func(shape *Shape) { fullSize(shape); shape.Limits.TombstoneGrace = grace }, func(s scene) {
		total := func(name string) uint64 { return s.counter(us, name) + s.counter(eu, name) + s.counter(ap, name) }
		failures := []string{"rounds of collection that failed", "rounds of sweeps that failed"}
		client := s.visit(us)
		leaveWork := func(key string) {
			client.gets(strong, "SET "+key+" v", "OK")
			client.gets(causal, "DEL "+key, "1")
			s.Sleep(time.Second)
			client.gets(strong, "SET swept "+key, "OK")
		}
		s.Sleep(4 * time.Second)
		leaveWork("first")
		s.Sleep(4 * grace)
		for _, name := range failures {
			s.expect(total(name) == 0, "a healthy cluster counts %s", name)
		}

		leaveWork("second")
		healUS, healEU := s.isolate(s.in(us)...), s.isolate(s.in(eu)...)
		s.Sleep(4 * grace)
		for _, name := range failures {
			s.expect(total(name) > 0, "no %s were counted", name)
		}
		collected := total("tombstones collected")
		healUS()
		healEU()
		s.expect(s.Until(recoveryBound, func() bool { return total("tombstones collected") > collected }), "the collection was not tried again")
	})
}
