package sim

// The scripts here show where a redo falls short. Nobody has given up the writes in them.

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// Status asks for the earlier disks, and the operator strikes those without first emptying the third machine.
func TestWritesComeBackWithDisksThatReturnBesideALaterOne(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R20", `GET cart still gives "old"`)
	stageWith(t, 1, fullSize, func(s scene) {
		own := s.loseACart()
		s.restartOn(us, func(machine *world.Machine) world.Image {
			if machine == s.in(us)[0] {
				return machine.Backup()
			}
			return own(machine)
		})
		s.Sleep(10 * time.Second)
		s.strikeEarlierDisks(s.awaitedDisks()...)
		s.awaitRedo()
		s.settlesOn("GET cart", "new")
	})
}

func TestAnIncrementWithAnIDComesBackAfterWeeks(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R20", `GET n still gives "1"`)
	stageWith(t, 1, withBriefIDs, func(s scene) { s.incrementComesBack(s.weeksPass) })
}

func TestAnExtensionThatComesBackRevivesItsKey(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R20", `GET session still gives "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(causal, "SET session v EX 30", "OK")
		own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "EXPIRE session 10000", "1") })
		s.Sleep(2 * time.Minute)
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("GET session", "v")
	})
}

func TestASetThatComesBackAfterWeeksYieldsToALaterOneThatWasDeleted(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R21", `GET name still gives "lost"`)
	stageWith(t, 1, fullSize, func(s scene) { s.setsYieldToDeletedOnes(s.weeksPass) })
}
