package reactor

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// task is a coroutine. Switching to one involves no scheduler, and so wakes no thread.
type task struct {
	reactor *Reactor
	state   atomic.Int32
	resume  func() // on the reactor
	next    func() (stop, bool)
	ended   chan struct{}
	// roundBytes is how much it may read before it gives way.
	roundBytes int
	onHangUp   func() // as in Connection

	// These belong to the coroutine.
	yield func(stop) bool
	aside bool
	read  int // bytes, in this round
	turns uint64
	// worked is the time that it has spent in rounds, up to resumedAt.
	worked    time.Duration
	resumedAt time.Time
	// slept means that its latest read may have waited for input, and not only for its turn.
	slept bool
	// quietAt is a time by which no input had come to end its latest sleep. Whoever wakes it sets this.
	quietAt time.Time
}

// The states of a task.
const (
	running int32 = iota
	woken         // and running or about to
	asleep
)

// stop is why a coroutine gives up its thread.
type stop uint8

const (
	untilWoken stop = iota
	untilNextRound
	forOwnThread
)

func newTask(reactor *Reactor, roundBytes int, body func()) *task {
	t := &task{reactor: reactor, roundBytes: roundBytes, ended: make(chan struct{})}
	t.resume = t.drive
	t.next, _ = iter.Pull(func(yield func(stop) bool) { // it always runs to its end
		defer keepStack()
		t.yield, t.resumedAt = yield, time.Now()
		body()
	})
	return t
}

// keepStack says where a panic began. iter.Pull raises it again on the reactor's stack.
func keepStack() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
	}
}

// drive runs the coroutine until it next stops.
func (t *task) drive() {
	switch why, alive := t.next(); {
	case !alive:
		close(t.ended)
	case why == forOwnThread:
		go t.drive()
	case why == untilNextRound || !t.state.CompareAndSwap(running, asleep):
		t.reactor.post(t.resume, why == untilNextRound)
	}
}

// wake ends the task's sleep, or its next one. Any goroutine may call it.
func (t *task) wake() {
	if t.state.Swap(woken) == asleep {
		t.quietAt = t.reactor.lastPoll()
		t.reactor.Post(t.resume)
	}
}

// sleep returns in a round after the task is woken. Wakes until then are used up, so a read must follow.
func (t *task) sleep() {
	t.slept = true
	t.pause(untilWoken)
	t.state.Store(running)
}

func (t *task) pause(why stop) {
	t.worked = t.timeInRounds()
	t.yield(why)
	t.aside, t.read, t.turns, t.resumedAt = false, 0, t.turns+1, time.Now()
}

func (t *task) timeInRounds() time.Duration {
	if t.aside {
		return t.worked
	}
	return t.worked + time.Since(t.resumedAt)
}

func (t *task) stepBack() {
	if t.aside {
		t.pause(untilNextRound)
	}
}

func (t *task) stepAside() {
	if !t.aside {
		t.worked = t.timeInRounds()
		t.aside = true
		t.yield(forOwnThread)
	}
}
