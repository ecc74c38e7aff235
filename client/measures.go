package client

import "time"

// A streak is a run of refusals. It is believed once it is longer than a failover, and ends when they stop coming.
type streak struct{ first, latest time.Time }

const (
	leastStreak = time.Second
	streakGap   = time.Second
)

func (s *streak) extend(now time.Time) {
	if now.Sub(s.latest) >= streakGap {
		s.first = now
	}
	s.latest = now
}

func (s *streak) lasts(now time.Time) bool {
	return s.latest.Sub(s.first) >= leastStreak && now.Sub(s.latest) < streakGap
}

// latency is a moving average.
type latency struct {
	mean       time.Duration
	observedAt time.Time
}

// latencyMemory is how long an average is good for. With few calls, a slow spell would otherwise put off hedging
// long after it had ended.
const latencyMemory = 15 * time.Second

func (l *latency) usual(now time.Time) time.Duration {
	if now.Sub(l.observedAt) > latencyMemory {
		return 0
	}
	return l.mean
}

func (l *latency) patience(of lane, now time.Time) time.Duration {
	return max(lanes[of].leastHedge, 4*l.usual(now))
}

func (l *latency) observe(took time.Duration, now time.Time) {
	usual := l.usual(now)
	l.mean = usual + (took-usual)/8
	l.observedAt = now
}

// recentCount counts events by the second.
type recentCount struct {
	secondBegan       time.Time
	current, previous int
}

func (c *recentCount) add(now time.Time) {
	c.advance(now)
	c.current++
}

// inLastSecond is the greater of the last whole second's count and this one's so far.
func (c *recentCount) inLastSecond(now time.Time) int {
	c.advance(now)
	return max(c.current, c.previous)
}

func (c *recentCount) advance(now time.Time) {
	age := now.Sub(c.secondBegan)
	if age >= 2*time.Second {
		*c = recentCount{secondBegan: now}
	} else if age >= time.Second {
		*c = recentCount{secondBegan: c.secondBegan.Add(time.Second), previous: c.current}
	}
}
