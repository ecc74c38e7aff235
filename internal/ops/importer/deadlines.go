package importer

import (
	"context"
	"math"
	"time"

	"github.com/redis/go-redis/v9"
)

// These stand for a time in the replies to PTTL and its kin.
const missing, endless int64 = -2, -1

// readDeadlines gives the keys their deadlines. A reply to PTTL does not say when it was made, so one that
// took long is asked for again, beside fewer others.
func (f *fetcher) readDeadlines(ctx context.Context, keys []fetched) error {
	if f.tellsDeadlines {
		return f.exchange(ctx, keys, askDeadline("pexpiretime"), takeDeadline)
	}
	for most := len(keys); len(keys) > 0; keys = keys[most:] {
		most = min(most, len(keys))
		err := persist(ctx, func() (bool, error) {
			err := f.readLifetimes(ctx, keys[:most])
			if err == errSlowReading {
				most = (most + 1) / 2
			}
			return err == errSlowReading, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readLifetimes counts from the last reply, so that no key ends early.
func (f *fetcher) readLifetimes(ctx context.Context, keys []fetched) error {
	began := time.Now()
	if err := f.exchange(ctx, keys, askDeadline("pttl"), takeDeadline); err != nil {
		return err
	}
	now, err := f.clock.now()
	if time.Since(began) > mostReadingTime {
		err = errSlowReading
	}
	for index := range keys {
		switch key := &keys[index]; {
		case key.Deadline == 0:
		case err != nil:
			return err
		case f.doubtsClock:
			key.refusal, key.Elements = errClocksApart, nil
		default:
			key.Deadline += min(now.UnixMilli(), math.MaxInt64-key.Deadline)
		}
	}
	return nil
}

// askDeadline includes a stream that seems empty, since one that has gone reads the same.
func askDeadline(name string) func(context.Context, *fetched) {
	return func(ctx context.Context, key *fetched) {
		if key.readable() || key.refusal == errEmptyStream {
			key.asked = redis.NewCmd(ctx, name, key.Key)
		}
	}
}

func takeDeadline(key *fetched) {
	key.Deadline = 0
	switch number, err := key.asked.Int64(); {
	case err != nil:
		key.refuseIf(err)
		key.Elements = nil
	case number == missing:
		key.Type, key.Elements, key.refusal = "", nil, nil
	case number != endless:
		key.Deadline = max(number, 1)
	}
}
