// Package throttle decides how many requests of one kind a node takes on at a time, once it is offered more than it can do.
//
// A request that is taken on costs every replica its work, even if it is answered too late. So past its capacity a node
// that took everything would finish almost nothing in time, and leave its writes in doubt. A refusal costs next to nothing,
// and says that the write was not applied.
//
// A throttle is open until answers have been slow for a while, so a hiccup, a failover or a client with a long pipeline meets no
// limit. It then keeps just enough in progress for them to take a margin longer than with no queue, as TCP Vegas does
// with packets, and opens again once it has had nothing to refuse. journal/overload.md has the measurements.
package throttle

import "time"

// Kind is a class of requests that take about as long as each other.
type Kind struct {
	// slow is the latency that closes a throttle, and margin the wait in queues that a closed one aims at.
	slow, margin time.Duration
	// least is admitted however slow the answers are.
	least int
	// mayLag means that a fault far away can make them slow for long. So they are slow only for their own timeouts.
	mayLag bool
}

var (
	// Local requests need only their own region.
	Local = Kind{slow: 250 * time.Millisecond, margin: 25 * time.Millisecond, least: 8}
	// Strong ones need another too.
	Strong = Kind{slow: 600 * time.Millisecond, margin: 100 * time.Millisecond, least: 16, mayLag: true}
)

// Pressure is what the rest of a node shows of its load.
type Pressure uint8

// A node is Crowded while it has many requests in progress, and Flooded while it refuses some for that.
const (
	Light Pressure = iota
	Crowded
	Flooded
)

const (
	// The requests that a hiccup held up are slow too, but they finish together and the queue is then gone.
	// So a throttle closes only once slow ones, and no others, have been finishing for this long, and so many have.
	lasting, leastSlow = 400 * time.Millisecond, 32
	// It also closes on a shorter queue, of so many margins, if that stands for longer. In a flood the least busy region would
	// otherwise stay just short of slow, and go on taking writes that the other regions must apply.
	queuedMargins, queueLasting = 3, time.Second
	// A closed throttle opens once it has refused nothing for this long.
	calm = 2 * time.Second
	// drainTime is for the queue that formed before the throttles closed.
	drainTime = 2 * time.Second
	// shortestRound keeps the limit from following the noise of a few answers.
	shortestRound = 20 * time.Millisecond
	// usualTimeout is that of the requests for which the figures here hold. One with more time may join a longer queue.
	usualTimeout = 2 * time.Second
)

// Throttle follows the requests of one kind to one shard.
type Throttle struct {
	kind       Kind
	inProgress int
	// base is how long a request takes with no queue.
	base, learntAt time.Duration
	// These are the latest requests, if they were slow, and if they waited in a queue.
	slowRun, queuedRun streak

	// limit is zero while the throttle is open.
	limit        float64
	refusedAt    time.Duration
	aboveLeastAt time.Duration
	round        round
}

// round is the time from one change of the limit to the next. It counts only the requests that began in it, since the
// others show nothing of the change.
type round struct {
	beganAt  time.Duration
	finished int
	total    time.Duration
}

// New returns an open throttle.
func New(kind Kind) Throttle { return Throttle{kind: kind} }

// Patience returns how many times as long as usual a request may wait.
func Patience(timeout time.Duration) float64 { return max(1, float64(timeout)/float64(usualTimeout)) }

// Refuses reports whether to refuse a request. Up to excused of those in progress are held back on purpose, and are no queue.
func (t *Throttle) Refuses(timeout time.Duration, excused int, now time.Duration) bool {
	if t.limit == 0 {
		return false
	}
	if float64(t.inProgress-excused) >= t.limit*Patience(timeout) {
		t.refusedAt = now
		return true
	}
	if now-t.refusedAt > calm {
		t.limit = 0
		t.slowRun, t.queuedRun = streak{}, streak{}
		t.learntAt = now
	}
	return false
}

// Begin counts a request as in progress.
func (t *Throttle) Begin() { t.inProgress++ }

// End counts it no more.
func (t *Throttle) End() { t.inProgress-- }

// Note takes a request that has had its work done.
func (t *Throttle) Note(began, timeout time.Duration, pressure Pressure, now time.Duration) {
	if t.limit == 0 {
		t.watch(now-began, timeout, pressure, now)
		return
	}
	r := &t.round
	if began < r.beganAt {
		return
	}
	r.finished++
	r.total += time.Duration(float64(now-began) / Patience(timeout))
	// The first to finish are the quickest, so a round waits for a good part of those that it let in.
	if now-r.beganAt >= shortestRound && float64(r.finished) >= min(t.limit, float64(t.inProgress))/2 {
		t.adjust(r.total/time.Duration(r.finished), now)
	}
}

// watch decides whether an open throttle should close.
func (t *Throttle) watch(took, timeout time.Duration, pressure Pressure, now time.Duration) {
	t.learnBase(took, now)
	if pressure == Flooded && took > t.base+2*t.kind.margin {
		t.close(took, now)
		return
	}
	slow := t.kind.slow
	if t.kind.mayLag {
		slow = time.Duration(float64(slow) * Patience(timeout))
	}
	t.slowRun.note(took > slow, now)
	t.queuedRun.note(!t.kind.mayLag && took > t.base+queuedMargins*t.kind.margin, now)
	if pressure == Crowded && (t.slowRun.hasLasted(lasting) || t.queuedRun.hasLasted(queueLasting)) {
		t.close(took, now)
	}
}

// streak is an unbroken run of requests that took too long.
type streak struct {
	firstAt, lastAt time.Duration // when they finished
	count           int
}

func (s *streak) note(tooLong bool, now time.Duration) {
	if !tooLong {
		s.count = 0
		return
	}
	if s.count == 0 || now-s.lastAt > calm {
		*s = streak{firstAt: now}
	}
	s.lastAt = now
	s.count++
}

func (s *streak) hasLasted(length time.Duration) bool {
	return s.count >= leastSlow && s.lastAt-s.firstAt >= length
}

// learnBase follows the quicker requests. It rises only with time, so that a queue which grows is not taken for it.
func (t *Throttle) learnBase(took, now time.Duration) {
	const fall, rise = 16, 100
	if t.learntAt == 0 {
		t.base = min(took, t.kind.slow/4)
	} else if took < t.base {
		t.base -= (t.base - took) / fall
	} else {
		t.base = min(t.base+(now-t.learntAt)/rise, took, t.kind.slow)
	}
	t.learntAt = now
}

// close sets the first limit by Little's law.
func (t *Throttle) close(took, now time.Duration) {
	t.limit = max(float64(t.inProgress)*float64(t.base+t.kind.margin)/float64(took), float64(t.kind.least))
	t.refusedAt = now
	t.aboveLeastAt = now
	t.round = round{beganAt: now}
}

// adjust ends a round, whose requests took so long on average.
func (t *Throttle) adjust(took, now time.Duration) {
	least := float64(t.kind.least)
	t.base = min(t.base, took)
	if t.limit > least {
		t.aboveLeastAt = now
	} else if now-t.aboveLeastAt > drainTime {
		// So few are not the cause, which may be a slow disk or link. To refuse more would gain nothing.
		t.base = min(took, t.kind.slow)
	}
	const mostCut, mostGrowth = 0.5, 1.5
	ratio := float64(t.base+t.kind.margin) / float64(max(took, 1))
	// Only half of the way, since a queue that many throttles feed answers late to the change of each.
	factor := min(max((1+ratio)/2, mostCut), mostGrowth)
	if factor < 1 || t.refusedAt >= t.round.beganAt {
		// What is added evens out the shares of those throttles.
		t.limit = max(t.limit*factor+(factor-mostCut)*least/8, least)
	}
	t.round = round{beganAt: now}
}
