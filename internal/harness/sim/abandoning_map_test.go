package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// shutOutRemoved cuts each machine off from those that its map has removed, for as long as it has, as the transport does.
func (s scene) shutOutRemoved() {
	heals := map[[2]*world.Machine]func(){}
	var follow func()
	follow = func() {
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) {
				for _, other := range s.Machines[:len(n.Cluster.Nodes)] {
					pair, removed := [...]*world.Machine{machine, other}, n.Cluster.Nodes[other.ID].State == topology.Removed
					if heal := heals[pair]; removed && heal == nil {
						heals[pair] = s.Network.ShutOut(machine, other)
					} else if !removed && heal != nil {
						heal()
						delete(heals, pair)
					}
				}
			})
		}
		s.After(2*time.Millisecond, follow)
	}
	follow()
}

// removeAll counts n up to 1, and then drains and removes some machines. Before that it runs meanwhile, unless that is nil.
func (s scene) removeAll(leavers []*world.Machine, meanwhile func()) *lostHistory {
	s.visit(us).gets(causal, "INCRBY n 1", "1")
	s.Sleep(4 * time.Second)
	h := &lostHistory{scene: s, older: backUp(s.Machines), leavers: leavers, newcomers: s.except(leavers)}
	if meanwhile != nil {
		meanwhile()
	}
	drainAll := func(layout *topology.Map) (err error) { // at once, so that no shard moves to a machine that is yet to go
		for _, machine := range leavers {
			err = errors.Join(err, placement.Drain(machine.Name)(layout))
		}
		return err
	}
	s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(drainAll) }), "the map cannot be changed")
	s.expect(s.Until(2*time.Minute, func() bool {
		return all(leavers, func(m *world.Machine) bool { return len(s.Map.Held(m.ID)) == 0 })
	}), "the machines are not drained")
	h.changeEach(leavers, placement.Remove)
	up := slices.DeleteFunc(slices.Clone(s.Machines), func(m *world.Machine) bool { return !m.Up() })
	s.awaitDurable(up...)
	h.givenUp = backUp(s.Machines)
	s.shutOutRemoved()
	return h
}

func (s scene) removeHolders() *lostHistory { return s.removeAll(s.machines(s.Map.Holders(0)), nil) }

// emptyAgain does as status advises.
func (h *lostHistory) emptyAgain(machine *world.Machine) {
	machine.ReplaceDisk(world.EmptyImage())
	h.RecallMap()
	machine.Start()
}

func startAll(machines []*world.Machine) {
	for _, machine := range machines {
		machine.Start()
	}
}

// takeLeaversBack lets a script end, which it does only when every machine serves.
func (h *lostHistory) takeLeaversBack() {
	h.changeEach(h.leavers, func(name string) placement.Change {
		added := h.Map.Nodes[h.Map.Find(name)]
		added.State = topology.Active
		return placement.Add(added)
	})
	startAll(h.leavers)
}

func (s scene) expectRefusal(machine, holder *world.Machine) {
	report := machine.Status()
	s.expect(report.UnbackedFrom == holder.Name && len(report.Abandoned) > 0, "status does not say why %v keeps its map", machine)
}

func TestAMapThatAbandonsTheHoldersDoesNotSpreadFromOneDisk(t *testing.T) {
	t.Parallel()
	play := func(script func(*lostHistory)) func(*testing.T) {
		return func(t *testing.T) { stageWith(t, 2, sized(6, 1), func(s scene) { script(s.removeHolders()) }) }
	}
	t.Run("a cluster that started empty numbers its own past it", play(func(h *lostHistory) {
		h.restoreAll(emptyDisks, 0)
		h.visit(us).gets(strong, "INCRBY n 10", "10")
		h.bringBack(h.newcomers[0])
		h.visitAt(h.newcomers[1]).gets(strong, "GET n", "10")
		h.endsWith("GET n", "10")
	}))
	t.Run("one whose holders start last waits until the disk is emptied", play(func(h *lostHistory) {
		h.restoreAll(emptyDisks, 0)
		h.visit(us).gets(strong, "INCRBY n 10", "10")
		h.cutPower(h.Machines...)
		returning := h.newcomers[0]
		startAll(h.newcomers[1:])
		h.bringBack(returning)
		h.visitAt(h.newcomers[1]).gets(strong, "GET n", "NOQUORUM")
		h.expectRefusal(h.newcomers[1], returning)
		h.emptyAgain(returning)
		startAll(h.leavers)
		h.endsWith("GET n", "10")
	}))
	t.Run("nor when that disk was left out of the restore, and starts with the rest", play(func(h *lostHistory) {
		returning := h.newcomers[0]
		h.restoreAll(h.older, 0, returning)
		h.bringBack(returning)
		h.visitAt(h.newcomers[1]).gets(strong, "GET n", "1", "NOQUORUM")
		h.emptyAgain(returning)
		h.endsWith("GET n", "1")
	}))
	t.Run("nor from most of one region's disks to the other regions", play(func(h *lostHistory) {
		h.restoreAll(emptyDisks, 0)
		h.visit(us).gets(strong, "INCRBY n 10", "10")
		h.cutPower(h.Machines...)
		returning := slices.DeleteFunc(slices.Clone(h.newcomers), func(m *world.Machine) bool { return m.Region != ap })
		for _, machine := range returning {
			machine.ReplaceDisk(h.givenUp(machine))
		}
		startAll(h.newcomers)
		h.Sleep(10 * time.Second)
		h.visitAt(h.newcomers[0]).gets(strong, "GET n", "NOQUORUM")
		h.cutPower(returning...)
		for _, machine := range returning {
			machine.ReplaceDisk(world.EmptyImage())
		}
		h.RecallMap()
		startAll(h.Machines)
		h.endsWith("GET n", "10")
	}))
}

// The first shard waits for the machine that was left out of the restore, which then has that log's best copy, and the map in it.
func TestAMapThatIsRefusedGetsNoLeaderForTheFirstShard(t *testing.T) {
	stageWith(t, 2, sized(5, 3), func(s scene) {
		key, late, holder := s.probeKeys[2], s.roster(0, ap)[0], s.roster(2, us)[0]
		h := s.removeAll(s.except(s.machines(s.Map.Holders(0))), nil)
		s.expect(s.Map.Shards[0].Since == 0, "the first shard has moved: %v", s.Map.Shards[0])
		s.restoreAllButFirstShard(h.older, late, 2)
		s.Sleep(15 * time.Second)
		s.visitAt(holder).gets(strong, "SET "+key+" kept", "OK")
		h.bringBack(late)
		s.visit(us).gets(strong, "GET "+key, "kept")
		s.expectRefusal(s.roster(0, us)[0], late)
		h.emptyAgain(late)
		s.endsWith("GET "+key, "kept")
		s.settlesOn("GET n", "1")
	})
}

// The holders are silent, and a log that started again by the map would not wait for them.
func TestAMapThatWasGivenUpAndCallsTheHoldersDeadLosesNothing(t *testing.T) {
	stageWith(t, 2, sized(6, 1), func(s scene) {
		h := s.moveEverything(nil)
		h.cutPower(h.leavers...)
		h.Sleep(3 * time.Second)
		h.changeEach(h.leavers, func(name string) placement.Change {
			return func(layout *topology.Map) error {
				layout.Nodes[layout.Find(name)].Dead = true
				return nil
			}
		})
		h.awaitDurable(h.newcomers...)
		h.givenUp = backUp(h.newcomers)
		s.restoreAll(emptyDisks, 0)
		s.visit(us).gets(strong, "INCRBY n 10", "10")
		h.cutPower(h.leavers...)
		h.bringBack(h.newcomers[0])
		s.visitAt(h.newcomers[1]).gets(strong, "GET n", "NOQUORUM")
		s.expectRefusal(h.newcomers[1], h.newcomers[0])
		h.emptyAgain(h.newcomers[0])
		startAll(h.leavers)
		s.endsWith("GET n", "10")
	})
}

func TestAMachineThatMissedTheRemovalsTakesTheMap(t *testing.T) {
	t.Parallel()
	// The machine holds the first shard throughout, and is away while two of its fellow holders in another region are removed.
	play := func(script func(h *lostHistory, late *world.Machine)) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, sized(5, 1), func(s scene) {
				late, founded := s.roster(0, us)[2], s.Map
				h := s.removeAll(s.roster(0, eu)[1:], func() { s.cutPower(late) })
				s.expect(len(founded.Abandoned(s.Map)) > 0, "the map abandons nobody")
				s.cutPower(h.leavers...)
				script(h, late)
				s.expect(s.Until(2*time.Second, func() bool { return late.Status().MapVersion == s.Map.Version }), "%v does not take the map", late)
				startAll(h.newcomers)
				s.Sleep(10 * time.Second)
				h.strikeLeaversIfAwaited()
				s.Sleep(2 * time.Second)
				s.visitAt(late).gets(strong, "GET n", "1")
				h.takeLeaversBack()
			})
		}
	}
	t.Run("after a power cut, from its own region", play(func(h *lostHistory, late *world.Machine) {
		h.cutPower(h.Machines...)
		late.Start()
		h.Sleep(2 * time.Second)
		startAll(h.in(us))
	}))
	t.Run("or from both others", play(func(h *lostHistory, late *world.Machine) {
		h.cutPower(h.Machines...)
		late.Start()
		startAll(h.except(slices.Concat(h.in(us), h.leavers)))
	}))
	t.Run("from one other region, while the first shard has a leader", play(func(h *lostHistory, late *world.Machine) {
		heal := h.Network.Sever([]*world.Machine{late}, slices.Concat(h.in(us), h.in(ap)))
		h.After(2*time.Second, heal)
		late.Start()
	}))
	t.Run("from one machine, when the operator has struck those that were removed", play(func(h *lostHistory, late *world.Machine) {
		holder := h.roster(0, us)[0]
		h.cutPower(h.Machines...)
		startAll([]*world.Machine{late, holder})
		h.Sleep(10 * time.Second)
		h.expectRefusal(late, holder)
		for _, machine := range h.leavers {
			late.Visit(func(n *node.Node) { n.Strike(machine.ID) })
		}
	}))
}

// No disk goes back. The region is away while others' machines are given up, and returns when not all the rest can vouch for that.
func TestARegionThatMissedTheRemovalsServesWhenItReturns(t *testing.T) {
	t.Parallel()
	killAll := func(machines []*world.Machine) {
		for _, machine := range machines {
			machine.Kill()
		}
	}
	besideAnOutage := func(script func(h *lostHistory, holders []*world.Machine)) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, sized(5, 1), func(s scene) {
				h := s.removeAll(s.roster(0, us)[1:], func() { killAll(s.in(ap)) })
				s.cutPower(h.leavers...)
				script(h, s.roster(0, us))
				startAll(h.newcomers)
				s.Sleep(15 * time.Second)
				h.takeLeaversBack()
			})
		}
	}
	returns := func(h *lostHistory, level command.Level) {
		h.Sleep(3 * time.Second) // so that nobody still counts on the machines that have stopped
		startAll(h.in(ap))
		h.Sleep(10 * time.Second)
		h.visitAt(h.roster(0, ap)[0]).gets(level, "INCRBY n 10", "11")
	}
	t.Run("while another region is down", besideAnOutage(func(h *lostHistory, _ []*world.Machine) {
		killAll(h.in(eu))
		returns(h, strong)
	}))
	t.Run("with any two machines that make a quorum", besideAnOutage(func(h *lostHistory, holders []*world.Machine) {
		killAll(h.except([]*world.Machine{holders[0], h.roster(0, eu)[0]}))
		returns(h, strong)
	}))
	t.Run("as if it were cut off, when it hears only one", besideAnOutage(func(h *lostHistory, holders []*world.Machine) {
		killAll(h.except(holders[:1]))
		returns(h, causal)
		h.expectRefusal(h.roster(0, ap)[0], holders[0])
	}))
}

func (s scene) addSuccessors(replaced []*world.Machine) {
	for _, machine := range replaced {
		name := "for-" + machine.Name
		added := placement.Add(topology.Node{Name: name, Region: machine.Region, ClientAddress: name, PeerAddress: name})
		s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(added) }), "%s cannot be added", name)
		s.Sleep(time.Second)
		s.Machines[s.Map.Find(name)].Start()
	}
}

// A running node hears no machine that was added after its own map, and so none of a region whose machines were all replaced.
func TestAPowerCutEndsThoughThoseThatMissedAReplacementStartFirst(t *testing.T) {
	t.Parallel()
	play := func(cast func(s scene) (late, replaced []*world.Machine)) func(*testing.T) {
		return func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) { sized(3, 1)(shape); shape.Limits.DeadAfter = 20 * time.Second }, func(s scene) {
				late, replaced := cast(s)
				leavers := slices.DeleteFunc(slices.Clone(replaced), func(m *world.Machine) bool { return slices.Contains(late, m) })
				h := s.removeAll(leavers, func() {
					s.cutPower(late...)
					s.addSuccessors(replaced)
				})
				s.cutPower(s.Machines...)
				startAll(late)
				s.Sleep(3 * time.Second)
				startAll(s.except(leavers))
				s.Sleep(15 * time.Second)
				h.strikeLeaversIfAwaited()
				s.Sleep(2 * time.Second)
				s.visitAt(late[0]).gets(strong, "GET n", "1")
				h.takeLeaversBack()
			})
		}
	}
	t.Run("a whole region", play(func(s scene) (late, replaced []*world.Machine) { return s.in(ap), s.in(us) }))
	t.Run("the one machine that is left of its own", play(func(s scene) (late, replaced []*world.Machine) {
		return s.in(ap)[:1], slices.Concat(s.in(us), s.in(ap))
	}))
}

// Finding the map is the host's part, which test/cluster plays.
func TestARegionThatMissedTheReplacementOfAllOtherMachinesServesOnceItHasTheirMap(t *testing.T) {
	stageWith(t, 2, sized(3, 1), func(s scene) {
		late := s.in(ap)
		replaced := s.except(late)
		h := s.removeAll(replaced, func() {
			s.cutPower(late...)
			s.addSuccessors(replaced)
		})
		s.cutPower(replaced...)
		startAll(late)
		s.Sleep(5 * time.Second)
		for _, machine := range late {
			machine.Visit(func(n *node.Node) { n.LaneOf(directory.Shard).TakeMap(s.Map) })
		}
		s.Sleep(5 * time.Second)
		s.visitAt(late[0]).gets(strong, "GET n", "1")
		h.takeLeaversBack()
	})
}

// The frames that wait for a paused machine say that their senders have its map. Those have all been restored since, and one has yet to start.
func TestAMachineThatWasPausedThroughARestoreDoesNotSecondItsOwnMap(t *testing.T) {
	stageWith(t, 2, sized(6, 1), func(s scene) {
		h := s.removeAll(s.roster(0, us), nil)
		paused, late := s.roster(0, eu)[0], s.roster(0, ap)[0]
		others := s.except([]*world.Machine{paused})
		paused.Pause(20 * time.Second)
		s.Sleep(time.Second)
		s.cutPower(others...)
		for _, machine := range others {
			machine.ReplaceDisk(h.older(machine))
		}
		s.RecallMap()
		startAll(s.except([]*world.Machine{paused, late}))
		s.Sleep(30 * time.Second)
		for _, machine := range s.except([]*world.Machine{paused, late}) {
			machine.Visit(func(n *node.Node) {
				s.expect(n.Cluster.Nodes[h.leavers[0].ID].State != topology.Removed, "%v has taken the map that was given up", machine)
			})
		}
		h.emptyAgain(paused)
		late.Start()
		h.endsWith("GET n", "1")
	})
}

// The stale machine hears only two others, and both shared the first shard with the one that was removed.
func TestAMachineThatMissedOneRemovalServesInACut(t *testing.T) {
	stageWith(t, 2, sized(5, 3), func(s scene) {
		inUS := s.in(us)
		stale, key := inUS[3], s.probeKeys[2]
		h := s.removeAll(inUS[:1], stale.Kill)
		s.cutPower(h.leavers...)
		inUS[4].Kill()
		heal := s.isolate(inUS...)
		s.Sleep(3 * time.Second)
		stale.Start()
		s.Sleep(10 * time.Second)
		s.visitAt(inUS[2]).gets(causal, "SET "+key+" v", "OK")
		heal()
		inUS[4].Start()
		s.Sleep(15 * time.Second)
		h.takeLeaversBack()
	})
}

// The map is believed, since a census would find the copies. Their machines are silent, and are called dead in the end, but are still waited for.
func TestAMapThatWasGivenUpAndHasOnlyDrainedTheHoldersLosesNothing(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) { sized(7, 4)(shape); shape.Limits.DeadAfter = 20 * time.Second }, func(s scene) {
		key, holders := s.probeKeys[3], s.machines(s.Map.Holders(3))
		h := &lostHistory{scene: s, leavers: holders, newcomers: s.except(holders)}
		h.changeEach(holders, placement.Drain)
		s.expect(s.Until(2*time.Minute, func() bool {
			return all(holders, func(m *world.Machine) bool { return len(s.Map.Held(m.ID)) == 0 })
		}), "the machines are not drained")
		h.keepDisks()
		s.restoreAll(emptyDisks, 0)
		s.visit(us).gets(strong, "SET "+key+" kept", "OK")
		s.givesUpAnyDisk = true // the map that returns names holders whose disks were emptied before the cluster was last healthy
		s.cutPower(holders...)
		h.newcomers[0].ReplaceDisk(world.EmptyImage())
		h.newcomers[0].StartWithMapOf(h.givenUp(h.newcomers[0]))
		s.Sleep(time.Minute)
		s.visitAt(h.newcomers[1]).gets(strong, "GET "+key, "kept", "NOQUORUM")
		startAll(holders)
		s.endsWith("GET "+key, "kept")
	})
}

// Only what the removed machines say differs from a power cut just after the removal.
func TestSuccessorsThatAllReturnWithAMapThatWasGivenUpLoseNothing(t *testing.T) {
	stageWith(t, 1, sized(6, 1), func(s scene) {
		h := s.removeHolders()
		s.restoreAll(emptyDisks, 0)
		s.visit(us).gets(strong, "INCRBY n 10", "10")
		s.cutPower(h.newcomers...)
		for _, machine := range h.newcomers {
			machine.ReplaceDisk(h.givenUp(machine))
			machine.Start()
		}
		s.Sleep(10 * time.Second)
		s.visitAt(h.newcomers[1]).gets(strong, "GET n", "10", "NOQUORUM")
		s.expect(s.reports(func(g status.Group) bool { return len(g.Unrelated) > 0 }), "status does not say which disks are of different histories")
		s.cutPower(h.newcomers...)
		for _, machine := range h.newcomers {
			h.emptyAgain(machine)
		}
		s.endsWith("GET n", "10")
	})
}
