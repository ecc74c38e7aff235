package reactor

import (
	"testing"
	"time"
)

func TestInputCountsAsOldOnlyIfItMayHaveWaited(t *testing.T) {
	const ms = time.Millisecond
	for name, client := range map[string]struct {
		away, waited time.Duration // between reads, and in each
		count        int
		emptied, old bool
	}{
		"a backlog that is served slowly":   {time.Second, 0, 16 << 10, false, true},
		"one that comes a window at a time": {time.Second, ms, 64 << 10, true, true},
		"a backlog that is served quickly":  {5 * ms, 0, 16 << 10, false, false},
		"short pipelines of slow requests":  {6 * time.Second, ms, 2 << 10, true, false},
		"large requests, one at a time":     {ms, 80 * ms, 100 << 10, true, false},
	} {
		age, now, oldest := inputAge{}, time.Unix(2e9, 0), time.Duration(0)
		for range 100_000 {
			began := now.Add(client.away)
			now = began.Add(client.waited)
			age.noteRead(began, now, client.count, client.emptied)
			oldest = max(oldest, age.queued)
		}
		if oldest > time.Minute != client.old {
			t.Errorf("%s seems to have waited for %v", name, oldest)
		}
	}
}
