package reactor

import (
	"sync/atomic"
	"time"
)

// Usage is how much a reactor's goroutine has worked since it started.
type Usage struct {
	// Busy is all the time outside Wait, so it includes any wait for a processor in the middle of a round.
	Busy   time.Duration `json:"busy_ns"`
	Rounds uint64        `json:"rounds"`
}

// Usage may be called by any goroutine. It leaves out the round under way, and the helpers.
func (r *Reactor) Usage() Usage {
	return Usage{time.Duration(r.usage.busy.Load()), r.usage.rounds.Load()}
}

type usageMeter struct {
	wokeAt time.Time
	busy   atomic.Int64
	rounds atomic.Uint64
}

func (m *usageMeter) wake() { m.wokeAt = time.Now() }

func (m *usageMeter) rest(now time.Time) {
	if !m.wokeAt.IsZero() {
		m.busy.Add(int64(now.Sub(m.wokeAt)))
		m.rounds.Add(1)
	}
}
