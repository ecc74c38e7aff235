package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
)

const (
	// correctionsKept is how long a follower keeps its notes, in case the leader fails before it has acted on its own.
	correctionsKept = 5 * time.Second
	// mostCorrectionBytes bounds those that wait.
	mostCorrectionBytes = 4 << 20
)

// corrector has the leader write what merges have shown that keys need (regional/corrections.go).
type corrector struct {
	*shardLogs
	mayMark func() bool

	waiting  []corrections
	bytes    int
	inFlight int
}

type corrections struct {
	encoded []byte
	notedAt time.Duration
}

func (c *corrector) tick() {
	now := c.Clock.Elapsed()
	if encoded := c.regional.TakeCorrections(); encoded != nil {
		c.keep(corrections{encoded, now})
	}
	for len(c.waiting) > 0 && !c.regionalLog.Leads() && now-c.waiting[0].notedAt > correctionsKept {
		c.take()
	}
	const mostInFlight = 4
	for len(c.waiting) > 0 && c.inFlight < mostInFlight && c.regionalLog.Leads() && c.mayMark() {
		next := c.take()
		c.inFlight++
		c.regionalLog.Submit(next.encoded, c.housekeepingDeadline(), func(result consensus.ProposalResult) {
			c.inFlight--
			c.countKeys(result, "keys corrected")
			if result != consensus.Applied || c.regional.Outcome().Refused {
				c.keep(next)
			}
		})
	}
}

func (c *corrector) keep(noted corrections) {
	if c.bytes < mostCorrectionBytes {
		c.waiting, c.bytes = append(c.waiting, noted), c.bytes+len(noted.encoded)
	}
}

func (c *corrector) take() corrections {
	first := c.waiting[0]
	c.waiting, c.bytes = slices.Delete(c.waiting, 0, 1), c.bytes-len(first.encoded)
	return first
}
