package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// lastCopy leaves a write on one machine only, in a region that is cut off. The other two are down: one
// that was stopped before the write, and one that has lost its disk. The keeper's log no longer reaches back to its start.
func (s scene) lastCopy() (keeper, stale, emptied *world.Machine, heal func()) {
	keeper, stale, emptied = s.cast(us)
	shopper := s.visitAt(keeper)
	for range 20 {
		s.expect(shopper.ask(causal, "INCR n") != "UNKNOWN", "a write failed with no fault")
		s.Sleep(s.Limits.CheckpointInterval / 8)
	}
	heal = s.isolate(s.in(us)...)
	stale.Kill()
	shopper.gets(causal, "SET k last", "OK")
	s.Sleep(2 * s.Limits.CheckpointInterval)
	emptied.ReplaceDisk(world.EmptyImage())
	return keeper, stale, emptied, heal
}

func briefCheckpoints(shape *Shape) {
	fullSize(shape)
	shape.Limits.CheckpointInterval = time.Second
}

func (s scene) expectWaitFor(damaged, witness *world.Machine) {
	s.Sleep(10 * time.Second)
	own, other := damaged.Status().Replicas[0].Regional, witness.Status().Replicas[0].Regional
	s.expect(own.Damaged && slices.Equal(other.WaitingFor, []string{damaged.Name}), "the group does not wait for %v: it says %+v, and %v says %+v", damaged, own, witness, other)
	s.visitAt(witness).gets(causal, "SET k rival", "NOQUORUM")
}

func (s scene) giveUpDamaged(machine *world.Machine) {
	machine.Visit(func(n *node.Node) { s.expect(n.GiveUpDamaged(), "no group waits for %v", machine) })
}

func TestADamagedStateCostsNoWriteInTheLog(t *testing.T) {
	t.Parallel()
	for name, reboots := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 5, briefCheckpoints, func(s scene) {
				keeper, stale, emptied, heal := s.lastCopy()
				if keeper.DamageState(); reboots {
					keeper.Crash()
				}
				restart(keeper, stale, emptied)
				heal()
				s.settlesOn("GET k", "last")
				s.settlesOn("GET n", "20")
				s.expect(keeper.Status().Counters["logs mended"] > 0, "the script needs a log that cannot be applied from its start")
			})
		})
	}
}

// The other two would be a majority without it, and with it every member would have been heard from.
func TestADamagedMachineIsNotHeardFromUntilItIsStruck(t *testing.T) {
	stageWith(t, 5, briefCheckpoints, func(s scene) {
		keeper, stale, emptied, heal := s.lastCopy()
		keeper.DamageLog()
		restart(keeper, stale, emptied)
		heal()
		s.expectWaitFor(keeper, stale)
		keeper.Crash()
		keeper.Start()
		stale.TrustDisk()
		keeper.TrustDisk()
		s.expectWaitFor(keeper, stale)
		s.giveUpDamaged(keeper)
		s.settlesOn("GET k", "last") // from the checkpoint in the store that was sound
	})
}

func TestALogThatNobodyCanMendWaitsForAStrike(t *testing.T) {
	stageWith(t, 3, briefCheckpoints, func(s scene) {
		keeper, second, third := s.cast(us)
		s.visitAt(keeper).gets(causal, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		s.Sleep(4 * s.Limits.CheckpointInterval)
		keeper.DamageState()
		second.ReplaceDisk(world.EmptyImage())
		third.ReplaceDisk(world.EmptyImage())
		restart(keeper, second, third)
		s.expectWaitFor(keeper, second)
		s.giveUpDamaged(keeper)
		s.settlesOn("GET k", "kept")
	})
}

// The strike is of the damaged state. The log is sound, and has the only copy of a write.
func TestALogThatNobodyCanMendIsSetAsideBeforeItIsGivenUp(t *testing.T) {
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		keeper, stale, emptied, heal := s.lastCopy()
		keeper.DamageState()
		stale.ReplaceDisk(world.EmptyImage())
		restart(keeper, stale, emptied)
		heal()
		s.expectWaitFor(keeper, stale)
		s.giveUpDamaged(keeper)
		s.awaitHealthy("stuck: a node does not become ready")
		kept := keeper.SetAside()
		s.expect(len(kept) == 1 && kept[0].Contains("last"), "%v has set %d copies aside, or none with the write", keeper, len(kept))
	})
}

// Each machine in turn is damaged, and may be again or lose power while it refills. None needs an operator.
func TestADamagedMachineRejoinsALeaderByItself(t *testing.T) {
	stageWith(t, 8, func(*Shape) {}, func(s scene) {
		for round, machine := range s.shuffled(s.Machines) {
			s.raw(machine, causal, "SET", "k", fmt.Sprint(round))
			s.settlesOn("GET k", fmt.Sprint(round))
			for range 1 + s.Random.IntN(3) {
				pick(s.Random, machine.DamageLog, machine.DamageState, machine.Crash)()
				machine.Start()
				s.Sleep(s.Between(0, 500*time.Millisecond))
			}
			s.awaitHealthy("stuck: a damaged node does not become ready")
			group := machine.Status().Replicas[0]
			s.expect(!group.Regional.Damaged && !group.Strong.Damaged, "%v has rejoined, and still counts as damaged", machine)
		}
	})
}

// The others have all of its logs, so it gives nothing up, and a copy of its stores would only alarm its operator.
func TestADamagedStateSetsNothingElseAside(t *testing.T) {
	stageWith(t, 3, briefCheckpoints, func(s scene) {
		for round, machine := range s.in(us) {
			s.raw(machine, causal, "SET", "k", fmt.Sprint(round))
			s.Sleep(5 * time.Second)
			machine.DamageState()
			machine.Start()
			s.awaitHealthy("stuck: a damaged node does not become ready")
		}
		s.expect(len(s.copiesSetAside()) == 0, "%d copies were set aside", len(s.copiesSetAside()))
	})
}

// No peer then has a vote, and so none can show that it has the whole log. But a mend gives up nothing of that.
func TestADamagedStateSetsNothingElseAsideAfterAPowerCut(t *testing.T) {
	stageWith(t, 3, briefCheckpoints, func(s scene) {
		for round, machine := range s.in(us) {
			s.raw(machine, causal, "SET", "k", fmt.Sprint(round))
			s.Sleep(5 * time.Second)
			machine.DamageState()
			s.cutPower(s.in(us)...)
			restart(s.in(us)...)
			s.awaitHealthy("stuck: a damaged node does not become ready")
			s.settlesOn("GET k", fmt.Sprint(round))
		}
		s.expect(len(s.copiesSetAside()) == 0, "%d copies were set aside", len(s.copiesSetAside()))
	})
}

// In a cut, so that the region's own disks have the only copies, any of them are damaged or lose power, and again while
// they mend. No disk is emptied. A write may be lost only if the group waited, and an operator gave damaged data up.
func TestNoDamageLosesAWriteWithoutAStrike(t *testing.T) {
	stageWith(t, 12, func(shape *Shape) { shape.Limits.CheckpointInterval = 300 * time.Millisecond }, func(s scene) {
		heal, acknowledged := s.isolate(s.in(us)...), []string{}
		for round := range 4 {
			for write := range 8 {
				if key := fmt.Sprint("k", round, "-", write); s.visit(us).ask(causal, "SET "+key+" kept") == "OK" {
					acknowledged = append(acknowledged, key)
				}
				s.Sleep(s.Between(0, 200*time.Millisecond))
			}
			for _, machine := range s.shuffled(s.in(us))[:1+s.Random.IntN(round/2+2)] {
				pick(s.Random, machine.DamageState, machine.DamageState, machine.DamageLog, machine.Kill, machine.Crash)()
				s.After(s.Between(0, time.Second), machine.Start)
			}
			s.Sleep(s.Between(time.Second, 2*time.Second))
		}
		heal()
		struck := false
		for range 3 {
			s.Sleep(5 * time.Second)
			for _, machine := range s.in(us) {
				machine.Visit(func(n *node.Node) { struck = n.GiveUpDamaged() || struck })
			}
		}
		s.awaitHealthy("stuck: a damaged node does not become ready")
		for _, key := range acknowledged {
			if !struck {
				s.settlesOn("GET "+key, "kept")
			}
		}
		s.Tracef("script", "struck: %v", struck)
	})
}

// The damage comes at any step of a move or after it, to any of the region's machines. The region is cut off
// just before its last writes, so that only its own disks have those. No disk is emptied.
func TestNoDamageInAMoveLosesAWriteWithoutAStrike(t *testing.T) {
	stageWith(t, 6, func(shape *Shape) { withASpare(shape); shape.Limits.CheckpointInterval = 300 * time.Millisecond }, func(s scene) {
		var acknowledged []string
		write := func() {
			for range 4 {
				if key := fmt.Sprint("k", len(acknowledged), "-", s.Now()); s.visit(us).ask(causal, "SET "+key+" kept") == "OK" {
					acknowledged = append(acknowledged, key)
				}
				s.Sleep(s.Between(0, 150*time.Millisecond))
			}
		}
		write()
		s.drain(pick(s.Random, s.roster(0, us)...))
		s.Sleep(s.Between(0, 2*time.Second))
		heal := s.isolate(s.in(us)...)
		for range 2 {
			write()
			for _, machine := range s.shuffled(s.in(us))[:1+s.Random.IntN(3)] {
				pick(s.Random, machine.DamageState, machine.DamageLog, machine.Kill, machine.Crash)()
				s.After(s.Between(0, time.Second), machine.Start)
			}
			s.Sleep(s.Between(time.Second, 2*time.Second))
		}
		heal()
		struck := false
		for range 3 {
			s.Sleep(5 * time.Second)
			for _, machine := range s.in(us) {
				machine.Visit(func(n *node.Node) { struck = n.GiveUpDamaged() || struck })
			}
		}
		s.awaitMove()
		for _, key := range acknowledged {
			if !struck {
				s.settlesOn("GET "+key, "kept")
			}
		}
	})
}

// The lost log store had the map that gave this machine the shard. It must not take its sound state for the remains of one that has left.
func TestAMachineThatAShardMovedToKeepsItsStateWhenItsLogIsDamaged(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { withASpare(shape); shape.Limits.CheckpointInterval = time.Second }, func(s scene) {
		region := s.in(us)
		stale, emptied, leaver, keeper := region[0], region[1], region[2], region[3]
		s.drain(leaver)
		s.awaitMove()
		heal := s.isolate(region...)
		stale.Kill()
		s.Sleep(time.Second)
		s.visitAt(keeper).gets(causal, "SET k last", "OK")
		s.Sleep(2 * s.Limits.CheckpointInterval)
		emptied.ReplaceDisk(world.EmptyImage())
		keeper.DamageLog()
		restart(keeper, stale, emptied)
		heal()
		s.expectWaitFor(keeper, stale)
		s.giveUpDamaged(keeper)
		s.settlesOn("GET k", "last")
	})
}

// Without the cut, the machine has made a copy before the word comes, and needs no second one.
func TestALogThatIsGivenUpInACutIsSetAsideFirst(t *testing.T) {
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		keeper, stale, emptied, heal := s.lastCopy()
		keeper.DamageState()
		stale.ReplaceDisk(world.EmptyImage())
		restart(keeper, stale, emptied)
		s.Sleep(time.Second)
		s.expect(len(keeper.SetAside()) == 0, "the script needs a machine that has yet to make a copy")
		s.giveUpDamaged(keeper)
		s.Sleep(time.Second)
		kept := keeper.SetAside()
		s.expect(len(kept) == 1 && kept[0].Contains("last"), "%v has set %d copies aside, or none with the write", keeper, len(kept))
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
	})
}
