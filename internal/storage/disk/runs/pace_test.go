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
		{"beside a late log", demand{wantedRate: wanted}, true, 1},
		{"with a large table to merge", demand{debt: debt{wholeBytes: 3000 << 20}}, true, 6},
		{"while dead rows hinder scans", demand{debt: debt{pressing: true}}, true, 12},
		{"a little behind", demand{debt: debt{overdueRuns: 4}}, true, 5},
		{"with an operator waiting", demand{neededRate: needed, wantedRate: wanted}, true, 48},
		{"far behind", demand{debt: debt{overdueRuns: 30}}, true, 800},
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
