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
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The scripts here combine everyday faults, leave them in force, and require service within a bound of simulated time.

func sized(nodes, shards int) func(*Shape) {
	return func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion, shape.Shards, shape.FlushDelay, shape.SyncTime = nodes, shards, 0, time.Millisecond
	}
}

// keyIn returns a key of a shard.
func (s scene) keyIn(shard int, name string) string { return "{" + s.probeKeys[shard] + "}" + name }

// writesWithin fails unless a machine acknowledges a write, which may take some seconds, within a bound.
func (s scene) writesWithin(bound time.Duration, machine *world.Machine, level command.Level) {
	began, request := s.Now(), s.probeWrite(0, level)
	request.Timeout = 5 * time.Second
	refusal := s.insist([]*world.Machine{machine}, request, bound).Error
	took := s.Now() - began
	s.expect(refusal == nil && took <= bound, "after %v a %v write at %v gets %v", took, level, machine, refusal)
}

func TestAReplicaThatLagsDoesNotKeepTheOthersFromElecting(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	stops := map[string]func(*world.Machine){
		"restarts":   func(m *world.Machine) { restart(m) },
		"reboots":    func(m *world.Machine) { m.Crash(); m.Start() },
		"stays dead": (*world.Machine).Crash,
	}
	for name, stop := range stops {
		for _, lag := range []time.Duration{100 * ms, 200 * ms, 500 * ms, 2000 * ms} {
			for _, who := range []string{"leader", "follower"} {
				t.Run(fmt.Sprint(who, " ", name, " ", lag), func(t *testing.T) {
					t.Parallel()
					stageWith(t, 2, sized(3, 1), func(s scene) {
						s.Sleep(3 * time.Second)
						stopped, bystander, laggard := s.cast(us)
						if who == "follower" {
							stopped, bystander = bystander, stopped
						}
						laggard.Lag = lag
						s.Sleep(8 * time.Second)
						s.visitAt(bystander).gets(causal, "SET k v", "OK")
						stop(stopped)
						s.writesWithin(15*time.Second, bystander, causal)
						laggard.Lag = 0
						stopped.Start()
					})
				})
			}
		}
	}
}

func TestAHungDiskDoesNotKeepANeighbourFromRestarting(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world.Machine){"process": (*world.Machine).Kill, "machine": (*world.Machine).Crash} {
		for _, after := range []time.Duration{0, 10 * time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				t.Parallel()
				stageWith(t, 3, sized(3, 1), func(s scene) {
					s.Sleep(3 * time.Second)
					machines := s.shuffled(s.in(us))
					bystander, restarted, hung := machines[0], machines[1], machines[2]
					hung.StickDisk(after + 20*time.Second)
					s.writesWithin(5*time.Second, bystander, causal)
					s.Sleep(after)
					stop(restarted)
					restarted.Start()
					s.writesWithin(10*time.Second, bystander, causal)
					s.writesWithin(5*time.Second, bystander, strong)
					s.Sleep(20 * time.Second)
				})
			})
		}
	}
}

func TestAHungDiskAndARestartDoNotStopTheStrongLogWhileARegionIsAway(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		heal := s.cutOff(ap)
		s.in(us)[2].StickDisk(30 * time.Second)
		s.Sleep(5 * time.Second)
		restart(s.in(eu)[1])
		s.writesWithin(10*time.Second, s.in(us)[0], strong)
		s.Sleep(25 * time.Second)
		heal()
	})
}

func TestARegionThatLosesPowerAndOneMachineNeedsOnlyTrust(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]bool{"in touch": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, sized(3, 1), func(s scene) {
				machines := s.shuffled(s.in(us))
				shopper, absent := s.visitAt(machines[0]), machines[2]
				heal := func() {}
				if cut {
					heal = s.isolate(machines...)
				}
				shopper.gets(causal, "INCR n", "1")
				s.cutPower(machines...)
				s.switchOnLater(machines[:2]...)
				s.Sleep(10 * time.Second)
				s.refusesEverything(us, "n")
				s.expectStatus(us, "names the machine and the remedy", func(r status.Replica) bool {
					return slices.Equal(r.Regional.WaitingFor, []string{absent.Name}) && r.Regional.Trustable
				})
				s.trust(us)
				shopper.gets(causal, "INCR n", "2")
				heal()
				s.switchOn(absent)
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "2")
			})
		})
	}
}

func TestTwoRegionsServeEveryLevelOnTrustWhenTheThirdStaysOff(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		shopper := s.visit(us)
		shopper.gets(strong, "INCR n", "1")
		s.cutPower(s.Machines...)
		s.switchOnLater(s.except(s.in(ap))...)
		s.Sleep(5 * time.Second)
		s.refusesEverything(us, "n")
		s.trust(us, eu)
		shopper.gets(strong, "INCR n", "2")
		shopper.handTo(eu).gets(causal, "GET n", "2")
		s.switchOnLater(s.in(ap)...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "2")
	})
}

// Both ends of the copy change their leaders more often than a whole copy would allow.
func TestACutThatOutlastsTheBacklogCostsTheOtherRegionsNothing(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.BacklogBytes, shape.Limits.ChunkBytes = 4<<10, 512
	}, func(s scene) {
		fill := func(region hlc.Region, prefix string, count int) {
			const writers = 20
			s.Together(writers, func(writer int) {
				for index := range count / writers {
					s.raw(s.in(region)[0], causal, "SET", fmt.Sprint(prefix, writer, "-", index), strings.Repeat("v", 100))
				}
			})
		}
		heal := s.isolate(s.in(ap)...)
		fill(ap, "ap", 200)
		fill(us, "us", 2000)
		s.Sleep(5 * time.Second)
		heal()
		s.expect(s.Until(recoveryBound, func() bool { return s.counter(ap, "table copies") > 0 }), "ap does not copy")

		copying, interruptions := func() bool { return s.in(ap)[2].Status().Replicas[0].Repairing }, 0
		done := false
		s.Go(func() {
			for ; !done; interruptions++ {
				s.Sleep(2 * time.Second)
				region := hlc.Region(interruptions % hlc.Regions)
				leader := s.in(region)[0]
				s.Until(time.Second, func() (done bool) {
					leader.Visit(func(n *node.Node) { done = n.Retire() })
					return done
				})
				restart(leader)
			}
		})
		s.Sleep(time.Second)
		s.visit(ap).gets(causal, "EXISTS ap19-9", "1") // from the old table
		for deadline := s.Now() + 90*time.Second; copying() && s.Now() < deadline; s.Sleep(50 * time.Millisecond) {
			for _, region := range ap.Others() {
				s.visitAt(s.in(region)[2]).gets(causal, "ONCE "+fmt.Sprint(s.Now())+" SET k v", "OK")
			}
		}
		done = true
		s.expect(!copying() && interruptions >= hlc.Regions, "after %d interruptions, ap still copies: %v", interruptions, copying())
		s.expect(s.counter(us, "table copies")+s.counter(eu, "table copies") == 0, "a region that stayed copied the one that returned")
		s.Sleep(4 * time.Second)
		s.settlesOn("EXISTS us19-99", "1")
		s.settlesOn("EXISTS ap19-9", "1")
	})
}

// stopShard kills two of a shard's machines in us. It returns them, and the shards that still have a majority there.
func (s scene) stopShard(shard topology.ShardID) (dead []*world.Machine, healthy []int) {
	dead = s.roster(shard, us)[:2]
	for other := range s.shape.Shards {
		roster := s.roster(topology.ShardID(other), us)
		if !slices.Contains(roster, dead[0]) || !slices.Contains(roster, dead[1]) {
			healthy = append(healthy, other)
		}
	}
	s.cutPower(dead...)
	return dead, healthy
}

func TestAStoppedShardHoldsUpNoOther(t *testing.T) {
	const stopped = 5
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		dead, healthy := s.stopShard(stopped)
		s.Sleep(3 * time.Second)
		running := func(region hlc.Region) *world.Machine {
			return pick(s.Random, slices.DeleteFunc(s.in(region), func(m *world.Machine) bool { return !m.Up() })...)
		}
		s.Together(30, func(index int) {
			region := hlc.Region(index % hlc.Regions)
			shopper, cart := s.visitAt(running(region)), s.keyIn(pick(s.Random, healthy...), fmt.Sprint("cart", index))
			shopper.gets(causal, "HSET "+cart+" hat 1", "1")
			if region == us {
				// Nothing that us writes shows elsewhere for now, so only a checkout that depends on none of it can go on.
				s.visitAt(shopper.machine).gets(strong, "SET "+s.keyIn(healthy[index%3], "hold")+" mine", "OK")
				shopper.gets(causal, "HGET "+cart+" hat", "1")
				shopper.handTo(eu).gets(causal, "HGET "+cart+" hat", "BEHIND")
				return
			}
			shopper.gets(strong, "SET "+s.keyIn(healthy[index%3], "hold")+" mine", "OK")
			for _, other := range region.Others() {
				shopper.machine = running(other)
				shopper.gets(causal, "HGET "+cart+" hat", "1")
			}
		})
		for _, region := range us.Others() {
			shopper, key := s.visit(region), s.keyIn(stopped, s.Map.Regions[region])
			shopper.gets(causal, "INCR "+key, "1")
			shopper.gets(strong, "INCR "+key, "2")
			shopper.gets(strong, "GET "+s.keyIn(healthy[0], "hold"), "mine")
			shopper.gets(causal, "GET "+key, "2")
		}
		s.switchOnLater(dead...)
	})
}

// The cause cannot enter us, and its effect shows there. The cause must then be refused, not missed.
func TestAStoppedShardRefusesTokensThatMayNameItsLastWrites(t *testing.T) {
	const stopped = 5
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		survivor := s.roster(stopped, us)[2]
		dead, healthy := s.stopShard(stopped)
		s.Sleep(3 * time.Second)
		writer, cause, effect := s.visit(eu), s.keyIn(stopped, "cause"), s.keyIn(healthy[0], "effect")
		writer.gets(causal, "SET "+cause+" cause", "OK")
		writer.gets(causal, "SET "+effect+" effect", "OK")
		writer.machine = survivor
		writer.gets(causal, "GET "+effect, "effect")
		for _, level := range []command.Level{causal, strong} {
			writer.gets(level, "GET "+cause, "NOQUORUM")
		}
		s.switchOnLater(dead...)
		s.comesToGet(func() *visitor { return writer }, "GET "+cause, "cause")
	})
}

// us comes back soon after a cut of ap's has healed, and its shards resume one after another. None may be taken for stopped meanwhile.
func TestARegionThatReturnsAfterAnothersHealFailsNoCheckoutInTheThird(t *testing.T) {
	t.Parallel()
	const shards = 6
	for name, goAway := range map[string]func(scene) (comeBack func()){
		"from a cut":       func(s scene) func() { return s.isolate(s.in(us)...) },
		"from a power cut": func(s scene) func() { s.cutPower(s.in(us)...); return func() { restart(s.in(us)...) } },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, sized(3, shards), func(s scene) {
				s.Sleep(4 * time.Second)
				s.cutOff(ap)()
				comeBack := goAway(s)
				s.Sleep(3 * time.Second)
				comeBack()
				end := s.Now() + 6*time.Second
				s.Together(shards, func(shard int) {
					for shopper := s.visit(eu); s.Now() < end; s.Sleep(30 * time.Millisecond) {
						shopper.gets(causal, "SET "+s.keyIn(shard, "cart")+" hat", "OK")
						shopper.gets(strong, "SET "+s.keyIn((shard+1)%shards, "hold")+" mine", "OK")
					}
				})
			})
		})
	}
}

// Every shard's stream ends at a slightly different time. None may be left out for that.
func TestARegionThatStopsWholeLeavesEveryShardWorkingElsewhere(t *testing.T) {
	stageWith(t, 3, sized(3, 4), func(s scene) {
		s.Sleep(4 * time.Second)
		writing := true
		for shard := range s.shape.Shards {
			s.Go(func() {
				for writer := s.visitAt(s.in(us)[2]); writing; s.Sleep(s.Between(0, 5*time.Millisecond)) {
					writer.ask(causal, "INCR "+s.keyIn(shard, "n"))
				}
			})
		}
		s.Sleep(time.Second)
		dead := s.in(us)[:2]
		s.cutPower(dead[0])
		s.Sleep(s.Between(0, 500*time.Millisecond))
		s.cutPower(dead[1])
		s.Sleep(5 * time.Second)
		writing = false
		reader := s.visit(eu)
		for index := range 2 * s.shape.Shards {
			reader.gets(causal, "EXISTS "+s.keyIn(index%s.shape.Shards, "n"), "1")
		}
		s.switchOnLater(dead...)
	})
}

// A checkout waits until its cart has reached another region, which waits for every shard.
func TestAFailoverDelaysOtherShardsBriefly(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"nothing", "crash", "kill", "retire"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, sized(5, 5), func(s scene) {
				s.Sleep(4 * time.Second)
				const shard = 2
				victim, end := s.in(us)[1], s.Now()+3*time.Second
				s.Go(func() {
					s.Sleep(time.Second + s.Between(0, 200*time.Millisecond))
					s.Until(time.Second, func() (done bool) {
						victim.Visit(func(n *node.Node) { done = how != "retire" || n.Retire() })
						return done
					})
					switch how {
					case "crash", "retire":
						victim.Crash()
					case "kill":
						victim.Kill()
					}
				})
				var slowest [hlc.Regions]time.Duration
				s.Together(30, func(index int) {
					region := hlc.Region(index % hlc.Regions)
					shopper := s.visitAt(s.roster(shard, region)[0])
					for s.Sleep(s.Between(0, 100*time.Millisecond)); s.Now() < end; {
						shopper.gets(causal, "SET "+s.keyIn(shard, "cart")+" v", "OK")
						began := s.Now()
						shopper.gets(strong, "SET "+s.keyIn(shard, "hold")+" v", "OK")
						slowest[region] = max(slowest[region], s.Now()-began)
					}
				})
				t.Log("the slowest checkouts in us, eu and ap:", slowest)
				s.expect(slices.Max(slowest[:]) < 600*time.Millisecond, "the slowest checkouts took %v", slowest)
				victim.Start()
			})
		})
	}
}

// A member that wrongly takes its leader for dead must not depose it.
func TestAFalseDisconnectionCausesNoElection(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		won := func() (count uint64) {
			for _, machine := range s.Machines {
				count += machine.Status().Counters["elections won"]
			}
			return count
		}
		before, shopper := won(), s.visitAt(roster[2])
		for range 20 {
			unmute := s.Network.Hold(roster[0], roster[1])
			roster[1].Visit(func(n *node.Node) { n.Peers.NoteDisconnection(roster[0].ID) })
			shopper.gets(causal, "SET "+s.keyIn(0, "cart")+" v", "OK")
			s.Sleep(60 * time.Millisecond)
			unmute()
			s.Sleep(100 * time.Millisecond)
		}
		s.expect(won() == before, "%d elections were won", won()-before)
	})
}

func TestAKilledLeaderIsReplacedBeforeItsSilenceWouldShow(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		shopper, write := s.visitAt(roster[1]), "SET "+s.keyIn(0, "cart")+" v"
		shopper.gets(causal, write, "OK")
		roster[0].Kill()
		killed := s.Now()
		shopper.gets(causal, write, "OK")
		s.expect(s.Now()-killed < 100*time.Millisecond, "the write took %v", s.Now()-killed)
		roster[0].Start()
	})
}

// ap's own writes reach the others while its copy's first page is on its way. It must keep them to replay over
// that page's checkpoint. Otherwise it could only merge, which stops it, and which the others must copy if it is given up.
func TestARegionThatKeepsWritingStillCopiesAfresh(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.BacklogBytes, limits.ChunkBytes = 2000, 200 }, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(ap)...)
		for index := range 400 {
			s.raw(s.in(us)[0], causal, "SET", fmt.Sprint("key", index), "some value")
		}
		s.Sleep(4 * time.Second)
		for _, machine := range s.except(s.in(ap)) {
			machine.StateDelay = 300 * time.Millisecond
		}
		heal()
		var copying, afresh bool
		s.Until(recoveryBound, func() bool {
			s.raw(s.in(ap)[0], causal, "INCR", "busy")
			s.in(ap)[0].Visit(func(n *node.Node) {
				copying, afresh = n.Replica(0).Regional().Copying(), n.Replica(0).Regional().CopiesAfresh()
			})
			return copying
		})
		s.expect(afresh, "ap does not copy afresh; copying: %v", copying)
	})
}

// The read has nothing to offer or to publish, so only this rule refuses it.
func TestAShardThatWaitsRefusesStrongReads(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, second, survivor := s.cast(us)
		s.cutPower(leader, second)
		second.Start()
		s.Sleep(6 * time.Second)
		s.visitAt(survivor).gets(causal, "GET k", "nil")
		s.visitAt(survivor).gets(strong, "GET k", "NOQUORUM")
		leader.Start()
	})
}
