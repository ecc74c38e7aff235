package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

// The proposer's log is the best when it polls, and no longer when its prepares arrive.
func TestAStalePrepareGetsNoPromise(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		proposer, keeper, laggard := roster[0], roster[1], roster[2]
		healRegion := s.isolate(roster...)
		laggard.Lag = 500 * time.Millisecond
		s.Sleep(3 * time.Second)
		proposer.Crash()
		proposer.Start()
		s.Sleep(400 * time.Millisecond)
		releaseKeeper, releaseLaggard := s.Network.Hold(proposer, keeper), s.Network.Hold(proposer, laggard)
		s.Sleep(350 * time.Millisecond)
		s.expect(proposer.Status().Counters["foundings"] == 0, "%v has had its promise too soon", proposer)
		laggard.Lag = 0
		s.expect(s.raw(keeper, causal, "SET", "k", "acknowledged").Error == nil, "the other two elect nobody")
		releaseKeeper()
		releaseLaggard()
		s.Sleep(2 * time.Second)
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The first recovery's entry is on its proposer alone, and has a term from fast clocks. Only the promises tell the second of it.
func TestALaterRecoveryOutranksOneThatWasNeverHeardOf(t *testing.T) {
	stageWith(t, 8, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		first, others := roster[0], roster[1:]
		setSkew := func(skew time.Duration) {
			for _, machine := range roster {
				machine.Mislead(skew)
			}
		}
		healRegion := s.isolate(roster...)
		s.Sleep(time.Second)
		setSkew(time.Hour)
		restart(roster...)
		s.Sleep(290 * time.Millisecond) // they first listen for the other regions
		first.StickDisk(200 * time.Millisecond)
		s.Sleep(190 * time.Millisecond)
		s.expect(s.counter(us, "foundings") == 1 && first.Status().Counters["foundings"] == 1, "%v has not recovered", first)
		healFirst := s.isolate(first)
		s.Sleep(100 * time.Millisecond)
		setSkew(0)
		s.cutPower(roster...)
		s.switchOnLater(others...)
		s.trust(us)
		s.visitAt(others[0]).gets(causal, "SET k acknowledged", "OK")

		s.cutPower(others...)
		healFirst()
		s.switchOnLater(roster...)
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

// Either of the two that have votes counts on being in every quorum, so the third must not go on with the other.
func TestAMemberWithoutAVoteCannotStandInForOneThatHasIt(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, paused, absent := s.cast(us)
		shopper := s.visitAt(leader)
		healRegion, healAbsent := s.isolate(s.in(us)...), s.isolate(absent)
		s.Sleep(20 * time.Second)
		shopper.gets(causal, "INCR n", "1")
		s.awaitDurable(leader)
		image := leader.Backup()

		healPaused := s.isolate(paused)
		healAbsent()
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "INCR n", "NOQUORUM")

		absent.Crash()
		leader.ReplaceDisk(image)
		leader.Start()
		healPaused()
		s.Sleep(3 * time.Second)
		// The paused voter cannot tell, without the strong log, that the other two did not go on without it.
		shopper.gets(causal, "INCR n", "NOQUORUM")
		healRegion()
		s.Sleep(3 * time.Second)
		shopper.gets(causal, "INCR n", "2")
		absent.Start()
		s.settlesOn("GET n", "2")
	})
}

// Only the machine that reboots, and the one that stays away, could otherwise be suspected of sharing a write.
func TestEitherMachineMayRebootBesideOneThatHasLongBeenDead(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]func(*world.Machine) world.Image{"its own disk": (*world.Machine).Backup, "an empty disk": emptyDisks} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				leader, follower, dead := s.cast(us)
				dead.Crash()
				s.Sleep(30 * time.Second)
				shopper := s.visitAt(leader)
				shopper.gets(causal, "INCR n", "1")
				for index, rebooted := range []*world.Machine{leader, follower, leader} {
					rebooted.ReplaceDisk(disk(rebooted))
					s.Sleep(s.Between(0, 20*time.Second))
					rebooted.Start()
					s.Sleep(2 * time.Second)
					shopper.gets(causal, "INCR n", []string{"2", "3", "4"}[index])
				}
				dead.Start()
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "4")
			})
		})
	}
}

// To the voter that stays up, this looks just like having been cut off and left out. Only the strong log could tell it otherwise.
func TestARebootBesideALongDeadMachineInACut(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, disks declaration, remedy func(scene)) {
		stageWith(t, 2, disks.and(fullSize), func(s scene) {
			stayer, rebooted, dead := s.cast(us)
			heal := s.isolate(s.in(us)...)
			dead.Crash()
			s.Sleep(30 * time.Second)
			shopper := s.visitAt(stayer)
			shopper.gets(causal, "INCR n", "1")
			rebooted.Crash()
			rebooted.Start()
			s.Sleep(2 * time.Second)
			remedy(s)
			shopper.gets(causal, "INCR n", "2")
			dead.Start()
			heal()
			s.settlesOn("GET n", "2")
		})
	}
	t.Run("serves by itself", func(t *testing.T) {
		known.Bug(t, "A11a", `gave "NOQUORUM"; want ["2"]`)
		play(t, undeclared, func(scene) {})
	})
	t.Run("serves by itself on local disks", func(t *testing.T) { play(t, declaredLocal, func(scene) {}) })
	t.Run("serves once trusted", func(t *testing.T) {
		play(t, undeclared, func(s scene) {
			s.expectStatus(us, "offers trust-disks", func(r status.Replica) bool { return r.Regional.Trustable })
			s.trust(us)
		})
	})
}

// The snapshot is of a history that had fast clocks and many generations, and that ended when the region lost all its disks.
func TestASnapshotOfAnAbandonedHistoryIsNotTakenForTheBestLog(t *testing.T) {
	t.Parallel()
	t.Run("with the register kept", func(t *testing.T) { stageAbandonedSnapshot(t, us) })
	// Only then does the history that follows have the lower terms.
	t.Run("with the register lost", func(t *testing.T) { stageAbandonedSnapshot(t, us, eu, ap) })
}

func stageAbandonedSnapshot(t *testing.T, emptied ...hlc.Region) {
	for name, stop := range map[string]func(*world.Machine){
		"after a reboot": (*world.Machine).Crash,
		"with no reboot": (*world.Machine).Kill,
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				s.abandonAGeneration()
				s.abandonAGeneration()
				roster := s.roster(0, us)
				setSkew := func(skew time.Duration) {
					for _, machine := range roster {
						machine.Mislead(skew)
					}
				}
				heal := s.isolate(roster...)
				s.Sleep(time.Second)
				setSkew(time.Minute)
				restart(roster...)
				s.Sleep(3 * time.Second)
				restored, image := roster[0], roster[0].Backup()
				setSkew(0)
				for _, region := range emptied {
					s.cutPower(s.in(region)...)
				}
				for _, region := range emptied {
					s.restartOn(region, emptyDisks)
				}
				heal()
				s.awaitHealthy("stuck: a node does not become ready")

				heal = s.isolate(roster...)
				s.visitAt(restored).gets(causal, "SET k acknowledged", "OK")
				stop(restored)
				restored.ReplaceDisk(image)
				restart(roster...)
				s.Sleep(3 * time.Second)
				heal()
				s.settlesOn("GET k", "acknowledged")
			})
		})
	}
}

// The snapshots are from before two moves, so the only log among the present members names none of the others.
func TestALogFromBeforeEarlierMovesDoesNotShowWhoHasNeverVoted(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 6 }, func(s scene) {
		first := s.roster(0, us)
		stayer, shopper := first[0], s.visitAt(first[0])
		shopper.gets(causal, "SET k old", "OK")
		s.awaitDurable(s.Machines...)
		backups := backUp(s.in(us))
		for _, leaver := range first[1:] {
			s.drain(leaver)
			s.awaitMove()
		}
		shopper.gets(causal, "SET k new", "OK")
		s.settlesOn("GET k", "new")

		others := slices.DeleteFunc(s.roster(0, us), func(m *world.Machine) bool { return m == stayer })
		s.drain(others[0])
		s.restartOn(us, backups)
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET k", "new")
	})
}

// The voter that was left out still has a proven log which says that nothing can be committed without it.
func TestAVoterThatWasLeftOutProvesNothingAlone(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, leftOut, keeper := s.cast(us)
		healRegion := s.isolate(s.in(us)...)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		leftOut.Kill()
		keeper.Start()
		s.Sleep(3 * time.Second)
		s.strikePoweredOff(leftOut)
		s.trust(us)
		s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")
		healKeeper := s.isolate(keeper)
		emptied.ReplaceDisk(world.EmptyImage())
		leftOut.Start()
		emptied.Start()
		s.Sleep(3 * time.Second)
		// The strong log has no record of what was done in the cut.
		healRegion()
		s.Sleep(5 * time.Second)
		healKeeper()
		s.settlesOn("GET k", "acknowledged")
	})
}
