package pebblestore

import (
	"testing"
	"time"
)

func TestCompactionsTakeWhatTheLogLeavesUntilTheyAreFarBehind(t *testing.T) {
	const readTime = 100 * time.Microsecond
	var lateCommits uint64
	p, now := pace{since: time.Now(), searchedFor: lastingSearches}, time.Now()
	p.ceiling.LateCommits = func() uint64 { return lateCommits }
	for _, step := range []struct {
		name              string
		idle, length      time.Duration
		sublevels         int
		late              bool
		leastMiB, mostMiB time.Duration // a second, at its end
	}{
		{"at first", 0, time.Second, 20, false, 12, 24},
		{"beside a prompt log", 0, 10 * time.Second, 20, false, 1000, 10_000},
		{"beside a late log", 0, 3 * time.Second, 20, true, 11, 12},
		{"far behind", 0, time.Second, 60, true, 1000, 10_000},
		{"after a lull", time.Minute, time.Second, 20, false, 12, 24},
	} {
		now = now.Add(step.idle)
		p.adjust(Shape{Sublevels: step.sublevels}, p.searches+1e6, now)
		var cycle time.Duration
		for end := now.Add(step.length); now.Before(end); now = now.Add(cycle) {
			if step.late {
				lateCommits++
			}
			cycle = readTime + p.ceiling.After(1<<20, now, now.Add(readTime))
		}
		if speed := time.Second / cycle; speed < step.leastMiB || speed > step.mostMiB {
			t.Errorf("%s, compactions read %d MiB a second", step.name, int64(speed))
		}
	}
}

func TestABurstOfSearchesStartsNoCompaction(t *testing.T) {
	p := pace{since: time.Now()}
	for _, step := range []struct {
		seconds  int
		searches uint64 // in each
		wanted   bool   // at its end
	}{{20, 5000, false}, {60, 0, false}, {20, 5000, false}, {60, 5000, true}, {5, 0, true}, {60, 0, false}} {
		wanted := false
		for range step.seconds {
			wanted = p.adjust(Shape{Sublevels: 20}, p.searches+step.searches, p.since.Add(time.Second))
		}
		if wanted != step.wanted {
			t.Errorf("after %+v, wanted is %v", step, wanted)
		}
	}
}
