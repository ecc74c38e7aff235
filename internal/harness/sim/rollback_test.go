package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

// The scripts here reboot a whole region in a cut, on its own disks or on old ones. It cannot tell which.

var everySkew = map[string]time.Duration{"right": 0, "seconds slow": -8 * time.Second, "an hour slow": -time.Hour}

// restartAlone cuts a region off and restarts it on other disks, with its clocks off until the heal.
func (s scene) restartAlone(region hlc.Region, disks diskSupply, skew time.Duration) (heal func()) {
	setSkew := func(skew time.Duration) {
		for _, machine := range s.in(region) {
			machine.Mislead(skew)
		}
	}
	rejoin := s.isolate(s.in(region)...)
	s.Sleep(time.Second) // or frames that were already on their way would tell the new processes the time
	setSkew(skew)
	s.restartOn(region, disks)
	s.Sleep(4 * time.Second)
	return func() {
		rejoin()
		setSkew(0)
	}
}

// trust gives the operator's word, true or not, for the running machines of some regions, and gives it time to work.
func (s scene) trust(regions ...hlc.Region) {
	for _, region := range regions {
		for _, machine := range s.in(region) {
			machine.TrustDisk()
		}
	}
	s.Sleep(3 * time.Second)
}

// refusesEverything fails unless every running machine of a region refuses to read and to write a key, at every level.
func (s scene) refusesEverything(region hlc.Region, key string) {
	machines := slices.DeleteFunc(s.in(region), func(m *world.Machine) bool { return !m.Up() })
	lines := []string{"GET " + key, "SET " + key + " refused"}
	s.Together(len(machines)*len(everyLevel)*len(lines), func(index int) {
		machine, rest := machines[index%len(machines)], index/len(machines)
		s.visitAt(machine).gets(everyLevel[rest/len(lines)], lines[rest%len(lines)], "NOQUORUM")
	})
}

// restartTrusted is restartAlone, with a refusal and then the operator's word.
func (s scene) restartTrusted(region hlc.Region, disks diskSupply, skew time.Duration) (heal func()) {
	heal = s.restartAlone(region, disks, skew)
	s.refusesEverything(region, s.probeKeys[0])
	s.trust(region)
	return heal
}

// stageRollback has a shopper write the first of two shards' probe keys in ap, which then goes back to before that.
func stageRollback(t *testing.T, script func(s scene, shopper *visitor, heal func())) {
	for name, skew := range everySkew {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 2, func(shape *Shape) {
				shape.Limits, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 2, false
			}, func(s scene) {
				shopper := s.visit(ap)
				s.awaitDurable(s.Machines...)
				backups := backUp(s.in(ap))
				s.Sleep(10 * time.Second)
				shopper.gets(causal, "SET "+s.probeKeys[0]+" lost", "OK")
				s.settlesOn("GET "+s.probeKeys[0], "lost")
				script(s, shopper, s.restartAlone(ap, backups, skew))
			})
		})
	}
}

// comesToGet fails unless a causal request, by each client that next returns, is refused until one gives want.
func (s scene) comesToGet(next func() *visitor, line, want string) {
	s.expect(s.Until(recoveryBound, func() bool {
		client := next()
		answer := client.ask(causal, line)
		s.expect(answer == want || answer == "BEHIND" || answer == "NOQUORUM", "at %v, %s gave %q; want %q", client.machine, line, answer, want)
		return answer == want
	}), "%s never gives %q", line, want)
}

// Neither a merge nor an eventual write, which both give a token a later entry, gets it a stale answer.
func TestALaterTokenDoesNotHideALostWrite(t *testing.T) {
	t.Parallel()
	stageRollback(t, func(s scene, shopper *visitor, heal func()) {
		readLost, elsewhere := "GET "+s.probeKeys[0], s.visit(us)
		elsewhere.gets(causal, "SET new meanwhile", "OK")
		merged := func() *visitor {
			client := shopper.handTo(ap)
			client.past = client.past.Merge(elsewhere.past)
			return client
		}
		browsing := func() *visitor {
			client := shopper.handTo(ap)
			s.visit(ap).ask(eventual, "INCR "+s.probeKeys[1])
			client.ask(eventual, "GET "+s.probeKeys[1])
			return client
		}
		holders := []func() *visitor{func() *visitor { return shopper }, merged, browsing, func() *visitor { return s.visit(ap) }}
		for _, holder := range holders {
			holder().gets(causal, readLost, "BEHIND", "NOQUORUM")
		}
		for _, key := range s.probeKeys {
			s.refusesEverything(ap, key)
		}
		heal()
		s.Together(len(holders), func(index int) { s.comesToGet(holders[index], readLost, "lost") })
	})
}

// ap was away when us wrote. us then goes back while eu, which has the write, is away in its turn.
func TestOneOtherRegionsWordIsNotEnough(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(2 * time.Second)
		backups, healAP := backUp(s.in(us)), s.isolate(s.in(ap)...)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET k new", "OK")
		shopper.handTo(eu).gets(causal, "GET k", "new")
		healEU := s.isolate(s.in(eu)...)
		s.restartOn(us, backups)
		healAP()
		s.Sleep(6 * time.Second)
		shopper.handTo(us).gets(causal, "GET k", "NOQUORUM")
		shopper.handTo(ap).gets(causal, "GET k", "BEHIND")
		healEU()
		s.settlesOn("GET k", "new")
	})
}

// splitRegion parts a region's machines from each other and from nobody else. Its own logs are left with no leader,
// but a strong leader in another region still reaches every one of them.
func (s scene) splitRegion(region hlc.Region) (heal func()) {
	machines := s.in(region)
	healFirst, healRest := s.Network.Separate(machines[:1], machines[1:]), s.Network.Separate(machines[1:2], machines[2:])
	s.Sleep(2 * time.Second)
	return func() { healFirst(); healRest() }
}

// eu has the write and no leader, and ap answers without it. The strong log works and takes ap's fence, so only
// the want of eu's answer holds us back.
func TestARegionWaitsForOneThatIsHeardButCannotAnswer(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		backups, healAP := backUp(s.in(us)), s.splitRegion(ap)
		shopper.gets(causal, "SET k new", "OK")
		shopper.handTo(eu).gets(causal, "GET k", "new")
		healEU := s.splitRegion(eu)
		s.restartOn(us, backups)
		healAP()
		s.Sleep(8 * time.Second)
		s.expect(s.counter(ap, "questions answered") > 0, "ap has not answered")
		shopper.handTo(us).gets(causal, "GET k", "NOQUORUM")
		s.refusesEverything(us, "k")
		healEU()
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET k", "new")
	})
}

// eu's machines are in reach, but only a deposed leader among them, which lacks the write, can speak for the shard.
func TestADeposedLeaderDoesNotAnswerForItsRegion(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		deposed, second, third := s.cast(eu)
		backups, healAP := backUp(s.in(us)), s.isolate(s.in(ap)...)
		deposed.Pause(6 * time.Second)
		healDeposed := s.isolate(deposed)
		s.awaitSuccessor(deposed, second, false)
		shopper.gets(causal, "SET k new", "OK")
		shopper.handTo(us).gets(causal, "GET k", "new")
		(&visitor{scene: s, machine: second, past: shopper.past}).gets(causal, "GET k", "new")

		healKeepers := s.isolate(second, third)
		s.restartOn(us, backups)
		healAP()
		healDeposed()
		for end := s.Now() + 10*time.Second; s.Now() < end; s.Sleep(100 * time.Millisecond) {
			shopper.handTo(us).gets(causal, "GET k", "NOQUORUM")
		}
		// The strong log is down, and a token would wait for its sweep even if us had resumed.
		s.refusesEverything(us, "k")
		healKeepers()
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET k", "new")
	})
}

// eu answers without the write, and then has it from ap. ap goes back in its turn, and so also answers without it.
func TestAnAnswerFromBeforeTheThirdRegionWentBackIsNotEnough(t *testing.T) {
	t.Parallel()
	cutOffRegion := func(s scene, region hlc.Region) (heal func()) { return s.isolate(s.in(region)...) }
	cutOffMajority := func(s scene, region hlc.Region) (heal func()) {
		leader, second, _ := s.cast(region)
		healLeader, healSecond := s.isolate(leader), s.isolate(second)
		s.Sleep(time.Second)
		return func() { healLeader(); healSecond() }
	}
	t.Run("cut off", func(t *testing.T) { stageOutdatedAnswer(t, cutOffRegion, cutOffMajority, false) })
	// Only here can the strong log take eu's fence, without which us would wait whatever the answers were.
	t.Run("split", func(t *testing.T) { stageOutdatedAnswer(t, scene.splitRegion, scene.splitRegion, false) })
	// And only here does ap stand by its answer before it has heard from eu, without which us would wait too.
	t.Run("split, and trusted", func(t *testing.T) { stageOutdatedAnswer(t, scene.splitRegion, scene.splitRegion, true) })
}

// In stageOutdatedAnswer, deprive keeps writes from a region, and stopShard leaves one heard but with no leader.
func stageOutdatedAnswer(t *testing.T, deprive, stopShard func(scene, hlc.Region) (heal func()), trustAP bool) {
	stageWith(t, 3, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "SET k old", "OK")
		s.Sleep(6 * time.Second)
		backups, healEU := backUp(s.Machines), deprive(s, eu)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET k new", "OK")
		shopper.handTo(ap).gets(causal, "GET k", "new")
		resumeAP := stopShard(s, ap)
		s.restartOn(us, backups)
		healEU()
		s.Sleep(4 * time.Second)

		healUS := s.isolate(s.in(us)...)
		resumeAP()
		s.Sleep(4 * time.Second)
		shopper.handTo(eu).gets(causal, "GET k", "new")
		resumeEU := stopShard(s, eu)
		s.restartOn(ap, backups)
		if trustAP {
			s.Sleep(3 * time.Second)
			s.trust(ap)
		}
		healUS()
		s.Sleep(5 * time.Second)
		shopper.handTo(us).gets(causal, "GET k", "NOQUORUM")
		s.refusesEverything(us, "k")
		resumeEU()
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET k", "new")
	})
}

// Every copy of the write is destroyed while a batch with it is held up on its way to eu. If eu
// took that batch after it had answered, its readers would have a write that us cannot show them.
func TestABatchFromALostHistoryIsFencedOff(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		backups := backUp(s.in(us))
		sender, _, _ := s.cast(us)
		var releases []func()
		write := func() {
			s.visitAt(sender).gets(causal, "SET k doomed", "OK")
			s.Sleep(50 * time.Millisecond)
			s.cutPower(s.in(us)...)
		}
		for _, receiver := range s.except(s.in(us)) {
			inner := write
			write = func() { releases = append(releases, s.Network.SetAside(sender, receiver, inner)) }
		}
		write()
		for _, machine := range s.in(us) {
			machine.ReplaceDisk(backups(machine))
			s.switchOn(machine)
		}
		// The batch comes when both have answered, and before they have heard of the new epoch.
		answers := func() uint64 { return s.counter(eu, "questions answered") + s.counter(ap, "questions answered") }
		for before, deadline := answers(), s.Now()+recoveryBound; answers() < before+2 && s.Now() < deadline; {
			s.Sleep(time.Millisecond)
		}
		for _, release := range releases {
			release()
		}
		for end := s.Now() + 10*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			if reader := s.visit(eu); reader.ask(causal, "GET k") == "doomed" {
				s.expect(false, "eu shows a write that it told us it did not have")
				break
			}
		}
	})
}

// The cause's shard had exported nothing when every copy went back, and the effect's had. This is the one permitted loss.
func TestAWriteOfWhichEveryCopyWasDestroyedIsGoneEverywhere(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		effect, cause := "{"+s.probeKeys[0]+"}effect", "{"+s.probeKeys[1]+"}cause"
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		_, resume := s.stallStreams(1, ap)
		shopper.gets(causal, "SET "+cause+" cause", "OK")
		shopper.gets(causal, "SET "+effect+" effect", "OK")
		s.Sleep(300 * time.Millisecond)
		s.restartOn(ap, backups)
		resume()
		s.settlesOn("GET "+effect, "effect")
		s.settlesOn("GET "+cause, "nil")
		for region := range hlc.Region(hlc.Regions) {
			shopper.handTo(region).gets(causal, "GET "+cause, "nil")
		}
	})
}

// Nothing is written after the heal, so nothing but the restart makes ap close its streams.
func TestATokenWorksEverywhereAfterATrustedRestart(t *testing.T) {
	t.Parallel()
	for name, skew := range everySkew {
		t.Run(name, func(t *testing.T) {
			stageAtFullSize(t, nil, func(s scene) {
				shopper := s.visit(ap)
				shopper.gets(causal, "INCR n", "1")
				heal := s.restartTrusted(ap, (*world.Machine).Backup, skew)
				shopper.gets(causal, "INCR n", "2")
				heal()
				s.Sleep(30 * time.Second)
				for region := range hlc.Region(hlc.Regions) {
					traveller := shopper.handTo(region)
					traveller.gets(causal, "GET n", "2")
					traveller.handTo(region.Others()[0]).gets(strong, "GET n", "2")
				}
			})
		})
	}
}

// The shopper's write is from after a trusted restart, and the snapshot from before it.
func TestAWriteAfterATrustedRestartIsGuardedLikeAnyOther(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.awaitDurable(s.Machines...)
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		heal := s.restartTrusted(ap, (*world.Machine).Backup, 0)
		shopper.gets(causal, "SET k lost", "OK")
		heal()
		s.settlesOn("GET k", "lost")
		heal = s.restartAlone(ap, backups, 0)
		shopper.gets(eventual, "INCR views", "NOQUORUM")
		shopper.gets(causal, "GET k", "NOQUORUM")
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "lost")
	})
}

// Only the first shard is recovered at first. The second answers for the shopper's
// last write under its lease, so no log but the first's ever reaches that time.
func TestASecondTrustedRestartInACutRefusesNobody(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		shape.Limits, shape.NodesPerRegion, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 4, 2, false
	}, func(s scene) {
		defer s.isolate(s.in(ap)...)()
		s.powerCycle(s.in(ap)[:2]...)
		s.Sleep(5 * time.Second)
		shopper := s.visit(ap)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" refused", "NOQUORUM")
		s.trust(ap)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" first", "OK")
		s.Sleep(60 * time.Millisecond)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" last", "OK")
		shopper.gets(causal, "EXISTS {"+s.probeKeys[1]+"}absent", "0")
		s.Sleep(5 * time.Second)
		s.restartOn(ap, (*world.Machine).Backup)
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET "+s.probeKeys[0], "NOQUORUM")
		s.trust(ap)
		shopper.gets(causal, "GET "+s.probeKeys[0], "last")
	})
}

func TestManyTrustedRestartsInACutLoseNothing(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		s.visit(ap).gets(causal, "SET gone x", "OK")
		s.settlesOn("GET gone", "x")
		count := 0
		reboot := func() {
			s.restartOn(ap, (*world.Machine).Backup)
			s.Sleep(3 * time.Second)
			s.visit(ap).gets(causal, "INCR n", "NOQUORUM")
			s.trust(ap)
			count++
			s.visit(ap).gets(causal, "INCR n", fmt.Sprint(count))
		}
		healUS := s.isolate(s.in(us)...)
		reboot()
		s.Sleep(time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.visit(eu).gets(causal, "DEL gone", "1")
		for range 6 {
			reboot()
		}
		healAP()
		s.Sleep(10 * time.Second)
		healUS()
		s.settlesOn("GET n", "7")
		s.settlesOn("GET gone", "nil")
	})
}

// us hears eu's machines, so it recovers its log, but eu has no leader to answer it.
func TestTrustEndsAWaitForARegionThatCannotAnswer(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "INCR n", "1")
		absent := s.in(eu)[:2]
		s.cutPower(absent...)
		s.restartOn(us, (*world.Machine).Backup)
		s.Sleep(5 * time.Second)
		s.refusesEverything(us, "n")
		s.expectStatus(us, "says that trust would help", func(r status.Replica) bool { return r.Regional.AwaitsRegions && r.Regional.Trustable })
		s.trust(us)
		shopper.gets(causal, "INCR n", "2")
		s.switchOnLater(absent...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "2")
	})
}

// expectStatus fails unless some machine of a region says something of the first shard that it holds.
func (s scene) expectStatus(region hlc.Region, what string, says func(status.Replica) bool) {
	s.expect(slices.ContainsFunc(s.in(region), func(m *world.Machine) bool {
		return slices.ContainsFunc(m.Status().Replicas, says)
	}), "no status in %s %s", s.Map.Regions[region], what)
}

func TestTrustDoesNothingForDisksThatAreKnownToBeBehind(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]bool{"empty": true, "older than their mementos": false} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				disks := backUp(s.in(ap))
				if empty {
					disks = emptyDisks
				}
				s.visit(ap).gets(causal, "SET k kept", "OK")
				s.settlesOn("GET k", "kept")
				heal := s.cutOff(ap)
				for _, machine := range s.in(ap) {
					machine.Kill()
					machine.ReplaceDisk(disks(machine))
					if empty {
						machine.Crash()
					}
				}
				restart(s.in(ap)...)
				s.trust(ap)
				s.refusesEverything(ap, "k")
				heal()
				s.settlesOn("GET k", "kept")
			})
		})
	}
}

func TestMaroonedRegionsUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Faults: []string{"rollback"}}))
			expectPass(t, Run(seed, Options{Faults: []string{"maroon", "crash", "partial-cut"}}))
		})
	}
}

// backUpUnevenly backs up ap while its second shard is kept from us's writes, which resume ends.
// The reader's token is from after that.
func (s scene) backUpUnevenly(writer *visitor, resume func()) (backups func(*world.Machine) world.Image, reader *visitor) {
	ahead, behind := s.probeKeys[0], s.probeKeys[1]
	writer.gets(causal, "SET "+ahead+" v", "OK")
	s.Sleep(time.Second)
	backups = backUp(s.in(ap))
	resume()
	writer.gets(causal, "SET "+behind+" v", "OK")
	reader = writer.handTo(ap)
	reader.gets(causal, "GET "+behind, "v")
	return backups, reader
}

// In the snapshot one shard has more of us's writes than the other. An old token says that both have them all.
func TestAnOldTokenGetsNoStaleAnswerFromAnUnevenSnapshot(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		stageWith(t, 2, func(shape *Shape) {
			shape.Limits, shape.NodesPerRegion, shape.Shards, shape.DeletesAll = node.DefaultLimits(), nodes, 2, false
		}, func(s scene) {
			s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
			ahead, behind := s.probeKeys[0], s.probeKeys[1]
			stalled := s.roster(1, ap)
			if nodes == 3 {
				stalled = stalled[:1]
			}
			backups, reader := s.backUpUnevenly(s.visit(us), s.Network.Sever(stalled, s.except(s.in(ap))))

			heal := s.restartAlone(ap, backups, 0)
			for _, reader.machine = range s.in(ap) {
				reader.gets(causal, "GET "+behind, "NOQUORUM")
			}
			s.refusesEverything(ap, ahead)
			heal()
			s.comesToGet(func() *visitor { return reader }, "GET "+behind, "v")
			recovered := s.Now()
			s.comesToGet(func() *visitor { return reader }, "GET "+ahead, "v")
			s.expect(s.Now()-recovered <= time.Second, "one shard recovered %v after the other", s.Now()-recovered)
		})
	}
}

// In the rest of this file the operator's word is false. Reads may then be stale until the heal, but no write is lost.

// By the region's own slow clocks, the new write would bear a time that the others have long since passed.
func TestARolledBackRegionsNewWritesAreNotTakenForOldOnes(t *testing.T) {
	t.Parallel()
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		s.trust(ap)
		newcomer := s.visit(ap)
		newcomer.gets(causal, "HSET cart hat 1", "1")
		for _, line := range []string{"HGET cart hat", "DEL cart"} {
			newcomer.handTo(us).gets(causal, line, "BEHIND")
			newcomer.handTo(eu).gets(strong, line, "BEHIND")
		}
		heal()
		s.comesToGet(func() *visitor { return newcomer.handTo(us) }, "HGET cart hat", "1")
		s.settlesOn("GET "+s.probeKeys[0], "lost")
	})
}

// One shard in us has the new writes while the other has yet to hear that anything is amiss.
func TestARolledBackRegionsEffectDoesNotOutrunItsCause(t *testing.T) {
	t.Parallel()
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		s.trust(ap)
		effect, cause, writer := "{"+s.probeKeys[0]+"}effect", s.probeKeys[1], s.visit(ap)
		writer.gets(causal, "SET "+cause+" cause", "OK")
		writer.gets(causal, "SET "+effect+" effect", "OK")
		bystander, resume := s.stallStreams(1, us)
		defer resume()
		heal()
		s.Together(2, func(index int) {
			reader := []*visitor{s.visitAt(bystander), s.visit(ap)}[index]
			s.expect(s.Until(recoveryBound, func() bool {
				reader.past = command.Past{}
				return reader.ask(eventual, "GET "+effect) == "effect"
			}), "%v never shows the effect", reader.machine)
			reader.machine = bystander
			s.comesToGet(func() *visitor { return reader }, "GET "+cause, "cause")
		})
	})
}

// us has the new write, and eu is away.
func TestANewWriteIsNotTakenForAnOldOneInTheThirdRegion(t *testing.T) {
	t.Parallel()
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		s.trust(ap)
		s.visit(ap).gets(causal, "SET new meanwhile", "OK")
		rejoin := s.isolate(s.in(eu)...)
		heal()
		reader := s.visit(us)
		s.expect(s.Until(recoveryBound, func() bool { return reader.ask(causal, "GET new") == "meanwhile" }), "us never shows the write")
		reader.handTo(eu).gets(causal, "GET new", "BEHIND")
		rejoin()
		s.comesToGet(func() *visitor { return reader.handTo(eu) }, "GET new", "meanwhile")
	})
}

func TestARolledBackRegionThatRestartsAgainLosesNothing(t *testing.T) {
	t.Parallel()
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		s.trust(ap)
		key := "{" + s.probeKeys[0] + "}new"
		s.visit(ap).gets(causal, "SET "+key+" kept", "OK")
		s.awaitDurable(s.in(ap)...)
		healAgain := s.restartAlone(ap, (*world.Machine).Backup, 0)
		heal()
		healAgain()
		s.settlesOn("GET "+key, "kept")
		s.settlesOn("GET "+s.probeKeys[0], "lost")
	})
}

// When the snapshot was taken, ap had yet to send the value. It has since been sent, deleted and collected.
func TestASnapshotFromAnEarlierCutBringsNoDeletedValueBack(t *testing.T) {
	t.Parallel()
	for name, skew := range everySkew {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageAtFullSize(t, func(limits *node.Limits) { limits.TombstoneGrace = 0 }, func(s scene) {
				heal, shopper := s.restartTrusted(ap, (*world.Machine).Backup, 0), s.visit(ap)
				shopper.gets(causal, "SET k doomed", "OK")
				s.awaitDurable(s.in(ap)...)
				backups := backUp(s.in(ap))
				heal()
				s.settlesOn("GET k", "doomed")
				shopper.gets(causal, "DEL k", "1")
				for range 15 {
					shopper.gets(causal, "SET busy on", "OK")
					s.Sleep(time.Second)
				}
				heal = s.restartTrusted(ap, backups, skew)
				s.visit(ap).gets(causal, "SET new kept", "OK")
				heal()
				s.settlesOn("GET new", "kept")
				s.Sleep(5 * time.Second)
				s.settlesOn("GET k", "nil")
			})
		})
	}
}

// ap's new writes outgrow its backlog before any batch has shown the others that it went back.
func TestARolledBackRegionThatOutgrowsItsBacklogLosesNothing(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.BacklogBytes = 1 << 10 }, func(s scene) {
		s.awaitDurable(s.Machines...)
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET k lost", "OK")
		s.Sleep(time.Second)
		heal, newcomer := s.restartTrusted(ap, backups, 0), s.visit(ap)
		for index := range 100 {
			newcomer.gets(causal, fmt.Sprint("SET filler:", index, " v"), "OK")
		}
		s.Sleep(3 * time.Second)
		heal()
		s.settlesOn("GET filler:0", "v")
		s.settlesOn("GET k", "lost")
	})
}

// eu holds a lost write, still hidden, that depends on more of us than the new write behind it does.
func TestAHiddenLostWriteDoesNotMaskANewOne(t *testing.T) {
	stageWith(t, 4, func(shape *Shape) {
		shape.Limits, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 2, false
	}, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		backups, key, shopper := backUp(s.in(ap)), "{"+s.probeKeys[0]+"}new", s.visit(us)
		shopper.gets(causal, "SET cause v", "OK")
		shopper = shopper.handTo(ap)
		shopper.gets(causal, "GET cause", "v")
		_, resume := s.stallStreams(1, ap)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" lost", "OK")
		s.Sleep(500 * time.Millisecond)
		heal, newcomer := s.restartTrusted(ap, backups, 0), s.visit(ap)
		resume()
		newcomer.gets(causal, "SET "+key+" v", "OK")
		heal()
		s.Together(3, func(index int) {
			s.comesToGet(func() *visitor { return &visitor{scene: s, machine: s.in(eu)[index], past: newcomer.past} }, "GET "+key, "v")
		})
	})
}

// The operator's clock is as slow as the region's, so the new epoch begins in time that the others have closed.
func TestARegionThatReusedTimestampsStopsUntilItIsEmptied(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.awaitDurable(s.Machines...)
		backups := backUp(s.in(ap))
		s.Sleep(10 * time.Second)
		s.visit(ap).gets(causal, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		s.cutPower(s.in(ap)...)
		s.Sleep(10 * time.Millisecond) // or a neighbour's last frame could tell a new process the right time
		heal := s.restartAlone(ap, backups, -time.Hour)
		for _, machine := range s.in(ap) {
			machine.Visit(func(n *node.Node) { n.TrustDisks(0, true) })
		}
		s.acceptEarlyStamps(s.in(ap))
		s.Sleep(3 * time.Second)
		s.visit(ap).gets(causal, "SET k forked", "OK")
		heal()
		s.Sleep(3 * time.Second)
		s.refusesEverything(ap, "k")
		s.expectStatus(ap, "says that it has forked", func(r status.Replica) bool { return r.Forked })
		s.visit(us).gets(strong, "GET k", "kept")
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "kept")
	})
}
