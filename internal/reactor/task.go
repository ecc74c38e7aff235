package reactor

import (
	"iter"
	"sync/atomic"
)

// task is a coroutine. Switching to one involves no scheduler, and so wakes no thread.
type task struct {
	reactor *Reactor
	state   atomic.Int32
	resume  func() // on the reactor
	next    func() (stop, bool)
	ended   chan struct{}

	// These belong to the coroutine.
	yield func(stop) bool
	aside bool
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

func newTask(reactor *Reactor, body func()) *task {
	t := &task{reactor: reactor, ended: make(chan struct{})}
	t.resume = t.drive
	t.next, _ = iter.Pull(func(yield func(stop) bool) { // it always runs to its end
		t.yield = yield
		body()
	})
	return t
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
		t.reactor.Post(t.resume)
	}
}

// pause returns in a later round of the reactor. Wakes until then are used up.
func (t *task) pause(why stop) {
	t.yield(why)
	t.aside = false
	t.state.Store(running)
}

func (t *task) stepAside() {
	if !t.aside {
		t.aside = true
		t.yield(forOwnThread)
	}
}
