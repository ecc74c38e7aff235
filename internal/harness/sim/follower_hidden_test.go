package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// The pauses put the cursor's times too far apart for its text.
func TestAFollowerPagesThroughAStreamThatWasRefilledInACut(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		add := func(pause time.Duration, region hlc.Region, text string) {
			s.Sleep(pause)
			s.visit(region).ask(causal, "XADD chat * text "+text)
		}
		s.visit(us).ask(strong, "XADD chat * text old")
		for region := range hlc.Region(hlc.Regions) {
			add(11500*time.Millisecond, region, "old")
		}
		s.Sleep(17500 * time.Millisecond)
		s.visit(ap).gets(causal, "EXPIRE chat 2", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.isolate(s.in(ap)...)
		add(17*time.Second, us, "one")
		add(34*time.Second, eu, "two")
		add(31*time.Second, us, "three")
		s.Sleep(time.Second)
		follower := s.subscribe()
		for _, text := range []string{"one", "two"} {
			follower.gets(s.in(us)[0], text, "COUNT", "1")
		}
		heal()
	})
}
