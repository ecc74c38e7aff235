package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The scripts here bring back a log that its group has gone on without. Whatever the clocks said
// while it was written, and however often it was recovered, it must not pass for the best log.

// runAhead gives a region's running machines fast clocks, and has them recover several times.
func (s scene) runAhead(machines ...*world.Machine) (mend func()) {
	for _, machine := range machines {
		machine.Mislead(time.Hour)
	}
	for range 4 {
		restart(machines...)
		s.Sleep(2 * time.Second)
	}
	return func() {
		for _, machine := range machines {
			machine.Skew = 0
		}
	}
}

// writeAndLosePower has us acknowledge a write that only its own disks have, and starts all its machines on the disks given.
func (s scene) writeAndLosePower(at *world.Machine, disks diskSupply) *visitor {
	heal, shopper := s.isolate(s.in(us)...), s.visitAt(at)
	shopper.gets(causal, "SET k acknowledged", "OK")
	s.restartOn(us, disks)
	heal()
	return shopper
}

func TestAStruckMachinesLogLosesWhateverItsTerm(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		struck, emptied, keeper := s.cast(us)
		heal := s.isolate(s.in(us)...)
		keeper.Kill()
		mend := s.runAhead(struck, emptied)
		struck.Crash()
		emptied.ReplaceDisk(world.EmptyImage())
		mend()
		heal()
		emptied.Start()
		keeper.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.Sleep(5 * time.Second)

		shopper := s.writeAndLosePower(keeper, (*world.Machine).Backup)
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// No disk is left that has heard of the snapshot's history, so only the strong log can say that it came first.
func TestASnapshotFromBeforeATotalLossLosesWhateverItsTerm(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		// Each recovery takes the log to a later generation, of which the empty disks will know nothing.
		for range 2 {
			s.restartOn(us, (*world.Machine).Backup)
			s.awaitHealthy("stuck: a node does not become ready")
		}
		heal := s.isolate(s.in(us)...)
		mend := s.runAhead(s.in(us)...)
		restored := s.in(us)[0]
		snapshot := restored.Backup()
		s.cutPower(s.in(us)...)
		mend()
		heal()
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")

		shopper := s.writeAndLosePower(restored, func(machine *world.Machine) world.Image {
			if machine == restored {
				return snapshot
			}
			return machine.Backup()
		})
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// Every disk of the cluster is lost, and later every machine reboots. Nothing is left that could say which history came first.
func TestDisksOfTwoHistoriesWaitForAnOperator(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		restartAllOn := func(disks diskSupply) {
			for _, machine := range s.Machines {
				machine.ReplaceDisk(disks(machine))
			}
			for _, machine := range s.Machines {
				machine.Start()
			}
		}
		s.Sleep(2 * time.Second)
		first := backUp(s.Machines)
		for range 3 {
			restartAllOn((*world.Machine).Backup)
			s.awaitHealthy("stuck: a node does not become ready")
		}
		restored := s.in(us)[0]
		snapshot := restored.Backup()
		restartAllOn(first)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(eu).gets(strong, "SET hold alice", "OK")
		s.awaitDurable(s.Machines...)

		restartAllOn(func(machine *world.Machine) world.Image {
			if machine == restored {
				return snapshot
			}
			return machine.Backup()
		})
		s.Sleep(5 * time.Second)
		s.visit(eu).gets(strong, "SET hold bob NX", "NOQUORUM")
		s.expectStatus(eu, "names the odd disk", func(r status.Replica) bool { return slices.Contains(r.Strong.Unrelated, restored.Name) })
		restored.ReplaceDisk(world.EmptyImage())
		restored.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(eu).gets(strong, "GET hold", "alice")
	})
}

func TestAStruckCopyIsSetAsideBeforeItIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct {
		shape func(*Shape)
		start func(*world.Machine)
	}{
		"it rejoins":                             {fullSize, (*world.Machine).Start},
		"its shard has moved":                    {quickToDrop(4, 1), (*world.Machine).Start},
		"it starts with the map in which it has": {quickToDrop(4, 1), (*world.Machine).StartWithPeersMap},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, example.shape, func(s scene) {
				s.Sleep(4 * time.Second)
				roster := s.roster(0, us)
				struck, emptied, laggard := roster[0], roster[1], roster[2]
				heal := s.isolate(s.in(us)...)
				laggard.Kill()
				s.Sleep(time.Second)
				s.visitAt(struck).gets(causal, "SET k the-only-copy", "OK")
				s.awaitDurable(struck)
				struck.Crash()
				emptied.ReplaceDisk(world.EmptyImage())
				heal()
				emptied.Start()
				laggard.Start()
				s.Sleep(time.Second)
				s.strike(struck)
				s.Sleep(20 * time.Second)
				s.visitAt(laggard).gets(causal, "GET k", "nil")

				// It hears of the map from afar, before any member of its group can tell it anything.
				healHome := s.Network.Separate([]*world.Machine{struck}, slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == struck }))
				example.start(struck)
				s.Sleep(3 * time.Second)
				healHome()
				s.awaitHealthy("stuck: a node does not become ready")
				// A node that holds no shard is ready at once. It keeps its leftover until its next probe has been answered.
				s.Until(time.Second, func() bool { return len(struck.SetAside()) > 0 })
				kept := struck.SetAside()
				s.expect(len(kept) == 1 && kept[0].Contains("the-only-copy"), "%v has set %d copies aside, or none with the write", struck, len(kept))
				s.expect(len(emptied.SetAside())+len(laggard.SetAside()) == 0, "a machine that was not struck has set a copy aside")
			})
		})
	}
}

// loseToAStrike has a machine acknowledge a write that no other disk keeps, and be struck while it is away.
func (s scene) loseToAStrike(struck *world.Machine, value string, takeAway func()) {
	others := slices.DeleteFunc(s.roster(0, us), func(m *world.Machine) bool { return m == struck })
	emptied, laggard := others[0], others[1]
	heal := s.isolate(s.in(us)...)
	laggard.Kill()
	s.Sleep(2 * time.Second)
	s.visitAt(struck).gets(causal, "SET "+value+" "+value, "OK")
	s.awaitDurable(struck)
	takeAway()
	emptied.ReplaceDisk(world.EmptyImage())
	heal()
	emptied.Start()
	laggard.Start()
	s.Sleep(time.Second)
	s.strike(struck)
}

func (s scene) expectSetAside(machine *world.Machine, value string) {
	kept := machine.SetAside()
	s.expect(slices.ContainsFunc(kept, func(copy world.Image) bool { return copy.Contains(value) }), "%v has set %d copies aside, and none with %s", machine, len(kept), value)
}

// That is the usual way back for a machine that was away for repairs.
func TestAStruckMachineThatIsRemovedAndAddedAgainSetsItsCopyAside(t *testing.T) {
	stageWith(t, 2, quickToDrop(4, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		struck := s.roster(0, us)[0]
		s.loseToAStrike(struck, "the-only-copy", struck.Crash)
		s.Sleep(20 * time.Second)
		s.expect(s.mustChangeMap(placement.Drain(struck.Name)), "%v cannot be drained", struck)
		s.Sleep(time.Second)
		s.expect(s.mustChangeMap(placement.Remove(struck.Name)), "%v cannot be removed", struck)
		s.Sleep(time.Second)
		was := s.Map.Nodes[struck.ID] // of which the configuration has only these
		s.expect(s.mustChangeMap(placement.Add(topology.Node{
			Name: was.Name, Region: was.Region, Rack: was.Rack, ClientAddress: was.ClientAddress, PeerAddress: was.PeerAddress, State: topology.Active,
		})), "%v cannot be added", struck)
		s.Sleep(time.Second)
		struck.StartWithPeersMap()
		s.Sleep(3 * time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.expectSetAside(struck, "the-only-copy")
	})
}

// The copy that its process made after the first strike lacks the second write.
func TestAMachineThatIsStruckTwiceSetsBothCopiesAside(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		quickToDrop(4, 1)(shape)
		shape.Limits.DeadAfter = 25 * time.Second
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		struck := s.roster(0, us)[0]
		s.loseToAStrike(struck, "the-first-write", struck.Crash)
		s.servesSoon(s.roster(0, us)[1], "SET k v")
		struck.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(4 * time.Second)
		s.expect(slices.Contains(s.roster(0, us), struck), "the shard has moved too soon")
		var heal func()
		s.loseToAStrike(struck, "the-second-write", func() { heal = s.isolate(struck) })
		s.expect(s.Until(time.Minute, func() bool { return !s.Map.Holds(struck.ID, 0) }), "the shard has not moved")
		// It hears of the map from afar, before any member of its group can tell it anything.
		healHome := s.Network.Separate([]*world.Machine{struck}, slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == struck }))
		heal()
		s.Sleep(3 * time.Second)
		healHome()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expect(s.Until(time.Second, func() bool { return len(struck.Status().Leftovers) == 0 }), "%v keeps its leftover", struck)
		s.expectSetAside(struck, "the-first-write")
		s.expectSetAside(struck, "the-second-write")
	})
}

// The first machine is only stopped, and keeps its memento. Its successor gets its vote by a swap, or by
// a recovery whose entry the third machine promises and never receives.
func TestAMachineThatWasReplacedProvesNothing(t *testing.T) {
	t.Parallel()
	for name, byRecovery := range map[string]bool{"by a swap": false, "by a bootstrap": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				roster := s.roster(0, us)
				keeper, witness, replaced := roster[0], roster[1], roster[2]
				heal := s.isolate(s.in(us)...)
				s.Sleep(time.Second)
				replaced.Kill()
				putBack := replaced.Shelve()
				if byRecovery {
					restart(keeper, witness)
					replaced.Start()
					for end := s.Now() + 5*time.Second; s.counter(us, "foundings") == 0 && s.Now() < end; {
						s.Sleep(20 * time.Microsecond)
					}
				} else {
					replaced.Start()
					s.Sleep(2 * time.Second)
				}
				witness.Kill()
				s.Sleep(2 * time.Second)
				shopper := s.visitAt(keeper)
				shopper.gets(causal, "SET k acknowledged", "OK")

				keeper.Kill()
				replaced.Kill()
				putBack()
				replaced.Start()
				witness.Start()
				s.Sleep(3 * time.Second)
				shopper.machine = witness
				shopper.gets(causal, "GET k", "NOQUORUM")
				keeper.Start()
				heal()
				s.settlesOn("GET k", "acknowledged")
			})
		})
	}
}

// The two that return have proof of their disks, and neither ever met the successor. Only the third did, and it has rebooted.
func TestARebootedMachineStillShowsThatAnotherWasReplaced(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		keeper, replaced, absent := s.cast(us)
		absent.Kill()
		s.Sleep(20 * time.Second)
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.servesSoon(keeper, "SET k old")
		heal, shopper := s.isolate(s.in(us)...), s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		keeper.Crash()
		replaced.Crash()
		putBack()
		replaced.Start()
		absent.Start()
		s.Sleep(3 * time.Second)
		keeper.Start()
		s.Sleep(3 * time.Second)
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// All three machines are replaced at once, so none of the old ones can know of it. The strong log does.
func TestARegionThatGoesBackToAllItsOldMachinesRecovers(t *testing.T) {
	t.Parallel()
	t.Run("in reach of the others", func(t *testing.T) { stageOldMachines(t, false) })
	t.Run("in a cut", func(t *testing.T) { stageOldMachines(t, true) })
}

func stageOldMachines(t *testing.T, cut bool) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		var putBack []func()
		for _, machine := range s.in(us) {
			machine.Kill()
			putBack = append(putBack, machine.Shelve())
		}
		s.restartOn(us, emptyDisks)
		s.strikePredecessors(s.in(us)...)
		s.awaitHealthy("stuck: a node does not become ready")
		shopper := s.visit(us)
		shopper.gets(causal, "SET k acknowledged", "OK")
		s.Sleep(time.Second)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
		}
		heal := func() {}
		if cut { // outside a cut not even a false word does harm
			heal = s.isolate(s.in(us)...)
			for _, machine := range s.in(us) {
				machine.Crash()
			}
		}
		for _, machine := range s.in(us) {
			machine.Start()
		}
		s.strikePredecessors(s.in(us)...)
		// A client with no token shows whether the old copies serve at all.
		for end := s.Now() + 3*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			s.visit(us).gets(causal, "GET k", "acknowledged", "NOQUORUM")
		}
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// Nobody has said that the old machines are off, so their successors acknowledge nothing, and the old ones are right to serve.
func TestSuccessorsWaitForAQuorumThatMayBePutBack(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.visit(us).gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		var putBack []func()
		for _, machine := range s.in(us) {
			machine.Kill()
			putBack = append(putBack, machine.Shelve())
		}
		s.restartOn(us, emptyDisks)
		s.Sleep(15 * time.Second)
		s.visit(us).gets(causal, "SET k refused", "NOQUORUM")
		s.expect(s.reports(func(g status.Group) bool { return len(g.Replaced) == 3 }), "status does not say what the successors wait for")
		heal := s.isolate(s.in(us)...)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
		}
		startAll(s.in(us))
		s.servesSoon(s.in(us)[0], "SET there acknowledged")
		s.visit(us).gets(causal, "GET k", "old")
		heal()
		s.settlesOn("GET there", "acknowledged")
	})
}

// The operator's word is false. The old machines cannot know in the cut. Afterwards the strong log tells them.
func TestOldMachinesThatServedInACutStopAtTheHeal(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		var putBack []func()
		for _, machine := range s.in(us) {
			machine.Kill()
			putBack = append(putBack, machine.Shelve())
		}
		s.restartOn(us, emptyDisks)
		s.strikePredecessors(s.in(us)...)
		s.awaitHealthy("stuck: a node does not become ready")
		heal := s.isolate(s.in(us)...)
		for index, machine := range s.in(us) {
			machine.Kill()
			putBack[index]()
			machine.Start()
		}
		s.Sleep(3 * time.Second)
		before := s.counter(us, "foundings")
		heal()
		s.strikePredecessors(s.in(us)...)
		s.Sleep(5 * time.Second)
		s.expect(s.counter(us, "foundings") > before, "the old machines go on in their own history")
		s.restartOn(us, emptyDisks)
	})
}

// The leader has been deposed but does not know it yet. So it takes the returning machine's request to join, and logs a swap
// that names that machine again. The swap is never committed, and must not make the machine's memento count as proof.
func TestADeposedLeaderDoesNotVouchForAMachineThatWasPutBack(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, replaced, keeper := s.cast(us)
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		healRegion, heal := s.isolate(s.in(us)...), s.isolate(leader)
		s.awaitSuccessor(leader, keeper, false)
		shopper := s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")
		keeper.Kill()
		replaced.Kill()
		putBack()
		heal()
		replaced.Start()
		s.Sleep(3 * time.Second)
		keeper.Start()
		healRegion()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "acknowledged")
	})
}

// awaitCount returns as soon as a counter of a region has passed a value, and before any message can have followed from that.
func (s scene) awaitCount(region hlc.Region, name string, beyond uint64) {
	for end := s.Now() + 10*time.Second; s.counter(region, name) <= beyond && s.Now() < end; {
		s.Sleep(80 * time.Microsecond)
	}
	s.expect(s.counter(region, name) > beyond, "there are no more %s", name)
}

// replaceRegion gives all of us's names to new machines, which acknowledge a write. It then stops those and puts the old ones back, not yet started.
func (s scene) replaceRegion() {
	var putBack []func()
	for _, machine := range s.in(us) {
		machine.Kill()
		putBack = append(putBack, machine.Shelve())
	}
	s.restartOn(us, emptyDisks)
	s.strikePredecessors(s.in(us)...) // which is false
	s.awaitHealthy("stuck: a node does not become ready")
	s.visit(us).gets(causal, "SET k acknowledged", "OK")
	s.Sleep(time.Second)
	for index, machine := range s.in(us) {
		machine.Kill()
		putBack[index]()
	}
	s.After(time.Millisecond, func() { s.strikePredecessors(s.in(us)...) })
}

// The register names the old machines as promisers, but the entry that says what they may lack is lost with its proposer.
func TestAnUncleanRecoveryThatFailsGivesNoProofBack(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.replaceRegion()
		for _, machine := range s.in(us) {
			machine.Start()
		}
		s.awaitCount(us, "foundings", 0)
		var proposer, other *world.Machine
		for _, machine := range s.in(us) {
			if machine.Status().Counters["foundings"] > 0 {
				proposer = machine
			} else {
				other = machine
			}
		}
		proposer.Kill()
		for end := s.Now() + 3*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			s.visitAt(other).gets(causal, "GET k", "acknowledged", "NOQUORUM")
		}
		// Nothing refutes its memento any more, so it must have given its proof up as it promised.
		other.Visit(func(n *node.Node) {
			s.expect(!n.Replica(0).Logs()[0].Proven(), "%s has its proof, and has not caught up", other.Name)
		})
		proposer.Start()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The witness knows of the successor only by a promise. A second promise, which names the old machine, takes that one's place.
func TestARecoveryThatFailsGivesNoProofBack(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		keeper, witness, replaced := roster[0], roster[1], roster[2]
		heal := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		replaced.Kill()
		putBack := replaced.Shelve()
		restart(keeper, witness)
		replaced.Start()
		s.awaitCount(us, "foundings", 0)
		witness.Kill()
		s.Sleep(2 * time.Second)
		s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")

		replaced.Kill()
		putBack()
		restart(keeper)
		replaced.Start()
		witness.Start()
		s.awaitCount(us, "foundings", 0)
		keeper.Kill()
		s.Sleep(3 * time.Second)
		s.visitAt(witness).gets(causal, "GET k", "NOQUORUM")
		keeper.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The same, but only the witness gets the second prepare. The old machine keeps its proof, so the witness must not forget the successor.
func TestAPrepareThatOnlyTheWitnessGetsGivesNoProofBack(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		keeper, witness, replaced := roster[0], roster[1], roster[2]
		heal := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		replaced.Kill()
		putBack := replaced.Shelve()
		restart(keeper, witness)
		replaced.Start()
		s.awaitCount(us, "foundings", 0)
		witness.Kill()
		s.Sleep(2 * time.Second)
		shopper := s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		replaced.Kill()
		putBack()
		restart(keeper)
		replaced.Start()
		s.Sleep(2 * time.Second)
		s.Network.SetAside(keeper, replaced, func() { // and never delivered
			witness.Start()
			s.Sleep(500 * time.Millisecond)
			keeper.Kill()
		})
		s.Sleep(3 * time.Second)
		shopper.machine = witness
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// No machine is replaced. But the witness promises two lives of one that has rebooted, and stops each time before it runs Raft.
// Its third promise, to a proposer that stops too, makes that mark count against a proof that has since been earned.
func TestAMachineThatOnlyRebootedKeepsItsProofThroughAFailedRecovery(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		keeper, witness, rebooted := roster[0], roster[1], roster[2]
		heal := s.isolate(roster...)
		s.Sleep(time.Second)
		stopAtRecovery := func(machine *world.Machine) {
			s.awaitCount(us, "foundings", 0)
			machine.Kill()
			s.Sleep(2 * time.Second)
		}
		restart(roster...)
		stopAtRecovery(witness)
		rebooted.Crash()
		restart(roster...)
		stopAtRecovery(witness)
		shopper := s.visitAt(rebooted)
		shopper.gets(causal, "SET k acknowledged", "OK")

		keeper.Kill()
		witness.Start()
		stopAtRecovery(rebooted)
		rebooted.Start()
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET k", "acknowledged")
		keeper.Start()
		heal()
	})
}

// abandonAGeneration has us promise an unclean recovery whose generation the register gave out, but that is never entered there.
// The region then goes on from its term on an operator's word.
func (s scene) abandonAGeneration() {
	roster := s.roster(0, us)
	register := func(machine *world.Machine) (known recovery.Register) {
		machine.Visit(func(n *node.Node) { known = n.Replica(0).Agreed().Register(us) })
		return known
	}
	before := register(s.in(eu)[0])
	s.restartOn(us, (*world.Machine).Backup)
	s.atOnceWhen("us has a generation", func() bool {
		return slices.ContainsFunc(roster, func(machine *world.Machine) bool { return register(machine).Reserved > before.Reserved })
	})
	heal := s.Network.Cut(roster, s.except(roster))
	s.Sleep(12 * time.Second)
	s.trust(us)
	s.visit(us).gets(causal, "SET k old", "OK")
	heal()
	s.awaitHealthy("stuck: a node does not become ready")
	s.expect(register(s.in(eu)[0]).Latest() == before.Latest(), "the founding was entered after all")
}

// skipAGeneration has us set out on an unclean recovery while it cannot reach the register, and then go on by an operator's word.
// If anyone promised that unclean recovery, the region's terms would be of a generation that the register knows nothing of.
func (s scene) skipAGeneration() {
	roster := s.roster(0, us)
	s.cutPower(roster...)
	roster[0].Start()
	roster[1].Start()
	s.Sleep(3 * time.Second)
	heal := s.Network.Cut(roster, s.except(roster))
	roster[2].Start()
	s.Sleep(12 * time.Second)
	s.trust(us)
	s.visit(us).gets(causal, "SET k old", "OK")
	heal()
	s.awaitHealthy("stuck: a node does not become ready")
}

// The old machines' terms are of generations that the register never gave out, and so are higher than their successors'.
func TestOldMachinesWithHighTermsProveNothing(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.skipAGeneration()
		s.skipAGeneration()
		s.replaceRegion()
		for _, machine := range s.in(us) {
			machine.Start()
		}
		for end := s.Now() + 3*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			s.visit(us).gets(causal, "GET k", "acknowledged", "NOQUORUM")
		}
		s.settlesOn("GET k", "acknowledged")
	})
}

// The unclean recovery that follows must outrank the snapshot, though the register has no unclean recovery of its generation.
func TestASnapshotThatSkippedAGenerationLoses(t *testing.T) {
	t.Parallel()
	t.Run("that the register never gave out", func(t *testing.T) { stageSkippedGenerations(t, scene.skipAGeneration) })
	t.Run("that was given out and never entered", func(t *testing.T) { stageSkippedGenerations(t, scene.abandonAGeneration) })
}

func stageSkippedGenerations(t *testing.T, skip func(scene)) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		skip(s)
		skip(s)
		restored := s.in(us)[0]
		snapshot := restored.Backup()
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.writeAndLosePower(restored, func(machine *world.Machine) world.Image {
			if machine == restored {
				return snapshot
			}
			return machine.Backup()
		})
		s.settlesOn("GET k", "acknowledged")
	})
}

// The struck machine comes back on a slow link as the others restart, and its copy takes a while.
// A proposer sends such a participant its log unasked.
func TestAStruckCopyIsSetAsideBeforeARecoveryReplacesIt(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		struck, emptied, laggard := roster[0], roster[1], roster[2]
		heal := s.isolate(s.in(us)...)
		laggard.Kill()
		s.Sleep(time.Second)
		s.visitAt(struck).gets(causal, "SET k the-only-copy", "OK")
		s.awaitDurable(struck)
		struck.Crash()
		emptied.ReplaceDisk(world.EmptyImage())
		heal()
		emptied.Start()
		laggard.Start()
		s.Sleep(time.Second)
		s.strikePoweredOff(struck)
		s.Sleep(5 * time.Second)

		emptied.Kill()
		laggard.Kill()
		struck.Lag, struck.CopyLag = 100*time.Millisecond, 8*time.Second
		struck.Start()
		laggard.Start()
		s.Sleep(3 * time.Second)
		emptied.Start()
		s.Sleep(5 * time.Second)
		struck.Lag = 0
		s.awaitHealthy("stuck: a node does not become ready")
		kept := struck.SetAside()
		s.expect(len(kept) == 1 && kept[0].Contains("the-only-copy"), "%v has set %d copies aside, or none with the write", struck, len(kept))
	})
}

// The witness's disk has hung, so only its memento has the promise by which the successor got its vote.
func TestAWitnessWhoseDiskHadHungRemembersTheSuccessor(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		keeper, witness, replaced := s.cast(us)
		heal := s.isolate(s.in(us)...)
		free, written := witness.HangDisk(), witness.Backup()
		s.visitAt(keeper).gets(causal, "SET k old", "OK")
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.strikePredecessors(replaced) // which is false
		s.servesSoon(keeper, "SET k acknowledged")

		keeper.Kill()
		replaced.Kill()
		witness.Kill()
		free()
		witness.ReplaceDisk(written) // what was waiting never reaches it
		putBack()
		replaced.Start()
		witness.Start()
		s.Sleep(3 * time.Second)
		s.visitAt(witness).gets(causal, "GET k", "NOQUORUM")
		keeper.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// recoverAlone calls start, lets a machine append a recovery's entry that reaches nobody, and kills it.
func (s scene) recoverAlone(proposer *world.Machine, start func()) {
	before := s.counter(us, "foundings")
	start()
	s.awaitCount(us, "foundings", before)
	heal := s.isolate(proposer)
	s.Sleep(time.Second)
	s.expect(proposer.Status().Counters["foundings"] > 0, "%v was not the proposer", proposer)
	proposer.Kill()
	heal()
}

// The proposer's log has an unclean recovery and then another recovery, so its last term is past the unclean
// recovery's. But it never had a leader.
func TestAnUncleanRecoveryThatNeverHadALeaderSupersedesNothing(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		proposer, second, third := roster[0], roster[1], roster[2]
		third.Kill()
		proposer.Crash()
		second.Kill()
		proposer.Start()
		second.Start()
		s.Sleep(2 * time.Second)
		s.recoverAlone(proposer, func() { s.strike(third) })
		heal := s.isolate(roster...)
		restart(second)
		s.recoverAlone(proposer, proposer.Start)

		third.Start()
		s.servesSoon(second, "SET k old")
		shopper := s.visitAt(second)
		shopper.gets(causal, "SET k acknowledged", "OK")
		s.Sleep(time.Second)
		s.restartOn(us, (*world.Machine).Backup) // a power cut, after which each has its own disk
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// The struck machine's terms are higher than those of the history that has gone on without it.
func TestAStruckMachineWithHighTermsRejoins(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.skipAGeneration()
		s.skipAGeneration()
		struck, second, third := s.cast(us)
		heal := s.isolate(struck)
		for _, emptied := range []*world.Machine{second, third} {
			emptied.ReplaceDisk(world.EmptyImage())
			emptied.Start()
		}
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.servesSoon(second, "SET k new")
		heal()
		s.settlesOn("GET k", "new")
	})
}

// The newcomer gets its vote by a recovery whose only other witness has a hung disk, and then loses its power and with
// it the promise.
func TestAPromiseThatAHungDiskForgotHidesNoNewcomersVote(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		keeper, hung, leaver := roster[0], roster[1], roster[2]
		newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		leaver.Kill()
		free := hung.HangDisk()
		// The write shows that the disk has hung, and the keeper stops before it would log the newcomer's swap.
		s.After(50*time.Millisecond, keeper.Kill)
		s.visitAt(keeper).ask(causal, "SET k old")
		s.Sleep(3 * time.Second)
		keeper.Start()
		// The cut keeps the move from ending, and the write from leaving the region.
		s.Until(8*time.Second, func() bool { return keeper.Status().Replicas[0].Regional.Leader != "" })
		heal := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		shopper := s.visitAt(keeper)
		if shopper.ask(causal, "SET k acknowledged") != "OK" {
			free()
			leaver.Start()
			heal()
			return
		}

		keeper.Kill()
		hung.CrashLosingUnsynced()
		free()
		newcomer.ReplaceDisk(world.EmptyImage())
		for _, machine := range []*world.Machine{hung, leaver, newcomer} {
			machine.Start()
		}
		s.Sleep(2 * time.Second)
		s.trust(us)
		shopper.machine = hung
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The voucher gave the newcomer its vote by itself. The word for the other voter and for the machine whose slot is vacant is no word for a quorum.
func TestAWordForAVacantSlotHidesNoNewcomersVote(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		voucher, leftOut, leaver := roster[0], roster[1], roster[2]
		newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
		leaver.Kill()
		s.Sleep(20 * time.Second)
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		leftOut.Kill()
		if !s.goesOnAlone(voucher) {
			leftOut.Start()
			leaver.Start()
			s.awaitMove()
			return
		}
		heal := s.isolate(s.in(us)...)

		voucher.Crash()
		newcomer.ReplaceDisk(world.EmptyImage())
		for _, machine := range []*world.Machine{leftOut, leaver, newcomer} {
			machine.Start()
		}
		s.Sleep(2 * time.Second)
		s.strikePoweredOff(voucher)
		s.trust(us)
		answer := s.visitAt(leftOut).ask(causal, "SET k acknowledged")
		s.cutPower(leftOut, leaver, newcomer)
		for _, machine := range s.in(us) {
			machine.Start()
		}
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		if answer == "OK" {
			s.settlesOn("GET k", "acknowledged")
		}
	})
}

// The voucher gives the newcomer its vote by itself, and both then lose their disks. The other regions have the write. No operator says anything.
func TestANewcomerThatALoneVoucherLetInMayHaveLostWrites(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		voucher, leftOut, leaver := roster[0], roster[1], roster[2]
		newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
		leaver.Kill()
		s.Sleep(20 * time.Second)
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		leftOut.Kill()
		if !s.goesOnAlone(voucher) {
			leftOut.Start()
			leaver.Start()
			s.awaitMove()
			return
		}
		shopper := s.visitAt(voucher)
		shopper.gets(causal, "SET k acknowledged", "OK")
		shopper.handTo(eu).gets(causal, "GET k", "acknowledged")

		heal := s.isolate(s.in(us)...)
		voucher.ReplaceDisk(world.EmptyImage())
		newcomer.ReplaceDisk(world.EmptyImage())
		for _, machine := range s.in(us) {
			machine.Start()
		}
		s.Sleep(4 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The proposer takes the member for one that can write. Its disk hangs only then, so it promises without writing, and no disk but the proposer's has the term.
func TestAMemberThatHangsAsItPromisesLetsNoEntryOutrankLaterWrites(t *testing.T) {
	stageWith(t, 6, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		proposer, hung, third := roster[0], roster[1], roster[2]
		heal := s.isolate(roster...)
		s.Sleep(time.Second)
		third.Kill()
		proposer.Kill()
		free := hung.HangDisk()
		proposer.Start()
		s.Sleep(6 * time.Second)
		proposer.Kill()
		hung.CrashLosingUnsynced()
		free()
		hung.Start()
		third.Start()
		s.Sleep(time.Second)
		s.trust(us)
		shopper := s.visitAt(third)
		shopper.gets(causal, "SET k acknowledged", "OK")

		proposer.Start()
		restart(hung, third)
		s.Sleep(3 * time.Second)
		shopper.gets(causal, "GET k", "acknowledged")
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The strong log's new terms are lower than the struck machine's, since no disk that is left has heard of those.
func TestAStruckMachineRejoinsAHistoryWithLowerTerms(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		for range 2 {
			for _, machine := range s.Machines {
				machine.Crash()
			}
			for _, machine := range s.Machines {
				machine.Start()
			}
			s.awaitHealthy("stuck: a node does not become ready")
		}
		struck := s.in(us)[0]
		s.visitAt(struck).gets(causal, "SET k old", "OK")
		heal, rest := s.isolate(struck), s.except([]*world.Machine{struck})
		for _, machine := range rest {
			machine.ReplaceDisk(world.EmptyImage())
		}
		for _, machine := range rest {
			machine.Start()
		}
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.servesSoon(s.in(us)[1], "SET k new")
		heal()
		s.settlesOn("GET k", "new")
	})
}
