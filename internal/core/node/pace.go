package node

import (
	"github.com/quayside/tidemark/internal/sys/knob"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
)

// A round of proposals costs much the same whatever it carries: frames, wake-ups
// and an fsync on every member. So a node starts at most one in each of these
// periods, for all its logs at once. A lone write waits for nothing.
const (
	regionalPace = time.Millisecond
	strongPace   = 2 * time.Millisecond
)

var paces = [2]*knob.Knob{knob.New("RP", 1000), knob.New("SP", 2000)}

type pacer struct {
	logs  []*consensus.Group
	every time.Duration
	dueAt time.Duration
}

func (p *pacer) waiting() bool { return slices.ContainsFunc(p.logs, (*consensus.Group).Proposing) }

// earlier returns when the next round is due, if one is wanted before limit.
func (p *pacer) earlier(limit time.Duration) time.Duration {
	if p.dueAt < limit && p.waiting() {
		return p.dueAt
	}
	return limit
}

func (p *pacer) propose(now time.Duration) (started bool) {
	if now < p.dueAt || !p.waiting() {
		return false
	}
	p.dueAt = now.Truncate(p.every) + p.every
	for _, log := range p.logs {
		log.Propose()
	}
	return true
}

// dispatch starts a round if one is due, and passes on what the logs have to write and send.
func (p *pacer) dispatch(now time.Duration) {
	p.propose(now)
	for _, log := range p.logs {
		log.Dispatch()
	}
}
