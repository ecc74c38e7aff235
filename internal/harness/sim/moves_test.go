package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// withASpare leaves the fourth machine of each region with nothing to hold.
func withASpare(shape *Shape) { shape.NodesPerRegion = 4 }

// mustChangeMap is changeMap for a script that cannot go on without the change. Holders that are picked at random may
// all be ones that the script has stopped or cut off, so it then asks each in turn, as the operator's commands do.
func (s scene) mustChangeMap(change placement.Change) (made bool) {
	made = s.changeMap(change)
	for _, holder := range s.machines(s.Map.Holders(0)) {
		if !made {
			s.Sleep(20 * time.Millisecond) // a holder refuses at once by its own map, which may lack the last change
			s.askForChange(holder, change, &made)
		}
	}
	return made
}

func TestAScriptChangesTheMapWhicheverHoldersAreAway(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		heal := s.isolate(append(s.roster(0, us), s.roster(0, ap)[0])...)
		s.Sleep(3 * time.Second)
		for round := range 100 {
			s.expect(s.mustChangeMap(func(*topology.Map) error { return nil }), "change %d was not made", round)
			s.Sleep(300 * time.Millisecond)
		}
		heal()
	})
}

func (s scene) drain(machine *world.Machine) {
	s.expect(s.mustChangeMap(placement.Drain(machine.Name)), "%v cannot be drained", machine)
	s.expect(s.Until(recoveryBound, func() bool { return len(s.Map.Shards[0].Leaving) > 0 }), "nothing moves")
}

// drainBesideALaggard is drain where the machine that is asked may take longer to answer than changeMap waits.
func (s scene) drainBesideALaggard(machine *world.Machine) {
	s.expect(s.Until(recoveryBound, func() bool {
		s.changeMap(placement.Drain(machine.Name))
		return len(s.Map.Shards[0].Leaving) > 0
	}), "nothing moves")
}

func (s scene) awaitMove() {
	s.expect(s.Until(recoveryBound, s.allHealthy), "the move does not finish")
}

// The leaver is the snapshot's source, so it keeps its log meanwhile. To read that would hold up the shards that it still leads.
func TestALeaverDoesNotReadItsLogAgain(t *testing.T) {
	const writes, valueBytes = 40, 20_000
	stageWith(t, 2, func(shape *Shape) { sized(4, 1)(shape); usualLimits(shape) }, func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leader, leaver := roster[0], roster[2]
		for count := range writes {
			s.raw(leader, causal, "SET", fmt.Sprint(count), strings.Repeat("v", valueBytes))
		}
		before := leaver.ScannedLogBytes()
		s.drain(leaver)
		s.awaitMove()
		s.expect(s.Until(recoveryBound, func() bool { return leaver.Status().Counters["replicas erased"] > 0 }), "the leaver keeps its copy")
		read := leaver.ScannedLogBytes() - before
		s.expect(read < valueBytes, "the leaver read %d bytes of its log", read)
	})
}

// Both of the members that stay lag, so the leaver has nobody well to hand over to.
func TestALeaderThatIsLeavingHandsOverEvenToTheUnwell(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		roster[1].Lag, roster[2].Lag = 300*time.Millisecond, 300*time.Millisecond
		s.Sleep(3 * time.Second)
		s.drain(roster[0])
		s.awaitMove()
		failure := s.visitAt(roster[0]).askPatiently(strong, "INCR", "stock")
		s.expect(failure == "", "%s", failure)
		roster[1].Lag, roster[2].Lag = 0, 0
	})
}

// The leader dies as the drain begins. If the laggard came to lead, let the newcomer in and handed over to it, the log would
// stand still for most of six lags, by when service is owed. The move must still end once the faults are lifted.
func TestAMoveBesideADeadMachineAndALaggardStallsNoWrite(t *testing.T) {
	t.Parallel()
	for _, lag := range promisedLags {
		t.Run(lag.String(), func(t *testing.T) {
			stageWith(t, 2, sized(4, 1), func(s scene) {
				s.Sleep(3 * time.Second)
				roster, newcomer, oracle := s.roster(0, us), s.in(us)[3], s.newOracle()
				dead, leaver, laggard := roster[0], roster[1], roster[2]
				s.drain(leaver)
				dead.Crash()
				laggard.Lag = lag
				oracle.observe()
				s.Sleep(oracle.model.Deadline() - s.Now())
				s.Together(20, func(second int) {
					s.Sleep(time.Duration(second) * time.Second)
					request := parse(causal, "SET", "k", "v")
					request.Timeout = 2*lag + time.Second // one lag to reach the leader, and one to commit
					refusal := newcomer.Call(&request).Error
					s.expect(refusal == nil, "%d s after service was owed: %v", second, refusal)
				})
				oracle.freeze(0)
				laggard.Lag = 0
				dead.Start()
				s.awaitMove()
			})
		})
	}
}

// While the move waits for the dead machine, only the leaver can serve without waiting for the laggard at every step. So it must
// keep or get back the lead, keep its vote in the strong log, and take strong requests. One then costs a lag or two, and not five.
func TestALeaverLeadsInPlaceOfALaggardWhileItsMoveWaits(t *testing.T) {
	t.Parallel()
	const lag = 2 * time.Second
	for name, script := range map[string]func(s scene, leaver, laggard *world.Machine){
		"the lag comes first": func(s scene, leaver, laggard *world.Machine) {
			laggard.Lag = lag
			s.Sleep(15 * time.Second)
			s.drainBesideALaggard(leaver)
		},
		"the leaver pauses for a moment": func(s scene, leaver, laggard *world.Machine) {
			laggard.Lag = lag
			s.Sleep(15 * time.Second)
			s.drainBesideALaggard(leaver)
			s.Sleep(20 * time.Second)
			before := s.counter(us, "handovers")
			leaver.Pause(500 * time.Millisecond)
			s.Sleep(15 * time.Second)
			s.expect(s.counter(us, "handovers") == before, "the lead was handed over %d times", s.counter(us, "handovers")-before)
		},
		"the lag grows while the laggard leads": func(s scene, leaver, laggard *world.Machine) {
			s.drain(leaver)
			for s.Sleep(5 * time.Second); laggard.Lag < lag; s.Sleep(100 * time.Millisecond) {
				laggard.Lag += 50 * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, sized(4, 1), func(s scene) {
				s.Sleep(3 * time.Second)
				roster, newcomer := s.roster(0, us), s.in(us)[3]
				leaver, laggard, dead := roster[0], roster[1], roster[2]
				dead.Crash()
				s.Sleep(20 * time.Second)
				script(s, leaver, laggard)
				s.Sleep(20 * time.Second)
				for _, machine := range []*world.Machine{leaver, newcomer} {
					request := parse(strong, "INCR", "sold")
					request.Timeout = 2*lag + time.Second
					refusal := machine.Call(&request).Error
					s.expect(refusal == nil, "at %v: %v", machine, refusal)
				}
				laggard.Lag = 0
				dead.Start()
				s.awaitMove()
			})
		})
	}
}

// The laggard leads, since its lag is short. The newcomer has a replica, but no vote, and so hears nothing from it.
// It takes the shard for stopped while it is cut off for a moment, and must not go on doing so.
func TestANewcomerThatHasNoVoteYetFindsTheLeader(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster, newcomer := s.roster(0, us), s.in(us)[3]
		leaver, laggard, dead := roster[0], roster[1], roster[2]
		dead.Crash()
		s.Sleep(20 * time.Second)
		laggard.Lag = 600 * time.Millisecond
		s.Sleep(5 * time.Second)
		s.drainBesideALaggard(leaver)
		s.Sleep(10 * time.Second)
		s.After(3*time.Second, s.Network.Separate([]*world.Machine{newcomer}, s.except([]*world.Machine{newcomer})))
		for round := range 12 {
			request := parse(causal, "SET", "k", "v")
			request.Once, request.Timeout = []byte{byte(round)}, 2*time.Second
			refusal := newcomer.Call(&request).Error
			s.expect(refusal == nil || round < 4, "write %d: %v", round, refusal)
			s.Sleep(500 * time.Millisecond)
		}
		laggard.Lag = 0
		dead.Start()
	})
}

// Here it is the newcomer that lags. The two that are well would stand still until it was in, and then need it for every commit.
func TestALaggardTakesNoVoteBesideADeadMachine(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster, newcomer := s.roster(0, us), s.in(us)[3]
		newcomer.Lag = 2 * time.Second
		s.Sleep(3 * time.Second)
		s.drain(roster[1])
		roster[2].Crash()
		for writer, end := s.visitAt(roster[0]), s.Now()+20*time.Second; s.Now() < end; s.Sleep(500 * time.Millisecond) {
			writer.gets(causal, "SET k v", "OK")
		}
		newcomer.Lag = 0
		roster[2].Start()
		s.awaitMove()
	})
}

// Both who are well decline every write: one is leaving, and the other cannot ask to join. Only the laggard that leads takes any.
func TestANodeWithNoReplicaTriesAnUnwellLeaderWhenOthersDecline(t *testing.T) {
	// This is enough to be unwell, and too little for the leaver to lead in the laggard's place.
	writeBesideALeaverAndALaggard(t, 120*time.Millisecond, true)
}

// Beside a slower laggard the move waits, and the leaver may lead. The writes are owed whoever does.
func TestANodeWithNoReplicaIsServedBesideALeaverAndASlowerLaggard(t *testing.T) {
	writeBesideALeaverAndALaggard(t, 300*time.Millisecond, false)
}

func writeBesideALeaverAndALaggard(t *testing.T, lag time.Duration, laggardLeads bool) {
	stageWith(t, 3, sized(5, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leaver, laggard, dead := roster[0], roster[1], roster[2]
		outsiders := slices.DeleteFunc(s.in(us), func(machine *world.Machine) bool { return slices.Contains(roster, machine) })
		laggard.Lag = lag
		s.Sleep(3 * time.Second)
		dead.Crash()
		heal := s.Network.Sever(outsiders[:1], []*world.Machine{laggard})
		s.drain(leaver)
		s.Sleep(8 * time.Second)
		_, leader := s.leaders(laggard, 0)
		s.expect(leader == laggard || !laggardLeads, "%v leads", leader)
		s.expect(s.Map.Holds(outsiders[0].ID, 0), "the move has not begun: %v", s.Map.Shards)
		for range 5 {
			s.visitAt(outsiders[1]).gets(causal, "SET k v", "OK")
		}
		laggard.Lag = 0
		heal()
		dead.Start()
	})
}

// The move cannot end without the dead machine, so the leaver keeps a replica that is in no log. Of the other two only
// the leader takes strong requests, since both are unwell, and it is too slow for a client that is in a hurry.
func TestALeaverThatHasLostItsVoteFindsTheLeader(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leaver, dead := roster[1], roster[2]
		s.drain(leaver)
		dead.Kill()
		s.expect(s.Until(recoveryBound, func() bool { return leaver.Status().Replicas[0].Regional.Leader == "" }), "the vote does not move")
		s.Sleep(time.Second)
		slowDown := func(by time.Duration) {
			for _, machine := range s.neighboursOf(leaver) {
				machine.DiskDelay = by
			}
		}
		slowDown(650 * time.Millisecond)
		s.Sleep(25 * time.Second)
		for round := range 8 {
			hurried := parse(strong, "INCR", "stock")
			hurried.Once, hurried.Timeout = []byte{byte(round)}, time.Second
			leaver.Call(&hurried)
			failure := s.visitAt(leaver).askPatiently(strong, "INCR", "stock")
			s.expect(failure == "", "%s", failure)
		}
		slowDown(0)
		dead.Start()
	})
}

// Beside a vacant slot a leaver that is unwell loses its vote in the strong log, and keeps the other. That happens while
// a stuck disk holds up the publication of a strong write, which the leaver can then never repeat.
func TestALeaverGivesBackAStrongWriteThatItCannotPublish(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leader, leaver, dead := roster[0], roster[1], roster[2]
		dead.Crash()
		s.Sleep(20 * time.Second)
		s.Go(func() { s.drain(leaver) })
		leader.StickDisk(3 * time.Second)
		s.After(300*time.Millisecond, func() { leaver.SetDiskFull(true) })
		request := parse(strong, "INCR", "sold")
		request.Once, request.Timeout = []byte("id"), 20*time.Second
		response := leaver.Call(&request)
		s.expect(string(response.Reply) == ":1\r\n", "the write got %q, %v", response.Reply, response.Error)
		leaver.SetDiskFull(false)
		dead.Start()
	})
}

// The drain cannot end without the dead machine. An operator must be told so, and no longer once it is back.
func TestStatusSaysWhatAMoveWaitsFor(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leader, leaver, dead := roster[0], roster[1], roster[2]
		awaited := func() []string { return leader.Status().Replicas[0].Regional.MoveWaitsFor }
		dead.Crash()
		s.Sleep(20 * time.Second)
		s.expect(len(awaited()) == 0, "nothing moves, and yet that waits for %v", awaited())
		s.drain(leaver)
		s.Sleep(5 * time.Second)
		s.expect(slices.Equal(awaited(), []string{dead.Name}), "the move is said to wait for %v", awaited())
		dead.Start()
		s.awaitMove()
		s.expect(len(awaited()) == 0, "the move has ended, and is said to wait for %v", awaited())
	})
}

func TestANewcomerWhoseMoveWaitsStaysInTheLoadBalancer(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		leaver, dead := roster[1], roster[2]
		obstacle := func(machine *world.Machine) string {
			report := admin.Report{Phase: admin.Running, Node: machine.Status()}
			return report.Obstacle(command.Causal)
		}
		dead.Crash()
		s.Sleep(20 * time.Second)
		s.drain(leaver)
		s.Sleep(5 * time.Second)
		for _, machine := range s.in(us) {
			if machine != dead {
				s.must(machine, command.Causal, nil, "SET", "k", machine.Name)
				s.expect(obstacle(machine) == "", "%v serves, but is not ready: %s", machine, obstacle(machine))
			}
		}
		dead.Start()
		s.awaitMove()
	})
}

func TestALeaverMayHoldTheOnlyCopy(t *testing.T) {
	stageWith(t, 5, withASpare, func(s scene) {
		region := s.in(us)
		keeper, absent, leaver, newcomer := region[0], region[1], region[2], region[3]
		healNewcomer := s.isolate(newcomer)
		s.drain(leaver)
		s.Sleep(time.Second)
		healRegion, healAbsent := s.isolate(region...), s.isolate(absent)
		write := s.must(keeper, command.Causal, nil, "SET", "k", "only copy")

		healLeaver := s.isolate(leaver)
		keeper.ReplaceDisk(world.EmptyImage())
		keeper.Start()
		healAbsent()
		healNewcomer()
		healRegion()
		s.Sleep(5 * time.Second)
		s.try(absent, command.Causal, nil, "SET", "other", "a rival history")

		healLeaver()
		s.awaitMove()
		s.expectValue(s.must(newcomer, command.Causal, write, "GET", "k"), "only copy")
		s.expect(s.Until(recoveryBound, func() bool { return leaver.StateBytes() == 0 }), "the leaver keeps its data")
	})
}

func TestDisksFromBeforeAMoveRecoverNothing(t *testing.T) {
	stageWith(t, 5, withASpare, func(s scene) {
		region := s.in(us)
		old, newcomer := region[:3], region[3]
		s.must(old[0], command.Causal, nil, "SET", "k", "before")
		// The old disks do not even know that the newcomer is in their region.
		s.expect(s.mustChangeMap(placement.Drain(newcomer.Name)), "%v cannot be drained", newcomer)
		s.Sleep(time.Second)
		s.expect(s.mustChangeMap(placement.Remove(newcomer.Name)), "%v cannot be removed", newcomer)
		s.Sleep(time.Second)
		s.awaitDurable(old...)
		images := []world.Image{old[0].Backup(), old[1].Backup(), old[2].Backup()}
		s.takeBack(newcomer)
		s.Sleep(time.Second)
		s.drain(old[2])
		s.awaitMove()

		healRegion, healAbsent := s.isolate(region...), s.isolate(old[1])
		write := s.must(old[0], command.Causal, nil, "SET", "k", "only copy")
		healNewcomer := s.isolate(newcomer)
		for index, machine := range old {
			machine.ReplaceDisk(images[index])
		}
		for _, machine := range old {
			machine.Start()
		}
		healAbsent()
		s.Sleep(5 * time.Second)
		healRegion()
		s.Sleep(5 * time.Second)
		healNewcomer()
		s.awaitMove()
		s.expectValue(s.must(old[0], command.Causal, write, "GET", "k"), "only copy")
	})
}

func TestAMoveGoesElsewhereWhenItsNewcomerDies(t *testing.T) {
	stageWith(t, 5, func(shape *Shape) { shape.NodesPerRegion, shape.Limits.DeadAfter = 5, 3*time.Second }, func(s scene) {
		region := s.in(us)
		write := s.must(region[0], command.Strong, nil, "SET", "k", "kept")
		s.drain(region[0])
		newcomer := s.roster(0, us)[2]
		newcomer.Crash()
		s.expect(s.Until(recoveryBound, func() bool {
			return len(s.Map.Shards[0].Leaving) == 0 && !slices.Contains(s.roster(0, us), newcomer)
		}), "the shard is on %v", s.Map.Shards[0])
		for _, machine := range s.roster(0, us) {
			s.expectValue(s.must(machine, command.Strong, write, "GET", "k"), "kept")
		}
		newcomer.Start()
	})
}

func quickToDrop(nodes, shards int) func(*Shape) {
	return func(shape *Shape) {
		usualLimits(shape)
		shape.NodesPerRegion, shape.Shards, shape.Limits.DeadAfter, shape.DeletesAll = nodes, shards, 2*time.Second, false
	}
}

// Of the old roster one is rolled back unnoticed, one is empty, and one was dead through the move.
func TestAnOldRosterWaitsForTheRestOfItsRegion(t *testing.T) {
	t.Parallel()
	for name, staysCut := range map[string]bool{"cut": true, "healed": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, quickToDrop(4, 1), func(s scene) {
				region := s.in(us)
				rolledBack, emptied, dead, heir := region[0], region[1], region[2], region[3]
				s.must(rolledBack, command.Causal, nil, "SET", "k", "old")
				s.Sleep(time.Second)
				image := rolledBack.Backup()
				dead.Crash()
				s.expect(s.Until(recoveryBound, func() bool { return !s.Map.Holds(dead.ID, 0) }), "nothing moves")
				s.Sleep(time.Second)
				heal := s.isolate(region...)
				write := s.must(rolledBack, command.Causal, nil, "SET", "k", "new")
				s.Sleep(200 * time.Millisecond)
				heir.Crash()
				rolledBack.ReplaceDisk(image)
				emptied.ReplaceDisk(world.EmptyImage())
				if !staysCut {
					heal()
				}
				for _, machine := range region[:3] {
					machine.Start()
				}
				s.Sleep(time.Second)
				if heir.Start(); staysCut {
					heal()
				}
				s.Sleep(10 * time.Second)
				s.expectValue(s.must(rolledBack, command.Causal, write, "GET", "k"), "new")
			})
		})
	}
}

func TestAWholeRosterCanLeaveAtOnce(t *testing.T) {
	stageWith(t, 6, quickToDrop(8, 1), func(s scene) {
		heal := s.isolate(s.roster(0, us)...)
		s.expect(s.Until(recoveryBound, func() bool { return len(s.Map.Shards[0].Leaving) == 3 }), "nothing moves")
		heal()
		s.awaitMove()
	})
}

// The three new machines are only half of the region, until the three that they replace have been removed.
func TestARegionThatLostEveryMachineCanBeReplacedByAsMany(t *testing.T) {
	stageWith(t, 2, quickToDrop(6, 1), func(s scene) {
		lost := s.roster(0, us)
		heirs := slices.DeleteFunc(slices.Clone(s.in(us)), func(m *world.Machine) bool { return slices.Contains(lost, m) })
		write := s.must(lost[0], command.Causal, nil, "SET", "k", "kept")
		s.settlesOn("GET k", "kept")
		for _, dead := range lost {
			dead.Crash()
		}
		for _, dead := range lost {
			s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(placement.Drain(dead.Name)) }), "%v cannot be drained", dead)
		}
		s.Sleep(10 * time.Second)
		for _, dead := range lost {
			s.strikePoweredOff(dead)
		}
		s.expectValue(s.must(heirs[0], command.Causal, write, "GET", "k"), "kept")
		for _, dead := range lost {
			dead.Start()
		}
	})
}

func TestEmptyNewcomersAreNoLossOfHistory(t *testing.T) {
	stageWith(t, 2, quickToDrop(6, 1), func(s scene) {
		roster := s.roster(0, us)
		write := s.must(roster[0], command.Causal, nil, "SET", "k", "kept")
		roster[1].Crash()
		roster[2].Crash()
		s.Sleep(5 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.Sleep(2 * time.Second)
		roster[1].Start()
		roster[2].Start()
		s.expectValue(s.must(roster[0], command.Causal, write, "GET", "k"), "kept")
		heal()
	})
}

func TestTheStrongLogIsRecoveredWithoutARegionThatIsStruck(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		s.recoverWithAPStruck()
		// us cannot recover without ap, and its last disk may have a strong write that the log has lost.
		s.visit(eu).gets(strong, "GET k", "NOQUORUM")
		for _, machine := range s.in(ap) {
			machine.Start()
		}
		s.expectValue(s.must(s.in(eu)[0], command.Strong, nil, "GET", "k"), "kept")
	})
}

// recoverWithAPStruck writes k, and has the strong log start again with ap dead and two disks of us empty.
func (s scene) recoverWithAPStruck() {
	s.must(s.in(us)[0], command.Strong, nil, "SET", "k", "kept")
	s.settlesOn("GET k", "kept")
	for _, machine := range s.in(ap) {
		machine.Crash()
	}
	for _, machine := range s.in(us)[1:] {
		machine.ReplaceDisk(world.EmptyImage())
		machine.Start()
	}
	s.Sleep(time.Second)
	for _, dead := range s.in(ap) {
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) { n.Strike(dead.ID) })
		}
	}
	founded := func() bool { return s.in(eu)[0].Status().Replicas[0].Strong.Leader != "" }
	s.expect(s.Until(15*time.Second, founded), "the strong log has no leader")
}

func (s scene) expectTheMapToRest() {
	s.Sleep(20 * time.Second)
	version := s.Map.Version
	s.Sleep(10 * time.Second)
	s.expect(s.Map.Version == version, "the map went from version %d to %d", version, s.Map.Version)
}

func TestAMachineCutOffFromOnlyItsRegionStaysDead(t *testing.T) {
	stageWith(t, 1, quickToDrop(5, 5), func(s scene) {
		region := s.in(us)
		heal := s.Network.Separate(region[:1], region[1:])
		s.expectTheMapToRest()
		s.expect(len(s.Map.Held(region[0].ID)) == 0, "its replicas were not rebuilt")
		heal()
	})
}

func TestRemovedMachinesAccuseNobody(t *testing.T) {
	stageWith(t, 1, quickToDrop(7, 4), func(s scene) {
		removed := s.in(us)[4:]
		for _, machine := range removed {
			s.expect(s.mustChangeMap(placement.Drain(machine.Name)), "%v cannot be drained", machine)
			s.expect(s.Until(recoveryBound, func() bool { return len(s.Map.Held(machine.ID)) == 0 }), "%v is not drained", machine)
		}
		for _, machine := range removed {
			s.expect(s.mustChangeMap(placement.Remove(machine.Name)), "%v cannot be removed", machine)
		}
		s.expectTheMapToRest()
		for _, machine := range removed {
			s.takeBack(machine)
		}
	})
}

func TestAMoveDoesNotWaitForAMachineThatIsItselfDrained(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { shape.NodesPerRegion = 5 }, func(s scene) {
		roster := s.roster(0, us)
		roster[0].Crash()
		s.drain(roster[1])
		s.expect(s.mustChangeMap(placement.Drain(roster[0].Name)), "%v cannot be drained", roster[0])
		s.expect(s.Until(recoveryBound, func() bool { return !s.Map.Holds(roster[0].ID, 0) }), "the shard is on %v", s.Map.Shards[0])
		roster[0].Start()
		s.awaitMove()
		s.Sleep(3 * time.Second)
		s.expect(roster[1].Status().BehindMilliseconds["eu"] < 1000, "a drained machine says that its region is behind")
	})
}

// A leaver's vote cannot move while another member's slot is vacant. Each thing that gives that slot an heir lets both moves end.
func TestADrainBesideAVacantSlotEndsOnceTheSlotHasAnHeir(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct {
		nodes     int
		deadAfter time.Duration
		remedy    func(s scene, leaver, dead *world.Machine)
	}{
		"dead_after passes": {5, 30 * time.Second, func(s scene, _, _ *world.Machine) { s.Sleep(10 * time.Second) }},
		"the dead machine is drained": {5, time.Hour, func(s scene, _, dead *world.Machine) {
			s.expect(s.mustChangeMap(placement.Drain(dead.Name)), "%v cannot be drained", dead)
		}},
		"with no spare, the leaver is taken back": {4, 30 * time.Second, func(s scene, leaver, _ *world.Machine) {
			s.Sleep(15 * time.Second)
			s.takeBack(leaver)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.NodesPerRegion, shape.Limits.DeadAfter = example.nodes, example.deadAfter
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				roster := s.roster(0, us)
				stayer, leaver, dead := roster[0], roster[1], roster[2]
				dead.Crash()
				s.Sleep(20 * time.Second)
				s.drain(leaver)
				s.Sleep(3 * time.Second)
				shopper := s.visitAt(stayer)
				shopper.gets(causal, "SET k v", "OK")
				s.expect(slices.Contains(stayer.Status().Silent, dead.Name), "the status does not name %v", dead)

				example.remedy(s, leaver, dead)
				s.expect(s.Until(recoveryBound, func() bool {
					return len(s.Map.Shards[0].Leaving) == 0 && !s.Map.Holds(dead.ID, 0)
				}), "the shard is on %v", s.Map.Shards[0])
				// Only three voters can spare one.
				stayer.Crash()
				s.Sleep(2 * time.Second)
				shopper.machine = s.roster(0, us)[1]
				shopper.gets(causal, "SET k again", "OK")
				stayer.Start()
				dead.Start()
				s.awaitMove()
			})
		})
	}
}

// The regional log has confirmed its move, and the strong log has not. An unclean recovery then gives the leaver a vote again.
func TestALeaverThatHasAVoteAgainKeepsItsCopy(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); withASpare(shape); shape.Limits.DeadAfter = 20 * time.Second }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		keeper, dead, leaver := roster[0], roster[1], roster[2]
		newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		heal := s.isolate(s.in(us)...)
		s.Sleep(3 * time.Second)
		dead.Kill()
		newcomer.ReplaceDisk(world.EmptyImage())
		newcomer.Start()
		heal()
		s.Sleep(2 * time.Second)
		s.strike(dead)
		s.servesSoon(keeper, "SET k old")

		// The dead machine has no heir, so the leaver stays the third voter.
		s.Sleep(25 * time.Second)
		s.expect(s.Map.Holds(leaver.ID, 0), "the map has let %v go", leaver)
		keeper.Kill()
		s.servesSoon(newcomer, "SET k new")
		keeper.Start()
		dead.Start()
		s.awaitMove()
	})
}

func TestAMachineThatRetiresLeavesNoForwardedWriteInDoubt(t *testing.T) {
	stageWith(t, 5, withASpare, func(s scene) {
		leader, spare, stopped := s.roster(0, us)[0], s.in(us)[3], false
		s.Go(func() {
			s.Sleep(3 * time.Second)
			s.Until(2*time.Second, func() (done bool) {
				leader.Visit(func(n *node.Node) { done = n.Retire() })
				return done
			})
			leader.Crash()
			s.Sleep(2 * time.Second)
			stopped = true
		})
		for !stopped {
			write := parse(command.Eventual, "INCR", "steady")
			write.Timeout = 2 * time.Second
			failure := spare.Call(&write).Error
			s.expect(failure == nil, "a write got %v", failure)
		}
		leader.Start()
	})
}

// A node keeps at most eight copies that were set aside, so ordinary moves must not use those up, even if they are turned round half way.
func TestOrdinaryMovesSetNothingAside(t *testing.T) {
	stageWith(t, 2, sized(4, 2), func(s scene) {
		s.Sleep(4 * time.Second)
		for round := range 12 {
			s.visit(eu).ask(strong, "INCR n")
			s.visit(us).ask(causal, "INCR m")
			drained, restarted := pick(s.Random, s.in(us)...), pick(s.Random, s.in(us)...)
			takeBack := placement.Add(s.Map.Nodes[drained.ID])
			s.expect(s.mustChangeMap(placement.Drain(drained.Name)), "%v cannot be drained", drained)
			s.Sleep(s.Between(0, pick(s.Random, time.Second, 6*time.Second)))
			switch round % 3 {
			case 1:
				restart(restarted)
			case 2:
				restarted.Crash()
				restarted.Start()
			}
			s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(takeBack) }), "%v cannot be taken back", drained)
			s.awaitMove()
		}
		s.expect(s.counter(us, "replicas erased") > 0, "no move ended")
		s.expect(s.counter(us, "struck copies set aside") == 0, "%d copies were set aside", s.counter(us, "struck copies set aside"))
	})
}

// The strong leader still holds what the machine submitted before the shard left it, since another shard of the region has stalled.
func TestAShardThatReturnsToAMachineTakesNoOldCommandForItsOwn(t *testing.T) {
	stageWith(t, 2, sized(6, 6), func(s scene) {
		s.Sleep(3 * time.Second)
		machine, hold := s.roster(0, us)[0], s.keyIn(0, "hold")
		s.must(s.in(eu)[0], strong, nil, "SET", hold, "alice")
		const stall = 8 * time.Second
		resumesAt := s.Now() + stall
		for _, other := range s.in(us)[4:] {
			other.Pause(stall)
		}
		s.Sleep(300 * time.Millisecond)
		cart := s.raw(machine, causal, "SET", s.keyIn(0, "cart"), "x")
		s.Together(300, func(index int) {
			write := parse(strong, "SET", s.keyIn(0, fmt.Sprint("other", index)), "x")
			write.Past, write.Timeout = cart.Past, 300*time.Millisecond
			machine.Call(&write)
		})

		added := s.Map.Nodes[machine.ID]
		s.drain(machine)
		s.expect(s.Until(4*time.Second, func() bool { return !s.Map.Holds(machine.ID, 0) }), "the shard does not leave")
		s.Sleep(300 * time.Millisecond)
		s.expect(s.mustChangeMap(func(layout *topology.Map) error {
			shard := &layout.Shards[0]
			shard.Leaving, shard.Since = []topology.NodeID{shard.Rosters[us][2]}, layout.Version
			shard.Rosters[us][2] = machine.ID
			return placement.Add(added)(layout)
		}), "the machine cannot be added")
		s.Sleep(resumesAt - s.Now() - 300*time.Millisecond)
		s.Together(10, func(int) {
			for s.Now() < resumesAt+2*time.Second {
				request := parse(strong, "SET", hold, "bob", "NX")
				request.Timeout = time.Second
				reply := outcomeOf(machine.Call(&request))
				s.expect(reply.Error != "" || reply.Reply == "$-1\r\n", "bob was told %v, though alice has the hold", reply)
				s.Sleep(time.Millisecond)
			}
		})
		s.visit(eu).gets(strong, "GET "+s.keyIn(0, "other100"), "x")
	})
}
