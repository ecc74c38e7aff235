package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// One round of lapses has at most this many keys, rows and bytes of names. It takes a trip between regions.
	lapseKeys  = 256
	lapseRows  = 2048
	lapseBytes = 1 << 20
	// lapseCommandRows keeps each command small enough to enter the log whole, so that its rows are fetched ahead.
	lapseCommandRows = 256
	// lapseInterval is the least time from the start of one round to the next.
	lapseInterval = 50 * time.Millisecond
	// lapseRetryInterval is the least time before a key whose write has failed is tried again.
	lapseRetryInterval = 500 * time.Millisecond
	// mostStuckKeys bounds those that are remembered. One that is forgotten only has its later rows tried sooner.
	mostStuckKeys = 4 * lapseKeys
	// lapseHeadStart is how long the other regions leave a due row to that of the strong leader.
	lapseHeadStart = time.Second
	// reservationTickInterval is how often a quiet strong log notes the time while any row is held.
	reservationTickInterval = time.Second
)

// lapser names the reservations that are due, so that they are released or forgotten though no client asks.
type lapser struct {
	*shardLogs
	server

	// The book's time stands still between entries. It was first seen to be bookTime at seenAt.
	bookTime hlc.Timestamp
	seenAt   time.Duration
	// startedAt is when the latest round began, and calls is how many of its writes have yet to end.
	startedAt time.Duration
	calls     int
	// stuck has the keys whose writes have failed since stuckAt, or is nil. They wait until all others have had their turn.
	stuck   map[string]bool
	stuckAt time.Duration
}

// tick is given when this member last proposed an entry to the strong log.
func (l *lapser) tick(proposedAt time.Duration) {
	book := l.agreed.Reservations()
	held, kept := book.Counts()
	if held == 0 && kept == 0 {
		return
	}
	if book.Now() != l.bookTime {
		l.bookTime = book.Now()
		l.seenAt = l.Clock.Elapsed()
	}
	// What a leader has not put in the log when it fails can only be estimated from wall clocks.
	if held > 0 && l.strongLog.Leads() && l.Clock.Since(proposedAt) >= reservationTickInterval {
		l.strongLog.Nudge()
	}
	leader := l.strongLog.Leader()
	if !l.regionalLog.Leads() || !l.Serving() || !l.strongLog.Current() || leader == topology.Nobody {
		return
	}
	book.ReadAhead(l.State)
	if l.calls > 0 || l.Clock.Since(l.startedAt) < lapseInterval {
		return
	}
	l.startedAt = l.Clock.Elapsed()
	passed := l.Clock.Since(l.seenAt)
	if l.Cluster.Nodes[leader].Region != l.region {
		passed -= lapseHeadStart
	}
	for _, request := range l.dueReservations(passed) {
		l.lapse(request)
	}
}

// dueReservations returns the writes of one round.
func (l *lapser) dueReservations(passed time.Duration) (requests []*command.Request) {
	open := map[string]*command.Request{}
	rows := 0
	size := 0
	book := l.agreed.Reservations()
	isStuck := func(key []byte) bool { return l.stuck[string(key)] }
	visitedAll := book.VisitDue(passed, isStuck, func(key, id []byte) bool {
		request := open[string(key)]
		if request == nil || len(request.Arguments) == lapseCommandRows {
			write := command.Command{Operation: command.LapseReservations, Key: key}
			request = &command.Request{Command: write, Level: command.Strong, Timeout: housekeepingPatience}
			open[string(key)] = request
			requests = append(requests, request)
		}
		request.Arguments = append(request.Arguments, id)
		rows++
		size += len(key) + len(id)
		return len(requests) < lapseKeys && rows < lapseRows && size < lapseBytes
	})
	if visitedAll && l.stuck != nil && l.Clock.Since(l.stuckAt) >= lapseRetryInterval {
		l.stuck = nil
		book.Rewind()
	} else if len(l.stuck) > mostStuckKeys {
		clear(l.stuck)
	}
	return requests
}

// lapse makes one attempt. Whatever that leaves is still due in a later round.
func (l *lapser) lapse(request *command.Request) {
	l.calls++
	c := &Call{
		Call:    call.Call{Request: request, Deadline: l.housekeepingDeadline()},
		BeganAt: l.Clock.Elapsed(),
		Reroute: func(c *Call, reason *command.Error) { c.Fail(reason) },
	}
	c.Done = func(response command.Response) {
		c.Answered = true
		l.calls--
		if response.Error == nil {
			l.Counters["reservations found due"] += uint64(len(request.Arguments))
			return
		}
		if l.stuck == nil {
			l.stuck, l.stuckAt = map[string]bool{}, l.Clock.Elapsed()
		}
		l.stuck[string(request.Key)] = true
		l.noteFailure("releases of reservations", response.Error)
	}
	if !l.Serve(c) {
		c.Fail(errRepairing)
	}
}

// FreezeReservations calls back, from a later event, with the rows as of now or later. The caller must close the view.
func (r *Replica) FreezeReservations(ready func(*agreed.ReservationImage, disk.View, error)) {
	r.strongLog.Freeze(func(frozen transfer.Frozen) {
		image, err := r.agreed.ReservationsOf(frozen)
		ready(image, frozen.View, err)
	})
}

// CompleteTap closes a tap once it has every change that any region showed when CompleteTap was called.
// If that succeeds, done is told whether the tap has missed a change all the same.
func (r *Replica) CompleteTap(tap *agreed.ReservationTap, timeout time.Duration, done func(command.Response, error)) {
	r.strongLog.Read(r.Clock.Elapsed()+timeout, func(ok bool) {
		if !ok {
			done(command.Response{Error: errNoStrongQuorum}, nil)
			return
		}
		done(command.Response{}, r.agreed.CloseTap(tap))
	})
}
