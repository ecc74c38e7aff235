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

func (d *data) publishView(answering *table.Table, covered hlc.Vector, until time.Duration) {
	if shared := d.view.Load(); shared == nil || shared.covered != covered || shared.until != until {
		d.view.Store(&view{answering, d.withdrawals, covered, until})
	}
}

// RevokeView makes TryRead fail until the next PublishView.
func (d *data) RevokeView() {
	d.withdrawals++
	d.view.Store(nil)
}

// TryRead is as in table.Table, but fails unless the key's state includes all of past. It returns that state's past.
func (d *data) TryRead(now time.Duration, key []byte, past hlc.Vector, into *table.Record) (seen command.Past, ok bool) {
	before := d.view.Load()
	if before == nil || !past.Within(before.covered) || past != (hlc.Vector{}) && now >= before.until {
		return seen, false
	}
	before.table.TryRead(key, into)
	after := d.view.Load()
	return command.Past{Vector: into.Vector()}, after != nil && after.withdrawals == before.withdrawals && !into.Missed()
}
