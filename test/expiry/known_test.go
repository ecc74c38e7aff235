package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/keytype"
)

// A long backlog is merged by key, so no region sees the total as it was at the deadline.
func TestIncrementsGoAtAnUnheardDeadlineThoughTheyArriveMerged(t *testing.T) {
	known.Bug(t, "N7", "the key is left as [1 2], and not as [2]")
	p := newPlay(keytype.Value)
	p.do(us, request{verb: add})
	p.expire(us, 3)
	p.do(ap, request{verb: add})
	p.wait(3)
	last := p.do(ap, request{verb: add})
	for other := range logs {
		p.deliver(ap, other, 0, true, false)
	}
	p.wantAtLast(t, last)
}

// Ap sees two later deadlines come, and so forgets the first. Both of those prove to have been moved.
func TestAnOldLifeStaysGoneThoughTwoLaterDeadlinesWereRemoved(t *testing.T) {
	known.Bug(t, "X103", "a write is shown only while some lifetime for it runs")
	m := newMix(85166)
	p := newPlay(m.kind)
	m.play(p, func() {})
	p.end()
	for promise, breach := range p.broken {
		t.Errorf("it is not so that %s:\n%s", promise, breach)
	}
}
