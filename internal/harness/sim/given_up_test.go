package sim

// The scripts here bring back disks that hold too much: writes that a recovery has given up, or that were never committed.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

var fastOrRight = map[string]time.Duration{"fast clocks": 5 * time.Minute, "right clocks": 0}

// giveUpHistory has us add 100 to n in a cut, lose every disk, and begin to recover without that write. It returns the disks.
func (s scene) giveUpHistory(skew time.Duration) (snapshots diskSupply) {
	s.visit(us).gets(causal, "INCRBY n 1", "1")
	s.Sleep(4 * time.Second)
	heal := s.restartTrusted(us, (*world.Machine).Backup, skew)
	s.visit(us).gets(causal, "INCRBY n 100", "101")
	s.awaitDurable(s.in(us)...)
	snapshots = backUp(s.in(us))
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second)
	heal()
	s.restartOn(us, emptyDisks)
	return snapshots
}

// eu has answered, but has seen nothing of the new epoch, so it cannot tell that us's snapshot was given up. Only ap can.
func TestWritesThatWereGivenUpReachNoRegionThatIsBehind(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		snapshots, answers := s.giveUpHistory(0), s.counter(eu, "questions answered")
		// So small a table can be copied between two looks, which only the counter then shows.
		hasCopied := func() bool { return s.leaderIs(us, 0, isCopying) || s.counter(us, "table copies") > 0 }
		s.atOnceWhen("us copies", func() bool { return s.counter(eu, "questions answered") > answers && hasCopied() })
		healEU, shopper := s.splitRegion(eu), s.visit(us)
		s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
		shopper.gets(causal, "INCRBY n 10", "11")
		s.comesToGet(func() *visitor { return shopper.handTo(ap) }, "GET n", "11")
		healAP := s.splitRegion(ap)
		s.restartOn(us, snapshots)
		healEU()
		s.Sleep(8 * time.Second)
		s.visit(eu).gets(eventual, "GET n", "1", "11")
		healAP()
		s.settlesOn("GET n", "11")
	})
}

// Each history has one write that the other lacks, so their counts agree. With ap's shard stopped, eu keeps the stream.
func TestWritesThatWereGivenUpDoNotReplaceThoseThatFollowed(t *testing.T) {
	t.Parallel()
	for name, skew := range fastOrRight {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				snapshots := s.giveUpHistory(skew)
				s.Sleep(time.Second)
				s.awaitHealthy("stuck: a node does not become ready")
				healAP, shopper := s.splitRegion(ap), s.visit(us)
				shopper.gets(causal, "INCRBY n 10", "11")
				shopper.handTo(eu).gets(causal, "GET n", "11")
				s.restartOn(us, snapshots)
				s.Sleep(2 * time.Second)
				healAP()
				s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET n", "11")
				s.awaitHealthy("stuck: a node does not become ready")
				shopper.gets(causal, "INCRBY n 1000", "1011")
				s.settlesOn("GET n", "1011")
			})
		})
	}
}

// giveUpSharedHistory has eu alone get a write of us's, and both then lose their disks. It returns eu's.
func (s scene) giveUpSharedHistory(skew time.Duration) (snapshots diskSupply) {
	s.visit(us).gets(causal, "INCRBY n 1", "1")
	s.Sleep(4 * time.Second)
	heal, lost := s.isolate(s.in(ap)...), s.except(s.in(ap))
	for _, machine := range lost {
		machine.MisleadNow(skew)
	}
	s.Sleep(3 * time.Second)
	writer := s.visit(us)
	writer.gets(causal, "INCRBY n 100", "101")
	writer.handTo(eu).gets(causal, "GET n", "101")
	s.awaitDurable(s.in(eu)...)
	snapshots = backUp(s.in(eu))
	s.cutPower(lost...)
	s.Sleep(time.Second)
	for _, machine := range lost {
		machine.Skew = 0
	}
	heal()
	s.restartOn(us, emptyDisks)
	s.restartOn(eu, emptyDisks)
	s.Sleep(time.Second)
	s.awaitHealthy("stuck: a node does not become ready")
	return snapshots
}

// The snapshot has closed times of us's present epoch, which us must not take for a sign that it has itself forked.
func TestAnotherRegionsSnapshotBringsBackNoWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, skew := range fastOrRight {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				snapshots, shopper := s.giveUpSharedHistory(skew), s.visit(us)
				shopper.gets(causal, "INCRBY n 10", "11")
				s.restartOn(eu, snapshots)
				s.comesToGet(func() *visitor { return shopper.handTo(eu) }, "GET n", "11")
				shopper.gets(causal, "INCRBY n 1000", "1011")
				s.settlesOn("GET n", "1011")
			})
		})
	}
}

// us and eu each have a recovery that the other never heard of, and ap's disks are empty. No clock may choose between them.
func TestRegionsOfRivalHistoriesWaitAndKeepBoth(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		older := backUp(s.Machines)
		recoverFromOlder := func(write, reply string) (disks diskSupply) {
			s.cutPower(s.Machines...)
			s.Sleep(time.Second)
			for region := range hlc.Region(hlc.Regions) {
				s.restartOn(region, older)
			}
			s.awaitHealthy("stuck: a node does not become ready")
			s.visit(us).gets(causal, write, reply)
			s.settlesOn("GET n", reply)
			s.awaitDurable(s.Machines...)
			return backUp(s.Machines)
		}
		givenUp, present := recoverFromOlder("INCRBY n 100", "100"), recoverFromOlder("INCRBY n 10", "10")
		s.cutPower(s.Machines...)
		s.Sleep(time.Second)
		s.restartOn(us, givenUp)
		s.restartOn(eu, present)
		s.restartOn(ap, emptyDisks)
		s.Sleep(8 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			s.refusesEverything(region, "n")
		}
		s.expectStatus(us, "names its rival", func(r status.Replica) bool {
			return r.Rival == "eu" || slices.ContainsFunc(r.Strong.Unrelated, func(name string) bool { return strings.HasPrefix(name, "eu") })
		})
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "10")
	})
}

// Here the strong log has one history, so that only the streams show the rivals: nobody heard of us's first recovery,
// and that never heard of its second. Both are kept, since whichever the operator spares goes on.
// But if a strong read has seen the 10, which may be the repeat of the 100, the strong log does not let us go on.
func TestRivalStreamsWaitUntilEitherIsEmptied(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		emptied    hlc.Region
		strongRead bool
		want       string
	}{
		"us": {us, false, "11"}, "eu": {eu, false, "101"},
		"us after a strong read": {us, true, "11"}, "eu after a strong read": {eu, true, "11"},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				s.visit(us).gets(causal, "INCRBY n 1", "1")
				s.Sleep(4 * time.Second)
				s.restartOn(us, (*world.Machine).Backup)
				s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
				s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
				heal := s.isolate(s.in(us)...)
				s.Sleep(time.Second)
				s.visit(us).gets(causal, "INCRBY n 100", "101")
				s.awaitDurable(s.in(us)...)
				unheardOf := backUp(s.in(us))
				s.cutPower(s.in(us)...)
				s.Sleep(time.Second)
				heal()
				s.restartOn(us, emptyDisks)
				s.awaitHealthy("stuck: a node does not become ready")
				shopper := s.visit(us)
				shopper.gets(causal, "INCRBY n 10", "11")
				s.comesToGet(func() *visitor { return shopper.handTo(eu) }, "GET n", "11")
				if test.strongRead {
					s.settlesOn("GET n", "11")
				}
				s.awaitDurable(s.Machines...)

				s.cutPower(s.Machines...)
				s.Sleep(time.Second)
				s.restartOn(us, unheardOf)
				s.restartOn(eu, (*world.Machine).Backup)
				s.restartOn(ap, emptyDisks)
				s.Sleep(8 * time.Second)
				for region := range hlc.Region(hlc.Regions) {
					s.refusesEverything(region, "n")
				}
				s.expectStatus(us, "names eu as its rival", func(r status.Replica) bool { return r.Rival == "eu" && len(r.Strong.Unrelated) == 0 })
				s.expectStatus(eu, "names us as its rival", func(r status.Replica) bool { return r.Rival == "us" })
				s.expectStatus(us, "says whether the strong log outdates it", func(r status.Replica) bool { return r.Rival != "" && r.Outdated == test.strongRead })
				s.restartOn(test.emptied, emptyDisks)
				if test.emptied == eu && test.strongRead {
					s.Sleep(8 * time.Second)
					s.refusesEverything(us, "n")
					s.expectStatus(us, "says that it is outdated", func(r status.Replica) bool { return r.Outdated })
					s.restartOn(us, emptyDisks)
				}
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", test.want)
			})
		})
	}
}

// The old leader goes on writing for a while after it is cut off, and so closes the time of its successor's write.
// Each has one write that the other lacks, so their counts agree. Only the old leader's disk survives.
func TestADeposedLeadersLastEntriesDoNotHideItsSuccessors(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]bool{"and nothing later": false, "and later writes": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				// With ap's shard stopped, eu keeps the stream, and us need not copy a table.
				healAP := s.splitRegion(ap)
				leader, second, _ := s.cast(us)
				s.visitAt(leader).gets(causal, "INCRBY n 1", "1")
				s.Sleep(500 * time.Millisecond)
				heal, shopper := s.isolate(leader), s.visitAt(second)
				s.awaitSuccessor(leader, second, false)
				shopper.gets(causal, "INCRBY n 10", "11")
				s.Sleep(20 * time.Millisecond)
				s.visitAt(leader).gets(causal, "INCRBY n 100", "UNKNOWN", "NOQUORUM")
				if later {
					shopper.gets(causal, "SET later v", "OK")
				}
				s.comesToGet(func() *visitor { return shopper.handTo(eu) }, "GET n", "11")
				snapshot := leader.Backup()
				s.cutPower(s.in(us)...)
				s.Sleep(time.Second)
				heal()
				s.restartOn(us, func(machine *world.Machine) world.Image {
					if machine == leader {
						return snapshot
					}
					return world.EmptyImage()
				})
				healAP()
				s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET n", "11")
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "11")
			})
		})
	}
}

// The first attempt is in the old leader's log alone, and the region is restored from that log after other writes have left it.
func TestARetryAfterARestoreIsNotAnsweredFromADiscardedAttempt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, second, _ := s.cast(us)
		heal := s.isolate(leader)
		s.visitAt(leader).gets(causal, "ONCE id INCRBY n 4", "UNKNOWN")
		snapshot := leader.Backup()
		s.cutPower(leader)
		heal()
		s.awaitSuccessor(leader, second, false)
		s.visitAt(second).gets(causal, "SET other v", "OK")
		s.Sleep(time.Second)
		s.restartOn(us, func(machine *world.Machine) world.Image {
			if machine == leader {
				return snapshot
			}
			return world.EmptyImage()
		})
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(causal, "ONCE id INCRBY n 4", "4")
		s.settlesOn("GET n", "4")
	})
}

// giveUpAndRepeat has us recover without a write, and a strong request see its repeat. It returns the disks of every region
// from before, and those of us with the first attempt. Kept, unless it is empty, is a write that us made in between, and that left it.
func (s scene) giveUpAndRepeat(kept string) (older, givenUp diskSupply) {
	s.visit(us).gets(causal, "INCRBY n 1", "1")
	s.Sleep(4 * time.Second)
	older = backUp(s.Machines)
	if kept != "" {
		s.visit(us).gets(causal, kept, "OK")
		s.Sleep(time.Second)
	}
	heal := s.isolate(s.in(us)...)
	s.visit(us).gets(causal, "ONCE id INCRBY n 100", "101")
	s.awaitDurable(s.in(us)...)
	givenUp = backUp(s.in(us))
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second)
	heal()
	s.restartOn(us, emptyDisks)
	s.awaitHealthy("stuck: a node does not become ready")
	s.visit(us).gets(causal, "ONCE id INCRBY n 100", "101")
	s.settlesOn("GET n", "101")
	return older, givenUp
}

// goBackInTurn leaves the strong log as it is: eu has caught up in that, and in nothing else, when the others go back.
func (s scene) goBackInTurn(ofUS, ofOthers diskSupply) {
	s.restartOn(eu, ofOthers)
	s.atOnceWhen("eu has the strong log", func() bool {
		return all(s.in(eu), func(machine *world.Machine) bool { return machine.Status().Replicas[0].Strong.Role == "follower" })
	})
	s.cutPower(slices.Concat(s.in(us), s.in(ap))...)
	s.restartOn(us, ofUS)
	s.restartOn(ap, ofOthers)
}

// No stream says that us's first attempt was given up. Only the strong log does.
func TestAWriteThatWasGivenUpDoesNotCountBesideItsRepeat(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		older, givenUp := s.giveUpAndRepeat("")
		s.goBackInTurn(givenUp, older)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).ask(strong, "GET n")
		s.settlesOn("GET n", "101")
	})
}

// The disks with the first attempt also have the only copy of a write that the recovery kept.
func TestDisksThatTheStrongLogShowsToBeOutdatedWaitIfACopyWouldLoseAWrite(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		older, givenUp := s.giveUpAndRepeat("SET kept v")
		s.goBackInTurn(givenUp, older)
		s.Sleep(15 * time.Second)
		s.expectStatus(us, "says that it is outdated", func(r status.Replica) bool { return r.Outdated })
		s.expect(s.leaderIs(us, 0, func(m *regional.Machine) bool { return m.Record([]byte("kept")).Cell("").Live() }), "us has dropped the write that was kept")
		for region := range hlc.Region(hlc.Regions) {
			s.visit(region).gets(strong, "GET n", "NOQUORUM")
		}
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "101")
	})
}

// us resumes from before a recovery that only the strong log remembers. That must not be taken to have given up what us writes afterwards.
func TestARecoveryThatOnlyTheStrongLogRemembersGivesUpNoLaterWrite(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		older, _ := s.giveUpAndRepeat("")
		s.goBackInTurn(older, older)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(causal, "SET later v", "OK")
		s.Sleep(time.Second)
		s.cutPower(s.Machines...)
		for region := range hlc.Region(hlc.Regions) {
			s.restartOn(region, (*world.Machine).Backup)
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET later", "v")
		s.settlesOn("GET n", "101")
	})
}

// The mirror: the strong log that has the first attempt is the one that was given up, and the repeat survives in ap's table.
// No disk has the later strong log, since two machines of ap were emptied while they could not hear it.
func TestAStrongLogThatWasGivenUpDoesNotCountAWriteBesideItsRepeat(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		level    command.Level
		powerCut bool
		nodes    int
	}{"causal": {causal, false, 3}, "strong": {strong, false, 3}, "ap loses power too": {causal, true, 3}, "with machines to spare": {causal, false, 4}} {
		t.Run(name, func(t *testing.T) {
			level, powerCut := test.level, test.powerCut
			stageWith(t, 1, sized(test.nodes, 1), func(s scene) {
				s.Sleep(4 * time.Second)
				heal := s.isolate(s.in(ap)...)
				s.Sleep(2 * time.Second)
				shopper := s.visit(us)
				shopper.gets(level, "ONCE id INCR n", "1")
				shopper.gets(strong, "GET n", "1")
				s.awaitDurable(s.except(s.in(ap))...)
				givenUp := backUp(s.except(s.in(ap)))
				s.restartOn(us, emptyDisks)
				s.restartOn(eu, emptyDisks)
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				s.visit(us).gets(level, "ONCE id INCR n", "1")
				s.Sleep(time.Second)

				roster := s.roster(0, ap)
				first, second, third := roster[0], roster[1], roster[2]
				heal = s.Network.Sever([]*world.Machine{first, second}, s.except(s.in(ap)))
				for _, machine := range []*world.Machine{first, second} {
					machine.ReplaceDisk(world.EmptyImage())
					machine.Start()
					s.Sleep(4 * time.Second)
				}
				third.ReplaceDisk(world.EmptyImage())
				s.restartOn(us, givenUp)
				s.restartOn(eu, givenUp)
				third.Start()
				heal()
				if powerCut {
					s.restartOn(ap, (*world.Machine).Backup)
				}
				s.Sleep(15 * time.Second)
				s.visit(ap).gets(strong, "GET n", "1", "NOQUORUM")
				s.visit(ap).gets(eventual, "GET n", "1", "NOQUORUM")
				s.expect(slices.ContainsFunc(s.machines(s.Map.Holders(0)), func(m *world.Machine) bool {
					return slices.Contains(m.Status().Replicas[0].Strong.Unrelated, first.Name)
				}), "no status names ap's disks")
				s.restartOn(us, emptyDisks)
				s.restartOn(eu, emptyDisks)
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "1")
			})
		})
	}
}
