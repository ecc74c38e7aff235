package cell

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A copy leaves out the writes that the table has had. The lapse of one of those may still be news.
func TestTheLapseOfAnOldDeadlineIsTakenOnlyWhereThatIsHeld(t *testing.T) {
	running := Cell{}.Expiring(Author{Stamp: 10}, 500).Deadline()
	lapse := running.Advanced(Lapsed)
	isNew := func(_ Origin, stamp hlc.Timestamp) bool { return stamp > 100 }
	if got := lapse.Only(running, isNew).Deadline(); got != lapse.Deadline() {
		t.Errorf("a key that holds the deadline gets %+v, and so would still be shown", got)
	}
	if got := lapse.Only(Deadline{}, isNew); !got.IsZero() {
		t.Errorf("a key that has been collected gets %+v back", got)
	}
}
