package sim

// The scripts here bring back the only copy of a write, after a recovery has gone on without it.

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// recoverWithout has a visitor to us make a write in a cut, and us then recover on empty disks. It returns us's own.
func (s scene) recoverWithout(writer *visitor, write, reply string) (own diskSupply) {
	return s.recoverWithoutAll(func() { writer.gets(causal, write, reply) })
}

// recoverWithoutAll is recoverWithout for any writes.
func (s scene) recoverWithoutAll(write func()) (own diskSupply) {
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	write()
	s.awaitDurable(s.in(us)...)
	own = backUp(s.in(us))
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second)
	heal()
	s.restartOn(us, emptyDisks)
	s.awaitHealthy("stuck: a node does not become ready")
	return own
}

func (s scene) copiesSetAside() (copies []world.Image) {
	for _, machine := range s.Machines {
		copies = append(copies, machine.SetAside()...)
	}
	return copies
}

func TestDisksThatARecoveryWentOnWithoutAreSetAside(t *testing.T) {
	t.Parallel()
	putBack := func(s scene, own diskSupply, machines ...*world.Machine) {
		s.cutPower(machines...)
		for _, machine := range machines {
			machine.CopyLag = 2 * time.Second
			machine.ReplaceDisk(own(machine))
			machine.Start()
		}
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
	}
	for name, play := range map[string]func(scene, diskSupply){
		"all at once": func(s scene, own diskSupply) { putBack(s, own, s.in(us)...) },
		"one by one": func(s scene, own diskSupply) {
			for _, machine := range s.in(us) {
				putBack(s, own, machine)
			}
		},
		"one, in a power cut": func(s scene, own diskSupply) {
			putBack(s, func(machine *world.Machine) world.Image {
				if machine == s.in(us)[1] {
					return own(machine)
				}
				return machine.Backup()
			}, s.in(us)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				play(s, s.recoverWithout(s.visit(us), "SET k the-only-copy", "OK"))
				kept := s.copiesSetAside()
				hasWrite := func(image world.Image) bool { return image.Contains("the-only-copy") }
				s.expect(slices.ContainsFunc(kept, hasWrite), "%d copies were set aside, and none with the write", len(kept))
			})
		})
	}
}

// Or the loss of one disk would take writes that were acknowledged on two.
func TestARewindKeepsWhatItDropsOnTwoMachines(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s scene, leader, follower, other *world.Machine){
		"no fault":            func(scene, *world.Machine, *world.Machine, *world.Machine) {},
		"the leader restarts": func(_ scene, leader, _, _ *world.Machine) { restart(leader) },
		"a follower restarts": func(_ scene, _, follower, _ *world.Machine) { restart(follower) },
		"one follower is cut off, and the other is emptied": func(s scene, _, follower, other *world.Machine) {
			defer s.isolate(other)()
			follower.Kill()
			follower.ReplaceDisk(world.EmptyImage())
			follower.Start()
			s.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				own := s.recoverWithout(s.visit(us), "SET k the-only-copy", "OK")
				s.visit(us).gets(causal, "SET k later", "OK")
				s.Sleep(time.Second)
				for _, machine := range s.in(us) {
					machine.CopyLag = 3 * time.Second
				}
				s.restartOn(us, own)
				s.Sleep(2 * time.Second)
				leader, follower, other := s.cast(us)
				fault(s, leader, follower, other)
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET k", "later")
				keepers := 0
				for _, machine := range s.in(us) {
					if slices.ContainsFunc(machine.SetAside(), func(image world.Image) bool { return image.Contains("the-only-copy") }) {
						keepers++
					}
				}
				s.expect(keepers >= 2, "%d machines have kept the write", keepers)
			})
		})
	}
}

// A node keeps at most eight copies, and status warns of each.
func TestPowerCutsSetNothingAside(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		for _, machines := range [][]*world.Machine{s.in(us), s.Machines, s.except(s.in(eu)), s.Machines} {
			s.visit(us).gets(causal, "SET k v", "OK")
			s.cutPower(machines...)
			startAll(machines)
			s.Sleep(time.Second)
			s.awaitHealthy("stuck: a node does not become ready")
		}
		s.expect(len(s.copiesSetAside()) == 0, "%d copies were set aside", len(s.copiesSetAside()))
	})
}

// interruptRecoveries cuts the power of some machines again and again, each time a little longer after one has written
// a recovery.
func (s scene) interruptRecoveries(machines []*world.Machine) {
	hasRecovered := func(machine *world.Machine) bool { return machine.Status().Counters["foundings"] > 0 }
	s.cutPower(machines...)
	for _, pause := range []time.Duration{0, 1, 2, 3, 5, 10, 30, 100, 300} {
		startAll(machines)
		for waited := time.Duration(0); !slices.ContainsFunc(machines, hasRecovered) && waited < recoveryBound; waited += time.Millisecond {
			s.Sleep(time.Millisecond)
		}
		s.expect(slices.ContainsFunc(machines, hasRecovered), "stuck: no log is founded")
		s.Sleep(pause * time.Millisecond)
		s.cutPower(machines...)
	}
	startAll(machines)
	s.Sleep(time.Second)
	s.awaitHealthy("stuck: a node does not become ready")
}

func TestPowerCutsDuringARecoverySetNothingAside(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v", "OK")
		s.interruptRecoveries(s.Machines)
		s.interruptRecoveries(s.in(us))
		s.expect(len(s.copiesSetAside()) == 0, "%d copies were set aside", len(s.copiesSetAside()))
		s.visit(us).gets(strong, "GET k", "v")
	})
}

// The disk promises every unclean recovery but the first, which is the one that lost its write.
func TestADiskThatOnlyLaterRecoveriesHeardIsSetAside(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		own, returner := s.recoverWithout(s.visit(us), "SET k the-only-copy", "OK"), s.in(us)[1]
		s.cutPower(s.in(us)...)
		returner.ReplaceDisk(own(returner))
		s.interruptRecoveries(s.in(us))
		hasWrite := func(image world.Image) bool { return image.Contains("the-only-copy") }
		s.expect(slices.ContainsFunc(returner.SetAside(), hasWrite), "no copy of the write was set aside")
	})
}

// Here its author has removed it since, and no region has a trace of the key any more.
func TestDisksThatReturnDoNotUndoALaterRemoval(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		shopper := s.visit(us)
		own := s.recoverWithout(shopper, "HSET cart scarf 1", "1")
		shopper.gets(causal, "HSET cart scarf 2", "1")
		shopper.gets(causal, "HDEL cart scarf", "1")
		hasNoTrace := func(m *regional.Machine) bool { return m.Record([]byte("cart")).Elements() == 0 }
		s.expect(s.Until(time.Minute, func() bool {
			return s.leaderIs(us, 0, hasNoTrace) && s.leaderIs(eu, 0, hasNoTrace) && s.leaderIs(ap, 0, hasNoTrace)
		}), "the removal has left a trace, so perhaps such writes can be merged")
		s.restartOn(us, own)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "HGET cart scarf", "nil")
	})
}

// The others go back to before the machine was added. It is then added again, with the disk that it had.
func TestTheDiskOfAMachineThatARecoveryNeverKnewIsSetAside(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		founders, leaver := slices.Clone(s.Machines), s.in(us)[0]
		older := backUp(founders)
		described := topology.Node{Name: "us-4", Region: us, ClientAddress: "us-4", PeerAddress: "us-4"}
		replace := func() {
			for _, change := range []placement.Change{placement.Add(described), placement.Drain(leaver.Name)} {
				s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(change) }), "the map cannot be changed")
				s.Sleep(time.Second)
			}
		}
		added := s.AddMachine(described)
		replace()
		added.GiveMap()
		added.Start()
		s.awaitMove()
		s.visitAt(added).gets(strong, "SET k the-only-copy", "OK")
		s.awaitDurable(added)

		s.cutPower(s.Machines...)
		for _, machine := range founders {
			machine.ReplaceDisk(older(machine))
		}
		s.RecallMap()
		startAll(founders)
		s.Sleep(10 * time.Second)
		replace()
		added.Start()
		s.awaitMove()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expectSetAside(added, "the-only-copy")
	})
}

// The machines keep their lives on the empty disks, so only the logs show that the recovery did not hear their own.
func TestADiskThatWasMissedWithNoRebootIsSetAside(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.visit(us).gets(causal, "SET k the-only-copy", "OK")
		s.awaitDurable(s.in(us)...)
		returner := s.in(us)[0]
		own := returner.Backup()
		for _, machine := range s.in(us) {
			machine.Kill()
		}
		s.Sleep(time.Second)
		heal()
		s.restartOn(us, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		returner.Kill()
		returner.ReplaceDisk(own)
		returner.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expectSetAside(returner, "the-only-copy")
	})
}

func TestADiskThatAFalseTrustWentOnWithoutIsSetAside(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		absent, restored := s.in(us)[0], s.in(us)[1:]
		older := backUp(restored)
		s.visit(us).gets(causal, "SET k the-only-copy", "OK")
		s.awaitDurable(absent)
		s.cutPower(s.in(us)...)
		for _, machine := range restored {
			machine.ReplaceDisk(older(machine))
			machine.Start()
		}
		s.Sleep(7 * time.Second)
		for _, machine := range restored {
			machine.TrustDiskInRegion()
		}
		s.comesToGet(func() *visitor { return s.visitAt(restored[0]) }, "GET k", "nil")
		absent.Start()
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expectSetAside(absent, "the-only-copy")
	})
}

// The others have trimmed their logs beyond the end of this one, so no voter can say whether it has the same entries.
func TestPowerCutsDuringARecoverySetNoDiskAsideThatWasOnlyBehind(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.LogBytes = 4 << 10
	}, func(s scene) {
		s.visit(us).gets(strong, "SET k v", "OK")
		s.in(us)[0].Crash()
		s.Sleep(time.Second)
		s.fillShard(eu, 0, "many", 600)
		s.Sleep(25 * time.Second)
		s.interruptRecoveries(s.in(us))
		s.expect(len(s.copiesSetAside()) == 0, "%d copies were set aside", len(s.copiesSetAside()))
	})
}

// A log of the fourth version begins a redo as the disks return, and its leader must end that.
func TestAWriteThatAnOperatorGaveUpStaysAsideWhenItsDisksReturn(t *testing.T) {
	t.Parallel()
	for _, active := range []version.Number{version.Fourth, version.Newest} {
		stageWith(t, 1, func(shape *Shape) {
			fullSize(shape)
			shape.Version = active
		}, func(s scene) {
			s.restartOn(us, s.recoverWithout(s.visit(us), "HSET cart scarf 1", "1"))
			began := s.Until(10*time.Second, func() bool { return s.leaderIs(us, 0, (*regional.Machine).Redoing) })
			s.expect(began == (active == version.Fourth), "at version %d, a redo began: %v", active, began)
			s.awaitHealthy("stuck: a node does not become ready")
			s.Sleep(3 * time.Second)
			s.expect(!s.leaderIs(us, 0, (*regional.Machine).Redoing), "the redo has not ended")
			s.settlesOn("HGET cart scarf", "nil")
			s.expect(len(s.copiesSetAside()) >= 2, "the write was not set aside")
		})
	}
}
