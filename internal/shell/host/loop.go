package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

// driven is what the loop needs of a core. It is node.Node outside tests.
type driven interface {
	SetTime(node.Time)
	Date() time.Time
	LongPause() error
	NeedsFlush() bool
	Flush() (next time.Duration)
}

// mostQueuedEvents is how many events may wait. Past it a client's is refused, and others
// wait with theirs. The core would shed as many requests as this anyway.
const mostQueuedEvents = 32 << 10

// loop runs a core on one goroutine, in turns. A turn takes all that has come
// from peers, clients and disks, and then flushes once.
//
// Peers' connections are read within the turn, by the loop's reactor.
type loop struct {
	core    driven
	reactor *reactor.Reactor
	// release runs any events that were held back until now, and says how soon to ask again.
	release func() time.Duration
	skew    func() time.Duration
	origin  time.Time
	halted  atomic.Bool
	stopped chan struct{}
	// onLongPause is told why the core may run no more.
	onLongPause func(reason error)
	sleep       sleepMeter
	oversleep   oversleep
	// originDate is the core's date as of origin, in microseconds.
	originDate atomic.Int64

	mutex   sync.Mutex
	turned  sync.Cond
	queue   []event
	started uint64 // turns
	ended   uint64
	// A turn that is still going after several calls of watch has stalled, as on a stuck disk.
	watched uint64 // the turn under way at the latest call
	watches int    // later calls that have found it still going

	// These belong to the loop's goroutine.
	spare   []event
	flushAt time.Duration
}

type event struct {
	run func()
	// refuse, if not nil, is called instead if the queue is full, or the core stalls or halts first.
	refuse func()
}

func newLoop(rounds *reactor.Reactor, skew func() time.Duration) *loop {
	l := &loop{reactor: rounds, release: nothingHeld, skew: skew, origin: time.Now(), stopped: make(chan struct{})}
	l.turned.L, l.sleep.total = &l.mutex, timeAsleep
	return l
}

func nothingHeld() time.Duration { return reactor.Forever }

func (l *loop) now() node.Time { return l.timeAt(time.Now()) }

func (l *loop) timeAt(now time.Time) node.Time {
	// Round strips the monotonic reading, which would hide the wall clock's jumps.
	return node.Time{Monotonic: now.Sub(l.origin), Wall: now.Round(0).Add(l.skew())}
}

// setTime tells the core the time, in which that for which the machine has slept counts too. It returns the time without that.
func (l *loop) setTime() time.Duration {
	now := l.now()
	l.core.SetTime(node.Time{Monotonic: now.Monotonic + l.sleep.measure(now), Wall: now.Wall})
	l.originDate.Store(l.core.Date().Add(-now.Monotonic).UnixMicro())
	l.stopAfterLongPause()
	return now.Monotonic
}

// date is the core's Date, for any goroutine.
func (l *loop) date() time.Time { return time.UnixMicro(l.originDate.Load()).Add(time.Since(l.origin)) }

// stopAfterLongPause, like a failed store, never lets its caller go on to anything that was waiting.
func (l *loop) stopAfterLongPause() {
	if reason := l.core.LongPause(); reason != nil {
		l.onLongPause(reason)
		select {}
	}
}

// start starts a core's turns. Events wait until then.
func (l *loop) start(core driven) {
	l.core = core
	l.setTime()
	go func() {
		defer close(l.stopped)
		for events, ok := l.beginTurn(); ok; events, ok = l.beginTurn() {
			dueAt := l.turn(events)
			l.endTurn()
			restedAt := time.Since(l.origin)
			l.reactor.Wait(dueAt - restedAt)
			l.oversleep.note(dueAt-restedAt, time.Since(l.origin)-restedAt)
		}
	}()
}

// timed tells the core the time before it gives it frames. They may have been sent since the
// turn began, and after a pause their senders' clocks would then seem to be ahead by all of it.
func (l *loop) timed(receive transport.ReceiveFunc) transport.ReceiveFunc {
	return func(from topology.NodeID, frames [][]byte) {
		l.setTime()
		receive(from, frames)
	}
}

// post has an event run soon, unless the core halts first.
func (l *loop) post(run func()) { l.submit(event{run: run}, false) }

// offer is post for a client's event. It never waits, as its caller serves all the other clients too.
func (l *loop) offer(run, refuse func()) { l.submit(event{run, refuse}, false) }

// try is offer for a caller that waits, and reports whether the event ran.
func (l *loop) try(run func()) (ran bool) {
	outcome := make(chan bool, 1)
	l.offer(func() { run(); outcome <- true }, func() { outcome <- false })
	return <-outcome
}

// run returns when an event has run, or reports that the core halted first.
func (l *loop) run(run func()) (ran bool) { return l.submit(event{run: run}, true) }

// watch must be called a few times a second for the loop to notice a stall.
func (l *loop) watch() (stalled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.watches++; l.ended == l.started || l.watched != l.started {
		l.watched, l.watches = l.started, 0
	}
	l.refuseIfStuck()
	return l.stalled()
}

func (l *loop) stalled() bool { return l.ended < l.started && l.watched == l.started && l.watches >= 3 }

func (l *loop) refuseIfStuck() {
	if l.stalled() || l.halted.Load() {
		l.queue = slices.DeleteFunc(l.queue, func(queued event) bool {
			if queued.refuse != nil {
				queued.refuse()
			}
			return queued.refuse != nil
		})
		l.turned.Broadcast()
	}
}

func (l *loop) submit(submitted event, wait bool) (ran bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if submitted.refuse != nil && len(l.queue) >= mostQueuedEvents {
		submitted.refuse()
		return false
	}
	own := l.started + 1
	l.queue = append(l.queue, submitted)
	if l.refuseIfStuck(); len(l.queue) == 1 && l.ended == l.started {
		l.askForTurn()
	}
	for l.ended < own && (wait || len(l.queue) > mostQueuedEvents) && (l.started >= own || !l.halted.Load()) {
		l.turned.Wait()
	}
	return l.started >= own
}

func (l *loop) askForTurn() { l.reactor.Post(func() {}) }

func (l *loop) beginTurn() (events []event, ok bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.halted.Load() {
		return nil, false
	}
	events, l.queue = l.queue, l.spare
	l.started++
	return events, true
}

// turn returns when the next one is due, if nothing comes meanwhile.
func (l *loop) turn(events []event) (dueAt time.Duration) {
	now := l.setTime()
	l.reactor.Run(0)
	heldFor := l.release()
	for _, next := range events {
		next.run()
	}
	clear(events)
	l.spare = events[:0]
	if l.flushAt <= now || l.core.NeedsFlush() {
		if l.flushAt = l.core.Flush() - l.sleep.latest.Load().slept; l.core.NeedsFlush() {
			l.flushAt = now
		}
	}
	return now + min(l.flushAt-now, heldFor)
}

func (l *loop) endTurn() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ended = l.started; len(l.queue) > 0 || l.halted.Load() {
		l.askForTurn()
	}
	l.turned.Broadcast()
}

// halt lets no more turns start. It does not wait, since the one under way
// may be stuck in a failed store.
func (l *loop) halt() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.halted.Store(true)
	l.refuseIfStuck()
	l.askForTurn()
}

// stop halts a core that has started, and waits for the turn under way.
func (l *loop) stop() {
	l.halt()
	<-l.stopped
}
