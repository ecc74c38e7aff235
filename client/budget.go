package client

import (
	"math/rand/v2"
	"time"
)

// A budget is a token bucket for the attempts that follow a call's first: retries and hedges. Success fills it, so
// while nothing works the nodes get little more than one attempt for each call. The zero budget is full.
type budget struct {
	spent      float64
	refilledAt time.Time
}

const (
	// budgetSize is how many may go at once. It is small because an overload hits many flows together.
	budgetSize = 100
	// retriesPerSecond is allowed whatever happens, so that waiting calls find out when an outage has ended.
	retriesPerSecond = 10
	// firstAttemptEarns bounds the retries that fail, as a share of the calls that succeed.
	firstAttemptEarns = 0.2
	// retryEarns is more than a retry costs. So once retries work their number doubles with each round trip,
	// and the calls that waited out an outage come back soon, but not all together.
	retryEarns = 2
)

// spend takes the price of one attempt, and reports whether there was enough.
func (b *budget) spend(now time.Time) bool {
	if now.After(b.refilledAt) {
		b.spent = max(b.spent-retriesPerSecond*now.Sub(b.refilledAt).Seconds(), 0)
		b.refilledAt = now
	}
	if b.spent+1 > budgetSize {
		return false
	}
	b.spent++
	return true
}

// earn takes an attempt that has succeeded, and whether that shows that retries work.
func (b *budget) earn(retriesWork bool) {
	earned := firstAttemptEarns
	if retriesWork {
		earned = retryEarns
	}
	b.spent = max(b.spent-earned, 0)
}

// jittered returns from half to one and a half times a delay, so that calls and clients do not return together.
func jittered(delay time.Duration) time.Duration { return delay/2 + rand.N(delay) }
