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
type pace struct {
	roundAt, windowAt, abstainUntil time.Time
	jobs                            int
	napping                         bool
}

func (p *pace) pause(now time.Time) (pause time.Duration, napping bool) {
	if !p.napping {
		return 0, false
	}
	return period - now.Sub(p.roundAt), true
}

func (p *pace) note(now time.Time, jobs int) {
	p.roundAt, p.jobs = now, p.jobs+jobs
	elapsed := now.Sub(p.windowAt)
	if elapsed < window {
		return
	}
	crowded := time.Duration(p.jobs)*period > elapsed
	if p.napping && !crowded {
		p.abstainUntil = now.Add(abstinence)
	}
	p.napping, p.windowAt, p.jobs = crowded && now.After(p.abstainUntil), now, 0
}
