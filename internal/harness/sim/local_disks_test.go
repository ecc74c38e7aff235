package sim

// The scripts here run on disks that have been declared local, and so keep their proof through a reboot.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestSeedsWithLocalDisks(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{LocalDisks: true, Moves: seed%4 == 1, Upgrades: seed%4 == 2}))
		})
	}
}

// A declaration says whether a script's disks are local.
type declaration float64

const undeclared, declaredLocal declaration = 0, 1

func (d declaration) and(adjust func(*Shape)) func(*Shape) {
	return func(shape *Shape) {
		adjust(shape)
		shape.LocalDisks = float64(d)
	}
}

var onLocalDisks = declaredLocal.and(fullSize)

// onlyLocalDisksPass plays a script on both kinds of disk. On the undeclared it shows a known bug.
func onlyLocalDisksPass(t *testing.T, bug, symptom string, play func(*testing.T, declaration)) {
	runInParallel(t)
	t.Run("undeclared disks", func(t *testing.T) {
		t.Parallel()
		known.Bug(t, bug, symptom)
		play(t, undeclared)
	})
	t.Run("local disks", func(t *testing.T) { play(t, declaredLocal) })
}

// losesPowerInACut leaves us cut off and switched off, with a count of 1 that has not left it.
func (s scene) losesPowerInACut() (heal func()) {
	s.Sleep(2 * time.Second)
	heal = s.isolate(s.in(us)...)
	s.visit(us).gets(causal, "INCR n", "1")
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second)
	return heal
}

// waitsForTheHeal starts us, and expects it to have no proof.
func (s scene) waitsForTheHeal(heal func()) {
	startAll(s.in(us))
	s.Sleep(10 * time.Second)
	s.visit(us).gets(causal, "GET n", "NOQUORUM")
	heal()
	s.settlesOn("GET n", "1")
}

func TestARegionOnLocalDisksServesAfterAPowerCutInACut(t *testing.T) {
	stageWith(t, 3, onLocalDisks, func(s scene) {
		heal := s.losesPowerInACut()
		startAll(s.in(us)[1:])
		s.Sleep(5 * time.Second)
		shopper := s.visitAt(s.in(us)[1])
		shopper.gets(causal, "INCR n", "2")
		shopper.gets(causal, "SET session v EX 100", "OK")
		shopper.gets(causal, "GET session", "v")
		s.in(us)[0].Start()
		heal()
		s.settlesOn("GET n", "2")
	})
}

func TestACopyOfALocalDiskHasNoProof(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		heal := s.losesPowerInACut()
		for _, machine := range s.in(us) {
			copied := machine.Backup()
			machine.ReplaceDisk(world.EmptyImage())
			machine.ReplaceDisk(copied)
		}
		s.waitsForTheHeal(heal)
	})
}

// What the processes without the declaration did is not in the row.
func TestAProofDoesNotOutlastAStartWithoutTheDeclaration(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.LocalDisks = 0
		restart(s.in(us)...)
		s.Sleep(2 * time.Second)
		heal := s.losesPowerInACut()
		s.LocalDisks = 1
		s.waitsForTheHeal(heal)
	})
}

// The last release could still be started on the folder, and would leave the row as it was.
func TestNoProofOutlastsARebootAtVersionFour(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		onLocalDisks(shape)
		shape.Version = version.Fourth
	}, func(s scene) { s.waitsForTheHeal(s.losesPowerInACut()) })
}

func TestAMachineOnALocalDiskLosesItsProofInALongPause(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.Sleep(2 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.visit(us).gets(causal, "INCR n", "1")
		for _, machine := range s.Machines {
			machine.Pause(3 * time.Minute)
		}
		s.Sleep(3 * time.Minute)
		s.waitsForTheHeal(heal)
	})
}

func TestALocalDiskThatReturnsAfterAnotherHasVotedProvesNothing(t *testing.T) {
	t.Parallel()
	t.Run("an empty one", func(t *testing.T) { stageReturnAfterAnotherDisk(t, emptyDisks) })
	t.Run("a copy", func(t *testing.T) { stageReturnAfterAnotherDisk(t, (*world.Machine).Backup) })
}

// The machine runs on another disk for a while, with no reboot, and takes a write that only the keeper shares.
// Its first disk then comes back with its row, beside a member that lacks the write.
func stageReturnAfterAnotherDisk(t *testing.T, supply diskSupply) {
	stageWith(t, 3, onLocalDisks, func(s scene) {
		s.Sleep(2 * time.Second)
		keeper, swapped, laggard := s.cast(us)
		swapped.Kill()
		other := supply(swapped)
		putBack := swapped.DetachDisk()
		swapped.ReplaceDisk(other)
		swapped.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		heal := s.isolate(s.in(us)...)
		laggard.Crash()
		s.Sleep(time.Second)
		s.visitAt(keeper).gets(causal, "INCR n", "1")
		s.cutPower(keeper, swapped)
		putBack()
		startAll([]*world.Machine{swapped, laggard})
		s.Sleep(10 * time.Second)
		s.visitAt(laggard).gets(causal, "INCR n", "NOQUORUM")
		keeper.Start()
		heal()
		s.settlesOn("GET n", "1")
	})
}

// A promise from memory would be gone after a reboot, and the proof would not.
func TestAMemberWhoseLocalDiskHasHungPromisesNothing(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.Sleep(2 * time.Second)
		stayer, hung, emptied := s.cast(us)
		s.visitAt(stayer).gets(causal, "INCR n", "1")
		heal := s.isolate(s.in(us)...)
		hung.StickDisk(12 * time.Second)
		s.Sleep(4 * time.Second)
		s.swapDisks([]*world.Machine{emptied}, emptyDisks)
		s.Sleep(6 * time.Second)
		s.expect(!slices.ContainsFunc(s.in(us), func(machine *world.Machine) bool {
			return machine.Status().Replicas[0].Regional.Leader != ""
		}), "the log has started again on a promise that no disk has")
		s.Sleep(5 * time.Second)
		s.visitAt(stayer).gets(causal, "INCR n", "2")
		heal()
	})
}
