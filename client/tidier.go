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
	bad      atomic.Pointer[[]string] // sorted; nil until a call has failed with ErrBadToken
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
