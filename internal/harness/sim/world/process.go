package world

import (
	"fmt"
	"iter"
	"path"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
)

// A process is a coroutine that lives in simulated time, so that clients and
// faults can be written as straight-line code. It runs only while the event
// loop waits for it, which leaves Go's scheduler no say in the order.
type process struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// ended unwinds the processes that are still waiting when a run ends.
type ended struct{}

// Go starts a process, in which Sleep, Until and Machine.Call may be used.
func (w *World) Go(body func()) {
	p := new(process)
	p.next, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		p.yield = yield
		w.guard(body)
	})
	w.processes = append(w.processes, p)
	w.wake(p, 0)
}

// Together runs body(0) to body(count-1) as processes, and waits for them all.
func (w *World) Together(count int, body func(index int)) {
	parent, left := w.running, count
	for index := range count {
		w.Go(func() {
			body(index)
			if left--; left == 0 {
				w.wake(parent, 0)
			}
		})
	}
	if count > 0 {
		w.suspend()
	}
}

// Sleep suspends the calling process.
func (w *World) Sleep(duration time.Duration) {
	w.wake(w.running, duration)
	w.suspend()
}

// Until suspends the calling process until condition holds, and reports
// whether that happened within patience.
func (w *World) Until(patience time.Duration, condition func() bool) bool {
	const interval = 25 * time.Millisecond
	for deadline := w.now + patience; !condition(); w.Sleep(interval) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}

func (w *World) wake(p *process, delay time.Duration) {
	w.After(delay, func() {
		w.running = p
		p.next()
	})
}

func (w *World) suspend() {
	if !w.running.yield(struct{}{}) {
		panic(ended{})
	}
}

// guard turns a panic into a failure that ends the run.
func (w *World) guard(body func()) {
	defer func() {
		switch cause := recover().(type) {
		case nil, ended:
		default:
			w.Failf("panic at "+panicSite(), "%v\n%s", cause, debug.Stack())
			w.halted = true
		}
	}()
	body()
}

// panicSite names the line that panicked, skipping the runtime, loggers and the helper for assertions.
func panicSite() string {
	const ownFrames = 3 // Callers, panicSite and guard's deferred call
	callers := make([]uintptr, 32)
	frames := runtime.CallersFrames(callers[:runtime.Callers(ownFrames, callers)])
	for {
		frame, more := frames.Next()
		skip := strings.HasPrefix(frame.Function, "runtime.") || strings.HasPrefix(frame.Function, "internal/") ||
			strings.Contains(frame.Function, ".Panic") || strings.Contains(frame.Function, "/invariant.")
		if !skip || !more {
			return fmt.Sprintf("%s/%s:%d", path.Base(path.Dir(frame.File)), path.Base(frame.File), frame.Line)
		}
	}
}
