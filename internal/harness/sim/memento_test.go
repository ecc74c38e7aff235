package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// restart ends a machine's process and starts another, with no loss of power.
func restart(machines ...*world.Machine) {
	for _, machine := range machines {
		machine.Kill()
		machine.Start()
	}
}

func TestARestartBesideADeadMachineDoesNotBlock(t *testing.T) {
	t.Parallel()
	for name, restartsLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				bystander, restarted, dead := s.cast(us)
				if restartsLeader {
					bystander, restarted = restarted, bystander
				}
				shopper := s.visitAt(bystander)
				dead.Crash()
				s.Sleep(time.Second)
				for _, count := range []string{"1", "2", "3"} {
					shopper.gets(causal, "INCR n", count)
					restart(restarted)
					s.Sleep(2 * time.Second)
				}
				restart(bystander)
				s.Sleep(2 * time.Second)
				shopper.gets(strong, "INCR n", "4")

				dead.Start()
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "4")
			})
		})
	}
}

func TestTwoRestartsAtOnceBesideADeadMachineDoNotBlock(t *testing.T) {
	stage(t, func(s scene) {
		leader, follower, dead := s.cast(us)
		shopper := &visitor{scene: s, machine: leader}
		dead.Crash()
		s.Sleep(time.Second)
		shopper.gets(causal, "INCR n", "1")
		restart(leader, follower)
		s.Sleep(3 * time.Second)
		shopper.gets(causal, "INCR n", "2")

		dead.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		shopper.gets(strong, "INCR n", "3")
		s.settlesOn("GET n", "3")
	})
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
func TestAnOldDiskIsNotTakenForAProvenOne(t *testing.T) {
	stage(t, func(s scene) {
		leader, keeper, ignorant := s.cast(us)
		image := leader.Backup()
		healRegion, healIgnorant := s.isolate(s.in(us)...), s.isolate(ignorant)
		shopper := s.visitAt(leader)
		shopper.gets(causal, "SET k last", "OK")
		keeper.Crash()
		leader.Kill()
		leader.ReplaceDisk(image)
		healIgnorant()
		for range 2 {
			restart(leader)
			s.Sleep(3 * time.Second)
			s.visitAt(ignorant).gets(causal, "SET k rival", "NOQUORUM")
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

func TestARestartJustAfterADeathDoesNotBlock(t *testing.T) {
	t.Parallel()
	for name, idle := range map[string]time.Duration{"busy": 0, "resting": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				leader, restarted, dead := s.cast(us)
				shopper := s.visitAt(leader)
				shopper.gets(causal, "INCR n", "1")
				s.Sleep(idle)
				dead.Crash()
				s.Sleep(s.Between(10*time.Millisecond, 100*time.Millisecond))
				restart(restarted)
				s.Sleep(3 * time.Second)
				shopper.gets(causal, "INCR n", "2")
				dead.Start()
			})
		})
	}
}

// The proposer is cut off with a view of the keeper from before the write, and returns when only the keeper has that.
func TestAProposerWithAnOldViewLosesNothing(t *testing.T) {
	stage(t, func(s scene) {
		roster := s.roster(0, us)
		proposer, keeper, third := roster[0:1], roster[1:2], roster[2:3]
		s.visit(us).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		healRegion, healThird := s.isolate(s.in(us)...), s.isolate(third...)
		s.Sleep(2 * time.Second)
		// The proposer's disk is stuck, so what it begins with the restarted keeper is lost with its power.
		restart(keeper...)
		proposer[0].StickDisk(2 * time.Second)
		s.Sleep(time.Second)
		proposer[0].Crash()
		proposer[0].Start()
		s.Sleep(2 * time.Second)

		healFromKeeper, healToKeeper := s.Network.Cut(keeper, proposer), s.Network.Cut(proposer, keeper)
		healProposerThird := s.Network.Sever(proposer, third)
		s.Sleep(time.Second)
		healThird()
		s.Sleep(2 * time.Second)
		(&visitor{scene: s, machine: keeper[0]}).gets(causal, "SET k acknowledged", "OK")
		restart(keeper...)
		third[0].StickDisk(2 * time.Second)
		s.Sleep(time.Second)
		third[0].ReplaceDisk(world.EmptyImage())
		third[0].Start()
		s.Sleep(2 * time.Second)

		healProposerThird()
		s.Sleep(time.Second)
		healFromKeeper()
		s.Sleep(pick(s.Random, 0, 80*time.Millisecond))
		healToKeeper()
		s.Sleep(2 * time.Second)
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

func TestStruckMachinesDoNotFormARivalGroup(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world.Machine){
		"both killed": (*world.Machine).Kill,
		"one paused":  func(machine *world.Machine) { machine.Pause(12 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, quickToDrop(5, 1), func(s scene) {
				roster := s.roster(0, us)
				shopper, gone := &visitor{scene: s, machine: roster[0]}, roster[1:]
				shopper.gets(causal, "SET k old", "OK")
				s.Sleep(time.Second)
				gone[0].Kill()
				stop(gone[1])
				heal := s.isolate(gone...)
				s.Sleep(6 * time.Second)
				s.strikePoweredOff(gone[0])
				s.strikePoweredOff(gone[1])
				s.Sleep(6 * time.Second)
				shopper.gets(causal, "SET k new", "OK")

				gone[0].Start()
				gone[1].Start()
				s.Sleep(5 * time.Second)
				(&visitor{scene: s, machine: gone[0]}).gets(causal, "SET k rival", "NOQUORUM")
				heal()
			})
		})
	}
}

// The struck machines have proof of their disks, so no doubt holds them back. Only the silence of the rest does.
func TestStruckMachinesDoNotFormARivalGroupWithARestoredOne(t *testing.T) {
	stageWith(t, 3, quickToDrop(5, 1), func(s scene) {
		roster := s.roster(0, us)
		restored, gone := roster[0], roster[1:]
		s.visitAt(restored).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		image := restored.Backup()
		gone[0].Kill()
		gone[1].Kill()
		s.Sleep(6 * time.Second)
		s.strikePoweredOff(gone[0])
		s.strikePoweredOff(gone[1])
		s.Sleep(6 * time.Second)
		s.visitAt(restored).gets(causal, "SET k new", "OK")

		heal := s.isolate(roster...)
		restored.ReplaceDisk(image)
		for _, machine := range roster {
			machine.Start()
		}
		s.Sleep(5 * time.Second)
		s.visitAt(gone[0]).gets(causal, "SET k rival", "NOQUORUM")
		heal()
		s.settlesOn("GET k", "new")
	})
}

// The struck machines hear that there is a later map, but every frame that would bring it is lost.
func TestStruckMachinesThatHearOfALaterMapFormNoRivalGroup(t *testing.T) {
	stageWith(t, 2, quickToDrop(5, 1), func(s scene) {
		roster := s.roster(0, us)
		shopper, gone := s.visitAt(roster[0]), roster[1:]
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		gone[0].Kill()
		gone[1].Kill()
		s.Sleep(6 * time.Second)
		s.strikePoweredOff(gone[0])
		s.strikePoweredOff(gone[1])
		s.Sleep(6 * time.Second)
		shopper.gets(causal, "SET k new", "OK")

		roster[0].Kill() // whose answers would show them the register
		s.Network.Drops = func(to *world.Machine, frame []byte) bool {
			return slices.Contains(gone, to) && bytes.Contains(frame, []byte(roster[0].Name)) // only a map has names
		}
		for _, machine := range gone {
			machine.CopyLag = 10 * time.Second
			machine.Start()
		}
		s.Sleep(5 * time.Second)
		s.visitAt(gone[0]).gets(causal, "GET k", "new", "NOQUORUM")
		s.Network.Drops = nil
		roster[0].Start()
		s.Sleep(10 * time.Second)
		s.settlesOn("GET k", "new")
	})
}
