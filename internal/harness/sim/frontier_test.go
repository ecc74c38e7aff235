package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestASlowRegionDoesNotHoldUpTheOtherTwo(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.ChunkBytes, shape.Timeout = 500, 2*time.Second
		shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
	}, func(s scene) {
		write := s.must(s.in(eu)[0], command.Strong, nil, "SET", "stock", "v")
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == eu && to.Region == us {
				return 450 * time.Millisecond
			}
			return 0
		}
		heal := s.isolate(s.in(eu)...)
		for count := range 600 {
			if count == 100 {
				heal()
			}
			write = s.must(s.in(eu)[0], command.Causal, nil, "SET", fmt.Sprint("k", count%20), fmt.Sprintf("%0700d", count))
			s.Sleep(20 * time.Millisecond)
		}
		write = s.try(s.in(eu)[0], command.Strong, write, "SET", "stock", "w")
		s.expect(write.Answered(), "a strong write got %v", write.Outcome)
		s.Network.LinkLag = nil
	})
}

func TestTheMajorityDrainsABacklogInStep(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.ChunkBytes, shape.Timeout = 500, 2*time.Second
	}, func(s scene) {
		s.must(s.in(ap)[0], command.Strong, nil, "SET", "stock", "v")
		heal := s.isolate(s.in(ap)...)
		for count := range 200 {
			s.must(s.in(ap)[0], command.Causal, nil, "SET", fmt.Sprint("k", count%20), fmt.Sprintf("%0700d", count))
			s.Sleep(100 * time.Millisecond)
		}
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == ap && to.Region == us {
				return 400 * time.Millisecond
			}
			return 0
		}
		heal()
		for until := s.Now() + 8*time.Second; s.Now() < until; {
			for _, region := range ap.Others() {
				seen := s.must(s.in(region)[0], command.Causal, nil, "GET", "k0")
				write := s.try(s.in(region)[0], command.Strong, seen, "SET", "stock", fmt.Sprint(seen.ID))
				s.expect(write.Answered(), "a client that stayed on the majority side got %v", write.Outcome)
			}
		}
		s.Network.LinkLag = nil
	})
}

func TestALeaderThatAloneCannotReachOtherRegionsHandsOver(t *testing.T) {
	stage(t, func(s scene) {
		stranded := s.in(us)[0]
		s.Until(10*time.Second, func() bool { return stranded.Status().Replicas[0].Regional.Role == "leader" })
		heal := s.Network.Separate([]*world.Machine{stranded}, s.except(s.in(us)))
		write := s.must(s.in(us)[1], command.Causal, nil, "SET", "k", "exported")
		s.Sleep(6 * time.Second)
		s.expectValue(s.must(s.in(eu)[0], command.Causal, write, "GET", "k"), "exported")
		heal()
	})
}
