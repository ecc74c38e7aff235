package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// A bare causal command includes every write to its key that the region had acknowledged or shown before it was sent.
//
// Whatever a region acknowledges or shows, one of its replicas has applied from the regional log: that goes for other
// regions' writes and for strong outcomes too. A write is evaluated in that log, after all of it. A read waits for a
// confirmation: a quorum read of the log that began after the read arrived. Tickets, and no clock, give that order.
//
// A bare strong command waits for one too, before it takes the key from this replica. Otherwise a SET NX could miss
// a causal SET that was acknowledged a moment before, on another connection of the same pool.
//
// The one way for the log to lack something that it once showed is a recovery from disks that may have gone back.
// Bare causal commands then wait until the other regions' writes have come again (unregained), and until their key
// has been checked against the strong log (gapMayHide).

var errNotRegained = command.Errorf(command.NoQuorum,
	"this region has restarted and may not yet have all that it showed before; retry, or name a level and token")

// confirmations is a replica's part in them. They overlap, so that a read waits for one round trip and not two.
type confirmations struct {
	// latest is the number of the last to begin, or zero if that has ended.
	latest uint64
	// wantedUntil, unless zero, is the deadline of one that is to begin at the next Flush.
	wantedUntil time.Duration
}

// want has one begin at the next Flush, unless one that serves the ticket has begun already.
func (c *confirmations) want(ticket uint64, deadline time.Duration) {
	if c.latest < ticket {
		c.wantedUntil = max(c.wantedUntil, deadline)
	}
}

// confirmed reports whether the machine holds all that the region had shown when a request arrived, if that matters.
func (r *Replica) confirmed(request *command.Request) bool {
	return !request.SeesRegion() || (r.regional.Confirms(request.Ticket) && r.regional.Regained())
}

// unregained says why a request must wait for writes that the region may have lost, if it must.
func (r *Replica) unregained(request *command.Request) *command.Error {
	if !request.SeesRegion() || r.regional.Regained() {
		return nil
	}
	r.Frontier.Await(r.regional.ShownBeforeLoss())
	return errNotRegained
}

// regain fetches what bare commands will need before any asks for it, since a cut may come first.
func (r *Replica) regain() {
	if r.regional.Regained() || !r.Serving() {
		return
	}
	shown := r.regional.ShownBeforeLoss()
	for _, origin := range r.region.Others() {
		r.Frontier.Want(origin, shown[origin])
	}
	if r.regionalLog.Leads() && r.lease.Idle() && r.Frontier.Includes(shown) && r.Received(shown) {
		r.regionalLog.Nudge()
	}
}

// serveUnconfirmed takes on a read that needs a confirmation, or reports false if another replica should.
func (r *Replica) serveUnconfirmed(c *Call) bool {
	// As for any read, the leader may have more of the strong log.
	if !r.fit() || (!r.regionalLog.Leads() && r.gapMayHide(c.Request)) {
		return false
	}
	r.Counters["reads that waited for a confirmation"]++
	r.whenConfirmed(c, func() { r.readConfirmed(c) })
	return true
}

// whenConfirmed runs next once a confirmation that began after a call arrived has ended, if the call needs one.
func (r *Replica) whenConfirmed(c *Call, next func()) {
	if !needsConfirmation(c.Request) {
		next()
		return
	}
	if c.Ticket == 0 { // it was forwarded, or named a level
		c.Ticket = r.Tickets.Next()
	}
	r.enter(c, timeline.RegionalLog)
	r.when(c, next, func() *command.Error {
		if obstacle := r.unregained(c.Request); obstacle != nil {
			return obstacle
		}
		if r.regional.Confirms(c.Ticket) {
			return nil
		}
		r.WantConfirmation(c.Ticket, c.Deadline)
		return errNoRegionalQuorum
	})
}

func (r *Replica) readConfirmed(c *Call) {
	if r.mayRead(c.Request) {
		r.fetchAndRead(c)
		return
	}
	r.whenCovered(c, func() { r.fetchAndRead(c) })
}

// WantConfirmation sees to it that the regional log will have one that serves a ticket.
func (r *Replica) WantConfirmation(ticket uint64, deadline time.Duration) {
	if !r.regional.Confirms(ticket) && r.Serving() {
		r.confirmations.want(ticket, deadline)
	}
}

func (r *Replica) beginConfirmations() {
	if r.confirmations.wantedUntil != 0 {
		r.beginOneOf(&r.confirmations, "confirmations", r.regionalLog.ReadNow, r.regional.Confirm)
	}
	if r.runs.wantedUntil != 0 {
		r.beginOneOf(&r.runs.confirmations, "confirmations of strong logs", r.strongLog.Read, r.noteStrongConfirmation)
	}
}

// beginOneOf begins the one that a log's confirmations want, and calls confirm with its number if it succeeds.
func (r *Replica) beginOneOf(own *confirmations, counter string, read func(time.Duration, func(ok bool)), confirm func(number uint64)) {
	// The number is taken first, so the log's ends are looked at after every read that it serves has arrived.
	deadline, number := own.wantedUntil, r.Tickets.Begin()
	*own = confirmations{latest: number}
	r.Counters[counter]++
	read(deadline, func(ok bool) {
		if ok {
			confirm(number)
		}
		if own.latest == number {
			own.latest = 0
		}
		r.fetches++ // so that the calls which wait are looked at again
	})
}
