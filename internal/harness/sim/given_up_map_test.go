package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// lostHistory is a cluster in which every replica of the first shard has moved, and which is about to go back to before that.
type lostHistory struct {
	scene
	// older has the disks from before the moves, and givenUp those from after.
	older, givenUp     diskSupply
	leavers, newcomers []*world.Machine
}

// moveEverything counts n up to 1 first. Before the moves it runs meanwhile, unless that is nil.
func (s scene) moveEverything(meanwhile func()) *lostHistory {
	s.visit(us).gets(causal, "INCRBY n 1", "1")
	s.Sleep(4 * time.Second)
	h := &lostHistory{scene: s, older: backUp(s.Machines), leavers: s.machines(s.Map.Holders(0))}
	if meanwhile != nil {
		meanwhile()
	}
	h.changeEach(h.leavers, placement.Drain)
	s.awaitMove()
	h.newcomers = s.machines(s.Map.Holders(0))
	h.keepDisks()
	return h
}

func (h *lostHistory) changeEach(machines []*world.Machine, change func(string) placement.Change) {
	for _, machine := range machines {
		h.expect(h.Until(recoveryBound, func() bool { return h.changeMap(change(machine.Name)) }), "the map cannot be changed for %v", machine)
	}
	h.Sleep(time.Second)
}

func (h *lostHistory) keepDisks() {
	h.awaitDurable(h.Machines...)
	h.givenUp = backUp(h.Machines)
}

// restoreAll cuts the power, and starts all but the absent on other disks.
func (s scene) restoreAll(disks diskSupply, skew time.Duration, absent ...*world.Machine) {
	s.cutPower(s.Machines...)
	s.Sleep(time.Second)
	for _, machine := range s.Machines {
		machine.Mislead(skew)
		machine.ReplaceDisk(disks(machine))
	}
	s.RecallMap()
	for _, machine := range s.except(absent) {
		machine.Start()
	}
	if len(absent) == 0 {
		s.awaitHealthy("stuck: a node does not become ready")
	}
}

// restoreAllButFirstShard lets another shard recover, and leaves the first waiting for a late member.
// Two members of the first run in turn. So the other shard hears from each, but the first never has them together.
func (s scene) restoreAllButFirstShard(disks diskSupply, late *world.Machine, other topology.ShardID) {
	s.restoreAll(disks, 0, s.Machines...)
	second := slices.DeleteFunc(s.machines(s.Map.Holders(0)), func(m *world.Machine) bool {
		return m == late || s.Map.Holds(m.ID, other)
	})[0]
	startAll(s.except([]*world.Machine{second}))
	s.Sleep(3 * time.Second)
	s.cutPower(late)
	s.Sleep(2 * time.Second)
	second.Start()
}

func (h *lostHistory) bringBack(machine *world.Machine) {
	machine.ReplaceDisk(h.givenUp(machine))
	machine.Start()
	h.Sleep(10 * time.Second)
}

// endsWith also requires that no leftover is kept for good.
func (s scene) endsWith(line, want string) {
	s.awaitHealthy("stuck: a node does not become ready")
	s.settlesOn(line, want)
	s.expect(s.Until(recoveryBound, func() bool {
		return all(s.Machines, func(m *world.Machine) bool { return len(m.Status().Leftovers) == 0 })
	}), "a leftover is never let go")
}

// reports says whether any member of any log has such a status.
func (s scene) reports(wanted func(status.Group) bool) bool {
	return slices.ContainsFunc(s.Machines, func(m *world.Machine) bool {
		return slices.ContainsFunc(m.Status().Replicas, func(r status.Replica) bool { return wanted(r.Regional) || wanted(r.Strong) })
	})
}

// The cluster has recovered and serves when one disk returns with the later map. Nothing moves, whichever map has the higher number.
func TestAMapThatWasGivenUpErasesNothing(t *testing.T) {
	t.Parallel()
	play := func(recoveries int, skew time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, sized(6, 1), func(s scene) {
				h := s.moveEverything(func() {
					for range recoveries {
						s.restoreAll((*world.Machine).Backup, skew)
					}
				})
				newcomer := s.roster(0, ap)[0]
				s.restoreAll(h.older, 0)
				shopper := s.visit(us)
				shopper.gets(strong, "INCRBY n 10", "11")
				h.bringBack(newcomer)
				shopper.gets(causal, "GET n", "11")
				s.endsWith("GET n", "11")
				s.expect(!s.Map.Holds(newcomer.ID, 0), "the map that was given up has been taken")
				s.expect(len(newcomer.SetAside()) == 1, "the copy of the other history was set aside %d times", len(newcomer.SetAside()))
			})
		}
	}
	t.Run("from a history with no recovery", play(0, 0))
	t.Run("from one with a recovery", play(1, 0))
	t.Run("from one with a recovery and fast clocks", play(1, time.Hour))
	t.Run("from one with more recoveries and fast clocks", play(2, time.Hour))
}

// The map is believed, since nothing yet says that it was given up. Its newcomers are empty, and the only copies are on machines that it has dropped.
func TestAMapThatReturnsAtOnceTakesTheDataAlong(t *testing.T) {
	stageWith(t, 3, sized(6, 1), func(s scene) {
		h := s.moveEverything(nil)
		drained := h.leavers[0]
		s.restoreAll(func(machine *world.Machine) world.Image {
			if machine == drained {
				return h.givenUp(machine)
			}
			return h.older(machine)
		}, 0)
		s.endsWith("GET n", "1")
	})
}

// The first shard's strong log waits for a machine, so no map can be agreed, while the second shard has recovered and takes writes.
func TestAMapThatReturnsBeforeTheFirstShardHasRecoveredLosesNothing(t *testing.T) {
	t.Parallel()
	for name, fromNewcomer := range map[string]bool{"on a disk with no copy": false, "on a disk with an older copy": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, sized(7, 2), func(s scene) {
				key, former := s.probeKeys[1], s.machines(s.Map.Holders(1))
				late := s.roster(0, ap)[0]
				s.expect(!slices.Contains(former, late), "%v holds both shards", late)
				h := s.moveEverything(nil)
				h.changeEach(former, placement.Drain)
				s.awaitMove()
				h.keepDisks()
				returning := h.leavers[0]
				if fromNewcomer {
					returning = s.roster(1, us)[0]
				}
				s.restoreAllButFirstShard(h.older, late, 1)
				s.Sleep(15 * time.Second)
				s.visitAt(s.roster(1, us)[0]).gets(strong, "SET "+key+" kept", "OK")
				s.expect(s.Map.Version == 0, "the map has been agreed again")
				h.bringBack(returning)
				late.Start()
				s.endsWith("GET "+key, "kept")
				s.settlesOn("GET n", "1")
			})
		})
	}
}

// A cluster whose disks were all empty takes itself for a new one, and so believes any later map.
func TestAMapThatReturnsToAClusterThatStartedEmptyLosesNothing(t *testing.T) {
	t.Parallel()
	play := func(script func(*lostHistory)) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, sized(6, 1), func(s scene) {
				h := s.moveEverything(nil)
				s.restoreAll(emptyDisks, 0)
				s.visit(us).gets(strong, "INCRBY n 10", "10")
				s.givesUpAnyDisk = true // the map that returns names holders whose disks were emptied before the cluster was last healthy
				script(h)
				s.endsWith("GET n", "10")
			})
		}
	}
	t.Run("on a disk with no copy", play(func(h *lostHistory) { h.bringBack(h.leavers[0]) }))
	t.Run("on a disk with a copy, which has the shard wait", play(func(h *lostHistory) {
		newcomer := h.newcomers[0]
		h.bringBack(newcomer)
		h.expect(h.reports(func(g status.Group) bool { return slices.Contains(g.Unrelated, newcomer.Name) }), "status does not name the disk")
		h.visit(us).gets(strong, "GET n", "NOQUORUM")
		newcomer.ReplaceDisk(world.EmptyImage())
		newcomer.Start()
	}))
	t.Run("while the holders are silent", play(func(h *lostHistory) {
		h.cutPower(h.leavers...)
		h.newcomers[0].ReplaceDisk(world.EmptyImage())
		h.newcomers[0].StartWithMapOf(h.givenUp(h.leavers[0]))
		h.Sleep(10 * time.Second)
		h.expect(h.reports(func(g status.Group) bool { return slices.Contains(g.WaitingFor, h.leavers[0].Name) }), "status does not name the silent")
		h.visitAt(h.newcomers[1]).gets(strong, "GET n", "NOQUORUM")
		for _, machine := range h.leavers {
			machine.Start()
		}
	}))
	t.Run("on two disks with copies, while the holders are silent", play(func(h *lostHistory) {
		returning := h.newcomers[:2]
		h.cutPower(slices.Concat(h.leavers, returning)...)
		for _, machine := range returning {
			h.bringBack(machine)
		}
		h.visitAt(returning[0]).gets(strong, "GET n", "NOQUORUM")
		startAll(h.leavers)
		for _, machine := range returning {
			machine.ReplaceDisk(world.EmptyImage())
			machine.Start()
		}
	}))
	// Their disks hold the map back, but the logs go on committing by the old one.
	t.Run("while the holders are slow to take it", play(func(h *lostHistory) {
		heal := h.Network.Separate(h.leavers, h.newcomers)
		h.newcomers[0].ReplaceDisk(world.EmptyImage())
		h.newcomers[0].StartWithMapOf(h.givenUp(h.leavers[0]))
		h.Sleep(2 * time.Second)
		for _, machine := range h.leavers {
			machine.DiskDelay = 2 * time.Second
		}
		heal()
		h.Sleep(15 * time.Second)
		for _, machine := range h.leavers {
			machine.DiskDelay = 0
		}
	}))
}

// No machine can talk to one that its map has removed, so newcomers that took the map could not tell this from the loss of their own disks.
func TestAMapThatWasGivenUpAndHasRemovedTheHoldersLosesNothing(t *testing.T) {
	stageWith(t, 1, sized(6, 1), func(s scene) {
		h := s.moveEverything(nil)
		h.changeEach(h.leavers, placement.Remove)
		h.keepDisks()
		s.restoreAll(emptyDisks, 0)
		s.visit(us).gets(strong, "INCRBY n 10", "10")
		defer s.Network.Separate(h.leavers, h.newcomers)() // as the transport does
		h.bringBack(h.newcomers[0])
		s.visitAt(h.newcomers[1]).gets(strong, "GET n", "10", "NOQUORUM")
	})
}

// The successor's host is set aside while the cluster is restored, so it returns with proof of its disk, and with the later map.
// By that map the machine that it succeeded has no vote. That one and a second, which is now down, alone have a write.
func TestAProvenSuccessorOfAHistoryThatWasGivenUpStandsInForNobody(t *testing.T) {
	stageWith(t, 3, sized(4, 2), func(s scene) {
		key := s.keyIn(1, "n")
		s.must(s.in(us)[0], causal, nil, "INCRBY", key, "1")
		s.Sleep(4 * time.Second)
		older, holders := backUp(s.Machines), s.roster(1, us)
		successor := s.except(s.machines(s.Map.Holders(1)))[0]
		s.expect(s.mustChangeMap(placement.Drain(holders[2].Name)), "%v cannot be drained", holders[2])
		s.expect(s.Until(time.Minute, func() bool { return !s.Map.Holds(holders[2].ID, 1) }), "the move does not finish")
		s.Sleep(2 * time.Second)
		successor.Kill()
		putBack := successor.Shelve()
		s.restoreAllButFirstShard(older, successor, 1)
		putBack()
		s.Sleep(10 * time.Second)
		s.expectValue(s.must(holders[2], causal, nil, "GET", key), "1")

		rejoin := s.isolate(s.in(us)...)
		holders[1].Kill()
		s.Sleep(100 * time.Millisecond)
		shopper := s.visitAt(holders[2])
		shopper.gets(causal, "INCRBY "+key+" 10", "11")
		holders[0].Kill()
		holders[1].Start()
		successor.Start()
		s.Sleep(10 * time.Second)
		s.visitAt(holders[1]).gets(causal, "GET "+key, "11", "NOQUORUM")
		rejoin()
		holders[0].Start()
		s.endsWith("GET "+key, "11")
	})
}

// As above, but the map has removed the machine, which could not be asked if that were taken, and the second returns empty.
func TestAMapThatWasGivenUpAndHasRemovedOneHolderLosesNothing(t *testing.T) {
	stageWith(t, 1, sized(4, 2), func(s scene) {
		key, holders := s.keyIn(1, "n"), s.roster(1, us)
		s.must(s.in(us)[0], causal, nil, "INCRBY", key, "1")
		successor := s.except(s.machines(s.Map.Holders(1)))[0]
		h := s.removeAll(holders[2:], nil)
		s.restoreAllButFirstShard(h.older, successor, 1)
		s.Sleep(10 * time.Second)
		rejoin := s.isolate(s.in(us)...)
		holders[1].Kill()
		s.Sleep(100 * time.Millisecond)
		s.visitAt(holders[2]).gets(causal, "INCRBY "+key+" 10", "11")
		holders[0].ReplaceDisk(world.EmptyImage())
		holders[1].Start()
		h.bringBack(successor)
		rejoin()
		s.Sleep(3 * time.Second)
		holders[0].Start()
		s.Sleep(20 * time.Second)
		s.visitAt(holders[1]).gets(causal, "GET "+key, "11", "NOQUORUM")
		s.expectRefusal(holders[1], successor)
		h.emptyAgain(successor)
		s.endsWith("GET "+key, "11")
	})
}

// The map has only drained the machine, and is believed. That machine is down, and has the last copy of a write.
func TestAMapThatWasGivenUpAndHasDrainedOneHolderLosesNothing(t *testing.T) {
	t.Parallel()
	play := func(emptied int) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, sized(4, 2), func(s scene) {
				key, holders := s.keyIn(1, "n"), s.roster(1, us)
				s.must(s.in(us)[0], causal, nil, "INCRBY", key, "1")
				s.Sleep(4 * time.Second)
				successor := s.except(s.machines(s.Map.Holders(1)))[0]
				h := &lostHistory{scene: s, older: backUp(s.Machines)}
				h.changeEach(holders[2:], placement.Drain)
				s.expect(s.Until(time.Minute, func() bool { return len(s.Map.Held(holders[2].ID)) == 0 }), "the machine is not drained")
				h.keepDisks()
				s.restoreAllButFirstShard(h.older, successor, 1)
				s.Sleep(10 * time.Second)
				rejoin := s.isolate(s.in(us)...)
				holders[1].Kill()
				s.Sleep(100 * time.Millisecond)
				s.visitAt(holders[2]).gets(causal, "INCRBY "+key+" 10", "11")
				holders[2].Kill()
				for _, machine := range holders[:emptied] {
					machine.ReplaceDisk(world.EmptyImage())
				}
				if emptied > 1 {
					holders[1].StartWithMapOf(h.older(holders[1]))
					successor.ReplaceDisk(world.EmptyImage())
					successor.StartWithMapOf(h.givenUp(successor))
					s.Sleep(10 * time.Second)
				} else {
					holders[1].Start()
					h.bringBack(successor)
				}
				rejoin()
				s.Sleep(3 * time.Second)
				holders[0].Start()
				s.Sleep(20 * time.Second)
				s.visitAt(holders[1]).gets(causal, "GET "+key, "11", "NOQUORUM")
				holders[2].Start()
				s.endsWith("GET "+key, "11")
			})
		}
	}
	t.Run("when a log still gives it a vote", play(1))
	t.Run("when no log is left to ask", play(2))
}

// No map was given up, but the empty disks cannot show that.
func TestAShardThatHasMovedAndLostItsLogsWaitsForADeadMachineUntilThatIsStruck(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) { sized(4, 1)(shape); shape.Limits.DeadAfter = 20 * time.Second }, func(s scene) {
		s.visit(us).gets(causal, "INCRBY n 1", "1")
		dead := s.roster(0, us)[2]
		s.cutPower(dead)
		s.expect(s.Until(time.Minute, func() bool { return !s.Map.Holds(dead.ID, 0) }), "the shard is not rebuilt")
		holders := s.roster(0, us)
		for _, machine := range holders {
			machine.ReplaceDisk(world.EmptyImage())
			machine.StartWithPeersMap()
		}
		s.Sleep(10 * time.Second)
		s.expect(s.reports(func(g status.Group) bool { return slices.Contains(g.WaitingFor, dead.Name) }), "status does not name %v", dead)
		for _, machine := range holders {
			machine.Visit(func(n *node.Node) { n.Strike(dead.ID) })
		}
		s.Sleep(15 * time.Second)
		s.visitAt(holders[0]).gets(causal, "GET n", "1")
		dead.Start()
	})
}

// The leaver's copy is older than its log's, and it hears of the move only when no leader can let that go.
func TestARegionThatLosesPowerWhileALeaverIsAwayRecovers(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.visit(us).gets(causal, "INCRBY n 1", "1")
		leaver := s.roster(0, us)[2]
		s.cutPower(leaver)
		s.drain(leaver)
		s.expect(s.Until(time.Minute, func() bool { return !s.Map.Holds(leaver.ID, 0) }), "the move does not finish")
		s.visitAt(s.roster(0, us)[0]).gets(causal, "INCRBY n 10", "11")
		s.restartOn(us, (*world.Machine).Backup)
		s.endsWith("GET n", "11")
	})
}

// It still has the old map, by which it is a member, when it is asked. It then stops before it has heard of the new one.
func TestAMachineThatDiesWithAnOldMapBlocksNoRecovery(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.must(s.in(us)[0], causal, nil, "INCRBY", "n", "1")
		leaver := s.roster(0, us)[2]
		rejoin := s.isolate(leaver)
		s.drain(leaver)
		s.expect(s.Until(time.Minute, func() bool { return !s.Map.Holds(leaver.ID, 0) }), "the move does not finish")
		members := s.roster(0, us)
		s.cutPower(members...)
		s.Network.Drops = func(to *world.Machine, frame []byte) bool {
			return to == leaver && bytes.Contains(frame, []byte(leaver.Name)) // only a map has names
		}
		rejoin()
		s.switchOnLater(members...)
		s.expect(s.Until(recoveryBound, func() bool {
			return s.reports(func(g status.Group) bool { return slices.Equal(g.WaitingFor, []string{leaver.Name}) })
		}), "the recovery does not wait for the machine that has the log in use")
		s.cutPower(leaver)
		s.Network.Drops = nil
		s.expectValue(s.must(members[0], causal, nil, "GET", "n"), "1")
		leaver.Start()
	})
}

// Only the proposer knows that it waits, but the word must be given for most of the members.
func TestEveryRegionSaysThatAWordWouldEndAWaitForOutsiders(t *testing.T) {
	stageWith(t, 2, sized(5, 1), func(s scene) {
		outsiders := s.except(s.machines(s.Map.Holders(0)))
		s.restoreAll((*world.Machine).Backup, 0, outsiders...)
		s.Sleep(10 * time.Second)
		s.expect(s.reports(func(g status.Group) bool { return len(g.WaitingFor) == len(outsiders) }), "the strong log does not wait for the outsiders")
		for _, member := range s.except(outsiders) {
			s.expect(member.Status().Replicas[0].Strong.Trustable, "status would leave the region of %v out of the command", member)
		}
		s.switchOnLater(outsiders...)
	})
}

func TestAnOrdinaryMoveErasesItsCopyAndSetsNothingAside(t *testing.T) {
	stageWith(t, 2, sized(6, 1), func(s scene) {
		h := s.moveEverything(nil)
		s.endsWith("GET n", "1")
		for _, leaver := range h.leavers {
			s.expect(leaver.Status().Counters["replicas erased"] == 1 && len(leaver.SetAside()) == 0, "%v has kept its copy", leaver)
		}
	})
}

// Each history has added a machine of its own, and so the two maps cannot take each other's place.
func TestAMapThatListsOtherMachinesIsReportedAndNotTaken(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.visit(us).gets(causal, "INCRBY n 1", "1")
		s.Sleep(4 * time.Second)
		older, returning := backUp(s.Machines), s.in(us)[3]
		add := func(region hlc.Region, name string) {
			added := placement.Add(topology.Node{Name: name, Region: region, ClientAddress: name, PeerAddress: name})
			s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(added) }), "%s cannot be added", name)
			s.Sleep(2 * time.Second)
		}
		founders := slices.Clone(s.Machines)
		add(us, "first")
		givenUp := returning.Backup()
		s.cutPower(founders...)
		for _, machine := range founders {
			machine.ReplaceDisk(older(machine))
		}
		s.RecallMap()
		for _, machine := range founders {
			machine.Start()
		}
		s.Sleep(10 * time.Second)
		add(us, "second")
		returning.ReplaceDisk(givenUp)
		returning.Start()
		s.Sleep(10 * time.Second)
		s.expect(returning.Status().EstrangedFrom != "", "status does not say why %v keeps its map", returning)
		s.visit(eu).gets(strong, "INCRBY n 10", "11")
		returning.ReplaceDisk(world.EmptyImage())
		returning.StartWithPeersMap()
		s.Machines[len(founders)].Start()
		s.endsWith("GET n", "11")
	})
}
