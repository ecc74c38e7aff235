package host

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// leastJump is shorter than any suspension, each of which a fresh read must count. It is seldom passed otherwise,
// since the kernel adjusts the rates of the wall clock and the monotonic one together.
const leastJump = 50 * time.Microsecond

// sleepMeter counts the time for which the machine has been suspended, which Go's monotonic clock leaves out.
type sleepMeter struct {
	total func() time.Duration // since the machine started

	before time.Duration // at the first measurement
	latest atomic.Pointer[sleepReading]
}

// sleepReading is what was found when total was last asked.
type sleepReading struct {
	slept      time.Duration // since the first measurement
	wallOrigin time.Time     // the wall clock less the monotonic one
}

// holds reports whether the wall clock has not jumped since the reading.
func (r *sleepReading) holds(now node.Time) bool {
	return r != nil && now.Wall.Add(-now.Monotonic).Sub(r.wallOrigin).Abs() <= leastJump
}

// startWith has the meter count from the first measurement of another, so that the two agree.
func (m *sleepMeter) startWith(first *sleepMeter) {
	m.before = first.before
	m.latest.Store(first.latest.Load())
}

// measure spares most turns some system calls, by asking only when the wall clock has jumped, as it does on waking.
// The size of the jump counts for nothing, so a wall clock that is wrong does no harm.
func (m *sleepMeter) measure(now node.Time) (slept time.Duration) {
	last := m.latest.Load()
	if last.holds(now) {
		return last.slept
	}
	if last == nil {
		m.before = m.total()
	} else {
		slept = max(last.slept, m.total()-m.before)
	}
	m.latest.Store(&sleepReading{slept, now.Wall.Add(-now.Monotonic)})
	return slept
}

// atLatest returns, to any goroutine, a time that is no earlier than the core would now be told.
// Between a jump of the wall clock and the next measurement, any time may have passed.
func (m *sleepMeter) atLatest(now node.Time) time.Duration {
	if last := m.latest.Load(); last.holds(now) {
		return now.Monotonic + last.slept
	}
	return math.MaxInt64
}
