package sim

import (
	"fmt"
	"testing"
	"time"
)

// The follower forwards the read while it is unwell, gives that attempt up after a second, and then turns to its own disk.
func TestALateAnswerEndsTheWaitForADisk(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.CacheBytes = 1 << 10
	}, func(s scene) {
		s.Sleep(3 * time.Second)
		for key := range 40 {
			s.visit(us).gets(strong, fmt.Sprint("SET stock", key, " 10"), "OK")
		}
		s.Sleep(30 * time.Second)
		leader, follower, _ := s.cast(us)
		follower.SetDiskFull(true)
		s.Sleep(time.Second)
		s.After(20*time.Millisecond, func() {
			leader.Pause(1500 * time.Millisecond)
			follower.SetDiskFull(false)
			follower.DiskDelay = 5 * time.Second
		})
		began := s.Now()
		failure := s.visitAt(follower).askPatiently(strong, "GET", "stock0")
		follower.DiskDelay = 0
		s.expect(s.counter(us, "attempts that answered late") == 1, "the first attempt did not answer late")
		s.expect(failure == "" && s.Now()-began < 2*time.Second, "the read took %v: %s", s.Now()-began, failure)
	})
}
