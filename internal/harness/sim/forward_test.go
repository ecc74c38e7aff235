package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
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
		for count := range 50 {
			s.Go(func() {
				if !s.try(stranger, command.Causal, nil, "SET", "k", fmt.Sprint(count)).Answered() {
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

// The first attempt takes effect and its answer is lost. The second is refused before it reaches
// the log, with the class of error that a strong write gets if its key has grown too large.
func TestARefusedRepeatLeavesAForwardedWriteInDoubt(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		usualLimits(shape)
		shape.NodesPerRegion, shape.Timeout = 4, 2*time.Second
	}, func(s scene) {
		holders := s.roster(0, us)
		stranger := s.in(us)[slices.IndexFunc(s.in(us), func(machine *world.Machine) bool { return !slices.Contains(holders, machine) })]
		s.Sleep(3 * time.Second)
		check := func(with func(*command.Request) *command.Error) {
			for _, machine := range holders {
				machine.Visit(func(n *node.Node) { n.CheckWrite = with })
			}
		}
		attempts := 0
		check(func(*command.Request) *command.Error {
			if attempts++; attempts > 1 {
				return command.Errorf(command.Invalid, "as scripted")
			}
			s.After(100*time.Millisecond, s.Network.Cut(holders, []*world.Machine{stranger}))
			return nil
		})
		request := parse(command.Causal, "SET", "k", "v")
		request.Once, request.Timeout = []byte("id"), 2*time.Second
		response := stranger.Call(&request)
		check(nil)
		s.expect(attempts == 2 && string(s.raw(stranger, command.Causal, "GET", "k").Reply) == "$1\r\nv\r\n", "the write was not made and repeated")
		s.expect(response.Error != nil && response.Error.Class == command.Unknown, "a write that took effect got %v", response.Error)
	})
}
