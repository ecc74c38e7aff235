package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// maxBadTokens bounds the work that a request full of junk can cause.
const maxBadTokens = 16

// A tidier keeps an HTTP request's session ready for its response, which must not wait for a node.
type tidier struct {
	underWay atomic.Int32
	answered atomic.Bool              // a call has brought back a token
	forked   atomic.Bool              // concurrent calls have left several tokens
	leftOut  atomic.Bool              // a call has acted on only part of the tokens
	bad      atomic.Pointer[[]string] // sorted; nil until a call has failed with ErrBadToken

	headersSent atomic.Bool // the response has taken the session's tokens
	streaming   atomic.Bool // the handler carries the token from then on
}

var errHeadersSent = ErrInvalid.saying(
	"the response's headers have been sent, so no cookie could carry this call; make it sooner, or use StreamingSessionFrom")

// tooLateForCookies reports whether the user's next request could miss what the session sees from now on.
//
// A call asks once more after it has stored its token, and the response sets headersSent before it takes the tokens.
// So if the two race, either the response has the call's token, or the call finds that it is too late.
func (s *Session) tooLateForCookies() bool {
	return s.tidier != nil && s.tidier.headersSent.Load() && !s.tidier.streaming.Load()
}

// overtakenByHeaders is the error of a call that was answered after the response's headers had been sent.
func overtakenByHeaders(once string) *Error {
	if once == "" {
		return errHeadersSent
	}
	return &Error{Class: ErrUnknown.Class, Once: once,
		Message: "the response's headers were sent during the write, so the user's next request may miss it; wait for a write before responding"}
}

// tidy ends a call. It finds out which tokens are bad, or has the last of some concurrent calls merge theirs.
func (s *Session) tidy(ctx context.Context, deadline time.Time, outcome error) {
	last := s.tidier.underWay.Add(-1) == 0
	rejected := errors.Is(outcome, ErrBadToken)
	if !rejected && !(last && s.tidier.forked.Swap(false)) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if !rejected {
		s.mergeDownTo(ctx, 1)
	} else if s.tidier.bad.Load() == nil {
		s.tidier.bad.Store(new(s.client.badAmong(ctx, s.past.snapshot())))
	}
}

// badAmong halves the lists that a node refuses to merge, since its error names no token.
func (c *Client) badAmong(ctx context.Context, tokens []string) (bad []string) {
	for suspects := [][]string{tokens}; len(suspects) > 0 && len(bad) < maxBadTokens; {
		some := suspects[len(suspects)-1]
		suspects = suspects[:len(suspects)-1]
		switch _, err := c.merge(ctx, some); {
		case !errors.Is(err, ErrBadToken):
		case len(some) > 1:
			suspects = append(suspects, some[:len(some)/2], some[len(some)/2:])
		default:
			bad = append(bad, some...)
		}
	}
	slices.Sort(bad)
	return bad
}
