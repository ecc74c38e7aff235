package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

func (s scene) servesSoon(machine *world.Machine, line string) {
	served := s.Until(40*time.Second, func() bool { return s.visitAt(machine).ask(causal, line) == "OK" })
	s.expect(served, "40 s later %v still refuses: %+v", machine, machine.Status().Replicas)
}

// us is not the region that is away, and the silent machine has never held the shard. The member that stays up is
// one of the shard's voters throughout, so the shard cannot have moved without it.
func TestADeadMachineThatHoldsNothingStopsNoShardWhileAnotherRegionIsAway(t *testing.T) {
	t.Parallel()
	for name, hold := range map[string]func(scene, *world.Machine){
		"a restart beside a machine that has just died": func(s scene, second *world.Machine) {
			s.Sleep(time.Second)
			restart(second)
		},
		"a reboot beside a machine that has long been dead": func(s scene, second *world.Machine) {
			s.Sleep(30 * time.Second)
			second.Crash()
			second.Start()
		},
	} {
		play := func(t *testing.T, disks declaration) {
			stageWith(t, 3, disks.and(func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 5 }), func(s scene) {
				s.Sleep(4 * time.Second)
				roster, outsider := s.roster(0, us), s.in(us)[4]
				outsider.Crash()
				heal := s.isolate(s.in(ap)...)
				roster[2].Crash()
				hold(s, roster[1])
				s.servesSoon(roster[0], "SET k v")
				heal()
				outsider.Start()
				roster[2].Start()
			})
		}
		t.Run(name, func(t *testing.T) {
			if strings.HasPrefix(name, "a reboot") { // which also stops the strong log, with five of its nine gone
				onlyLocalDisksPass(t, "A11a", "still refuses", play)
			} else {
				play(t, undeclared)
			}
		})
	}
}

// The member that stays up was in every quorum, so the absent one holds nothing that it lacks. No cut, and no disk is lost.
func TestTwoMachinesThatHoldEveryWriteServe(t *testing.T) {
	t.Parallel()
	for name, goAway := range map[string]func(scene, *world.Machine) (comeBack func()){
		"after a cut":    func(s scene, first *world.Machine) func() { return s.isolate(first) },
		"after a reboot": func(_ scene, first *world.Machine) func() { first.Crash(); return first.Start },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				stayer, second, first := s.cast(us)
				comeBack := goAway(s, first)
				s.Sleep(20 * time.Second)
				s.visitAt(stayer).gets(causal, "INCR n", "1")
				second.Crash()
				comeBack()
				s.servesSoon(stayer, "SET k v")
				second.Start()
				s.settlesOn("GET n", "1")
			})
		})
	}
}

// Rule 1 is said to cover any restart of a process beside a dead machine.
func TestARestartBesideADeadMachineDoesNotBlockDuringAMove(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		region := s.in(us)
		stayer, dead, leaver, newcomer := region[0], region[1], region[2], region[3]
		newcomer.StateDelay = 4 * time.Second // so that it is still copying
		s.drain(leaver)
		s.Sleep(time.Second)
		dead.Crash()
		s.Sleep(time.Second)
		restart(leaver)
		s.servesSoon(stayer, "SET k v")
		newcomer.StateDelay = 0
		dead.Start()
	})
}

// The same, but the proposer restarts too while it waits for a promise. Its proven log shows that those which were given came to nothing.
func TestARecoveryThatIsCutShortInAMoveDoesNotBlockTheNext(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		region := s.in(us)
		stayer, dead, leaver, newcomer := region[0], region[1], region[2], region[3]
		newcomer.StateDelay = 4 * time.Second
		s.drain(leaver)
		s.Sleep(time.Second)
		dead.Crash()
		s.Sleep(time.Second)
		restart(leaver)
		leaver.StickDisk(2 * time.Second)
		s.Sleep(1500 * time.Millisecond)
		restart(stayer)
		s.servesSoon(stayer, "SET k v")
		newcomer.StateDelay = 0
		dead.Start()
	})
}

// Here the recovery did finish, and gave the newcomer a vote. The leaver, which got none, has only its promise to show for it.
func TestAPromiseToAnAbsentProposerMayHaveLetTheNewcomerIn(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); withASpare(shape) }, func(s scene) {
		s.Sleep(4 * time.Second)
		region := s.in(us)
		proposer, leftOut, leaver, newcomer := region[0], region[1], region[2], region[3]
		s.visitAt(proposer).gets(causal, "SET k old", "OK")
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		uncleanTerms := s.counter(us, "foundings")
		leftOut.Kill()
		restart(leaver)
		s.awaitCount(us, "foundings", uncleanTerms)
		s.servesSoon(proposer, "SET other v")
		shopper := s.visitAt(proposer)
		shopper.gets(causal, "SET k acknowledged", "OK")

		proposer.Kill()
		newcomer.Crash()
		newcomer.ReplaceDisk(world.EmptyImage())
		newcomer.Start()
		leftOut.Start()
		s.Sleep(4 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		proposer.Start()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The two that are left are a majority of the group's voters, and have proof of their disks.
func TestAStrikeUnblocksAGroupWhoseSecondMemberIsLeaving(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		region := s.in(us)
		stayer, dead, leaver, newcomer := region[0], region[1], region[2], region[3]
		newcomer.Crash()
		dead.Crash()
		s.drain(leaver)
		s.Sleep(2 * time.Second)
		s.visitAt(stayer).gets(causal, "SET k old", "OK")
		restart(stayer)
		s.Sleep(3 * time.Second)
		s.strike(dead)
		s.strike(newcomer)
		s.servesSoon(stayer, "SET k v")
		s.expect(s.counter(us, "foundings") < 10, "%d recoveries", s.counter(us, "foundings"))
		dead.Start()
		newcomer.Start()
	})
}

// Two machines are off for longer than dead_after, and come back with their disks. All three copies are then present.
func TestMachinesThatReturnAfterTheirBurialServeAtOnce(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { quickToDrop(5, 1)(shape); slowCopies(shape) }, func(s scene) {
		s.Sleep(4 * time.Second)
		region := s.in(us)
		stayer, off, heirs := region[0], region[1:3], region[3:]
		s.fill(stayer, 0, 1500)
		s.Sleep(2 * time.Second)
		for index := range off {
			off[index].Crash()
			heirs[index].Lag = 40 * time.Millisecond
		}
		s.Until(recoveryBound, func() bool { return len(s.Map.Shards[0].Leaving) == 2 })
		s.Sleep(time.Second)
		for _, machine := range off {
			machine.Start()
		}
		s.servesSoon(stayer, "SET k v")
		heirs[0].Lag, heirs[1].Lag = 0, 0
	})
}
