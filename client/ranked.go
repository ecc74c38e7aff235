package client

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Choice is one guarantee that a ranked read would accept.
type Choice struct {
	Level Level
	// Fresh, unless zero, bounds the staleness of a Causal or Eventual read, as Session.Fresh does.
	Fresh time.Duration
	// Within is by when it must be answered, counted from the start of the whole read. Zero allows a call's usual time.
	Within time.Duration
}

// Ranked makes a read with the first of some choices that can be had in time, and returns that choice's index.
// It calls read for each in turn, which must use the context, session and level that it is given, and cannot write.
//
// A choice that has failed three times in a row is passed over, but for one read every few seconds. An error that
// no weaker choice would mend, such as ErrWrongType, ends the read. After an error the rank is -1.
func (s *Session) Ranked(
	ctx context.Context, choices []Choice, read func(context.Context, *Session, Level) error,
) (rank int, err error) {
	if len(choices) == 0 || slices.ContainsFunc(choices, Choice.invalid) {
		return -1, ErrInvalid.saying("a ranked read needs choices, each with a level, and if Strong, no freshness")
	}
	began := time.Now()
	total := s.client.timeout
	if deadline, has := ctx.Deadline(); has {
		total = min(total, deadline.Sub(began))
	}
	for rank, allowed := range timesOf(choices, total) {
		limited, cancel := context.WithDeadline(ctx, began.Add(allowed))
		err = read(limited, s.forChoice(choices[rank], allowed, rank == len(choices)-1), choices[rank].Level)
		cancel()
		if err == nil {
			return rank, nil
		}
		if ctx.Err() != nil || !missed(err) {
			break
		}
	}
	return -1, err
}

func (c Choice) invalid() bool {
	possible := c.Level == Causal || c.Level == Eventual || (c.Level == Strong && c.Fresh == 0)
	return !possible || c.Fresh < 0 || c.Within < 0
}

// timesOf gives no choice over three quarters of the next one's time, so that the next still has a chance.
func timesOf(choices []Choice, most time.Duration) []time.Duration {
	times := make([]time.Duration, len(choices))
	for rank, choice := range slices.Backward(choices) {
		times[rank] = min(cmp.Or(choice.Within, most), most)
		most = times[rank] * 3 / 4
	}
	return times
}

func (s *Session) forChoice(choice Choice, allowed time.Duration, last bool) *Session {
	view := *s
	view.readOnly = true
	if !last {
		view.hurry = hurry{time: magnitude(allowed), fresh: magnitude(choice.Fresh)}
	}
	if choice.Level == Strong {
		view.fresh = ""
	}
	if choice.Fresh > 0 {
		return view.Fresh(choice.Fresh)
	}
	return &view
}

// missed reports whether a later choice might succeed where one has failed.
func missed(err error) bool {
	failure, known := errors.AsType[*Error](err)
	if !known {
		return errors.Is(err, context.DeadlineExceeded)
	}
	return failure.Passing() && !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrClosed) &&
		!errors.Is(err, context.Canceled)
}

// hurry describes a choice that has a later one to fall back on, and is zero for any other call. Such reads have flows
// of their own, so that they learn from each other, and their failures take nothing from other calls' budgets.
// It has only the magnitudes of the choice's times, which bounds the number of those flows.
type hurry struct{ time, fresh uint8 }

func magnitude(length time.Duration) uint8 { return uint8(bits.Len64(uint64(length.Milliseconds()))) }

// mostMisses is how often in a row a choice may fail before it is passed over.
const mostMisses = 3

// misses is a flow's record of a choice that keeps failing. The flow's mutex guards it.
type misses struct {
	count           int
	passedOverUntil time.Time
}

// executeInHurry is execute for a request that has a hurry.
func (c *Client) executeInHurry(ctx context.Context, r request) (resp.Value, error) {
	own := c.flowOf(&r)
	worthTrying := own.admitChoice(time.Now())
	if !worthTrying {
		return resp.Value{}, ErrUnavailable.saying("this choice has lately failed")
	}
	reply, err := c.execute(ctx, r)
	if err == nil || missed(err) {
		own.noteChoice(err == nil, time.Now())
	}
	return reply, err
}

func (f *flow) admitChoice(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.misses.count < mostMisses {
		return true
	}
	if now.Before(f.misses.passedOverUntil) {
		return false
	}
	f.misses.passedOverUntil = now.Add(f.hurry.gap())
	return true
}

func (f *flow) noteChoice(met bool, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if met {
		f.misses = misses{}
	} else {
		f.misses = misses{f.misses.count + 1, now.Add(f.hurry.gap())}
	}
}

// gap is how long a choice is passed over. It is several times what a try wastes.
func (h hurry) gap() time.Duration {
	return min(max(4*time.Millisecond<<h.time, time.Second), 5*time.Second)
}
