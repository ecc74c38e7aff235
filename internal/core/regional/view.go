package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// view is what goroutines outside the core may rely on.
//
// While a machine serves, a key only gains writes. Each reaches the cache whole, and
// after all that it depends on (see reveal). So a reader may find the table further on
// than the view says, even in the middle of an entry, or take any time over it. All that
// it must not see is a repair, and whatever starts one withdraws the view first.
type view struct {
	table *table.Table
	// withdrawals tells views with no repair between them.
	withdrawals uint64
	// covered is a past of which the table shows every write.
	covered hlc.Vector
	// until ends that, for any past but the empty one. A core that stands still cannot withdraw its view, so readers must look.
	until time.Duration
}

// PublishView lets TryRead read the machine, which must be serving and hold every local write up to closed.
// Readers rely on what it covers only before until, by the monotonic clock.
func (m *Machine) PublishView(closed hlc.Timestamp, until time.Duration) {
	covered := m.shownFrontier()
	covered[m.region] = closed
	covered = m.beforeGaps(covered)
	if shared := m.view.Load(); shared == nil || shared.covered != covered || shared.until != until {
		m.view.Store(&view{m.Table(), m.withdrawals, covered, until})
	}
}

// RevokeView makes TryRead fail until the next PublishView.
func (m *Machine) RevokeView() {
	m.withdrawals++
	m.view.Store(nil)
}

// TryRead is as in table.Table, but fails unless the key's state includes all of past. It returns that state's past.
func (m *Machine) TryRead(now time.Duration, key []byte, past hlc.Vector, into *table.Record) (seen command.Past, ok bool) {
	before := m.view.Load()
	if before == nil || !past.Within(before.covered) || past != (hlc.Vector{}) && now >= before.until {
		return seen, false
	}
	before.table.TryRead(key, into)
	after := m.view.Load()
	return command.Past{Vector: into.Vector()}, after != nil && after.withdrawals == before.withdrawals && !into.Missed()
}
