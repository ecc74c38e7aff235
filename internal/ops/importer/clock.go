package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// mostReadingTime bounds a round trip that tells a time, and so the error in that.
const mostReadingTime = 2 * time.Second

var (
	errSlowReading = errors.New("the server answers too slowly for its reply to tell a time")
	errClockJumped = errors.New("this machine's clock has jumped, or the machine has slept")
	errClocksApart = errors.New("its deadline is in doubt, since the clocks of the source, the cluster and this machine differ")
)

// clock is another machine's, as far as this one can follow it.
type clock struct {
	// lead is how far it was ahead of this machine's at readAt.
	lead   time.Duration
	readAt time.Time
}

func (c clock) now() (time.Time, error) {
	own := time.Now()
	byWall, elapsed := own.Round(0).Sub(c.readAt.Round(0)), own.Sub(c.readAt)
	if (byWall - elapsed).Abs() > mostReadingTime {
		return time.Time{}, errClockJumped
	}
	return own.Add(c.lead), nil
}

func (c clock) agreesWith(other clock) bool { return (c.lead - other.lead).Abs() <= mostReadingTime }

// stepSince returns what a clock has gained on this machine's monotonic one, unless slow replies and drift can explain that.
func (c clock) stepSince(earlier clock) time.Duration {
	const driftDivisor = 2000 // NTP's greatest rate
	elapsed := c.readAt.Sub(earlier.readAt)
	step := c.readAt.Round(0).Sub(earlier.readAt.Round(0)) + c.lead - earlier.lead - elapsed
	if step.Abs() <= mostReadingTime+elapsed/driftDivisor {
		return 0
	}
	return step
}

func readClock(ctx context.Context, node *redis.Client) (clock, error) {
	began := time.Now()
	theirs, err := node.Time(ctx).Result()
	took := time.Since(began)
	if err == nil && took > mostReadingTime {
		err = errSlowReading
	}
	return clock{lead: theirs.Sub(began.Add(took / 2)), readAt: began}, err
}

// readClocks returns the middle one of the clocks of the region's nodes.
func (t *Target) readClocks(ctx context.Context) (middle clock, backed bool, err error) {
	err = persist(ctx, func() (bool, error) {
		var mutex sync.Mutex
		var clocks []clock
		err := t.nodes.ForEachShard(ctx, func(ctx context.Context, node *redis.Client) error {
			found, err := readClock(ctx, node.WithTimeout(mostReadingTime))
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				clocks = append(clocks, found)
			}
			return err
		})
		if len(clocks) == 0 {
			return worthRepeating(err), err
		}
		middle, backed = middleClock(clocks)
		return false, nil
	})
	return middle, backed, err
}

// confirmClock fails if the present by which the cluster reads dates has stepped since the import began.
// Every deadline that was written after that is off by the step. Callers that wait together share one reading.
func (t *Target) confirmClock(ctx context.Context) error {
	calledAt := time.Now()
	t.confirming.Lock()
	defer t.confirming.Unlock()
	if t.confirmedAt.After(calledAt) {
		return nil
	}
	began := time.Now()
	now, _, err := t.readClocks(ctx)
	if err != nil {
		return fmt.Errorf("reading the cluster's clock: %w", err)
	}
	if step := now.stepSince(t.reads.clock); step != 0 {
		return fmt.Errorf("the cluster's wall clocks have moved by %v, or this machine has slept. Deadlines may be off by as much, %w",
			step.Round(time.Second), errSourceChanged)
	}
	t.confirmedAt = began
	return nil
}

// middleClock lets this machine's clock settle a tie. Backed means that most of them agree with it, and at least two.
func middleClock(clocks []clock) (middle clock, backed bool) {
	own := clock{readAt: time.Now()}
	if len(clocks) == 1 {
		return clocks[0], own.agreesWith(clocks[0])
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, own)
	}
	slices.SortFunc(clocks, func(a, b clock) int { return cmp.Compare(a.lead, b.lead) })
	middle = clocks[len(clocks)/2]
	others := slices.DeleteFunc(slices.Clone(clocks), middle.agreesWith)
	return middle, 2*len(others) < len(clocks)
}

// compareClocks decides how deadlines are read. They are copied as they are only if the server's clock agrees with
// the cluster's. Otherwise each key keeps the time that it has left.
func (s *server) compareClocks(ctx context.Context, target *Target) error {
	return persist(ctx, func() (bool, error) {
		own, err := readClock(ctx, s.client)
		if !isAnswer(err) {
			return worthRepeating(err), err
		}
		s.clock = target.reads.clock
		agrees := err == nil && own.agreesWith(s.clock)
		s.tellsDeadlines = s.tellsDeadlines && agrees
		s.doubtsClock = !agrees && !target.clockIsBacked
		return false, nil
	})
}
