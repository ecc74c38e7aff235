package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestACrowdIsRefusedOnlyWhileWritesAreSlow(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		refusalsAmong := func(writers int) (refusals int) {
			// These writes have time to wait for a place, which keeps them out as well.
			const waits = "requests that waited for a place"
			before := s.counter(us, waits)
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
			return refusals + int(s.counter(us, waits)-before)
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

func TestTokensFromAcrossACutLeaveRoomForOthers(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.Requests = 16 }, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		far, machine := s.raw(s.in(us)[0], command.Causal, "SET", "far", "1"), s.in(ap)[0]
		for range 32 {
			s.Go(func() {
				request := parse(command.Causal, "GET", "far")
				request.Past, request.Timeout = far.Past, time.Hour
				machine.Call(&request)
			})
		}
		s.Sleep(time.Second)
		s.must(machine, command.Causal, nil, "SET", "near", "1")
		heal()
	})
}
