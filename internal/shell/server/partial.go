package server

import (
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/token"
)

// A PARTIAL call goes on without the writes that an outage has kept from this region. Its past is cut down, and the
// backend then sees an ordinary request. A vector that is cut down still names a causal past, so no write shows without
// its causes. The tokens that named more go back to the client with the reply.
//
// The client may have seen in this region more than this node has heard of, and its token does not say how much. So the
// past is cut no lower than what the region's shards say that they have shown, when asked after the call came (survey.go).

const (
	// A call waits this long, or half of its time, for the missing writes of a region that is heard again.
	returnPatience = time.Second
	returnPoll     = 5 * time.Millisecond
	// partialBytes is charged for the goroutine in which it waits.
	partialBytes = 8 << 10
)

// partialTokens is a call's tokens: those that this region is known to have all of, which are never cut, and the rest.
type partialTokens struct {
	seenHere, rest token.Pile
	// claimed, unless zero, takes their place. It is what a token says whose key the outage has kept from this node.
	claimed hlc.Vector
}

// inOutage reports whether some region is silent.
func (s *Server) inOutage() bool {
	return s.config.Reach().Obtainable != frontier.WholeReach.Obtainable
}

// sortTokens returns nil unless some of a call's tokens name missing writes.
func (s *Server) sortTokens(c *call, tokens []byte) (*partialTokens, *command.Error) {
	reach := s.config.Reach()
	if reach.Missing(c.request.Past.Vector) == (hlc.Vector{}) {
		return nil, nil
	}
	var sorted partialTokens
	err := s.config.Tokens.Sort(tokens, func(_ []byte, past command.Past) *token.Pile {
		if past.CompleteIn(s.region()) {
			return &sorted.seenHere
		}
		return &sorted.rest
	})
	if err != nil || sorted.missing(reach) == (hlc.Vector{}) {
		return nil, err
	}
	return &sorted, nil
}

func (s *Server) region() hlc.Region { return s.config.Map().Nodes[s.config.Self].Region }

// missing is as in frontier.Reach, but also takes the tokens' word for what the region has.
func (t *partialTokens) missing(reach *frontier.Reach) hlc.Vector {
	known := *reach
	known.Frontier = known.Frontier.Join(t.seenHere.Past.Vector)
	return known.Missing(t.rest.Past.Vector)
}

// setAside has a call act on a part of its past, and give back the rest as a token of its own.
func (s *Server) setAside(c *call, tokens *partialTokens, part command.Past) {
	c.request.Past = tokens.seenHere.Past
	if part != (command.Past{}) {
		c.request.Past = c.request.Past.Merge(part)
	}
	c.sent = c.request.Past
	c.aside = s.config.Tokens.AppendAside(nil, tokens.rest.Past, tokens.rest.Origin)
	c.token = c.token[:0]
}

// startPartial runs in a goroutine of its own, so that the calls behind it go on. The call is queued, and counts as running.
func (p *pipeline) startPartial(c *call) {
	s, deadline := p.server, c.readAt+min(c.request.Timeout, command.LongestWait)
	s.awaitReturn(c.partial, min(returnPatience, c.request.Timeout/2))
	var surveyed *survey
	var failure *command.Error
	unchecked := c.partial.claimed != hlc.Vector{}
	incomplete := unchecked || c.partial.missing(s.config.Reach()) != hlc.Vector{}
	if incomplete {
		surveyed, failure = s.surveySince(c.readAt, deadline, p.input.Done())
	}
	if p.stoppedSending() {
		deadline = min(deadline, c.readAt+defaultTimeout)
	}
	left := deadline - time.Since(s.started)
	if failure == nil && (left < time.Millisecond || s.ctx.Err() != nil) {
		failure = errUnsurveyed
	}
	if failure != nil {
		c.done(command.Response{Error: failure})
		return
	}

	p.mutex.Lock()
	if c.abandoned {
		p.mutex.Unlock()
		return
	}
	if surveyed != nil && !surveyed.speaksFor(&c.request, s.config.Map()) {
		p.mutex.Unlock()
		c.done(command.Response{Error: command.ErrShardStopped})
		return
	}
	c.request.Timeout = left
	if unchecked {
		s.vouch(c, surveyed.shown)
	} else if incomplete {
		s.cutDown(c, surveyed.shown)
	}
	batch := c.appendTo(nil)
	p.mutex.Unlock()
	s.config.Backend.Serve(batch)
}

// vouch has a call act on as much of an unchecked token as the region is known to have. A forger gains nothing by that.
func (s *Server) vouch(c *call, shown hlc.Vector) {
	had := shown.Join(s.config.Reach().Frontier.Without(s.region()))
	c.actOn(c.sent.Merge(command.Past{Vector: c.partial.claimed.Meet(had), Complete: 1 << s.region()}))
	c.token = c.token[:0]
}

// cutDown leaves out of a call's past what is missing, and is beyond all that the region has shown.
func (s *Server) cutDown(c *call, shown hlc.Vector) {
	reach := *s.config.Reach()
	reach.Frontier = reach.Frontier.Join(shown)
	part := command.Past{Vector: c.partial.rest.Past.Vector}
	for region, missing := range c.partial.missing(&reach) {
		if missing != 0 {
			part.Vector[region] = reach.Frontier[region]
		}
	}
	if part.Vector == c.partial.rest.Past.Vector {
		return
	}
	if part.Vector.Without(s.region()).Within(reach.Frontier) { // which this node may not have heard
		part.Complete = 1 << s.region()
	}
	s.setAside(c, c.partial, part)
}

// awaitReturn gives missing writes a while to come, unless their region is silent, or the last such wait saw nothing come.
func (s *Server) awaitReturn(tokens *partialTokens, patience time.Duration) {
	before := s.config.Reach()
	if stuck := s.stuckAt.Load(); stuck != nil && tokens.standsStill(stuck, before) {
		return
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(returnPoll) {
		reach := s.config.Reach()
		if missing := tokens.missing(reach); missing == (hlc.Vector{}) || reach.Strands(missing) || s.ctx.Err() != nil {
			return
		}
	}
	if patience == returnPatience && tokens.standsStill(before, s.config.Reach()) {
		s.stuckAt.Store(before)
	}
}

// standsStill reports whether none of the missing writes has come any nearer between two readings.
func (t *partialTokens) standsStill(earlier, later *frontier.Reach) bool {
	for region, missing := range t.missing(later) {
		if missing != 0 && earlier.Frontier[region] != later.Frontier[region] {
			return false
		}
	}
	return true
}

// maxMergedLists bounds the arguments of MERGETOKENS, and so the signatures that it checks.
const maxMergedLists = 64

// mergeTokens needs no right, since its reply tells nothing that its arguments do not.
func (c *connection) mergeTokens(arguments [][]byte) ([]byte, *command.Error) {
	if len(arguments) > maxMergedLists {
		return nil, command.Errorf(command.Invalid, "MERGETOKENS takes at most %d arguments", maxMergedLists)
	}
	tokens := c.server.config.Tokens
	var plain, aside token.Pile
	pileOf := func(single []byte, _ command.Past) *token.Pile {
		if token.IsAside(single) {
			return &aside
		}
		return &plain
	}
	for _, list := range arguments {
		if err := tokens.Sort(list, pileOf); err != nil {
			return nil, err
		}
	}
	merged := tokens.Reissue(nil, plain.Past, plain.Origin)
	if !aside.Empty() {
		merged = tokens.AppendAside(merged, aside.Past, aside.Origin)
	}
	return resp.AppendBulk(nil, merged), nil
}
