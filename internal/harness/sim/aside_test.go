package sim

// The scripts here bring back the only copy of a write, after a recovery has gone on without it.

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// recoverWithout has a visitor to us make a write in a cut, and us then recover on empty disks. It returns us's own.
func (s scene) recoverWithout(writer *visitor, write, reply string) (own diskSupply) {
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	writer.gets(causal, write, reply)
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
