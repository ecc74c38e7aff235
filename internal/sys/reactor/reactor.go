// Package reactor owns the waiting for sockets. It runs the code that reads many
// connections on one thread, a round at a time, and that code still reads top to bottom.
//
// Waking a thread costs more than serving a request, above all on a virtual
// machine, and the sender pays too. So a busy reactor is never woken: it naps
// until its next round, and then takes all that has come. A quiet one waits as
// any goroutine would, and adds no delay.
//
// Whatever waits in a round holds up every connection, so writes never block,
// and served code steps aside to a goroutine of its own for anything slow.
package reactor

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Forever is a limit that never passes.
const Forever = time.Duration(math.MaxInt64)

// longestPark makes a quiet reactor look at its sockets now and then. Nothing else could tell a long sleep from a stall.
const longestPark = 5 * time.Second

// Reactor has jobs to run. One goroutine calls Wait and Run in turn, and any may Post.
type Reactor struct {
	poller poller
	// Whatever input had come by polledAt, which counts from started, has woken its task.
	started     time.Time
	polledAt    atomic.Int64
	longestPark time.Duration

	mutex   sync.Mutex
	jobs    []func() // each connection bounds its own
	parked  bool
	hurried bool // a job is the rest of one that was cut short

	naps      bool // Go's timers are too coarse for that
	pace      pace
	usage     usageMeter
	spare     []func()
	jobTime   time.Duration // typical
	yieldedAt time.Time
}

// New returns a reactor that uses the best that the system offers.
func New() *Reactor {
	if native := newNativePoller(); native != nil {
		return &Reactor{poller: native, started: time.Now(), longestPark: longestPark, naps: true}
	}
	return NewPortable()
}

// NewPortable returns one that leaves all waiting to Go's runtime, and so saves nothing.
func NewPortable() *Reactor {
	return &Reactor{poller: make(portablePoller, 1), started: time.Now(), longestPark: longestPark}
}

// Close frees what the reactor holds. Nothing may be waiting, and connections are their owners' to close.
func (r *Reactor) Close() { r.poller.close() }

// Post has a job run in the next round. The job must not block.
func (r *Reactor) Post(job func()) { r.post(job, false) }

func (r *Reactor) post(job func(), hurried bool) {
	r.mutex.Lock()
	parked := r.parked
	r.jobs, r.parked, r.hurried = append(r.jobs, job), false, r.hurried || hurried
	r.mutex.Unlock()
	if parked {
		r.poller.interrupt()
	}
}

// Wait returns when it is time for a round, and at the latest after limit.
func (r *Reactor) Wait(limit time.Duration) {
	r.mutex.Lock()
	hurried := r.hurried
	r.mutex.Unlock()
	now := time.Now()
	r.usage.rest(now)
	defer r.usage.wake()
	pause, napping := r.pace.pause(now)
	if pause = min(pause, limit); pause > 0 && !hurried {
		r.poller.nap(pause)
	}
	if r.poll(now); !napping && limit > 0 && r.mayPark() {
		r.poller.park(min(limit, r.longestPark))
		r.unpark()
		r.poll(time.Now())
		r.yieldedAt = now
	}
	// Go takes a goroutine that runs for 10 ms for a hog, and watches closely for a while, at some cost.
	if now.Sub(r.yieldedAt) > 8*time.Millisecond {
		r.yieldedAt = now
		runtime.Gosched()
	}
}

// poll takes a time that has already come.
func (r *Reactor) poll(now time.Time) {
	r.poller.poll()
	r.polledAt.Store(int64(now.Sub(r.started)))
}

func (r *Reactor) lastPoll() time.Time { return r.started.Add(time.Duration(r.polledAt.Load())) }

func (r *Reactor) mayPark() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.parked = len(r.jobs) == 0
	return r.parked
}

func (r *Reactor) unpark() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.parked = false
}

// Run runs a round's jobs. If they would take long it starts up to helpers
// goroutines to share them, and may return before those have finished.
func (r *Reactor) Run(helpers int) {
	r.mutex.Lock()
	jobs := r.jobs
	r.jobs, r.hurried = r.spare[:0], false
	r.mutex.Unlock()

	began := time.Now()
	if r.naps {
		r.pace.note(began, len(jobs), r.Usage().Busy)
	}
	count := len(jobs)
	if helpers = min(helpers, count-1, int(time.Duration(count)*r.jobTime/longRound)); helpers > 0 {
		count, r.spare = share(jobs, helpers), nil
	} else {
		for _, job := range jobs {
			job()
		}
		clear(jobs)
		r.spare = jobs
	}
	if count > 0 {
		const smoothing = 8
		r.jobTime += (time.Since(began)/time.Duration(count) - r.jobTime) / smoothing
	}
}

// longRound is as much work as is worth waking another thread for.
const longRound = 400 * time.Microsecond

// share returns how many of the jobs the caller ran.
func share(jobs []func(), helpers int) int {
	var taken atomic.Int64
	work := func() (count int) {
		for next := taken.Add(1); next <= int64(len(jobs)); next = taken.Add(1) {
			jobs[next-1]()
			count++
		}
		return count
	}
	for range helpers {
		go work()
	}
	return work()
}

// Start runs rounds in the background until stop is called, which also closes the reactor.
func (r *Reactor) Start(helpers int) (stop func()) {
	var stopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !stopping.Load() {
			r.Wait(Forever)
			r.Run(helpers)
		}
		r.Close()
	})
	return func() {
		r.Post(func() { stopping.Store(true); r.Post(func() {}) })
		running.Wait()
	}
}
