package call

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// review has calls wait for an obstacle that lasts until a time, and looks at the list every millisecond.
// It returns how often each was asked about, and when the last one ended.
func review(calls int, blockedUntil, deadline time.Duration) (looks int, endedAt time.Duration) {
	var list Waitlist
	var now time.Duration
	blocked := command.Errorf(command.Behind, "not yet")
	for range calls {
		c := &Call{Request: new(command.Request), Deadline: deadline, Done: func(command.Response) {}}
		list.Await(c, func() *command.Error {
			if looks++; now < blockedUntil {
				return blocked
			}
			return nil
		}, func() {})
	}
	for !list.Empty() {
		now += time.Millisecond
		list.Review(now)
	}
	return looks / calls, now
}

func TestACrowdThatWaitsInVainIsSeldomLookedAtAndFailsOnTime(t *testing.T) {
	if looks, endedAt := review(1000, time.Hour, 2*time.Second); looks > 100 || endedAt != 2*time.Second {
		t.Errorf("each call was looked at %d times, and the last failed after %v", looks, endedAt)
	}
}

func TestACallResumesSoonInACrowdAndAtOnceOtherwise(t *testing.T) {
	for _, wait := range []time.Duration{5 * time.Millisecond, 80 * time.Millisecond, 3 * time.Second} {
		if _, endedAt := review(1000, wait, time.Hour); endedAt > wait+min(wait/8, 50*time.Millisecond) {
			t.Errorf("in a crowd, a wait of %v took %v", wait, endedAt)
		}
		if _, endedAt := review(100, wait, time.Hour); endedAt != wait {
			t.Errorf("a wait of %v took %v", wait, endedAt)
		}
	}
}
