package node

import (
	"testing"
	"time"
)

func TestOnlyLastingSlownessRefusesRequests(t *testing.T) {
	var s strain
	now := time.Minute
	finish := func(count int, took, every time.Duration) (refused bool) {
		for range count {
			now += every
			s.note(now-took, now)
			refused = refused || s.refuses(2*crowd, now)
		}
		return refused
	}
	now += time.Second
	if finish(2000, time.Second, 10*time.Microsecond) || finish(2000, time.Millisecond, time.Millisecond) {
		t.Error("requests were refused after one hiccup")
	}
	if !finish(700, 2*slowAnswer, time.Millisecond) {
		t.Error("nothing was refused after 700 ms of slow writes")
	}
}
