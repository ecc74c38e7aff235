package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
)

func TestACrowdIsRefusedOnlyWhileWritesAreSlow(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		refusalsAmong := func(writers int) (refusals int) {
			s.Together(writers, func(int) {
				for range 4 {
					s.Sleep(s.Between(0, 10*time.Millisecond))
					write := parse(command.Eventual, "INCR", "crowded")
					write.Timeout = 10 * time.Second
					if failure := leader.Call(&write).Error; failure != nil {
						s.expect(failure.Class == command.Overloaded, "a write got %v", failure)
						refusals++
					}
				}
			})
			return refusals
		}
		slowDisksBy := func(delay time.Duration) {
			for _, machine := range s.in(us) {
				machine.DiskDelay = delay
			}
		}
		slowDisksBy(300 * time.Millisecond)
		s.expect(refusalsAmong(100) == 0, "a few slow writes were refused")
		s.expect(refusalsAmong(1000) > 0, "a slow crowd was let in")
		slowDisksBy(0)
		s.Sleep(3 * time.Second)
		s.expect(refusalsAmong(100)+refusalsAmong(1000) == 0, "writes are refused after the cause has gone")
	})
}
