package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The strong log takes in an entry that only ap and us have as a weaker write. It then outlives both, in eu's strong log.
func TestAWriteThatOnlyAStrongLogKeepsDoesNotCountAsDestroyed(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R203", "counts as destroyed, though it survives")
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(5 * time.Second)
		heal := s.Network.Separate(s.in(ap), s.in(eu))
		client := s.visit(ap)
		client.gets(causal, "HSET cart hat 1", "1")
		weaker := s.Writes()[len(s.Writes())-1]
		client.gets(strong, "HSET cart scarf 1", "1")
		s.cutPower(slices.Concat(s.in(us), s.in(ap))...)
		heal()
		lost := []hlc.Region{us, ap}
		for _, region := range lost {
			s.ForgetCopiesIn(region)
			for _, machine := range s.in(region) {
				machine.ReplaceDisk(emptyDisks(machine))
			}
		}
		for _, region := range lost {
			s.noteDestruction(region)
			startAll(s.in(region))
		}
		s.Sleep(10 * time.Second)
		s.strikeEarlierDisks(slices.Concat(s.in(us), s.in(ap))...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HGET cart hat", "1")
		s.expect(weaker.DestroyedAt == 0, "the write counts as destroyed, though it survives")
	})
}
