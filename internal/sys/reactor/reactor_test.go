package reactor

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const patience = 30 * time.Second

func withEachPoller(t *testing.T, test func(*testing.T, *Reactor)) {
	t.Run("best", func(t *testing.T) { test(t, New()) })
	t.Run("portable", func(t *testing.T) { test(t, NewPortable()) })
}

func await[T any](t *testing.T, what string, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		t.Fatalf("gave up waiting until %s", what)
		panic("unreachable")
	}
}

// rounds drives a reactor as a host does, and counts.
type rounds struct {
	*Reactor
	count  atomic.Int64
	inside atomic.Bool
}

func drive(t *testing.T, reactor *Reactor) *rounds {
	r := &rounds{Reactor: reactor}
	var running sync.WaitGroup
	stopping := false
	running.Go(func() {
		for !stopping {
			r.Wait(Forever)
			r.count.Add(1)
			r.inside.Store(true)
			r.Run(0)
			r.inside.Store(false)
		}
		r.Close()
	})
	t.Cleanup(func() {
		r.Post(func() { stopping = true })
		running.Wait()
	})
	return r
}

// Each post races with the reactor's going to sleep, and no other comes to rescue it.
func TestNoPostIsSleptThrough(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		t.Cleanup(r.Start(0))
		ran := make(chan int)
		for index := range 3000 {
			r.Post(func() { ran <- index })
			await(t, "a job ran", ran)
		}
	})
}

func TestSharedJobsRunOnceEach(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		defer r.Close()
		r.jobTime = time.Second
		var runs [100]atomic.Int32
		var finished sync.WaitGroup
		finished.Add(len(runs))
		last := make(chan struct{})
		for index := range runs {
			r.Post(func() {
				defer finished.Done()
				switch runs[index].Add(1); index {
				case 0:
					select {
					case <-last:
					case <-time.After(patience):
						t.Error("no helper took the jobs behind a slow one")
					}
				case len(runs) - 1:
					close(last)
				}
			})
		}
		r.Run(3)
		finished.Wait()
		r.Run(3)
		for index := range runs {
			if count := runs[index].Load(); count != 1 {
				t.Errorf("job %d ran %d times", index, count)
			}
		}
	})
}

func TestWaitSleepsUntilItsLimit(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		waits := make(chan int)
		go func() {
			count := 0
			for range 3 {
				for due := time.Now().Add(20 * time.Millisecond); time.Now().Before(due); count++ {
					r.Wait(time.Until(due))
				}
			}
			waits <- count
		}()
		if count := await(t, "the limits passed", waits); count > 12 {
			t.Errorf("three sleeps took %d waits", count)
		}
		r.Close()
	})
}

func TestABusyPortableReactorDoesNotSpin(t *testing.T) {
	r := NewPortable()
	r.pace.windowAt = time.Now().Add(-window)
	for range 1 << 20 {
		r.Post(func() {})
	}
	r.Run(0)
	began := time.Now()
	if r.Wait(window); time.Since(began) < window {
		t.Error("it neither napped nor parked")
	}
}

func TestNapsLastOnlyWhileTheySaveWakeUps(t *testing.T) {
	var p pace
	now := time.Now()
	run := func(length time.Duration, jobsInPeriod int) (napping bool) {
		for end := now.Add(length); now.Before(end); now = now.Add(period) {
			p.note(now, jobsInPeriod, 0)
		}
		_, napping = p.pause(now)
		return napping
	}
	switch {
	case run(3*window, 1):
		t.Error("it naps for a lone client")
	case !run(3*window, 5):
		t.Error("it does not nap for a crowd")
	case run(3*window, 1), run(abstinence/2, 5):
		t.Error("it naps although that has just proved useless")
	case !run(abstinence, 5):
		t.Error("it never naps again")
	}
}

func TestAReactorThatWorksMostOfTheTimeNaps(t *testing.T) {
	for share, wanted := range map[time.Duration]bool{30: false, 70: true} {
		var p pace
		began := time.Now()
		for passed := time.Duration(0); passed < 3*window; passed += time.Millisecond {
			p.note(began.Add(passed), 1, passed*share/100)
		}
		if p.napping != wanted {
			t.Errorf("working %d%% of the time, napping is %v", share, p.napping)
		}
	}
}

func breakAnInvariant() { panic("broken") }

func TestAPanicSaysWhereItBegan(t *testing.T) {
	defer func() {
		if report := fmt.Sprint(recover()); !strings.HasPrefix(report, "broken") || !strings.Contains(report, "breakAnInvariant") {
			t.Errorf("the panic says %q", report)
		}
	}()
	newTask(NewPortable(), 1, breakAnInvariant).resume()
}

func TestUsageCountsJobsAndNotWaits(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		defer r.Close()
		const job, idle = 5 * time.Millisecond, 20 * time.Millisecond
		r.Post(func() { time.Sleep(job) })
		began := time.Now()
		r.Wait(0)
		r.Run(0)
		worked := time.Since(began)
		r.Wait(idle)
		idled := time.Since(began) - worked
		if usage := r.Usage(); usage.Rounds != 1 || usage.Busy < job || usage.Busy >= worked+idled {
			t.Errorf("after %v of work and %v of waiting: %+v", worked, idled, usage)
		}
	})
}
