package host

import (
	"time"

	"github.com/quayside/tidemark/internal/node"
)

// sleepMeter counts the time for which the machine has been suspended, which Go's monotonic clock leaves out.
type sleepMeter struct {
	total func() time.Duration // since the machine started

	slept      time.Duration // since the first measurement
	before     time.Duration
	wallOrigin time.Time // the wall clock less the monotonic one, when total was last asked
}

// measure spares most turns two system calls, by asking only when the wall clock has jumped, as it does on waking.
// The size of the jump counts for nothing, so a wall clock that is wrong does no harm.
func (m *sleepMeter) measure(now node.Time) (slept time.Duration) {
	origin := now.Wall.Add(-now.Monotonic)
	if m.wallOrigin.IsZero() {
		m.before, m.wallOrigin = m.total(), origin
	} else if origin.Sub(m.wallOrigin).Abs() > time.Second {
		m.slept, m.wallOrigin = max(m.slept, m.total()-m.before), origin
	}
	return m.slept
}
