// Package hedge tries alternatives in order, without letting one that hangs hold up the rest.
package hedge

import (
	"cmp"
	"context"
	"errors"
	"time"
)

type outcome[Result any] struct {
	result Result
	err    error
}

// First returns the first success of attempt, or else its first failure. It tries each choice once the one before has
// failed or has had its head start. Attempts that lose are cancelled, and any that still succeed are given to discard.
func First[Choice, Result any](ctx context.Context, choices []Choice, headStart time.Duration,
	attempt func(context.Context, Choice) (Result, error), discard func(Result),
) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[Result], len(choices))
	var failure error
	for running := 0; running > 0 || len(choices) > 0; {
		var next <-chan time.Time
		if len(choices) > 0 {
			choice := choices[0]
			choices = choices[1:]
			running++
			next = time.After(headStart)
			go func() {
				result, err := attempt(ctx, choice)
				outcomes <- outcome[Result]{result, err}
			}()
		}
		select {
		case <-next:
		case got := <-outcomes:
			running--
			if got.err == nil {
				go discardLosers(outcomes, running, discard)
				return got.result, nil
			}
			failure = cmp.Or(failure, got.err)
		}
	}
	var none Result
	return none, cmp.Or(failure, errors.New("there was nothing to try"))
}

func discardLosers[Result any](outcomes <-chan outcome[Result], count int, discard func(Result)) {
	for range count {
		got := <-outcomes
		if got.err == nil {
			discard(got.result)
		}
	}
}
