package direct

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// To wake a thread, or to tell a virtual disk of a read, costs several times what a search for a key does. So short jobs run as
// coroutines on one thread, in rounds, and all the reads of a round go to the kernel together. While many jobs come, nothing
// wakes that thread: it naps between rounds. See journal/cold-reads.md.
const (
	// period is how often a napping loop starts a round. It naps if more than one job came in each, over the last paceWindow.
	period, paceWindow = 300 * time.Microsecond, 8 * time.Millisecond
	// A job goes to the next loop if so many wait to start in this one, as when its thread has lost its processor.
	spillAt = 32
	// All the loops together have as many reads under way as the rings may.
	coresPerLoop = 2
	mostTasks    = coresPerLoop * readsPerCore
)

// loops are made as they are first needed, and last as long as the process. One that the kernel has refused is nil.
var loops = func() (each []func() *loop) {
	for range max(2, cores/coresPerLoop) {
		each = append(each, sync.OnceValue(startLoop))
	}
	return each
}()

var loopCount atomic.Int32

// Loops returns how many threads run tasks. One that naps keeps its place among GOMAXPROCS.
func Loops() int { return int(loopCount.Load()) }

// HasTasks reports whether the system allows for Start.
func HasTasks() bool { return loops[0]() != nil }

// Start has a job run as a task. Callers bound how many wait.
func Start(job func(*Task)) {
	shortest := loops[0]()
	for _, get := range loops[1:] {
		if shortest.unstarted.Load() < spillAt {
			break
		}
		if next := get(); next != nil && next.unstarted.Load() < shortest.unstarted.Load() {
			shortest = next
		}
	}
	shortest.add(job)
}

type loop struct {
	*queue
	bell      chan struct{}
	unstarted atomic.Int32

	mutex    sync.Mutex
	arrived  []func(*Task)
	returned []*Task // from stepping aside

	// These belong to the loop's goroutine.
	waiting     []func(*Task) // oldest first
	tasks, idle []*Task
	batch       []*control
	// flying counts the reads that the kernel has, and silent those of them that will end with no signal.
	flying, silent int
	napping        bool
	windowAt       time.Time
	jobs           int // in this window
}

func startLoop() *loop {
	q, err := newQueue(mostTasks)
	if err != nil {
		return nil
	}
	l := &loop{queue: q, bell: make(chan struct{}, 1)}
	loopCount.Add(1)
	go q.watch(l.ring)
	go l.run()
	return l
}

// ring ends the loop's present wait or its next, unless that is a nap.
func (l *loop) ring() {
	select {
	case l.bell <- struct{}{}:
	default:
	}
}

func (l *loop) add(job func(*Task)) {
	l.unstarted.Add(1)
	l.mutex.Lock()
	l.arrived = append(l.arrived, job)
	l.mutex.Unlock()
	l.ring()
}

func (l *loop) run() {
	for {
		began := time.Now()
		l.pace(began)
		if l.flying > 0 {
			l.collect(l.resume)
		}
		l.startJobs()
		l.flying += len(l.batch)
		l.submit(l.batch, l.resume) // a task whose read is refused steps aside, and so adds nothing to the batch
		l.batch = l.batch[:0]
		if !l.napping && l.silent == 0 {
			<-l.bell
		} else if rest := period - time.Since(began); rest > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(rest))), nil) // a signal only makes it shorter
		}
	}
}

func (l *loop) pace(now time.Time) {
	if elapsed := now.Sub(l.windowAt); elapsed >= paceWindow {
		l.napping = time.Duration(l.jobs)*period > elapsed
		l.windowAt, l.jobs = now, 0
		if l.napping {
			runtime.Gosched() // Go takes a goroutine that runs for 10 ms for a hog
		}
	}
}

func (l *loop) startJobs() {
	l.mutex.Lock()
	l.jobs += len(l.arrived)
	l.waiting = append(l.waiting, l.arrived...)
	l.idle = append(l.idle, l.returned...)
	clear(l.arrived)
	l.arrived, l.returned = l.arrived[:0], l.returned[:0]
	l.mutex.Unlock()
	started := 0
	for ; started < len(l.waiting) && len(l.idle)+mostTasks > len(l.tasks); started++ {
		if len(l.idle) == 0 {
			l.addTask()
		}
		next := l.idle[len(l.idle)-1] // which has the warmest stack
		l.idle = l.idle[:len(l.idle)-1]
		next.job = l.waiting[started]
		l.drive(next)
	}
	l.unstarted.Add(int32(-started))
	l.waiting = slices.Delete(l.waiting, 0, started)
}

func (l *loop) addTask() {
	t := new(Task)
	t.control = control{tag: uint64(len(l.tasks)), signalTo: l.signal}
	t.next, _ = iter.Pull(t.work) // it never ends
	l.tasks, l.idle = append(l.tasks, t), append(l.idle, t)
}

func (l *loop) resume(tag uint64, result int64) {
	t := l.tasks[tag]
	l.flying--
	if t.flags == 0 {
		l.silent--
	}
	t.result = result
	l.drive(t)
}

// drive runs a task until it next stops.
func (l *loop) drive(t *Task) {
	switch why, _ := t.next(); why {
	case forJob:
		l.idle = append(l.idle, t)
	case forRead:
		if t.flags = signalAtEnd; l.napping {
			t.flags = 0
			l.silent++
		}
		l.batch = append(l.batch, &t.control)
	case forOwnThread:
		go func() {
			t.next()
			l.mutex.Lock()
			l.returned = append(l.returned, t)
			l.mutex.Unlock()
			l.ring()
		}()
	}
}

// Task is a job's place in a loop. The job holds up all the others, so it must StepAside before anything slow but Fill.
// A nil Task stands for an ordinary goroutine.
type Task struct {
	request
	result int64
	job    func(*Task)
	aside  bool
	next   func() (stop, bool)
	yield  func(stop) bool
}

// stop is why a task gives up its thread.
type stop uint8

const (
	forJob stop = iota
	forRead
	forOwnThread
)

func (t *Task) work(yield func(stop) bool) {
	defer func() { // iter.Pull raises a panic again, on another stack
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		}
	}()
	for t.yield = yield; ; yield(forJob) {
		t.job(t)
		t.job, t.aside = nil, false
	}
}

// StepAside moves the rest of the job to a goroutine of its own.
func (t *Task) StepAside() {
	if t != nil && !t.aside {
		t.aside = true
		t.yield(forOwnThread)
	}
}

func (t *Task) read(file uintptr, into []byte, offset int64) (int, error) {
	if t == nil || t.aside {
		return read(file, into, offset)
	}
	t.aim(file, into, offset)
	t.yield(forRead)
	if t.into = nil; t.result < 0 {
		t.StepAside() // for a thread's read, or for whatever is done about an error
	}
	return outcome(t.result, file, into, offset)
}
