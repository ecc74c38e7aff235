package sim

// In these scripts no disk is lost and every machine runs. A region that can be reached must answer causal requests.

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// rebootUSDuringASale returns when us has resumed. eu takes checkouts until stop is called, so the new sweeps take half a second.
func (s scene) rebootUSDuringASale() (stop func()) {
	s.Sleep(4 * time.Second)
	selling := true
	for buyer := range 400 {
		s.Go(func() {
			for shopper := s.visit(eu); selling; {
				shopper.ask(causal, fmt.Sprint("HSET cart", buyer, " hat 1"))
				shopper.ask(strong, fmt.Sprint("INCR sold", buyer))
			}
		})
	}
	s.Sleep(2 * time.Second)
	s.restartOn(us, (*world.Machine).Backup)
	s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
	s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
	return func() { selling = false }
}

// ap is cut off when it shows us's first new write, and its leader's process restarts. The next one can never have its fence.
func TestARegionThatIsCutOffJustAfterAnotherRecoveredKeepsServing(t *testing.T) {
	stageWith(t, 5, sized(3, 1), func(s scene) {
		stop := s.rebootUSDuringASale()
		s.must(s.in(us)[0], causal, nil, "SET", "k", "new")
		leader, follower, _ := s.cast(ap)
		shopper := s.visitAt(follower)
		s.atOnceWhen("ap shows the write", func() bool { return shopper.ask(causal, "GET k") == "new" })
		heal := s.isolate(s.in(ap)...)
		leader.Kill()
		stop()
		s.Sleep(10 * time.Second)
		shopper.gets(causal, "GET k", "new")
		shopper.gets(causal, "SET cart mine", "OK")
		leader.Start()
		heal()
	})
}

// us has recovered from a power cut and is then cut off, and its leader's process dies. Even the operator's word does not end the refusals.
func TestARegionThatIsCutOffJustAfterItRecoveredKeepsServing(t *testing.T) {
	stageWith(t, 5, sized(3, 1), func(s scene) {
		stop := s.rebootUSDuringASale()
		s.atOnceWhen("us has rejoined the strong log", func() bool {
			return all(s.in(us), func(machine *world.Machine) (caughtUp bool) {
				machine.Visit(func(n *node.Node) { caughtUp = n.Replica(0).Logs()[1].CaughtUp() })
				return caughtUp
			})
		})
		s.Sleep(50 * time.Millisecond)
		leader, follower, _ := s.cast(us)
		heal := s.isolate(s.in(us)...)
		leader.Kill()
		stop()
		s.Sleep(5 * time.Second)
		s.trust(us)
		shopper := s.visitAt(follower)
		shopper.gets(causal, "SET cart mine", "OK")
		shopper.gets(causal, "GET cart", "mine")
		shopper.gets(causal, "SET cart again", "OK")
		leader.Start()
		heal()
	})
}

// cutOffUSAsItResumes has eu set the stock, reboots us before it has heard, and cuts it off when it has resumed for so long.
func (s scene) cutOffUSAsItResumes(delay time.Duration) (heal func()) {
	s.Sleep(4 * time.Second)
	s.visit(eu).gets(strong, "SET stock 5", "OK")
	s.restartOn(us, (*world.Machine).Backup)
	s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
	s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
	s.Sleep(delay)
	return s.isolate(s.in(us)...)
}

func TestARegionThatIsCutOffAsItResumesKeepsServing(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond, 60 * time.Millisecond} {
			heal := s.cutOffUSAsItResumes(delay)
			s.Sleep(3 * time.Second)
			shopper := s.visit(us)
			shopper.gets(causal, "SET cart mine", "OK")
			shopper.gets(causal, "GET cart", "mine")
			shopper.gets(causal, "GET stock", "5")
			shopper.gets(causal, fmt.Sprint("ONCE before", delay, " SET basket mine"), "OK")
			restart(s.in(us)...)
			s.Sleep(3 * time.Second)
			shopper.gets(causal, "GET cart", "mine")
			shopper.gets(causal, fmt.Sprint("ONCE after", delay, " SET basket mine"), "OK")
			heal()
			s.Until(time.Minute, s.allHealthy)
		}
	})
}

// cutOffUSDuringASale is cutOffUSAsItResumes while ap sells so fast that us's agreed state is always ahead of its table.
// The shopper's token spans the gap.
func (s scene) cutOffUSDuringASale() (shopper *visitor, heal func()) {
	selling := true
	s.Go(func() {
		for s.Sleep(3 * time.Second); selling; s.Sleep(5 * time.Millisecond) {
			s.Go(func() { s.visit(ap).ask(strong, "INCR sold") })
		}
	})
	heal = s.cutOffUSAsItResumes(0)
	selling, shopper = false, s.visit(us)
	s.Sleep(200 * time.Millisecond)
	shopper.gets(causal, "SET cart mine", "OK")
	return shopper, heal
}

func TestAKeyIsSweptForTheRequestThatAGapHoldsUp(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		shopper, heal := s.cutOffUSDuringASale()
		began := s.Now()
		shopper.gets(causal, "EXISTS sold", "1")
		s.expect(s.Now()-began < 100*time.Millisecond, "the request waited %v, for a sweep to come to its key", s.Now()-began)
		heal()
	})
}

// After a restart nobody in reach can tell us's processes that their agreed state was committed, so their checkpoints must.
func TestAnUnsweptKeyIsServedThroughACutAndARestart(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		shopper, heal := s.cutOffUSDuringASale()
		restart(s.in(us)...)
		s.Sleep(10 * time.Second)
		shopper.gets(causal, "GET cart", "mine")
		shopper.gets(causal, "EXISTS sold", "1")
		heal()
	})
}

// Scans wait for the whole sweep. A machine that has rebooted takes no part, since its disk may be of a history that was given up.
func TestASweepEndsThroughACutAndARestart(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		_, heal := s.cutOffUSDuringASale()
		restart(s.in(us)...)
		s.Sleep(15 * time.Second)
		s.expect(s.leaderIs(us, 0, func(m *regional.Machine) bool { return !m.HasGap(us) }), "the sweep has not ended")
		_, rebooted, _ := s.cast(us)
		s.cutPower(rebooted)
		s.switchOn(rebooted)
		s.Sleep(time.Second)
		rebooted.Visit(func(n *node.Node) {
			s.expect(!n.Replica(0).Logs()[1].Committed(), "an unproven disk's agreed state counts as committed")
		})
		heal()
	})
}

// A machine that has rebooted cannot tell whether a key lacks a strong write, and what a follower cannot answer goes to the leader.
func TestAMachineThatRebootsInACutDoesNotLeadAShardThatHasAGap(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s scene, roster []*world.Machine){
		"the leader reboots": func(s scene, roster []*world.Machine) { s.powerCycle(roster[0]) },
		"the next reboots, and the leader dies": func(s scene, roster []*world.Machine) {
			s.powerCycle(roster[1])
			s.Sleep(3 * time.Second)
			s.kill(roster[0])
			s.Sleep(time.Second)
			s.switchOn(roster[0])
		},
		"two reboot in turn": func(s scene, roster []*world.Machine) {
			s.powerCycle(roster[1])
			s.Sleep(3 * time.Second)
			s.powerCycle(roster[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, sized(3, 1), func(s scene) {
				heal := s.cutOffUSWithAKeyThatCannotBeSwept()
				shopper := s.visit(us)
				shopper.gets(causal, "SET cart mine", "OK")
				fault(s, s.roster(0, us))
				s.Sleep(10 * time.Second)
				for range 10 {
					for _, shopper.machine = range s.in(us) {
						shopper.gets(causal, "SET cart mine", "OK")
						shopper.gets(causal, "GET cart", "mine")
					}
					s.Sleep(time.Second)
				}
				s.expect(s.leaderIs(us, 0, func(m *regional.Machine) bool { return m.HasGap(us) }), "the sweep has ended")
				heal()
			})
		})
	}
}

func TestMachinesThatHaveAllRebootedInACutSeldomPassTheLeadRound(t *testing.T) {
	stageWith(t, 2, sized(3, 1), func(s scene) {
		heal := s.cutOffUSWithAKeyThatCannotBeSwept()
		for _, machine := range s.in(us) {
			s.powerCycle(machine)
			s.Sleep(3 * time.Second)
		}
		before := s.counter(us, "handovers")
		for count := range 600 {
			s.visit(us).gets(eventual, "INCR views", fmt.Sprint(count+1))
			s.Sleep(100 * time.Millisecond)
		}
		handovers := s.counter(us, "handovers") - before
		s.expect(handovers <= 9, "the lead was handed over %d times in a minute", handovers)
		s.trust(us)
		s.Sleep(time.Second)
		shopper := s.visit(us)
		shopper.gets(causal, "SET cart mine", "OK")
		shopper.gets(causal, "GET cart", "mine")
		heal()
	})
}

// cutOffUSWithAKeyThatCannotBeSwept is cutOffUSAsItResumes while ap's checkouts depend on its carts, which reach us more slowly than the strong log does.
func (s scene) cutOffUSWithAKeyThatCannotBeSwept() (heal func()) {
	s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
		if from.Region == ap && to.Region == us {
			return 300 * time.Millisecond
		}
		return 0
	}
	selling := true
	s.Go(func() {
		for s.Sleep(3 * time.Second); selling; s.Sleep(20 * time.Millisecond) {
			s.Go(func() {
				buyer := s.visit(ap)
				buyer.ask(causal, "INCR basket")
				buyer.ask(strong, "INCR sold")
			})
		}
	})
	heal = s.cutOffUSAsItResumes(0)
	selling, s.Network.LinkLag = false, nil
	s.Sleep(3 * time.Second)
	return heal
}

// journal/waits-that-stay.md says why this must wait.
func TestAKeyWhoseStrongWriteDependsOnWritesBeyondACutIsServedAfterARecovery(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A7a", `EXISTS sold gave "NOQUORUM"`)
	stageWith(t, 3, sized(3, 1), func(s scene) {
		heal := s.cutOffUSWithAKeyThatCannotBeSwept()
		shopper := s.visit(us)
		shopper.gets(causal, "SET cart mine", "OK")
		shopper.gets(causal, "EXISTS sold", "0", "1")
		heal()
	})
}

// Five of the strong log's members are absent or unproven, though us and eu each have two that are not.
func TestATrustedRegionsWritesLeaveItWhileTheStrongLogWaits(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		absent := []*world.Machine{s.in(ap)[0], s.in(ap)[1], s.in(eu)[2]}
		s.cutPower(absent...)
		s.in(ap)[2].Crash()
		s.in(ap)[2].Start()
		s.restartOn(us, (*world.Machine).Backup)
		s.Sleep(5 * time.Second)
		s.in(us)[0].TrustDisk()
		s.in(us)[1].TrustDisk()
		s.Sleep(3 * time.Second)
		shopper := s.visit(us)
		shopper.gets(causal, "SET k new", "OK")
		s.Sleep(10 * time.Second)
		shopper.machine = s.in(eu)[0]
		shopper.gets(causal, "GET k", "new")
		s.switchOnLater(absent...)
	})
}

// Both shards have outgrown their backlogs. The small one has its copy first, and the cut then returns.
func TestAShardThatHasFinishedItsCopyServesThroughASecondCut(t *testing.T) {
	stageWith(t, 5, smallBacklog(2), func(s scene) {
		const small, large = 0, 1
		s.Sleep(4 * time.Second)
		shopper, cart := s.visit(ap), s.keyIn(small, "cart")
		shopper.gets(causal, "SET "+cart+" mine", "OK")
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, small, "a", 100)
		s.fillShard(us, large, "a", 2000)
		s.Sleep(4 * time.Second)
		shopper.gets(causal, "GET "+cart, "mine")
		heal()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, small, isCopying) })
		s.atOnceWhen("the small copy ends", func() bool { return s.leaderIs(ap, small, isNotCopying) })
		s.Sleep(time.Second)
		heal = s.isolate(s.in(ap)...)
		s.Sleep(20 * time.Second)
		shopper.gets(causal, "GET "+cart, "mine")
		heal()
		s.Until(2*time.Minute, s.allHealthy)
	})
}

// Only one shard has outgrown its backlog. A shopper who never leaves ap reads the other, and then this one.
func TestAShardThatCopiesServesClientsWhoStayInTheirRegion(t *testing.T) {
	stageWith(t, 5, smallBacklog(2), func(s scene) {
		const quiet, large = 0, 1
		s.Sleep(4 * time.Second)
		shopper, cart, listing := s.visit(ap), s.keyIn(large, "cart"), s.keyIn(quiet, "listing")
		shopper.gets(causal, "SET "+cart+" mine", "OK")
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, large, "a", 6000)
		s.visit(us).gets(causal, "SET "+listing+" v", "OK")
		s.Sleep(4 * time.Second)
		heal()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, large, isCopying) })
		var refused []time.Duration
		for ; s.leaderIs(ap, large, isCopying); s.Sleep(100 * time.Millisecond) {
			shopper.ask(causal, "GET "+listing)
			if shopper.ask(causal, "GET "+cart) != "mine" {
				refused = append(refused, s.Now())
			}
		}
		if len(refused) > 5 {
			s.expect(false, "the shopper's own cart was refused for %v", refused[len(refused)-1]-refused[0])
		}
	})
}

// One of ap's machines loses its links a second before the rest, so ap's last word on the journal names a write that never left.
// Later in the cut us loses power, and the operator vouches for it. eu has no fault, and its new sweep cannot wait for that write.
func TestAHealthyRegionKeepsServingWhenAnotherIsTrustedInACut(t *testing.T) {
	stageWith(t, 5, sized(3, 2), func(s scene) {
		const swept, stalled = 0, 1
		s.Sleep(4 * time.Second)
		buyer := s.visitAt(s.roster(swept, ap)[0])
		buyer.gets(strong, "INCR "+s.keyIn(swept, "sold"), "1")
		_, resume := s.stallStreams(stalled, ap)
		buyer.gets(causal, "INCR "+s.keyIn(swept, "views"), "1")
		s.Sleep(1200 * time.Millisecond)
		heal := s.isolate(s.in(ap)...)
		resume()

		s.Sleep(30 * time.Second)
		s.restartOn(us, (*world.Machine).Backup)
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(us) {
			machine.DiskDelay = 10 * time.Millisecond // so that its question is always heard before the word has committed
		}
		s.trust(us)
		s.visit(us).gets(causal, "SET listing new", "OK")
		s.Sleep(30 * time.Second)
		shopper := s.visit(eu)
		shopper.gets(causal, "GET listing", "new")
		shopper.gets(causal, "SET "+s.keyIn(swept, "cart")+" mine", "OK")
		shopper.gets(strong, "INCR "+s.keyIn(swept, "sold"), "2")
		// ap's publication of the first sale is still hidden here, but the strong log has not lost that.
		shopper.gets(strong, "ONCE id INCR "+s.keyIn(swept, "sold"), "3")
		// Scans, backups and the collection of tombstones need the whole sweep.
		s.expect(s.leaderIs(eu, swept, func(m *regional.Machine) bool { return !m.HasGap(us) }), "eu's sweep still waits for ap")
		heal()
	})
}

// ap reboots in a cut, and at the heal has a backlog that takes it over ten seconds. The stock's latest strong write depends on the end of that.
func TestARegionThatRebootedInALongCutServesWhileItDrains(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, disks declaration, line string, allowed ...string) {
		stageWith(t, 1, disks.and(func(shape *Shape) { sized(3, 2)(shape); shape.Limits.ChunkBytes = 200 }), func(s scene) {
			s.Sleep(4 * time.Second)
			heal := s.isolate(s.in(ap)...)
			s.Sleep(3 * time.Second)
			shopper, writer := s.visit(ap), s.visit(us)
			shopper.gets(causal, "SET cart hat", "OK")
			for index := range 2000 {
				writer.gets(causal, fmt.Sprintf("SET listing %0200d", index), "OK")
			}
			writer.gets(causal, "SET last v", "OK")
			s.comesToGet(func() *visitor { return writer.handTo(eu) }, "GET last", "v")
			writer.gets(strong, "SET stock 1", "OK")
			s.restartOn(ap, (*world.Machine).Backup)
			heal()
			s.Sleep(4 * time.Second)
			shopper.gets(causal, "SET cart scarf", "OK")
			shopper.gets(causal, line, allowed...)
			shopper.gets(eventual, "GET last", "nil")
			s.settlesOn("GET last", "v")
		})
	}
	t.Run("its own keys", func(t *testing.T) { play(t, undeclared, "GET cart", "scarf") })
	t.Run("a key with a strong write from the cut", func(t *testing.T) {
		known.Bug(t, "A7a", `stock gave "NOQUORUM"`)
		play(t, undeclared, "GET stock", "nil", "1")
	})
	t.Run("that key on local disks", func(t *testing.T) { play(t, declaredLocal, "GET stock", "nil", "1") })
}

// A strong write of ap's loses its publication, and the others' come behind their backlogs, so ap's sweep waits. In a cut, one of ap's
// machines then gets a disk from before a total loss. Its clocks were fast, so its agreed state has later fences than any since.
func TestTheFencesOnAnUnprovenDiskCoverNoToken(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) { sized(3, 1)(shape); shape.Limits.ChunkBytes = 200 }, func(s scene) {
		startEmpty := func(skew time.Duration) {
			s.cutPower(s.Machines...)
			s.Sleep(time.Second)
			for _, machine := range s.Machines {
				machine.Mislead(skew)
				machine.ReplaceDisk(world.EmptyImage())
				s.switchOn(machine)
			}
			s.awaitHealthy("stuck: a node does not become ready")
		}
		startEmpty(time.Hour)
		s.Sleep(15 * time.Second) // for a checkpoint
		givenUp := backUp(s.in(ap))
		startEmpty(0)

		s.Sleep(4 * time.Second)
		older, shopper := backUp(s.in(ap)), s.visit(ap)
		shopper.gets(strong, "HSET order paid 1", "1")
		heal := s.isolate(s.in(ap)...)
		s.cutPower(s.in(ap)...)
		s.Together(100, func(index int) { // before either region has published that write again
			for writer := s.visit(ap.Others()[index%2]); index < 4000; index += 100 {
				writer.gets(causal, fmt.Sprintf("SET listing %0200d", index), "OK")
			}
		})
		s.Sleep(5 * time.Second)
		heal()
		s.restartOn(ap, older)
		s.atOnceWhen("ap reconciles", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Reconciling) })
		s.atOnceWhen("ap resumes", func() bool { return s.leaderIs(ap, 0, hasResumed) })
		s.strikeEarlierDisks(s.in(ap)...) // or the token is refused, since it might name a weaker write
		s.Sleep(time.Second)

		heal = s.isolate(s.in(ap)...)
		_, restored, _ := s.cast(ap)
		restored.ReplaceDisk(givenUp(restored))
		restored.Start()
		s.atOnceWhen("the machine serves", func() (serves bool) {
			restored.Visit(func(n *node.Node) { serves = n.Replica(0).Serving() })
			return serves
		})
		s.Sleep(time.Second)
		shopper.machine = restored
		shopper.gets(causal, "HGET order paid", "1")
		shopper.gets(causal, "SET cart mine", "OK")
		heal()
	})
}

// Whether a gap holds a request up is asked before the request is priced, and again at each tick that it waits.
func TestAGapMakesNoSmallReadOfAWideHashCostly(t *testing.T) {
	const reads, mostBytes = 300, 100 << 20
	for name, fromAbroad := range map[string]bool{"the region has all of it": false, "it depends on writes beyond the cut": true} {
		t.Run(name, func(t *testing.T) {
			stageAlone(t, 1, sized(3, 1), func(s scene) {
				s.raw(s.in(us)[0], command.Strong, withFields(5000, "HSET", "wide")...)
				selling := true
				s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
					if from.Region == ap && to.Region == us {
						return 300 * time.Millisecond
					}
					return 0
				}
				s.Go(func() {
					for s.Sleep(3 * time.Second); selling; s.Sleep(100 * time.Millisecond) {
						s.Go(func() {
							buyer := s.visit(ap)
							buyer.ask(causal, "INCR basket")
							if buyer.ask(strong, "INCR sold"); fromAbroad {
								buyer.ask(strong, "HINCRBY wide n 1")
							}
						})
					}
				})
				heal := s.cutOffUSAsItResumes(0)
				selling, s.Network.LinkLag = false, nil
				s.Sleep(3 * time.Second)
				leader, _, _ := s.cast(us)
				past := s.raw(leader, command.Causal, "HSET", "wide", "mine", "v").Past
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				served := 0
				s.Together(reads, func(index int) {
					s.Sleep(time.Duration(index) * time.Millisecond)
					request := parse(command.Causal, "HGET", "wide", "mine")
					if request.Past, request.Timeout = past, 100*time.Millisecond; leader.Call(&request).Error == nil {
						served++
					}
				})
				runtime.ReadMemStats(&after)
				s.expect(s.leaderIs(us, 0, func(m *regional.Machine) bool { return m.SpansGap(past.Vector) }), "the token spans no gap")
				s.expect(fromAbroad || served == reads, "%d of %d reads were served", served, reads)
				s.expect(after.TotalAlloc-before.TotalAlloc < mostBytes, "%d reads allocated %d MiB", reads, (after.TotalAlloc-before.TotalAlloc)>>20)
				heal()
			})
		})
	}
}
