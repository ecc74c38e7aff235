package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/node"
)

// driven is what the loop needs of a core. It is node.Node outside tests.
type driven interface {
	SetTime(node.Time)
	NeedsFlush() bool
	Flush() (next time.Duration)
}

// mostQueuedEvents is how many events may wait before post waits too.
const mostQueuedEvents = 256

// loop runs a core's events one at a time, in turns.
//
// A goroutine that finds the core free takes a turn itself, which saves a
// hand-off. One that finds it busy leaves its event in a queue, and the pump
// takes turns until that is empty. Under load the core thus stays on one
// goroutine, never waits for a sleeping one, and flushes once for many events.
type loop struct {
	core   driven
	halted atomic.Bool
	origin time.Time
	skew   func() time.Duration
	passed chan struct{} // gives the pump the core

	mutex   sync.Mutex
	turned  sync.Cond
	queue   []event
	taken   bool   // someone has the core
	started uint64 // turns
	ended   uint64
	// A turn that is still going at several watches running has stalled, as on a stuck disk.
	watched uint64
	watches int

	// These belong to whoever has the core.
	spare   []event
	timer   *time.Timer
	timerAt time.Duration
}

type event struct {
	run func()
	// refuse, if not nil, is called instead if the core stalls or halts first.
	refuse func()
	// hurried means that the event's goroutine must not be kept for a turn.
	hurried bool
}

func newLoop(skew func() time.Duration) *loop {
	l := &loop{passed: make(chan struct{}, 1), origin: time.Now(), skew: skew, taken: true}
	l.turned.L = &l.mutex
	return l
}

func (l *loop) now() node.Time {
	now := time.Now()
	// Round strips the monotonic reading, which would hide the wall clock's jumps.
	return node.Time{Monotonic: now.Sub(l.origin), Wall: now.Round(0).Add(l.skew())}
}

// start builds the core and starts the pump. Events wait until it returns.
func (l *loop) start(build func(now node.Time) (driven, error)) error {
	core, err := build(l.now())
	if err != nil {
		l.halt()
		return err
	}
	l.core = core
	l.timer = time.AfterFunc(time.Hour, func() { l.post(func() { l.timerAt = 0 }) })
	go func() {
		for range l.passed {
			for l.turn() {
			}
		}
	}()
	l.passed <- struct{}{}
	return nil
}

// post has an event run soon, unless the core halts first.
func (l *loop) post(run func()) { l.submit(event{run: run}, false) }

// hand is post for a goroutine that has more urgent work than the core's.
func (l *loop) hand(run func()) { l.submit(event{run: run, hurried: true}, false) }

// offer is post for a client's event, which would rather be refused than wait for a stalled core.
func (l *loop) offer(run, refuse func()) { l.submit(event{run: run, refuse: refuse}, false) }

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
	if l.watches++; !l.taken || l.watched != l.started {
		l.watched, l.watches = l.started, 0
	}
	l.refuseIfStuck()
	return l.stalled()
}

func (l *loop) stalled() bool { return l.taken && l.watched == l.started && l.watches >= 3 }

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
	own := l.started + 1
	l.queue = append(l.queue, submitted)
	if l.refuseIfStuck(); !l.taken && !l.halted.Load() {
		l.taken = true
		l.mutex.Unlock()
		if submitted.hurried || l.turn() {
			l.passed <- struct{}{}
		}
		l.mutex.Lock()
	}
	for l.ended < own && (wait || len(l.queue) > mostQueuedEvents) && (l.started >= own || !l.halted.Load()) {
		l.turned.Wait()
	}
	return l.started >= own
}

// turn runs the queued events and perhaps a flush. It gives up the core unless there is more to do.
func (l *loop) turn() (more bool) {
	l.mutex.Lock()
	if l.halted.Load() {
		defer l.mutex.Unlock()
		l.taken = false
		l.turned.Broadcast()
		return false
	}
	events := l.queue
	l.queue = l.spare
	l.started++
	l.mutex.Unlock()

	l.core.SetTime(l.now())
	for _, next := range events {
		next.run()
	}
	clear(events)
	l.spare = events[:0]
	needsFlush := l.timerAt == 0 || l.core.NeedsFlush()
	if needsFlush {
		l.flush()
		needsFlush = l.core.NeedsFlush()
	}
	return l.endTurn(needsFlush)
}

func (l *loop) endTurn(keep bool) (kept bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ended, l.taken = l.started, keep || len(l.queue) > 0
	l.turned.Broadcast()
	return l.taken
}

func (l *loop) flush() {
	if next := l.core.Flush(); next != l.timerAt {
		l.timerAt = next
		l.timer.Reset(next - time.Since(l.origin))
	}
}

// halt lets no more turns start. It does not wait, since the one under way
// may be stuck in a failed store.
func (l *loop) halt() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.halted.Store(true)
	l.refuseIfStuck()
}

// stop halts a core that has started, and waits for the turn under way.
func (l *loop) stop() {
	l.halt()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.taken {
		l.turned.Wait()
	}
	l.timer.Stop()
	close(l.passed)
}
