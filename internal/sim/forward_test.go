package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/topology"
)

func TestWritesSoonStopBeingForwardedToADeadLeader(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		usualLimits(shape)
		shape.NodesPerRegion, shape.Timeout = 4, 2*time.Second
		shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
	}, func(s scene) {
		roster := s.Map.HoldersIn(0, us)
		stranger := s.in(us)[slices.IndexFunc(s.in(us), func(machine *world.Machine) bool {
			return !slices.Contains(roster, topology.NodeID(machine.ID))
		})]
		s.Sleep(3 * time.Second)
		s.must(stranger, command.Causal, nil, "SET", "k", "v")
		_, leader := s.leaders(s.Machines[roster[0]], 0)
		leader.Crash()
		failed := 0
		for range 50 {
			s.Go(func() {
				if !s.try(stranger, command.Causal, nil, "SET", "k", "v").Answered() {
					failed++
				}
			})
			s.Sleep(20 * time.Millisecond)
		}
		s.Sleep(3 * time.Second)
		leader.Start()
		s.expect(failed <= 7, "%d writes failed, of 50 in the second after the crash", failed)
	})
}
