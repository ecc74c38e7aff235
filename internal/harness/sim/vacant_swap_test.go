package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A vacantSwap is a region in which a successor has taken one machine's name, while another's slot was vacant.
// The keeper vouched alone for that recovery, so it was unclean, and the register names all three machines.
type vacantSwap struct {
	scene
	keeper, swapped, vacant *world.Machine
	putOriginalBack         func()
}

func stageVacantSwap(t *testing.T, script func(vacantSwap)) {
	stageWith(t, 2, sized(3, 2), func(s scene) {
		s.keepsLostDisks = true
		s.Sleep(4 * time.Second)
		v := vacantSwap{scene: s, keeper: s.in(us)[0], swapped: s.in(us)[1], vacant: s.in(us)[2]}
		v.vacant.Kill()
		s.Sleep(18 * time.Second)
		v.swapped.Kill()
		v.putOriginalBack = v.swapped.Shelve()
		v.swapped.Start()
		s.servesSoon(v.keeper, "SET k sent")
		s.Sleep(3 * time.Second)
		script(v)
	})
}

// writeUnsentAndGoBack leaves a write only with the keeper, which loses power, and with the successor, which is shelved.
// All three names then start, the swapped one on its original host.
func (v vacantSwap) writeUnsentAndGoBack(keeperOnSnapshot bool) (putSuccessorBack func()) {
	heal := v.isolate(v.in(us)...)
	snapshot := v.keeper.Backup()
	v.visitAt(v.keeper).gets(causal, "SET k unsent", "OK")
	v.keeper.Crash()
	if keeperOnSnapshot {
		v.keeper.ReplaceDisk(snapshot)
	}
	v.swapped.Kill()
	putSuccessorBack = v.swapped.Shelve()
	v.putOriginalBack()
	heal()
	startAll(v.in(us))
	return putSuccessorBack
}

func (v vacantSwap) putBack(host func()) {
	v.swapped.Kill()
	host()
	v.swapped.Start()
}

// Only one disk has been exchanged. The vacant machine has missed an unclean recovery, but it had no vote in that.
func TestAMachineWhoseSlotWasVacantIsNotTakenForALostDisk(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A82", "it waits for the earlier disks of")
	stageVacantSwap(t, func(v vacantSwap) {
		putSuccessorBack := v.writeUnsentAndGoBack(false)
		v.expect(v.Until(15*time.Second, v.allHealthy), "it waits for the earlier disks of %v", v.awaitedDisks())
		v.putBack(putSuccessorBack)
		v.endsWith("GET k", "unsent")
	})
}

// These are the ways out of that wait. Only the successor's return is safe if the keeper may be on a snapshot.
func TestTheWaitForAMachineWhoseSlotWasVacantEndsWithNoLoss(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]struct {
		keeperOnSnapshot bool
		apply            func(v vacantSwap, putSuccessorBack func())
	}{
		"the successor returns":                   {false, vacantSwap.putBack},
		"the successor returns beside a snapshot": {true, vacantSwap.putBack},
		"the disks are trusted":                   {false, func(v vacantSwap, _ func()) { v.trust(us) }},
		"the earlier disks are struck":            {false, func(v vacantSwap, _ func()) { v.strikeEarlierDisks(v.awaitedDisks()...) }},
	} {
		t.Run(name, func(t *testing.T) {
			stageVacantSwap(t, func(v vacantSwap) {
				putSuccessorBack := v.writeUnsentAndGoBack(remedy.keeperOnSnapshot)
				v.Sleep(10 * time.Second)
				v.visitAt(v.keeper).gets(causal, "GET k", "unsent", "NOQUORUM")
				remedy.apply(v, putSuccessorBack)
				v.endsWith("GET k", "unsent")
			})
		})
	}
}
