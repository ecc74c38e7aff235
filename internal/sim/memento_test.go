package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/sim/world"
)

// restart ends a machine's process and starts another, with no loss of power.
func restart(machines ...*world.Machine) {
	for _, machine := range machines {
		machine.Kill()
		machine.Start()
	}
}

func TestARestartBesideADeadMachineDoesNotBlock(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				bystander, restarted, dead := s.cast(us)
				if restartsLeader {
					bystander, restarted = restarted, bystander
				}
				shopper := &visitor{scene: s, machine: bystander}
				dead.Crash()
				s.Sleep(time.Second)
				for _, count := range []string{"1", "2", "3"} {
					shopper.gets(causal, "INCR n", count)
					restart(restarted)
					s.Sleep(2 * time.Second)
				}
				restart(restarted, bystander)
				s.Sleep(2 * time.Second)
				shopper.gets(strong, "INCR n", "4")

				dead.Start()
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "4")
			})
		})
	}
}

func TestTwoRestartsWhileARegionIsAwayDoNotBlockTheStrongLog(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(strong, "INCR n", "1")
		heal := s.cutOff(ap)
		s.Sleep(2 * time.Second)
		restart(s.in(eu)...)
		s.Sleep(3 * time.Second)
		shopper.gets(strong, "INCR n", "2")
		heal()
		s.settlesOn("GET n", "2")
	})
}

// The write is on the dead machine alone. The two that run would be a majority without it.
func TestAnOldDiskIsNotRevived(t *testing.T) {
	stage(t, func(s scene) {
		leader, keeper, ignorant := s.cast(us)
		image := leader.Backup()
		healRegion, healIgnorant := s.isolate(s.in(us)...), s.isolate(ignorant)
		shopper := &visitor{scene: s, machine: leader}
		shopper.gets(causal, "SET k last", "OK")
		keeper.Crash()
		leader.Kill()
		leader.ReplaceDisk(image)
		healIgnorant()
		for range 2 {
			restart(leader)
			s.Sleep(3 * time.Second)
			(&visitor{scene: s, machine: ignorant}).gets(causal, "SET k rival", "NOQUORUM")
		}
		keeper.Start()
		healRegion()
		s.settlesOn("GET k", "last")
	})
}

func TestARollbackWithNoLossOfPowerIsNoticed(t *testing.T) {
	stage(t, func(s scene) {
		backups := backUp(s.in(ap))
		s.visit(ap).gets(causal, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		heal := s.cutOff(ap)
		for _, machine := range s.in(ap) {
			machine.Kill()
			machine.ReplaceDisk(backups(machine))
		}
		for range 2 {
			restart(s.in(ap)...)
			s.Sleep(5 * time.Second)
			s.visit(ap).gets(causal, "GET k", "NOQUORUM")
		}
		heal()
		s.settlesOn("GET k", "kept")
	})
}
