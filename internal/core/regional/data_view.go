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
	// holes has the times for which the core must look into a token, at any level.
	holes *Holes
	era   command.Era
	// until ends that, for any past but the empty one. A core that stands still cannot withdraw its view, so readers must look.
	until time.Duration
	// confirmed is the greatest ticket whose reads the table may answer, whatever their key.
	confirmed uint64
}

func (d *data) publishView(answering *table.Table, covered hlc.Vector, holes *Holes, era command.Era, until time.Duration, confirmed uint64) {
	shared := d.view.Load()
	if shared == nil || shared.covered != covered || shared.holes != holes || shared.era != era || shared.until != until || shared.confirmed != confirmed {
		d.view.Store(&view{answering, d.withdrawals, covered, holes, era, until, confirmed})
	}
}

// Confirm notes that the machine has applied all that any replica had when the confirmation with this number began.
func (d *data) Confirm(number uint64) { d.confirmed = max(d.confirmed, number) }

// Confirms reports whether a confirmation that serves a ticket has ended, with no repair since. None serves zero.
func (d *data) Confirms(ticket uint64) bool { return ticket != 0 && ticket <= d.confirmed }

// RevokeView makes TryRead fail until the next PublishView.
func (d *data) RevokeView() {
	d.withdrawals++
	d.confirmed = 0
	d.pins.loseAll()
	d.view.Store(nil)
}

// Withdrawals counts the calls of RevokeView.
func (d *data) Withdrawals() uint64 { return d.withdrawals }

// MayTouchHole reports whether a token must be looked into before TryRead may answer it. Any goroutine may call it.
func (d *data) MayTouchHole(past hlc.Vector) bool {
	shared := d.view.Load()
	return shared == nil || shared.holes.Touch(past)
}

// TryRead is as in table.Table, but fails unless the key's state includes all of past. It returns that state's past.
// A ticket other than zero must have been confirmed.
func (d *data) TryRead(
	now time.Duration, key []byte, past hlc.Vector, ticket uint64, into *table.Record,
) (seen command.Past, ok bool) {
	before := d.view.Load()
	if before == nil || ticket > before.confirmed {
		return seen, false
	}
	if !past.Within(before.covered) || before.holes.Touch(past) || past != (hlc.Vector{}) && now >= before.until {
		return seen, false
	}
	before.table.TryRead(key, into)
	after := d.view.Load()
	return command.Past{Vector: into.Vector(), Era: before.era}, after != nil && after.withdrawals == before.withdrawals && !into.Missed()
}
