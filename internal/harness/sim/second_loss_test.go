package sim

// The scripts here lose disks in two regions or twice, or add a second fault to the recovery from one loss.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// leaderIs reports whether a region's copy of a shard has a leader, and a condition holds of its state.
func (s scene) leaderIs(region hlc.Region, shard topology.ShardID, condition func(*regional.Machine) bool) (holds bool) {
	for _, machine := range s.roster(shard, region) {
		machine.Visit(func(n *node.Node) {
			held := n.Replica(shard)
			holds = holds || held.Logs()[0].Leads() && condition(held.Regional())
		})
	}
	return holds
}

// atOnceWhen returns within a millisecond of a condition's coming true.
func (s scene) atOnceWhen(what string, condition func() bool) {
	for deadline := s.Now() + 2*time.Minute; !condition(); s.Sleep(time.Millisecond) {
		if s.Now() > deadline {
			s.expect(false, "it never happens that %s", what)
			return
		}
	}
}

func hasResumed(m *regional.Machine) bool { return !m.Reconciling() }

// ap has the write in its strong log alone, and us and eu have both said that they have published it.
func TestAStrongWriteShowsAfterTwoRegionsLoseTheirDisks(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(strong, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		healAP := s.splitRegion(ap)
		shopper.gets(strong, "SET k new", "OK")
		shopper.gets(strong, "SET unread new", "OK") // which no token asks for while the regions recover
		s.Sleep(4 * time.Second)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		healAP()
		s.Together(hlc.Regions, func(region int) {
			s.comesToGet(func() *visitor { return shopper.handTo(hlc.Region(region)) }, "GET k", "new")
		})
		s.settlesOn("GET unread", "new")
	})
}

// The same, with large values. A round of the sweep holds all that its keys lack, and publishes it at one instant.
func TestASweepOfAWholeTableTakesFewLargeKeysAtOnce(t *testing.T) {
	const keys, fields = 12, 12_000
	stageWith(t, 1, sized(3, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.splitRegion(ap)
		for key := range keys {
			s.raw(s.in(us)[0], strong, withFields(fields, "HSET", fmt.Sprint(key))...)
			s.Sleep(time.Second)
		}
		s.Sleep(4 * time.Second)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		healAP()
		published, most := s.counter(ap, "publications"), uint64(0)
		for began := s.Now(); s.Now()-began < 15*time.Second; s.Sleep(time.Millisecond) {
			now := s.counter(ap, "publications")
			published, most = now, max(most, now-published)
		}
		s.expect(s.counter(ap, "sweeps of a whole table") > 0, "the script caused no such sweep")
		s.expect(0 < most && most < keys, "%d of %d carts were published at once", most, keys)
	})
}

// The same, but ap's shard is back before the loss. It has swept a later write and said so, while the first is in a copy that never ends.
// The deletion afterwards takes the horizon past that write, so that a strong read would take it for a deleted one.
func TestARegionDoesNotVouchForOutcomesThatAreStillOnTheirWay(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { smallBacklog(1)(shape); noGrace(shape) }, func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.splitRegion(ap)
		s.visit(us).gets(strong, "SET k acknowledged", "OK")
		s.fillShard(us, 0, "a", 1500)
		s.Sleep(4 * time.Second)
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.atOnceWhen("ap gives its word", func() (given bool) {
			s.visit(eu).gets(strong, "SET later v", "OK")
			s.in(ap)[0].Visit(func(n *node.Node) { given = n.Replica(0).Agreed().SweptBy(ap) > 0 })
			return given
		})
		s.Sleep(200 * time.Millisecond)
		s.expect(s.leaderIs(ap, 0, isCopying), "the copy has ended too soon")
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(causal, "DEL later", "1")
		s.Sleep(2 * collection)
		s.visit(us).gets(strong, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// One machine is restored from a snapshot of a history whose terms came from fast clocks. The other two keep their disks.
func TestASnapshotWithFastClocksDoesNotOutrankTwoGoodDisks(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.restartTrusted(us, (*world.Machine).Backup, time.Minute)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.awaitDurable(s.in(us)...)
		restored := s.in(us)[0]
		snapshot := restored.Backup()

		s.restartOn(us, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")

		heal = s.isolate(s.in(us)...)
		shopper := s.visit(us)
		shopper.gets(causal, "SET k acknowledged", "OK")
		s.Sleep(time.Second) // it is now on all three disks
		s.restartOn(us, func(machine *world.Machine) world.Image {
			if machine == restored {
				return snapshot
			}
			return machine.Backup()
		})
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
	})
}

// The same with a history that no other region ever heard of. All three machines go back to it, and both other regions hold the write.
func TestASnapshotWithFastClocksHidesNoWriteThatOtherRegionsHold(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.restartTrusted(us, (*world.Machine).Backup, time.Minute)
		s.visit(us).gets(causal, "SET doomed v", "OK")
		s.awaitDurable(s.in(us)...)
		snapshots := backUp(s.in(us))
		s.cutPower(s.in(us)...)
		s.Sleep(time.Second)
		heal()
		s.restartOn(us, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")

		shopper := s.visit(us)
		shopper.gets(causal, "SET k exported", "OK")
		shopper.handTo(eu).gets(causal, "GET k", "exported")
		shopper.handTo(ap).gets(causal, "GET k", "exported")
		s.restartOn(us, snapshots)
		s.comesToGet(func() *visitor { return shopper }, "GET k", "exported")
		s.settlesOn("GET k", "exported")
	})
}

// ap relays a write of us's to eu. The batch is held up until both us and ap have lost their disks, and eu has answered without it.
func TestARelayedBatchFromALostHistoryIsFencedOff(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		backups := backUp(s.Machines)
		relayer, _, _ := s.cast(ap)
		receiver, _, _ := s.cast(eu)
		s.visit(us).gets(causal, "SET earlier v", "OK")
		s.Sleep(200 * time.Millisecond)
		heal := s.Network.Cut(s.in(us), s.in(eu))
		s.visit(us).gets(causal, "SET k doomed", "OK")
		s.Sleep(30 * time.Millisecond)
		s.cutPower(s.in(us)...)
		s.Sleep(200 * time.Millisecond)
		heal()
		// eu asks for the relay once us has been silent for 600 ms.
		relayed := s.counter(ap, "batches relayed")
		release := s.Network.SetAside(relayer, receiver, func() {
			s.atOnceWhen("ap relays", func() bool { return s.counter(ap, "batches relayed") > relayed })
			s.Sleep(20 * time.Millisecond)
			s.cutPower(s.in(ap)...)
		})
		s.Sleep(100 * time.Millisecond)
		s.visitAt(receiver).gets(eventual, "GET k", "nil")
		s.restartOn(us, backups)
		s.restartOn(ap, backups)
		s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
		s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
		sender, _, _ := s.cast(us)
		unhold := s.Network.Hold(sender, receiver)
		release()
		s.Sleep(60 * time.Millisecond)
		unhold()
		for end := s.Now() + 10*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			if reader := s.visit(eu); reader.ask(causal, "GET k") == "doomed" {
				s.comesToGet(func() *visitor { return reader.handTo(us) }, "GET k", "doomed")
				break
			}
		}
	})
}

// ap is restored from before a deletion whose tombstone has been collected, and is cut off before it has begun its copy.
// It resumes on the old table, and after the heal publishes a strong increment together with the deleted ones.
func TestARestoredRegionPublishesNoDeletedCount(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.visit(eu).gets(causal, "INCRBY stock 100", "100")
		s.visit(eu).gets(causal, "DEL other", "0") // as in any cluster in use, ap has collected tombstones before
		s.Sleep(20 * time.Second)
		backups := backUp(s.in(ap))
		s.visit(eu).gets(causal, "DEL stock", "1")
		s.Sleep(20 * time.Second) // the tombstone is collected
		s.restartOn(ap, backups)
		s.atOnceWhen("ap asks for a copy", func() bool { return s.counter(ap, "table copies") > 0 })
		heal := s.isolate(s.in(ap)...)
		s.Sleep(8 * time.Second)
		s.refusesEverything(ap, "stock")
		s.visit(us).gets(strong, "INCR stock", "1")
		heal()
		s.Sleep(10 * time.Second)
		s.settlesOn("GET stock", "1")
	})
}

func (s scene) fillShard(region hlc.Region, shard int, prefix string, count int) {
	s.Together(count, func(index int) {
		s.raw(s.in(region)[0], causal, "SET", s.keyIn(shard, fmt.Sprint(prefix, index)), "some value")
	})
}

func smallBacklog(shards int) func(*Shape) {
	return func(shape *Shape) {
		sized(3, shards)(shape)
		shape.Limits.BacklogBytes, shape.Limits.ChunkBytes = 2000, 200
	}
}

func isCopying(m *regional.Machine) bool { return m.Copying() }

func isNotCopying(m *regional.Machine) bool { return !m.Copying() }

// ap's copy continues from a later checkpoint, so its table has a write that its streams have yet to bring. Then us is lost.
func TestAWriteThatCameOnlyInACopysRowsIsKeptEverywhereOrNowhere(t *testing.T) {
	stageWith(t, 5, smallBacklog(1), func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.visit(us).gets(causal, "SET after-the-first-checkpoint v", "OK")
		s.Sleep(300 * time.Millisecond)
		healEU := s.isolate(s.in(eu)...)
		key := s.keyIn(0, "the-last-row")
		s.visit(us).gets(causal, "SET "+key+" v", "OK")
		leader, _, _ := s.cast(ap)
		restart(leader)
		s.atOnceWhen("ap continues", func() bool { return s.counter(ap, "table copies continued") > 0 })
		s.atOnceWhen("ap has the last row", func() bool { return s.leaderIs(ap, 0, isNotCopying) })
		s.restartOn(us, emptyDisks)
		healEU()
		s.Sleep(5 * time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(30 * time.Second)
		reader := s.visit(ap)
		answer := reader.ask(causal, "GET "+key)
		reader.handTo(us).gets(causal, "GET "+key, answer)
		reader.handTo(eu).gets(causal, "GET "+key, answer)
	})
}

// As TestAVoterThatWasCutOffDoesNotOverruleALaterLog, but the machine with the later log is away for a few seconds.
func TestAVoterThatWasTrustedAroundWaitsForTheThirdMachine(t *testing.T) {
	t.Parallel()
	t.Run("empty disk", func(t *testing.T) { stageTrustedAround(t, func([]*world.Machine) diskSupply { return emptyDisks }) })
	t.Run("snapshot", func(t *testing.T) { stageTrustedAround(t, backUp) })
}

func stageTrustedAround(t *testing.T, prepare func([]*world.Machine) diskSupply) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		replaced, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		disks := prepare(s.in(us))
		healLeftOut := s.isolate(leftOut)
		keeper.Start()
		s.Sleep(3 * time.Second)
		replaced.TrustDisk()
		keeper.TrustDisk()
		s.Sleep(3 * time.Second)
		healRegion, shopper := s.isolate(s.in(us)...), s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		replaced.ReplaceDisk(disks(replaced))
		keeper.Kill()
		s.Sleep(time.Second)
		healLeftOut()
		replaced.Start()
		s.Sleep(5 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

// recoverOnEmptyDisks has ap lose power with a deletion that no other region has, and recover on empty disks, as if its
// volumes had not been mounted. The others then go on, and collect a tombstone. It returns ap's own disks. No clock is wrong.
func (s scene) recoverOnEmptyDisks() (own diskSupply) {
	s.fillShard(us, 0, "a", 300)
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(ap)...)
	s.visit(ap).gets(causal, "DEL "+s.keyIn(0, "a0"), "1")
	s.cutPower(s.in(ap)...)
	own = backUp(s.in(ap))
	s.Sleep(time.Second)
	heal()
	s.restartOn(ap, emptyDisks)
	s.Sleep(time.Second)
	s.awaitHealthy("stuck: a node does not become ready")
	s.visit(us).gets(causal, "DEL "+s.keyIn(0, "a1"), "1")
	s.Sleep(20 * time.Second)
	return own
}

func smallChunks(shape *Shape) {
	sized(3, 1)(shape)
	shape.Limits.ChunkBytes = 200
}

// ap's last write is still in the others' streams, and depends on writes of us's that are not.
func TestARegionRecoversOnDisksFromBeforeItsLastRecovery(t *testing.T) {
	stageWith(t, 5, smallChunks, func(s scene) {
		own := s.recoverOnEmptyDisks()
		healEU := s.splitRegion(eu) // so that us keeps ap's write in its stream
		s.visit(ap).gets(causal, "SET "+s.keyIn(0, "a1")+" again", "OK")
		s.Sleep(200 * time.Millisecond)
		s.restartOn(ap, own)
		s.Sleep(time.Second)
		healEU()
		s.expect(s.Until(5*time.Minute, s.allHealthy), "ap has not recovered after five minutes")
	})
}

// ap has written nothing since it recovered.
func TestDisksFromBeforeARecoveryCostTheOtherRegionsNothing(t *testing.T) {
	stageWith(t, 5, smallChunks, func(s scene) {
		s.restartOn(ap, s.recoverOnEmptyDisks())
		for end := s.Now() + 20*time.Second; s.Now() < end; s.Sleep(100 * time.Millisecond) {
			request := parse(eventual, "GET", s.keyIn(0, "a2"))
			request.Timeout = 300 * time.Millisecond
			for _, region := range ap.Others() {
				response := s.in(region)[0].Call(&request)
				s.expect(response.Error == nil, "%v refuses an eventual read: %v", s.in(region)[0], response.Error)
			}
		}
	})
}

// ap's table is replaced by a copy, which has the value. The deletion of the lost deletion is still in ap's queue, and then drops it.
func TestTheGraveOfALostDeletionDropsNoLiveValue(t *testing.T) {
	stageWith(t, 5, smallChunks, func(s scene) {
		own := s.recoverOnEmptyDisks()
		s.visit(ap).gets(causal, "SET since v", "OK")
		s.Sleep(3 * time.Second)
		s.restartOn(ap, own)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		reader, read := s.visit(us), "EXISTS "+s.keyIn(0, "a0")
		reader.gets(causal, "SET later v", "OK")
		s.Sleep(30 * time.Second)
		reader.handTo(ap).gets(causal, read, reader.ask(causal, read))
	})
}

// The same with a single loss. ap has the first rows of us's table, with a deletion that eu lacks, when us loses its disks.
func TestTheGravesOfAnAbandonedCopyDropNoLiveValue(t *testing.T) {
	stageWith(t, 5, smallBacklog(1), func(s scene) {
		s.visit(us).gets(causal, "SET k v", "OK")
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		healEU := s.isolate(s.in(eu)...)
		s.visit(us).gets(causal, "DEL k", "1")
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.Sleep(300 * time.Millisecond)
		s.cutPower(s.in(us)...)
		healEU()
		s.Sleep(20 * time.Second)
		s.restartOn(us, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		reader := s.visit(eu)
		reader.gets(causal, "SET later v", "OK")
		s.Sleep(30 * time.Second)
		answer := reader.ask(causal, "GET k")
		reader.handTo(ap).gets(causal, "GET k", answer)
	})
}
