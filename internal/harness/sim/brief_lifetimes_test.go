package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// The scripts here have no fault. Their lifetimes are shorter than the way between two regions.

// Each deadline has passed by the time that it arrives. A write that waited for one would find the next, and wait again.
func TestAStrongWriteGetsThroughToAKeyThatAnotherRegionKeepsSetting(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		s.Together(2, func(role int) {
			if role == 1 {
				s.Sleep(300 * time.Millisecond)
				s.visit(us).gets(strong, "INCR n", "1", "6")
				return
			}
			for range 300 {
				s.visit(ap).gets(causal, "SET n 5 PX 20", "OK")
				s.Sleep(10 * time.Millisecond)
			}
		})
	})
}

// The second INCR sees the first, and so sets no TTL. It is made after the deadline, which has yet to arrive, and so must stay.
func TestARateLimiterWithABriefWindowKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F5v", `still gives "1"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		first, second := s.visit(ap), s.visit(us)
		first.gets(causal, "INCR tries", "1")
		s.Sleep(200 * time.Millisecond)
		first.gets(causal, "PEXPIRE tries 10", "1")
		s.Sleep(15 * time.Millisecond)
		if second.ask(causal, "INCR tries") == "1" {
			second.gets(causal, "PEXPIRE tries 10", "1")
		}
		s.settlesOn("GET tries", "nil")
	})
}
