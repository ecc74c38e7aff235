package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// There is no fault. The extension is still on its way when the deadline comes in us.
func TestACountThatWasExtendedAtTheLastMomentDoesNotStartAgain(t *testing.T) {
	t.Parallel()
	known.Bug(t, "X102", `gave "1"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		near, far := s.visit(us), s.visit(ap)
		dueAt := s.Now() + 2*time.Second
		far.gets(causal, "SET n 1000 PX 2000", "OK")
		s.Sleep(dueAt - 10*time.Millisecond - s.Now())
		far.gets(causal, "PERSIST n", "1")
		s.Sleep(dueAt + 8*time.Millisecond - s.Now())
		near.gets(causal, "INCR n", "1001")
	})
}
