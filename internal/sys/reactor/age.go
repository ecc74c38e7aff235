package reactor

import (
	"cmp"
	"time"
)

const (
	// A socket that is emptied of less than leastSocketBytes was not full, so its sender was holding nothing back.
	leastSocketBytes = 16 << 10
	// No socket holds mostSocketBytes, so input is younger than a read which came that much before it.
	mostSocketBytes = 8 << 20
)

// inputAge reckons how long input has waited in a socket: the time spent between reads since the sender last
// had nothing waiting, less the time spent waiting for it.
type inputAge struct {
	queued   time.Duration
	readAt   time.Time
	burst    int  // bytes since the socket was last emptied
	caughtUp bool // with the sender, by the latest read
	// A sender that keeps the socket full is never caught up with, so queued starts again from a mark now and then.
	sinceMark      time.Duration
	bytesSinceMark int
}

func (a *inputAge) noteRead(began, ended time.Time, count int, emptied bool) {
	if a.caughtUp {
		*a = inputAge{readAt: a.readAt}
	}
	change := began.Sub(cmp.Or(a.readAt, began)) - ended.Sub(began)
	a.queued, a.sinceMark, a.readAt = max(0, a.queued+change), max(0, a.sinceMark+change), ended
	if a.bytesSinceMark += count; a.bytesSinceMark > mostSocketBytes {
		a.queued, a.sinceMark, a.bytesSinceMark = a.sinceMark, 0, 0
	}
	if a.burst += count; emptied {
		a.caughtUp, a.burst = a.burst < leastSocketBytes, 0
	}
}
