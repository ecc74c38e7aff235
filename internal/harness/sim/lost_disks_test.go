package sim

// The scripts here start machines on the wrong disks, and no operator gives the right ones up unless the script does.

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// awaitsDisksOf expects status to ask for the earlier disks of just these machines.
func (s scene) awaitsDisksOf(machines ...*world.Machine) {
	awaited := s.awaitedDisks()
	s.expect(slices.Equal(awaited, machines), "status asks for the earlier disks of %v, and not of %v", awaited, machines)
}

// writeUnsent leaves us switched off, with a write that no other region has.
func (s scene) writeUnsent() (own diskSupply) { return s.writeUnsentAt(s.in(us)) }

// writeUnsentAt is writeUnsent for a time at which only these machines of us are running.
func (s scene) writeUnsentAt(running []*world.Machine) (own diskSupply) {
	s.keepsLostDisks = true
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	s.visitAt(running[0]).gets(causal, "HSET cart scarf 1", "1")
	s.awaitDurable(running...)
	own = backUp(running)
	s.cutPower(running...)
	s.Sleep(time.Second)
	heal()
	return own
}

// waitsForDisks expects us to refuse for a long time and to say why, while the other regions serve.
func (s scene) waitsForDisks() {
	s.Sleep(30 * time.Second)
	s.visit(us).gets(causal, "HGET cart scarf", "NOQUORUM")
	s.visit(us).gets(causal, "SET k v", "NOQUORUM")
	s.awaitsDisksOf(s.in(us)...)
	s.visit(eu).gets(causal, "HSET cart gloves 1", "1")
	s.visit(eu).gets(strong, "SET sold yes", "OK")
}

func TestEmptyDisksGiveUpNoWriteUnasked(t *testing.T) {
	t.Parallel()
	for name, bringBack := range map[string]func(scene, diskSupply){
		"together": func(s scene, own diskSupply) { s.restartOn(us, own) },
		"one at a time": func(s scene, own diskSupply) {
			for _, machine := range s.in(us) {
				machine.ReplaceDisk(own(machine))
				machine.Start()
				s.Sleep(10 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				own := s.writeUnsent()
				s.restartOn(us, emptyDisks)
				s.waitsForDisks()
				bringBack(s, own)
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("HGETALL cart", "[gloves 1 scarf 1]")
			})
		})
	}
}

// After a reboot nothing in the region shows that the snapshots are old. The other regions hold a write of its that they lack.
func TestSnapshotsThatLackASentWriteGiveUpNoWriteUnasked(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(2 * time.Second)
		snapshots := backUp(s.in(us))
		s.visit(us).gets(causal, "HSET cart hat 1", "1")
		own := s.writeUnsent()
		s.restartOn(us, snapshots)
		s.waitsForDisks()
		for _, machine := range s.in(us) {
			machine.TrustDisk()
		}
		restart(s.in(us)...)
		s.Sleep(10 * time.Second)
		s.visit(us).gets(causal, "HGET cart scarf", "NOQUORUM")

		s.restartOn(us, own)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[gloves 1 hat 1 scarf 1]")
	})
}

// Only one shard has sent a write since the snapshots. The others are on the same disks, and have only unsent writes to lose.
func TestOneShardThatWentBackHoldsTheOthersOnItsDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes, shards int
		version       version.Number
	}{
		"three machines":              {3, 4, version.Newest},
		"three machines at version 4": {3, 4, version.Fourth},
		"a leader that lacks it":      {5, 5, version.Newest},
	} {
		t.Run(name, func(t *testing.T) {
			shape := func(shape *Shape) {
				sized(c.nodes, c.shards)(shape)
				shape.Version = c.version
			}
			stageWith(t, 2, shape, func(s scene) {
				s.keepsLostDisks = true
				s.Sleep(2 * time.Second)
				snapshots := backUp(s.in(us))
				s.visit(us).gets(causal, "SET "+s.keyIn(1, "sent")+" v", "OK")
				s.Sleep(2 * time.Second)
				heal := s.isolate(s.in(us)...)
				s.Sleep(time.Second)
				for shard := range c.shards {
					s.visit(us).gets(causal, "SET "+s.keyIn(shard, "unsent")+" v", "OK")
				}
				s.awaitDurable(s.in(us)...)
				own := backUp(s.in(us))
				s.cutPower(s.in(us)...)
				s.Sleep(time.Second)
				heal()
				s.restartOn(us, snapshots)
				s.Sleep(10 * time.Second)
				for _, machine := range s.roster(1, us) {
					machine.TrustDisk()
				}
				s.Sleep(5 * time.Second)
				for shard := range c.shards {
					s.visit(us).gets(causal, "GET "+s.keyIn(shard, "unsent"), "NOQUORUM")
				}
				s.awaitsDisksOf(s.in(us)...)

				// The operator stops one at a time. Some shards have their evidence only from the first.
				for _, machine := range s.roster(1, us) {
					machine.Kill()
					s.Sleep(5 * time.Second)
				}
				s.swapDisks(s.in(us), own)
				s.awaitHealthy("stuck: a node does not become ready")
				for shard := range c.shards {
					s.settlesOn("GET "+s.keyIn(shard, "unsent"), "v")
				}
			})
		})
	}
}

// awaitOnSnapshots leaves us waiting on snapshots, and returns its own disks.
func (s scene) awaitOnSnapshots() (own diskSupply) {
	s.Sleep(2 * time.Second)
	snapshots := backUp(s.in(us))
	s.visit(us).gets(causal, "HSET cart hat 1", "1")
	own = s.writeUnsent()
	s.restartOn(us, snapshots)
	s.Sleep(5 * time.Second)
	return own
}

func TestDisksThatTakeThePlaceOfSnapshotsOneAtATimeKeepTheirWrites(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		own := s.awaitOnSnapshots()
		for _, machine := range s.in(us) {
			machine.ReplaceDisk(own(machine))
			s.Sleep(17 * time.Second) // in which it would lose its vote
			machine.Start()
			s.Sleep(5 * time.Second)
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
	})
}

func TestDisksThatReturnOneAtATimeAfterARebootKeepTheirWrites(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		own := s.awaitOnSnapshots()
		rebooted := s.in(us)[2]
		s.cutPower(rebooted)
		rebooted.Start()
		for _, machine := range s.in(us) {
			s.Sleep(5 * time.Second)
			s.swapDisks([]*world.Machine{machine}, own)
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
	})
}

// The machines that are to leave may have the only copies of a write, on their earlier disks.
func TestNoVoteMovesWhileSnapshotsAreKnownToHaveGoneBack(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		holders := sortedByID(s.roster(0, us))
		own := s.awaitOnSnapshots()
		s.drain(holders[0])
		s.Sleep(20 * time.Second)
		s.awaitsDisksOf(holders...)
		s.swapDisks(holders, own)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
	})
}

// thirdDiskGivesWay has a machine that was down for the last writes, and has no other disk, wait beside two snapshots.
func (s scene) thirdDiskGivesWay(whileWaiting func(pair []*world.Machine)) {
	s.keepsLostDisks = true
	s.Sleep(2 * time.Second)
	laggard, pair := s.in(us)[0], s.in(us)[1:]
	s.cutPower(laggard)
	snapshots := backUp(pair)
	s.Sleep(time.Second)
	s.visitAt(pair[0]).gets(causal, "HSET cart hat 1", "1")
	own := s.writeUnsentAt(pair)
	s.swapDisks(pair, snapshots)
	laggard.Start()
	s.waitsForDisks()
	whileWaiting(pair)
	s.swapDisks(pair, own)
	s.awaitHealthy("stuck: a node does not become ready")
	s.settlesOn("HGETALL cart", "[gloves 1 hat 1 scarf 1]")
}

func TestAThirdDiskGivesWayToTwoThatTakeThePlaceOfSnapshots(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) { s.thirdDiskGivesWay(func([]*world.Machine) {}) })
}

func TestAThirdDiskGivesWayThoughAllRestartDuringTheWait(t *testing.T) {
	stageWith(t, 1, rareCheckpoints, func(s scene) {
		s.thirdDiskGivesWay(func(pair []*world.Machine) {
			restart(pair...)
			s.Sleep(3 * time.Second)
			restart(s.in(us)[0])
		})
	})
}

func rareCheckpoints(shape *Shape) {
	fullSize(shape)
	shape.Limits.CheckpointInterval = time.Hour
}

func TestAThirdDiskGivesWayThoughTheSnapshotsAreRebootedAgain(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.thirdDiskGivesWay(func(pair []*world.Machine) {
			s.cutPower(pair...)
			startAll(pair)
			s.Sleep(5 * time.Second)
		})
	})
}

// snapshotsBesideABetterLog has a third machine with the best log, which lacks nothing that another region holds.
// That machine loses power some time after the last write that it gets, which may or may not have been sent abroad.
func (s scene) snapshotsBesideABetterLog(after time.Duration, sent bool) {
	s.keepsLostDisks = true
	s.Sleep(2 * time.Second)
	third, pair := s.in(us)[0], s.in(us)[1:]
	snapshots := backUp(pair)
	heal := func() {}
	if !sent {
		heal = s.isolate(s.in(us)...)
	}
	s.visit(us).gets(causal, "HSET cart hat 1", "1")
	s.Sleep(after)
	s.cutPower(third)
	own := s.writeUnsentAt(pair)
	heal()
	s.swapDisks(pair, snapshots)
	third.Start()
	s.Sleep(10 * time.Second)
	s.visit(us).gets(causal, "HGET cart scarf", "NOQUORUM")
	s.awaitsDisksOf(pair...)
	s.swapDisks(pair, own)
	s.awaitHealthy("stuck: a node does not become ready")
	s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
}

func TestSnapshotsThatLackWhatTheThirdDiskHasAppliedGiveUpNoWriteUnasked(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) { s.snapshotsBesideABetterLog(15*time.Second, false) })
}

func TestSnapshotsThatAreNewerThanTheThirdDisksCheckpointGiveUpNoWriteUnasked(t *testing.T) {
	stageWith(t, 2, rareCheckpoints, func(s scene) { s.snapshotsBesideABetterLog(time.Second, true) })
}

// snapshotsThatOneShardShows leaves us switched off. Since the snapshots, only the last shard has sent a write, and the first has one that it has not sent.
// The machines that are down for that one lack it on their own disks too.
func (s scene) snapshotsThatOneShardShows(down ...*world.Machine) (snapshots, own diskSupply) {
	s.keepsLostDisks = true
	s.Sleep(2 * time.Second)
	snapshots = backUp(s.in(us))
	s.visit(us).gets(causal, "SET "+s.keyIn(int(s.lastShard()), "sent")+" v", "OK")
	s.Sleep(2 * time.Second)
	heal := s.isolate(s.in(us)...)
	s.cutPower(down...)
	s.Sleep(time.Second)
	writer := butNot(s.roster(0, us), down)
	s.visitAt(writer[0]).gets(causal, "SET "+s.keyIn(0, "unsent")+" v", "OK")
	s.awaitDurable(writer...)
	own = backUp(s.in(us))
	s.cutPower(s.in(us)...)
	heal()
	return snapshots, own
}

func (s scene) lastShard() topology.ShardID { return topology.ShardID(len(s.Map.Shards) - 1) }

func butNot(machines, others []*world.Machine) []*world.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine *world.Machine) bool { return slices.Contains(others, machine) })
}

func (s scene) firstShardWaits() {
	s.visitAt(s.roster(0, us)[0]).gets(causal, "GET "+s.keyIn(0, "unsent"), "NOQUORUM")
}

func (s scene) firstShardRecovers() {
	s.awaitHealthy("stuck: a node does not become ready")
	s.settlesOn("GET "+s.keyIn(0, "unsent"), "v")
}

// The only shard that could expose the snapshots lacks one machine or two, and so cannot start.
func TestAShardWaitsOnSnapshotsThoughTheSiblingThatShowsThemIsLate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes int
		late  time.Duration
	}{"one machine": {4, 90 * time.Second}, "two machines": {5, 30 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, sized(c.nodes, c.nodes-2), func(s scene) {
				snapshots, own := s.snapshotsThatOneShardShows()
				late := butNot(s.roster(s.lastShard(), us), s.roster(0, us))
				s.expect(len(late) == c.nodes-3, "the shards do not overlap as the script needs: %v are late", late)
				s.swapDisks(s.roster(0, us), snapshots)
				s.Sleep(c.late)
				s.firstShardWaits()
				s.swapDisks(late, snapshots)
				s.Sleep(5 * time.Second)
				s.firstShardWaits()
				s.swapDisks(s.in(us), own)
				s.firstShardRecovers()
			})
		})
	}
}

// Only one of the shard's machines has the sibling with the evidence, and that one's own disk lacks the unsent write.
func TestAShardGoesOnWaitingWhenTheSuspectDiskHasBeenTakenOut(t *testing.T) {
	stageWith(t, 2, sized(5, 3), func(s scene) {
		pair := butNot(s.roster(0, us), s.roster(s.lastShard(), us))
		shared := butNot(s.roster(0, us), pair)
		snapshots, own := s.snapshotsThatOneShardShows(shared...)
		s.swapDisks(s.in(us), snapshots)
		s.Sleep(5 * time.Second)
		s.cutPower(shared...)
		s.cutPower(pair...)
		startAll(pair)
		s.Sleep(5 * time.Second)
		s.firstShardWaits()
		s.swapDisks(s.roster(s.lastShard(), us), own)
		s.Sleep(10 * time.Second)
		s.firstShardWaits()
		s.awaitsDisksOf(sortedByID(pair)...)
		s.swapDisks(pair[:1], own)
		s.firstShardRecovers()
	})
}

func sortedByID(machines []*world.Machine) []*world.Machine {
	return slices.SortedFunc(slices.Values(machines), func(a, b *world.Machine) int { return cmp.Compare(a.ID, b.ID) })
}

func TestAWordEndsTheWaitOfDisksThatWereOnlyBesideASuspect(t *testing.T) {
	stageWith(t, 1, sized(5, 3), func(s scene) {
		snapshots, own := s.snapshotsThatOneShardShows()
		pair := butNot(s.roster(0, us), s.roster(s.lastShard(), us))
		s.swapDisks(s.roster(s.lastShard(), us), snapshots)
		startAll(pair)
		s.Sleep(5 * time.Second)
		s.swapDisks(s.roster(s.lastShard(), us), own)
		s.Sleep(5 * time.Second)
		for _, machine := range s.in(us) {
			machine.TrustDiskInRegion()
		}
		s.firstShardRecovers()
	})
}

// A real disk that returns while its shard still waits for a sibling's sake is not taken for one of the snapshots.
func TestDisksOfSeveralShardsThatReturnOneAtATimeNeedNoOrder(t *testing.T) {
	stageWith(t, 2, sized(3, 2), func(s scene) {
		snapshots, own := s.snapshotsThatOneShardShows(s.in(us)[0])
		s.swapDisks(s.in(us), snapshots)
		for _, machine := range s.in(us)[:2] {
			s.Sleep(5 * time.Second)
			s.firstShardWaits()
			s.swapDisks([]*world.Machine{machine}, own)
		}
		s.firstShardRecovers()
	})
}

// The operator acts in the very millisecond in which status first advises it.
func TestDisksThatReturnAsSoonAsStatusAsksNeedNoOrder(t *testing.T) {
	stageWith(t, 3, sized(3, 4), func(s scene) {
		snapshots, own := s.snapshotsThatOneShardShows()
		s.swapDisks(s.in(us), snapshots)
		checksDisk := func(machine *world.Machine) bool {
			return slices.ContainsFunc(machine.Status().Replicas, func(replica status.Replica) bool { return replica.Regional.CheckingDisk })
		}
		for _, machine := range s.in(us)[:2] {
			s.atOnceWhen("status advises putting disks back", func() bool {
				awaited := s.awaitedDisks()
				return len(awaited) > 0 && !slices.ContainsFunc(awaited, checksDisk)
			})
			s.swapDisks([]*world.Machine{machine}, own)
		}
		s.firstShardRecovers()
	})
}

// No region has a leader to ask, and the write that shows the snapshots is in no checkpoint.
func TestSnapshotsAreSeenThoughEveryRegionHasLostPower(t *testing.T) {
	t.Parallel()
	for name, active := range map[string]version.Number{"newest": version.Newest, "version 4": version.Fourth} {
		t.Run(name, func(t *testing.T) {
			shape := func(shape *Shape) {
				rareCheckpoints(shape)
				shape.Version = active
			}
			stageWith(t, 1, shape, func(s scene) {
				s.Sleep(2 * time.Second)
				snapshots := backUp(s.in(us))
				s.visit(us).gets(causal, "HSET cart hat 1", "1")
				own := s.writeUnsent()
				s.cutPower(s.except(s.in(us))...)
				s.swapDisks(s.in(us), snapshots)
				startAll(s.except(s.in(us)))
				s.Sleep(20 * time.Second)
				s.awaitsDisksOf(s.in(us)...)
				s.swapDisks(s.in(us), own)
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
			})
		})
	}
}

// The snapshots are what the disks would have been after a power cut at that moment.
func TestSnapshotsThatLackOnlyUnsentWritesPassForAPowerCut(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F10", `gave "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(2 * time.Second)
		snapshots := backUp(s.in(us))
		s.writeUnsent()
		s.restartOn(us, snapshots)
		s.Sleep(10 * time.Second)
		s.visit(us).gets(causal, "HGET cart scarf", "NOQUORUM")
	})
}

// swapDisks reboots some machines on other disks.
func (s scene) swapDisks(machines []*world.Machine, disks diskSupply) {
	for _, machine := range machines {
		machine.ReplaceDisk(disks(machine))
	}
	startAll(machines)
}

func TestSnapshotsThatAMementoExposesGiveUpNoWriteUnasked(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.keepsLostDisks = true
		s.Sleep(4 * time.Second)
		snapshots := backUp(s.in(us))
		heal := s.isolate(s.in(us)...)
		s.visit(us).gets(causal, "HSET cart scarf 1", "1")
		s.awaitDurable(s.in(us)...)
		own := backUp(s.in(us))
		swap := func(disks diskSupply) {
			for _, machine := range s.in(us) {
				machine.Kill()
			}
			s.restartOn(us, disks)
		}
		swap(snapshots)
		heal()
		s.waitsForDisks()
		s.cutPower(s.in(us)...) // which takes the mementos
		startAll(s.in(us))
		s.Sleep(10 * time.Second)
		s.awaitsDisksOf(s.in(us)...)
		swap(own)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[gloves 1 scarf 1]")
	})
}

func TestAStrikeOfEarlierDisksEndsOneWaitAndNoLaterOne(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.writeUnsent()
		s.restartOn(us, emptyDisks)
		s.waitsForDisks()
		s.strikeEarlierDisks(s.in(us)...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[gloves 1]")

		// The third machine still has the order, and lags behind the two whose disks then go back.
		laggard, pair := s.in(us)[0], s.in(us)[1:]
		snapshots := backUp(pair)
		heal := s.isolate(laggard)
		s.Sleep(2 * time.Second)
		s.visitAt(pair[0]).gets(causal, "HSET cart hat 1", "1")
		s.Sleep(2 * time.Second)
		s.cutPower(pair...)
		for _, machine := range pair {
			machine.ReplaceDisk(snapshots(machine))
		}
		heal()
		startAll(pair)
		s.Sleep(20 * time.Second)
		s.visitAt(pair[0]).gets(causal, "HSET cart hat 2", "NOQUORUM")
		s.awaitsDisksOf(pair...)
		s.strikeEarlierDisks(pair...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGETALL cart", "[gloves 1 hat 1]")
	})
}

// Of two lost disks it is enough to give up one. That machine then stays up, so no restart ends its order.
func TestAStrikeOfOneMachinesEarlierDisksCoversNoOthers(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.writeUnsent()
		laggard, pair := s.in(us)[0], s.in(us)[1:]
		s.swapDisks(s.in(us)[:2], emptyDisks)
		pair[1].Start()
		s.Sleep(5 * time.Second)
		s.strikeEarlierDisks(laggard)
		s.awaitHealthy("stuck: a node does not become ready")

		snapshots := backUp(pair)
		heal := s.isolate(laggard)
		s.Sleep(2 * time.Second)
		s.visitAt(pair[0]).gets(causal, "HSET cart hat 1", "1")
		s.Sleep(2 * time.Second)
		s.swapDisks(pair, snapshots)
		heal()
		s.Sleep(10 * time.Second)
		s.visitAt(pair[0]).gets(causal, "HSET cart hat 2", "NOQUORUM")
		s.awaitsDisksOf(pair...)
		s.keepsLostDisks = false
	})
}

// The third machine has an order for each of the others, and has not seen the log recover since. They come back on yet other disks.
func TestAStrikeOfEarlierDisksEndsNoWaitAfterARestart(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.writeUnsent()
		third, pair := s.in(us)[0], s.in(us)[1:]
		s.swapDisks(pair, emptyDisks)
		third.Start()
		s.Sleep(5 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.Sleep(2 * time.Second)
		s.strikeEarlierDisks(pair...)
		s.swapDisks(pair, emptyDisks)
		heal()
		s.Sleep(10 * time.Second)
		s.visit(us).gets(causal, "HGET cart scarf", "NOQUORUM")
		s.awaitsDisksOf(pair...)
		s.keepsLostDisks = false
	})
}

// Two regions are a majority of the strong log, and one order serves for it and for their own logs.
func TestAStrongLogWaitsForAMajorityOfLostDisks(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.keepsLostDisks = true
		s.visit(us).gets(strong, "SET k v", "OK")
		s.Sleep(2 * time.Second)
		emptied := slices.Concat(s.in(us), s.in(eu))
		s.cutPower(emptied...)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		s.Sleep(20 * time.Second)
		s.visit(ap).gets(strong, "GET k", "NOQUORUM")
		s.awaitsDisksOf(emptied...)
		s.strikeEarlierDisks(emptied...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(strong, "GET k", "v")
	})
}

// Every write is on a second disk, which has only lost power.
func TestOneLostDiskBesideAPowerCutNeedsNoOperator(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.writeUnsent()
		s.in(us)[0].ReplaceDisk(world.EmptyImage())
		startAll(s.in(us))
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGET cart scarf", "1")
	})
}

// The two that return have missed the lone voter's log, so no word for their disks could end the doubt. Yet none has gone back.
func TestALoneVoterThatRestartsAsTheOthersReturnNeedsNoOperator(t *testing.T) {
	stageWith(t, 2, sized(5, 1), func(s scene) {
		roster := s.roster(0, us)
		last := roster[0]
		s.visitAt(last).gets(causal, "SET k v", "OK")
		roster[1].Crash()
		s.Sleep(18 * time.Second)
		roster[2].Crash()
		s.atOnceWhen("the last goes on alone", func() bool { return s.counter(us, "foundings by a lone voter") > 0 })
		s.Sleep(time.Second)
		heal := s.isolate(s.in(us)...)
		last.Kill()
		startAll(roster[1:])
		s.Sleep(2 * time.Second)
		last.Start()
		s.Sleep(time.Second)
		heal()
		restart(last)
		s.awaitHealthy("stuck: a node does not become ready")
	})
}

// Only the machines that do not hold the shard know that it has run, and they lose power too. The first shard also agrees on the map.
func TestAShardWaitsThoughAllNineOfItsDisksAreEmpty(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shard topology.ShardID
		found bool
	}{
		"the map's shard, whose disks are found": {0, true},
		"the map's shard, whose disks are gone":  {0, false},
		"another, whose disks are found":         {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, sized(4, 2), func(s scene) {
				s.keepsLostDisks = true
				key := s.keyIn(int(c.shard), "k")
				s.visit(us).gets(strong, "SET "+key+" v", "OK")
				s.Sleep(3 * time.Second)
				holders := s.machines(slices.Sorted(slices.Values(s.Map.Holders(c.shard))))
				own := backUp(holders)
				s.cutPower(s.Machines...)
				s.swapDisks(holders, emptyDisks)
				startAll(s.except(holders))
				s.Sleep(20 * time.Second)
				s.visitAt(holders[0]).gets(strong, "GET "+key, "NOQUORUM")
				s.awaitsDisksOf(holders...)
				want := "nil"
				if c.found {
					s.swapDisks(holders, own)
					want = "v"
				} else {
					s.keepsLostDisks = false
				}
				s.awaitHealthy("stuck: a node does not become ready")
				s.visit(us).gets(strong, "GET "+key, want)
			})
		})
	}
}

// The first real disk to return has a checkpoint that exposes the others in every shard. The shard that showed them first
// then has a suspect sibling for the first time, and must not take that disk for a snapshot.
func TestARealDiskIsNotNamedInTheShardThatShowedTheSnapshots(t *testing.T) {
	stageWith(t, 1, sized(3, 2), func(s scene) {
		s.keepsLostDisks = true
		s.Sleep(2 * time.Second)
		snapshots := backUp(s.in(us))
		s.visit(us).gets(causal, "SET "+s.keyIn(1, "sent")+" v", "OK")
		s.Sleep(2 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.visit(us).gets(causal, "SET "+s.keyIn(0, "unsent")+" v", "OK")
		s.Sleep(16 * time.Second) // for a checkpoint
		own := backUp(s.in(us))
		s.swapDisks(s.in(us), snapshots)
		heal()
		for _, machine := range s.in(us)[:2] {
			s.Sleep(5 * time.Second)
			s.firstShardWaits()
			s.swapDisks([]*world.Machine{machine}, own)
		}
		s.firstShardRecovers()
	})
}

// The first disk to return was down for the unsent write. A snapshot beside it and an empty disk would pass for a laggard.
func TestASnapshotStaysNamedWhenTheOtherThatLackedAWriteIsGone(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		laggard, pair := s.in(us)[0], s.in(us)[1:]
		snapshots, own := s.snapshotsThatOneShardShows(laggard)
		s.swapDisks(s.in(us)[:2], snapshots)
		s.swapDisks(pair[1:], emptyDisks)
		s.Sleep(5 * time.Second)
		s.swapDisks([]*world.Machine{laggard}, own)
		s.Sleep(10 * time.Second)
		s.firstShardWaits()
		s.awaitsDisksOf(pair...)
		s.swapDisks(pair[:1], own)
		s.firstShardRecovers()
	})
}

// Both runs leave two disks that lack a sent write. In the second they had a later write, which is on no other. So the first
// must wait too, but the word for its one snapshot is enough, and loses nothing.
func TestASnapshotBesideALaggardWaitsAsTwoSnapshotsDo(t *testing.T) {
	t.Parallel()
	// begin makes the sent write, and then cuts its keeper's power. The snapshots are from before it.
	begin := func(s scene, lag func(machine *world.Machine)) (pair []*world.Machine, keeper *world.Machine, snapshots diskSupply) {
		s.keepsLostDisks = true
		s.Sleep(2 * time.Second)
		pair, keeper = s.in(us)[:2], s.in(us)[2]
		snapshots = backUp(pair)
		lag(pair[1])
		s.Sleep(time.Second)
		s.visitAt(keeper).gets(causal, "HSET cart hat 1", "1")
		s.Sleep(time.Second)
		s.cutPower(keeper)
		return pair, keeper, snapshots
	}
	t.Run("one snapshot", func(t *testing.T) {
		stageWith(t, 2, sized(3, 1), func(s scene) {
			pair, keeper, snapshots := begin(s, (*world.Machine).Crash)
			s.swapDisks(pair[:1], snapshots)
			startAll([]*world.Machine{pair[1], keeper})
			s.Sleep(10 * time.Second)
			s.awaitsDisksOf(pair...)
			s.keepsLostDisks = false
			s.awaitHealthy("stuck: a node does not become ready")
			s.settlesOn("HGETALL cart", "[hat 1]")
		})
	})
	t.Run("two snapshots", func(t *testing.T) {
		stageWith(t, 2, sized(3, 1), func(s scene) {
			pair, keeper, snapshots := begin(s, func(*world.Machine) {})
			own := s.writeUnsentAt(pair)
			s.swapDisks(pair, snapshots)
			keeper.Start()
			s.Sleep(10 * time.Second)
			s.awaitsDisksOf(pair...)
			s.swapDisks(pair, own)
			s.awaitHealthy("stuck: a node does not become ready")
			s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
		})
	})
}

// Two lack a write that has left the region. The laggard's log, though none of it is in a checkpoint, shows that the other is an earlier host.
func TestAnEarlierHostBesideALaggardNeedsNoOperator(t *testing.T) {
	stageWith(t, 4, func(shape *Shape) {
		sized(3, 4)(shape)
		shape.Limits.CheckpointInterval = time.Hour
	}, func(s scene) {
		s.keepsLostDisks = true
		s.Sleep(2 * time.Second)
		replaced, laggard, keeper := s.in(us)[0], s.in(us)[1], s.in(us)[2]
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		laggard.Crash()
		s.Sleep(time.Second)
		for shard := range s.Map.Shards {
			s.visitAt(keeper).gets(causal, "SET "+s.keyIn(shard, "k")+" v", "OK")
		}
		s.Sleep(time.Second)
		s.cutPower(replaced, keeper)
		putBack()
		replaced.Crash()
		startAll([]*world.Machine{replaced, laggard})
		s.Sleep(5 * time.Second)
		keeper.Start()
		s.awaitHealthy("stuck: a node does not become ready")
	})
}

// The first disk to return was down for the unsent write. Only the last shard has sent a write that the snapshot lacks.
func TestASnapshotBesideTwoEmptyDisksIsNamedWithThem(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"in the same shard": 1, "in a sibling": 3} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, sized(3, shards), func(s scene) {
				laggard, pair := s.in(us)[0], s.in(us)[1:]
				snapshots, own := s.snapshotsThatOneShardShows(laggard)
				s.swapDisks(s.in(us)[:2], emptyDisks)
				s.swapDisks(pair[1:], snapshots)
				s.Sleep(5 * time.Second)
				s.cutPower(pair...)
				s.swapDisks([]*world.Machine{laggard}, own)
				startAll(pair)
				s.Sleep(10 * time.Second)
				s.firstShardWaits()
				s.awaitsDisksOf(pair...)
				s.swapDisks(pair[:1], own)
				s.firstShardRecovers()
			})
		})
	}
}

// The laggard cannot be told from that snapshot. With five machines, the first shard has it too, but neither of the empty disks.
func TestALaggardBesideTwoEmptyDisksNeedsNoOrderOnceTheirOwnAreBack(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"three machines": 3, "five machines": 5} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, sized(nodes, 3), func(s scene) {
				s.keepsLostDisks = true
				s.Sleep(2 * time.Second)
				holders := s.roster(s.lastShard(), us)
				laggard := butNot(holders, butNot(holders, s.roster(0, us)))[:1]
				pair, key := butNot(holders, laggard), s.keyIn(int(s.lastShard()), "sent")
				s.cutPower(laggard...)
				s.Sleep(2 * time.Second)
				s.visitAt(pair[0]).gets(causal, "SET "+key+" v", "OK")
				s.Sleep(2 * time.Second)
				own := backUp(pair)
				s.cutPower(butNot(s.in(us), laggard)...)
				s.swapDisks(pair, emptyDisks)
				startAll(butNot(s.in(us), pair))
				s.Sleep(5 * time.Second)
				s.awaitsDisksOf(sortedByID(holders)...)
				for _, machine := range pair {
					s.swapDisks([]*world.Machine{machine}, own)
					s.Sleep(5 * time.Second)
				}
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET "+key, "v")
			})
		})
	}
}
