package reactor

import "time"

const (
	// period is how often a busy reactor starts a round, and so the most that it adds to a wait.
	period = 200 * time.Microsecond
	// Whether to nap is decided afresh after each window.
	window = 10 * time.Millisecond
	// abstinence is how long it goes without naps after they have proved useless.
	abstinence = 20 * window
)

// pace naps only while that saves wake-ups: while more than one job comes in a period.
// One client that waits for each reply sends that fast only until naps slow it down.
//
// It also naps while it works for most of the time. The kernel may move a thread that another wakes to the waker's
// processor, where two that are so busy hold each other up for milliseconds. A nap ends where it began.
type pace struct {
	roundAt, windowAt, abstainUntil time.Time
	jobs                            int
	busyBefore                      time.Duration // as of windowAt
	napping                         bool
}

func (p *pace) pause(now time.Time) (pause time.Duration, napping bool) {
	if !p.napping {
		return 0, false
	}
	return period - now.Sub(p.roundAt), true
}

// note takes a round's count of jobs, and how long all the rounds before it have taken.
func (p *pace) note(now time.Time, jobs int, busy time.Duration) {
	p.roundAt, p.jobs = now, p.jobs+jobs
	elapsed := now.Sub(p.windowAt)
	if elapsed < window {
		return
	}
	crowded := time.Duration(p.jobs)*period > elapsed || busy-p.busyBefore > elapsed/2
	p.busyBefore = busy
	if p.napping && !crowded {
		p.abstainUntil = now.Add(abstinence)
	}
	p.napping, p.windowAt, p.jobs = crowded && now.After(p.abstainUntil), now, 0
}
