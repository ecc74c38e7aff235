package replica

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A run is bare strong reads that follow one another on a connection. They are still served one at a time, but share
// their round trips: the first has every strong log confirmed, and the rest need only a confirmation that serves their ticket.
//
// A ticket names an instant: that at which the node's confirmation with its number began. Every confirmation that
// serves it began then or later, so each log has since applied all that was committed by then.
//
//   - If a read's key has not changed here since that instant, its reply was true at that instant, and it takes effect there.
//     Its response says so, and the next read may then keep that ticket, or have a later one.
//   - Otherwise it takes effect somewhere between that instant and its reply. The next read gets a new ticket,
//     as it does after any other command, and so waits for a confirmation that begins afterwards.
//
// So the reads take effect in their order, each between its arrival and its reply. See journal/bare-strong-commands.md.

// runs is a replica's part in them.
type runs struct {
	confirmations
	// confirmed is the latest of the strong log's confirmations to have ended, and term the log's at that time.
	confirmed, term uint64
	// changes is nil until there has been a run.
	changes *recentChanges
}

// recentChanges has, by a hash of the key, the next ticket as of the latest change to the agreed state.
// Keys that share a place only seem to have each other's changes.
type recentChanges struct {
	// of is the table whose changes these are. A snapshot brings another.
	of *table.Table
	// since is the next ticket as of when it began.
	since   uint64
	tickets [1 << 12]uint64
}

func (c *recentChanges) place(key []byte) *uint64 {
	return &c.tickets[xxhash.Sum64(key)%uint64(len(c.tickets))]
}

func (r *Replica) noteAgreedChange(key []byte) {
	if r.runs.changes != nil {
		*r.runs.changes.place(key) = r.Tickets.Next()
	}
}

// WantStrongConfirmation is WantConfirmation for the strong log.
func (r *Replica) WantStrongConfirmation(ticket uint64, deadline time.Duration) {
	if changes := r.runs.changes; changes == nil || changes.of != r.agreed.Table() {
		r.runs.changes = &recentChanges{of: r.agreed.Table(), since: r.Tickets.Next()}
	}
	if !r.strongLogConfirms(ticket) && r.strongLog.CaughtUp() {
		r.runs.want(ticket, deadline)
	}
}

// strongLogConfirms counts none from another term, since a recovery may have taken the state back.
func (r *Replica) strongLogConfirms(ticket uint64) bool {
	return ticket <= r.runs.confirmed && r.strongLog.CaughtUp() && r.runs.term == r.strongLog.Term()
}

func (r *Replica) noteStrongConfirmation(number uint64) {
	r.runs.confirmed, r.runs.term = number, r.strongLog.Term()
}

// whenRunConfirmed runs next once the agreed state has all that was committed at the instant of a read's ticket.
func (r *Replica) whenRunConfirmed(c *Call, next func()) {
	r.when(c, next, func() *command.Error {
		if r.strongLogConfirms(c.Ticket) {
			return nil
		}
		r.WantStrongConfirmation(c.Ticket, c.Deadline)
		return errNoStrongQuorum
	})
}

// trueAtTicket reports whether a read's reply would have been the same at its ticket's instant as it is now.
// A key that expires is changed by an entry, as any other is.
func (r *Replica) trueAtTicket(c *Call) bool {
	changes := r.runs.changes
	if changes == nil || changes.of != r.agreed.Table() || !r.strongLogConfirms(c.Ticket) || evaluate.NeedsTime(&c.Command) {
		return false
	}
	return max(changes.since, *changes.place(c.Key)) <= c.Ticket
}
