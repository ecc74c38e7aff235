package peers_test

import (
	"testing"
	"time"
)

// The first queue is far longer than a pause can empty, and must not pass for the length of the way.
func TestBulkGivesWayOnALinkThatSuddenlyBecomesThin(t *testing.T) {
	for _, before := range []int{500_000, 1_000_000, 2_000_000, 8_000_000} {
		l := newThinLink(t, before, 40*time.Millisecond)
		l.flood(4 * time.Second)
		l.bytesPerSecond = 200_000
		l.flood(35 * time.Second)
		used, longest := l.flood(10 * time.Second)
		if t.Logf("used %.2f, queue %v", used, longest); used < 0.85 || longest > 600*time.Millisecond {
			t.Errorf("after %d bytes a second, bulk used %.2f of the link, and queued for %v", before, used, longest)
		}
	}
}

func TestBulkSoonFillsALinkThatHasBeenMended(t *testing.T) {
	l := newThinLink(t, 200_000, 40*time.Millisecond)
	l.flood(6 * time.Second)
	l.bytesPerSecond = 20_000_000
	l.flood(3 * time.Second)
	used, _ := l.flood(time.Second)
	if t.Logf("used %.2f", used); used < 0.7 {
		t.Errorf("bulk uses %.2f of the link", used)
	}
}
