package node

import (
	"testing"
	"time"
)

func TestANodeDoesNotCountAsCatchingUpForGood(t *testing.T) {
	var c catchUp
	var now time.Duration
	// counted returns for how much of a spell the node counts as catching up. It is busy at every so many ticks, if at all.
	counted := func(spell time.Duration, cutOff bool, busyEvery int) (total time.Duration) {
		const tick = 100 * time.Millisecond
		for index := range int(spell / tick) {
			if c.goesOn(now, cutOff, busyEvery > 0 && index%busyEvery == 0) {
				total += tick
			}
			now += tick
		}
		return total
	}
	for _, step := range []struct {
		name      string
		cutOff    bool
		busyEvery int
		want      time.Duration
	}{
		{name: "calm"},
		{name: "cut off", cutOff: true, want: time.Hour},
		{name: "back, with a repair that never ends", busyEvery: 1, want: longestCatchUp},
		{name: "still at it, in fits", busyEvery: 10},
		{name: "cut off again", cutOff: true, want: time.Hour},
		{name: "back, with nothing to do", want: calmAfter},
		{name: "a new repair", busyEvery: 1, want: longestCatchUp},
	} {
		if got := counted(time.Hour, step.cutOff, step.busyEvery); (got - step.want).Abs() > time.Second/2 {
			t.Errorf("%s: it counted for %v of an hour; want %v", step.name, got, step.want)
		}
	}
}
