package runs

import (
	"testing"
	"time"
)

func TestMergesGiveWayToALateLogUntilTheyAreFarBehind(t *testing.T) {
	var lateCommits uint64
	var p pace
	p.ceiling.LateCommits = func() uint64 { return lateCommits }
	needed, wanted := purgeRates(1<<40, 0)
	now := time.Now()
	for _, step := range []struct {
		name    string
		demand  demand
		late    bool
		wantMiB float64 // a second
	}{
		{"beside a prompt log", demand{wantedRate: wanted}, false, 256},
		{"beside a late log", demand{wantedRate: wanted}, true, 12},
		{"with an operator waiting", demand{neededRate: needed, wantedRate: wanted}, true, 48},
		{"far behind", demand{overdueRuns: 30}, true, 800},
	} {
		p.adjust(step.demand, now)
		var rest time.Duration
		for end := now.Add(20 * time.Second); now.Before(end); now = now.Add(rest) {
			if step.late {
				lateCommits++
			}
			rest = max(time.Microsecond, p.restAfter(1<<20, now))
		}
		if got := 1 / rest.Seconds(); got < 0.9*step.wantMiB || got > 1.1*step.wantMiB {
			t.Errorf("%s, merges read %.0f MiB a second", step.name, got)
		}
	}
}
