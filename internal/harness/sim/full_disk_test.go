package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// None of it can be trimmed, since no other region has it.
func TestABacklogPastItsLimitIsNotReadForEachWrite(t *testing.T) {
	const values, valueBytes = 240, 100 << 10
	stageWith(t, 1, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Limits.BacklogBytes = 1 << 20
	}, func(s scene) {
		heal := s.cutOff(ap)
		leader, _, _ := s.cast(ap)
		shopper := s.visitAt(leader)
		for range values {
			shopper.gets(causal, "SET photo "+strings.Repeat("x", valueBytes), "OK")
		}
		s.Sleep(4 * s.Limits.CheckpointInterval)
		before := leader.ScannedBytes()
		for count := 1; count <= 20; count++ {
			shopper.gets(causal, "INCR n", fmt.Sprint(count))
		}
		read := leader.ScannedBytes() - before
		s.expect(read < values*valueBytes/4, "20 small writes read %d KiB of a backlog of %d KiB", read>>10, values*valueBytes>>10)
		heal()
		s.settlesOn("GET n", "20")
	})
}

func TestOtherRegionsWritesWaitWhileADiskIsExhausted(t *testing.T) {
	const values, valueBytes = 40, 50 << 10
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		exhaust := func(exhausted bool) {
			for _, machine := range s.in(ap) {
				machine.SetDiskFull(exhausted)
				machine.Visit(func(n *node.Node) { n.SetDiskExhausted(exhausted) })
			}
		}
		s.visit(ap).gets(causal, "SET own left", "OK")
		exhaust(true)
		shopper, witness := s.visit(us), s.in(ap)[0]
		before := witness.LogBytes() + witness.StateBytes()
		for number := range values {
			shopper.gets(causal, fmt.Sprint("SET photo", number, " ", strings.Repeat("x", valueBytes)), "OK")
		}
		shopper.gets(causal, "SET last arrived", "OK")
		s.Sleep(5 * time.Second)
		grown := witness.LogBytes() + witness.StateBytes() - before
		s.expect(grown < values*valueBytes/4, "a disk with no room took %d KiB more", grown>>10)
		shopper.handTo(eu).gets(causal, "GET own", "left")
		shopper.gets(strong, "INCR n", "1")
		exhaust(false)
		s.settlesOn("GET last", "arrived")
	})
}

// A follower that went on to its last byte could then free nothing.
func TestAFollowerWithAnExhaustedDiskKeepsItsLastRoom(t *testing.T) {
	const values, valueBytes = 40, 50 << 10
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		leader, follower, _ := s.cast(ap)
		follower.SetDiskFull(true)
		follower.Visit(func(n *node.Node) { n.SetDiskExhausted(true) })
		shopper, before := s.visitAt(leader), follower.LogBytes()+follower.StateBytes()
		for number := range values {
			shopper.gets(causal, fmt.Sprint("SET photo", number, " ", strings.Repeat("x", valueBytes)), "OK")
		}
		s.Sleep(5 * time.Second)
		grown := follower.LogBytes() + follower.StateBytes() - before
		s.expect(grown < values*valueBytes/4, "a follower with no room took %d KiB more", grown>>10)
		shopper.gets(causal, "SET last arrived", "OK")
		s.settlesOn("GET last", "arrived") // at the follower too, which must not answer from its own copy
		giveRoom(peers.Ample, follower)
	})
}

func giveRoom(room peers.Room, machines ...*world.Machine) {
	for _, machine := range machines {
		machine.SetRoom(room)
	}
}

const photoBytes = 50 << 10

func (v *visitor) setsPhotos(level command.Level, key func(int) string, count int) {
	for number := range count {
		v.gets(level, fmt.Sprint("SET ", key(number), " ", strings.Repeat("x", photoBytes)), "OK")
	}
}

func onePhoto(int) string          { return "photo" }
func manyPhotos(number int) string { return fmt.Sprint("photo", number) }

func storedBy(machine *world.Machine) int { return machine.LogBytes() + machine.StateBytes() }

func TestAFollowerThatABacklogFilledFreesItAfterTheHeal(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct {
		room     peers.Room
		restarts bool
	}{"running": {peers.Exhausted, false}, "restarted": {peers.Exhausted, true}, "spent": {peers.Spent, false}} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, briefCheckpoints, func(s scene) {
				rejoin := s.isolate(s.in(ap)...)
				s.Sleep(3 * time.Second)
				leader, follower, _ := s.cast(ap)
				shopper := s.visitAt(leader)
				shopper.setsPhotos(causal, onePhoto, 40)
				s.Sleep(3 * time.Second)
				if example.restarts {
					restart(follower)
				}
				giveRoom(example.room, follower)
				s.Sleep(time.Second)
				filled := storedBy(follower)
				shopper.setsPhotos(causal, onePhoto, 40)
				s.Sleep(15 * time.Second)
				s.expect(storedBy(follower) < filled+4*photoBytes, "in the cut it went from %d to %d KiB", filled>>10, storedBy(follower)>>10)
				rejoin()
				s.expect(s.Until(30*time.Second, func() bool { return storedBy(follower) < filled/2 }), "it still has %d of %d KiB", storedBy(follower)>>10, filled>>10)
				giveRoom(peers.Ample, follower)
			})
		})
	}
}

// The group then stops its writes instead, and still logs what lets its backlog go.
func TestAFollowerWithNoRoomGoesOnIfItIsNeeded(t *testing.T) {
	t.Parallel()
	for name, takeAway := range map[string]func(third *world.Machine){
		"beside another":        func(third *world.Machine) { giveRoom(peers.Exhausted, third) },
		"beside a dead machine": (*world.Machine).Crash,
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, briefCheckpoints, func(s scene) {
				rejoin := s.isolate(s.in(ap)...)
				s.Sleep(3 * time.Second)
				leader, follower, third := s.cast(ap)
				shopper := s.visitAt(leader)
				shopper.setsPhotos(causal, onePhoto, 40)
				giveRoom(peers.Exhausted, follower)
				takeAway(third)
				s.Sleep(3 * time.Second)
				shopper.gets(causal, "SET more refused", "OVERLOADED")
				filled := storedBy(follower)
				s.visit(us).setsPhotos(causal, manyPhotos, 40)
				rejoin()
				s.expect(s.Until(30*time.Second, func() bool { return storedBy(follower) < filled/4 }), "it still has %d of %d KiB", storedBy(follower)>>10, filled>>10)
				if giveRoom(peers.Ample, follower); third.Up() {
					giveRoom(peers.Ample, third)
				} else {
					third.Start()
				}
				s.servesSoon(leader, "SET more taken")
			})
		})
	}
}

// The machine that has restarted is alive and has room, but gets a vote only if the follower helps.
func TestAFollowerThatSitsOutHelpsAnotherToRejoin(t *testing.T) {
	stageWith(t, 3, briefCheckpoints, func(s scene) {
		leader, follower, third := s.cast(ap)
		giveRoom(peers.Exhausted, follower)
		s.visitAt(leader).setsPhotos(causal, manyPhotos, 10)
		third.Crash()
		third.Start()
		s.servesSoon(leader, "SET k v")
		giveRoom(peers.Ample, follower)
	})
}

// It has far more to catch up on than it has room for.
func TestAFollowerThatSitsOutDoesNotComeBackInVain(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(follower, third *world.Machine){
		"for a moment's silence":            func(_, third *world.Machine) { third.Pause(time.Second) },
		"for another that is ahead of it":   func(_, third *world.Machine) { giveRoom(peers.Exhausted, third) },
		"with its disk spent, for any need": func(follower, third *world.Machine) { giveRoom(peers.Spent, follower); third.Pause(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, briefCheckpoints, func(s scene) {
				leader, follower, third := s.cast(ap)
				giveRoom(peers.Exhausted, follower)
				s.Sleep(time.Second)
				before := storedBy(follower)
				s.visitAt(leader).setsPhotos(causal, manyPhotos, 20)
				trouble(follower, third)
				s.Sleep(8 * time.Second)
				s.expect(storedBy(follower) < before+photoBytes, "it took %d KiB more", (storedBy(follower)-before)>>10)
				giveRoom(peers.Ample, follower, third)
			})
		})
	}
}

// The follower can help to commit no swap, so the two that have room must recover the group.
func TestAMachineRejoinsBesideAFollowerThatHasNoRoomToCatchUp(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"which runs Raft": false, "which has restarted": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, briefCheckpoints, func(s scene) {
				leader, follower, third := s.cast(ap)
				giveRoom(peers.Spent, follower)
				s.Sleep(time.Second)
				before := storedBy(follower)
				s.visitAt(leader).setsPhotos(causal, manyPhotos, 20)
				if restarts {
					follower.Kill()
					follower.Start()
				}
				s.Sleep(3 * time.Second)
				third.Kill()
				third.Start()
				s.servesSoon(leader, "SET k v")
				s.expect(storedBy(follower) < before+photoBytes, "the follower took %d KiB more", (storedBy(follower)-before)>>10)
				giveRoom(peers.Ample, follower)
			})
		})
	}
}

// freesItsBacklog has a cut-off region spend its disks on one, and meet some trouble before the heal.
func (s scene) freesItsBacklog(trouble func(machines []*world.Machine)) {
	rejoin := s.isolate(s.in(ap)...)
	s.Sleep(3 * time.Second)
	leader, _, _ := s.cast(ap)
	s.visitAt(leader).setsPhotos(causal, onePhoto, 40)
	s.Sleep(3 * time.Second)
	giveRoom(peers.Spent, s.in(ap)...)
	filled := storedBy(leader)
	trouble(s.in(ap))
	s.Sleep(3 * time.Second)
	rejoin()
	freed := s.Until(30*time.Second, func() bool { return storedBy(leader) < filled/2 })
	giveRoom(peers.Ample, s.in(ap)...)
	s.expect(freed, "the region has not freed its backlog")
}

// Each lacks only the entries that let it back in.
func TestARegionWhoseDisksAreSpentFreesThemAfterRestarts(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"together": 0, "in turn": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, briefCheckpoints, func(s scene) {
				s.freesItsBacklog(func(machines []*world.Machine) {
					for _, machine := range machines {
						machine.Kill()
						machine.Start()
						s.Sleep(pause)
					}
				})
			})
		})
	}
}

// Its log must be recovered uncleanly, which takes the strong log, and the region sits out of that.
func TestARegionWhoseDisksAreSpentFreesThemAfterAPowerCut(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		s.freesItsBacklog(func(machines []*world.Machine) {
			for _, machine := range machines {
				machine.Crash()
				machine.Start()
			}
		})
	})
}

func powerCut(machines []*world.Machine) {
	for _, machine := range machines {
		machine.Crash()
		machine.Start()
	}
}

func TestASpentRegionCatchesUpWithTheStrongLogOnlyUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	for name, logBytes := range map[string]int{"by entries": 64 << 20, "by a snapshot": 128 << 10} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, func(shape *Shape) {
				briefCheckpoints(shape)
				shape.Shards, shape.Limits.LogBytes = 2, logBytes
			}, func(s scene) {
				s.freesItsBacklog(func(machines []*world.Machine) {
					shopper := s.visit(us)
					shopper.setsPhotos(strong, func(int) string { return "abroad" }, 8)
					shopper.gets(causal, "SET gone soon", "OK")
					shopper.gets(causal, "DEL gone", "1")
					powerCut(machines)
				})
				giveRoom(peers.Spent, s.in(ap)...)
				s.Sleep(3 * time.Second)
				before := storedBy(s.in(ap)[0])
				s.visit(us).setsPhotos(strong, manyPhotos, 20)
				s.Sleep(3 * time.Second)
				s.expect(storedBy(s.in(ap)[0]) < before+4*photoBytes, "a disk with no room took %d KiB more", (storedBy(s.in(ap)[0])-before)>>10)
				giveRoom(peers.Ample, s.in(ap)...)
			})
		})
	}
}

// With no room at all, not even an operator's word could be logged.
func TestARegionThatAwaitsTheStrongLogKeepsTheLastOfItsRoom(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		giveRoom(peers.Bare, s.in(ap)...)
		s.Sleep(2 * time.Second)
		before := storedBy(s.in(ap)[0])
		s.visit(us).setsPhotos(strong, manyPhotos, 20)
		powerCut(s.in(ap))
		s.Sleep(10 * time.Second)
		s.expect(storedBy(s.in(ap)[0]) < before+4*photoBytes, "a disk with no room took %d KiB more", (storedBy(s.in(ap)[0])-before)>>10)
		giveRoom(peers.Ample, s.in(ap)...)
	})
}

func TestARegionWhoseDisksAreBareFreesThemAfterAPowerCut(t *testing.T) {
	onlyLocalDisksPass(t, "C5h", "the region has not freed its backlog", func(t *testing.T, disks declaration) {
		stageWith(t, 1, disks.and(briefCheckpoints), func(s scene) {
			s.freesItsBacklog(func(machines []*world.Machine) {
				giveRoom(peers.Bare, machines...)
				powerCut(machines)
			})
		})
	})
}

// To catch up later it would need a second copy of the shard, and the others a longer log.
func TestMembersWithEqualDisksKeepTogether(t *testing.T) {
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		leader, follower, _ := s.cast(ap)
		giveRoom(peers.Full, s.in(ap)...)
		giveRoom(peers.Exhausted, follower)
		s.Sleep(time.Second)
		s.visit(us).setsPhotos(causal, manyPhotos, 20)
		s.Sleep(3 * time.Second)
		s.expect(follower.StateBytes() > 20*photoBytes, "the follower has %d KiB, and the leader %d", follower.StateBytes()>>10, leader.StateBytes()>>10)
		giveRoom(peers.Ample, s.in(ap)...)
	})
}

func TestAFullNodeKeepsLittleLogForALaggard(t *testing.T) {
	const photos = 40
	stageWith(t, 1, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Limits.LogBytes = 2 * photos * photoBytes
	}, func(s scene) {
		leader, follower, laggard := s.cast(ap)
		laggard.Kill()
		giveRoom(peers.Full, follower)
		s.visitAt(leader).setsPhotos(causal, onePhoto, photos)
		s.Sleep(5 * time.Second)
		s.expect(leader.LogBytes() > photos*photoBytes && follower.LogBytes() < photos*photoBytes/4,
			"the full node has %d KiB of log, and the other %d", follower.LogBytes()>>10, leader.LogBytes()>>10)
		giveRoom(peers.Ample, follower)
		laggard.Start()
	})
}

// A backlog may go only when both other regions have it, and none of them has room to take any.
func TestRegionsThatAreAllExhaustedByTheirBacklogsFreeThem(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		rejoinUS, rejoinAP := s.isolate(s.in(us)...), s.isolate(s.in(ap)...)
		s.Sleep(3 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			s.visit(region).setsPhotos(causal, onePhoto, 20)
		}
		s.Sleep(3 * time.Second)
		giveRoom(peers.Exhausted, s.Machines...)
		rejoinUS()
		rejoinAP()
		freed := s.Until(30*time.Second, func() bool {
			return slices.ContainsFunc(s.Machines, func(machine *world.Machine) bool { return storedBy(machine) < 10*photoBytes })
		})
		giveRoom(peers.Ample, s.Machines...)
		s.expect(freed, "no region has freed anything")
	})
}

// backlogsEverywhere cuts every region off from the others, and leaves each with a backlog of many windows on a few keys.
func backlogsEverywhere(t *testing.T, script func(s scene, heal func())) {
	stageWith(t, 2, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Shards, shape.Limits.ChunkBytes = 2, 4<<10
	}, func(s scene) {
		rejoinUS, rejoinAP := s.isolate(s.in(us)...), s.isolate(s.in(ap)...)
		s.Sleep(3 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			s.visit(region).setsPhotos(causal, func(number int) string { return manyPhotos(number % 4) }, 60)
		}
		s.Sleep(3 * time.Second)
		script(s, func() { rejoinUS(); rejoinAP() })
		giveRoom(peers.Ample, s.Machines...)
	})
}

// backlogOf is what a machine keeps of all streams.
func (s scene) backlogOf(machine *world.Machine) (total int) {
	machine.Visit(func(n *node.Node) {
		for shard := range s.Map.Shards {
			for origin := range hlc.Region(hlc.Regions) {
				_, _, size := n.Replica(topology.ShardID(shard)).Regional().Retained(origin)
				total += int(size)
			}
		}
	})
	return total
}

func (s scene) allBacklogsGo() bool {
	return s.Until(time.Minute, func() bool {
		return !slices.ContainsFunc(s.Machines, func(machine *world.Machine) bool { return s.backlogOf(machine) > photoBytes })
	})
}

// While one region takes nothing, the other two can free nothing, and so must not take much.
func TestExhaustedRegionsTakeEachOthersBacklogsInStep(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		giveRoom(peers.Exhausted, s.Machines...)
		giveRoom(peers.Spent, s.in(ap)[0])
		before, beforeInAP := s.backlogOf(s.in(us)[0]), s.backlogOf(s.in(ap)[1])
		heal()
		s.Sleep(15 * time.Second)
		s.expect(s.backlogOf(s.in(us)[0]) < before+12*photoBytes, "us went from %d KiB to %d", before>>10, s.backlogOf(s.in(us)[0])>>10)
		s.expect(s.backlogOf(s.in(ap)[1]) <= beforeInAP, "a region with a spent disk went from %d KiB to %d", beforeInAP>>10, s.backlogOf(s.in(ap)[1])>>10)
		giveRoom(peers.Exhausted, s.Machines...)
		s.expect(s.allBacklogsGo(), "some backlog has not gone")
	})
}

// All that they took from each other would be kept for the third region, and would use up their reserves.
func TestFullRegionsTakeEachOthersBacklogsInStep(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		giveRoom(peers.Full, s.Machines...)
		rejoin, before := s.isolate(s.in(eu)...), s.backlogOf(s.in(us)[0])
		heal()
		s.Sleep(15 * time.Second)
		s.expect(s.backlogOf(s.in(us)[0]) < before+12*photoBytes, "us went from %d KiB to %d", before>>10, s.backlogOf(s.in(us)[0])>>10)
		rejoin()
		s.expect(s.allBacklogsGo(), "some backlog has not gone")
	})
}

// Its checkouts wait until another region has its writes, and one full machine does not stop it from taking more.
func TestAFullRegionHoldsBackNoRegionThatHasRoom(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		giveRoom(peers.Full, append(slices.Clone(s.in(us)), s.in(eu)[2])...)
		rejoin := s.isolate(s.in(ap)...)
		heal()
		s.Sleep(15 * time.Second)
		shopper := s.visitAt(s.in(eu)[0])
		shopper.gets(causal, "HSET cart hat 1", "1")
		shopper.handTo(us).gets(causal, "HGET cart hat", "1")
		rejoin()
	})
}

// It may trim none of its own stream until it has all that the others hold of it.
func TestAFullRegionGetsItsOwnStreamBack(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { briefCheckpoints(shape); shape.Limits.ChunkBytes = 4 << 10 }, func(s scene) {
		rejoin := s.isolate(s.in(ap)...)
		writer := s.visit(us)
		writer.setsPhotos(causal, func(int) string { return manyPhotos(0) }, 30)
		s.Sleep(time.Second)
		older := backUp(s.in(us))
		writer.gets(causal, "SET last kept", "OK")
		s.Sleep(time.Second)
		s.restartOn(us, older)
		giveRoom(peers.Full, append(slices.Clone(s.in(us)), s.in(eu)[2])...)
		s.Sleep(time.Second)
		rejoin()
		s.Sleep(20 * time.Second)
		writer.gets(causal, "GET last", "kept")
		giveRoom(peers.Ample, s.Machines...)
	})
}

// Once one shard has been copied, nothing shows until every other has come as far, and so nothing can be trimmed.
func TestAFullRegionTakesAllThatItsFrontierNeedsToLeap(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Shards, shape.Limits.ChunkBytes, shape.Limits.BacklogBytes = 2, 4<<10, 40*photoBytes
	}, func(s scene) {
		rejoin := s.isolate(s.in(ap)...)
		writer := s.visit(us)
		writer.setsPhotos(causal, func(int) string { return s.probeKeys[1] }, 25)
		writer.setsPhotos(causal, func(int) string { return s.probeKeys[0] }, 60)
		writer.gets(causal, "SET last kept", "OK")
		s.Sleep(3 * time.Second)
		giveRoom(peers.Full, slices.Concat(s.in(us), s.in(ap))...)
		rejoin()
		s.Sleep(12 * time.Second)
		writer.handTo(ap).gets(causal, "GET last", "kept")
		giveRoom(peers.Ample, s.Machines...)
	})
}

// That machine sits out, and its region goes on taking writes.
func TestOneExhaustedMachineAbroadCostsAnExhaustedRegionNoRoom(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		giveRoom(peers.Exhausted, append(slices.Clone(s.in(us)), s.in(eu)[2])...)
		s.Sleep(time.Second)
		received := func() (total hlc.Timestamp) {
			s.in(us)[0].Visit(func(n *node.Node) { total = n.Replica(0).Regional().Position(ap).Closed })
			return total
		}
		before := received()
		heal()
		s.Sleep(15 * time.Second)
		s.expect(received()-before < hlc.Timestamp(5*time.Second/time.Microsecond), "us has taken the backlog of ap")
	})
}

// What is trimmed is freed only by a compaction, which would then never fit.
func TestExhaustedRegionsWithNoRoomToCompactTakeNothing(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		s.cramp()
		before := s.backlogOf(s.in(us)[0])
		heal()
		s.Sleep(10 * time.Second)
		s.expect(s.backlogOf(s.in(us)[0]) == before, "us went from %d KiB to %d", before>>10, s.backlogOf(s.in(us)[0])>>10)
	})
}

func (s scene) cramp() {
	giveRoom(peers.Exhausted, s.Machines...)
	for _, machine := range s.Machines {
		machine.Visit(func(n *node.Node) { n.SetDiskCramped(true) })
	}
}

// That is how they come to be exhausted: two have taken in all of each other's backlogs, and keep those for the third.
func TestExhaustedRegionsThatAreOutOfStepFreeTheirBacklogs(t *testing.T) {
	backlogsEverywhere(t, func(s scene, heal func()) {
		giveRoom(peers.Spent, s.in(ap)...)
		heal()
		s.Sleep(15 * time.Second)
		giveRoom(peers.Exhausted, s.Machines...)
		s.expect(s.allBacklogsGo(), "some backlog has not gone")
	})
}

func TestExhaustedRegionsWithNoRoomToCompactFreeTheirBacklogs(t *testing.T) {
	t.Parallel()
	known.Bug(t, "C5h", "some backlog has not gone")
	backlogsEverywhere(t, func(s scene, heal func()) {
		s.cramp()
		heal()
		gone := s.allBacklogsGo()
		giveRoom(peers.Ample, s.Machines...)
		s.expect(gone, "some backlog has not gone")
	})
}

func TestAStrongLogDoesNotFillAnExhaustedDisk(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct {
		room     peers.Room
		machines int
	}{"one machine": {peers.Exhausted, 1}, "a whole region": {peers.Spent, 3}} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, briefCheckpoints, func(s scene) {
				short := s.in(ap)[:example.machines]
				giveRoom(example.room, short...)
				s.Sleep(2 * time.Second)
				before := storedBy(short[0])
				s.visit(us).setsPhotos(strong, manyPhotos, 20)
				s.Sleep(3 * time.Second)
				s.expect(storedBy(short[0]) < before+4*photoBytes, "a disk with no room took %d KiB more", (storedBy(short[0])-before)>>10)
				giveRoom(peers.Ample, short...)
			})
		})
	}
}

func TestAShardDoesNotMoveOntoAnExhaustedDisk(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withASpare(shape)
		shape.Limits.CheckpointInterval = time.Second
		shape.Limits.ChunkBytes = 32 << 10 // a copy writes nothing until it has had 16
	}, func(s scene) {
		leaver, newcomer := s.in(us)[2], s.in(us)[3]
		s.visitAt(leaver).setsPhotos(causal, manyPhotos, 80) // several pages
		s.Sleep(3 * time.Second)
		s.drain(leaver)
		s.atOnceWhen("the copy begins", func() bool { return newcomer.StateBytes() > photoBytes })
		giveRoom(peers.Exhausted, newcomer)
		s.Sleep(15 * time.Second)
		s.expect(storedBy(newcomer) < photoBytes, "a newcomer with no room has %d KiB", storedBy(newcomer)>>10)
		s.expect(len(s.Map.Shards[0].Leaving) > 0, "the leaver has gone")
		giveRoom(peers.Ample, newcomer)
		s.awaitMove()
	})
}
