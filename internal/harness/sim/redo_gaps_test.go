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

func TestAnIncrementWithAnIDComesBackAfterItsWindow(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R20", `GET n still gives "1"`)
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.OnceWindow = time.Minute
	}, func(s scene) {
		own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "ONCE lost INCRBY n 100", "100") })
		s.visit(us).gets(causal, "ONCE other INCR n", "1")
		s.Sleep(3 * time.Minute)
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("GET n", "101")
	})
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

// Had a cut held up the first SET, the second would have prevailed over it, and the DEL would have left nothing.
func TestASetThatComesBackYieldsToALaterOneThatWasDeleted(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R21", `GET name still gives "lost"`)
	stageWith(t, 1, fullSize, func(s scene) {
		own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "SET name lost", "OK") })
		other := s.visit(eu)
		other.gets(causal, "SET name later", "OK")
		other.gets(causal, "DEL name", "1")
		s.Sleep(time.Minute)
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("GET name", "nil")
	})
}
