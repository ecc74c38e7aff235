package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The strong log loses a write and its deletion, whose publications have yet to leave ap. Nothing asks for the key until its tombstone is gone.
func TestARepeatDoesNotUndoTheDeletionOfALostWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ write, reply, deletion string }{
		"string": {"ONCE id SET hold ann", "OK", "DEL hold"},
		"hash":   {"ONCE id HSET hold ann 1", "1", "HDEL hold ann"},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.ChunkBytes = 200
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				leader, coordinator, third := s.cast(ap)
				heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
				s.Sleep(2 * time.Second)
				oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
				s.visitAt(coordinator).gets(strong, test.write, test.reply)
				s.visitAt(coordinator).gets(strong, test.deletion, "1")
				coordinator.ReplaceDisk(old)
				s.restartOn(us, oldUS)
				s.restartOn(eu, oldEU)
				coordinator.Start()
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				s.expect(s.Until(2*time.Minute, func() bool { return s.counter(us, "tombstones collected") > 0 }), "the tombstone is never collected")
				s.Sleep(time.Second)
				s.visit(us).ask(strong, test.write)
				s.settlesOn("EXISTS hold", "0")
				s.visit(us).gets(strong, "ONCE id INCR other", "1")
			})
		})
	}
}
