package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/sys/knob"
)

var (
	kRP, kSP                    = knob.New("RP", 1000), knob.New("SP", 2000)
	kLazy, kJoin, kGather, kFwd = knob.New("LAZY", 0), knob.New("JOIN", 0), knob.New("GATHER", 0), knob.New("FWD", 0)
	kTick                       = knob.New("TICK", 5000)
	sRound                      = knob.NewStage("_tick")
)

type pacer struct {
	host *consensus.Host
	gate *gate
	logs [2][]*consensus.Group // regional and strong

	beganAt   time.Duration // the latest regional round
	gathering bool
	written   int
	heldAt    time.Duration
	holding   bool
	strongAt  time.Duration
}

func (p *pacer) dueAt() time.Duration {
	switch regional := p.logs[peers.RegionalLog]; {
	case slices.ContainsFunc(regional, (*consensus.Group).Hurried):
		return p.beganAt + kRP.Micro()
	case slices.ContainsFunc(regional, (*consensus.Group).Proposing):
		return p.beganAt + max(kRP.Micro(), kLazy.Micro())
	}
	return 1 << 62
}

func (p *pacer) forwardAt() time.Duration { return p.beganAt + kRP.Micro() - kFwd.Micro() }

func (p *pacer) releaseAt() time.Duration {
	if p.gathering {
		return p.beganAt + kGather.Micro()
	}
	return p.heldAt + kRP.Micro()
}

// earlier returns when the next round is due, if one is wanted before limit.
func (p *pacer) earlier(limit time.Duration) time.Duration {
	limit = min(limit, p.dueAt())
	if p.strongAt < limit && slices.ContainsFunc(p.logs[peers.StrongLog], (*consensus.Group).Proposing) {
		limit = p.strongAt
	}
	if len(p.gate.held) > 0 {
		limit = min(limit, p.releaseAt())
	}
	if p.host.HoldForwards {
		limit = min(limit, p.forwardAt())
	}
	return limit
}

func (p *pacer) dispatchRegional() (written int) {
	for _, log := range p.logs[peers.RegionalLog] {
		before := p.gate.writes
		log.Dispatch()
		if p.gate.writes > before {
			written++
		}
	}
	return written
}

// dispatch starts a round if one is due, and passes on what the logs have to write and send.
func (p *pacer) dispatch(now time.Duration) (started bool) {
	p.gate.closed = kGather.On()
	p.host.HoldForwards = kFwd.On() && now < p.forwardAt()
	written := p.dispatchRegional()
	dueAt := p.dueAt()
	if kJoin.On() && written > 0 {
		if p.gate.closed {
			dueAt = p.beganAt + kRP.Micro()/2
		} else {
			dueAt -= (dueAt - p.beganAt) / 2
		}
	}
	if now >= dueAt {
		p.beganAt, p.gathering, p.written, started = now, p.gate.closed, 0, true
		for _, log := range p.logs[peers.RegionalLog] {
			log.Propose()
		}
		written += p.dispatchRegional()
	}
	if now >= p.strongAt && slices.ContainsFunc(p.logs[peers.StrongLog], (*consensus.Group).Proposing) {
		p.strongAt, started = now.Truncate(kSP.Micro())+kSP.Micro(), true
		for _, log := range p.logs[peers.StrongLog] {
			log.Propose()
		}
	}
	p.written += written
	if len(p.gate.held) > 0 && !p.holding {
		p.holding, p.heldAt = true, now
	}
	if now >= p.releaseAt() || !p.gate.closed || (written > 0 && (!p.gathering || p.written >= len(p.logs[peers.RegionalLog]))) {
		if len(p.gate.held) > 0 {
			for _, log := range p.logs[peers.StrongLog] {
				log.Dispatch()
			}
		}
		p.gate.release()
		p.gathering, p.holding = false, false
	}
	return started
}
