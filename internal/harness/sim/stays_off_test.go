package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// In a ring of five, the first machine of the one shard holds none of the other.
const shardOfTheAbsent, shardBesideIt = 0, 2

// restartAllBut has us lose power. All but one machine return, after a change to their disks.
func (s scene) restartAllBut(staysOff *world.Machine, meanwhile func()) {
	for _, machine := range s.in(us) {
		machine.Crash()
	}
	meanwhile()
	startAll(slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == staysOff }))
	s.Sleep(15 * time.Second)
}

func TestAMachineThatStaysOffAfterAPowerCutHoldsBackNoOtherShard(t *testing.T) {
	onlyLocalDisksPass(t, "A1a", `gave "BEHIND"`, func(t *testing.T, disks declaration) {
		stageWith(t, 1, disks.and(sized(5, 5)), func(s scene) {
			s.Sleep(4 * time.Second)
			absent := s.roster(shardOfTheAbsent, us)[0]
			s.restartAllBut(absent, func() {})
			shopper, cart := s.visitAt(s.roster(shardBesideIt, us)[0]), s.keyIn(shardBesideIt, "cart")
			shopper.gets(causal, "SET "+cart+" hat", "OK")
			shopper.handTo(eu).gets(causal, "GET "+cart, "hat")
			shopper.gets(strong, "INCR "+s.keyIn(shardBesideIt, "sold"), "1")
			absent.Start()
		})
	})
}

// To the machines that run, this is the history above. But the cause is only on the absent machine,
// since one of the other two had lagged and the other is on a snapshot.
func TestAnEffectStaysHiddenAbroadWhileOnlyAnAbsentMachineHasItsCause(t *testing.T) {
	stageWith(t, 2, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(shardOfTheAbsent, us)
		absent, restored, laggard := roster[0], roster[1], roster[2]
		cause, effect := s.keyIn(shardOfTheAbsent, "cause"), s.keyIn(shardBesideIt, "effect")
		snapshot := restored.Backup()
		mend := s.Network.Sever(roster[:2], s.except(roster[:2]))
		writer := s.visitAt(absent)
		s.comesToGet(func() *visitor { return writer }, "SET "+cause+" cause", "OK")
		writer.machine = laggard
		writer.gets(causal, "SET "+effect+" effect", "OK")
		s.restartAllBut(absent, func() {
			restored.ReplaceDisk(snapshot)
			mend()
		})
		if reader := s.visit(eu); reader.ask(causal, "GET "+effect) == "effect" {
			reader.gets(causal, "GET "+cause, "cause")
		}
		absent.Start()
		s.settlesOn("GET "+cause, "cause")
		s.settlesOn("GET "+effect, "effect")
	})
}

func TestRegionsThatLostPowerServeWeakerRequestsWithoutAMachineThatHoldsNoneOfTheShard(t *testing.T) {
	onlyLocalDisksPass(t, "K44", owedRefusal, func(t *testing.T, disks declaration) {
		stageWith(t, 1, disks.and(sized(4, 1)), func(s scene) {
			s.Sleep(4 * time.Second)
			s.visit(us).gets(causal, "SET cart hat", "OK")
			s.Sleep(time.Second)
			absent := s.in(ap)[slices.IndexFunc(s.in(ap), func(m *world.Machine) bool { return !s.Map.Holds(m.ID, 0) })]
			for _, machine := range slices.Concat(s.in(us), s.in(ap)) {
				machine.Crash()
			}
			startAll(s.except(append(s.in(eu), absent)))
			s.Sleep(15 * time.Second)
			s.visit(us).isOwed(eventual, "GET cart", "hat")
			s.visit(us).isOwed(causal, "SET cart cup", "OK")
			absent.Start()
		})
	})
}
